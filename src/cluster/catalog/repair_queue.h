#pragma once

#include <chrono>
#include <map>
#include <set>
#include <span>
#include <unordered_set>

#include "cluster/catalog/inventory.h"
#include "cluster/catalog/run_repair.h"
#include "cluster/catalog/upkeep.h"

namespace tine {

// The repairs of one steward's runs. Each holder is sent work at its own pace, so a slow one delays only the runs that
// need it. A message takes the runs with the fewest copies first, and many small ones together, since it costs its
// holder one sync. A run whose repair fails is tried again less and less often, for ever. Not thread-safe.
//
// Most repairs can wait: they only prove copies again, or follow a shared file that another run stands for. A holder
// serves its messages in turn, so it is sent only one at a time that has any of those.
class RepairQueue {
 public:
  using Time = std::chrono::steady_clock::time_point;
  enum class MessageId : std::uint64_t {};
  static constexpr std::size_t kBatchRuns = 128;
  static constexpr std::size_t kMessagesPerHolder = 4;

  struct Message {
    MessageId id;
    NodeId holder;
    MendRuns request;
  };

  // Sees a listing go by. If the runs that need repair are too many to hold, it chooses the most urgent.
  class Shortlist;

  // Takes on those of `runs` that need repair, drops all others, and returns how many there are. That includes those
  // that are put off. If `runs` are only some, it remembers which of the others are put off.
  std::size_t Plan(std::span<const StoredEntry> runs, const ClusterView& view, const std::set<NodeId>& lost, Time now,
                   bool are_only_some = false);
  // For after a Shortlist has seen a listing. Each is to end with OnAnswer, which puts the runs in order again.
  std::vector<Inventory::Question> TakeQuestions() { return inventory_.TakeQuestions(); }
  void OnAnswer(const Inventory::Question& question, const Result<std::vector<Hash>>& lacking, const ClusterView& view);
  // Each is to end with OnReply.
  std::vector<Message> TakeMessages();
  void OnReply(MessageId message, const Result<MendRuns::Reply>& reply, const ClusterView& view);
  // As many as one write to etcd may hold. Empty if none is over.
  std::vector<RunRepair> TakeFinished();
  // For one of those that changed nothing, or could not be written.
  void PutOff(RunId run, Time now);
  // A node has come or gone, so what failed may now succeed.
  void ForgetFailures() { failed_.clear(); }

 private:
  // The lesser goes first. A program that a thousand runs share is saved by repairing any one of them, so it must not
  // make them all look as urgent as a run whose own results are down to one copy.
  struct Urgency {
    // By the inventory. These come first, or a lost disk would wait behind every node that has only restarted.
    Inventory::Estimate own_estimate;
    Inventory::Estimate any_estimate;
    Copies own{kCopies, kCopies};  // The fewest of any part for which no other waiting run stands.
    Copies any{kCopies, kCopies};
    auto operator<=>(const Urgency&) const = default;
  };
  using Covered = std::unordered_set<Hash>;  // Each stands for a file and its holders.
  Urgency UrgencyOf(const RunEntry& entry, const ClusterView& view, Covered& covered) const;
  void Rank(const ClusterView& view);
  bool IsPutOff(RunId run, Time now) const;

  struct Attempt {
    RunRepair repair;
    std::uint64_t number;  // So that a reply to an attempt that was dropped is not taken for the next one's.
    std::size_t entry_bytes;
    std::shared_ptr<const etcd::LiveNodes> began_with;
    bool has_asked = false;
    bool can_wait = false;
    std::map<Hash, std::uint64_t> bytes;  // Of the parts that may have to be read or copied, by their files' roots.
  };
  struct Sent {
    NodeId holder;
    std::vector<std::pair<RunId, std::uint64_t>> attempts;
    bool has_any_that_can_wait = false;
  };
  struct Failed {
    Time not_before;
    Time::duration pause{};
  };
  class Batch;

  Attempt Begin(const StoredEntry& stored, const ClusterView& view, std::shared_ptr<const etcd::LiveNodes> live);

  Inventory inventory_;
  std::set<NodeId> lost_;  // As of the last Plan.
  std::map<RunId, Attempt> attempts_;
  std::vector<RunId> order_;  // The most urgent first. Some may have finished.
  std::map<MessageId, Sent> sent_;
  std::map<NodeId, std::size_t> unanswered_;
  std::set<NodeId> given_what_can_wait_;  // In a message that is unanswered.
  std::map<RunId, Failed> failed_;
  std::uint64_t numbers_ = 0;
};

class RepairQueue::Shortlist {
 public:
  Shortlist(RepairQueue& queue, const ClusterView& view, std::uint64_t memory_bytes, Time now)
      : queue_(queue), view_(view), memory_bytes_(memory_bytes), now_(now) {}

  // For a run that needs repair. Returns whether all so far fit.
  bool Add(const RunEntry& entry);
  std::size_t count() const { return count_; }
  // Nothing if all fit. Otherwise as many as do, and at least one, of those that are not put off.
  std::optional<std::vector<RunId>> Choose();

 private:
  struct Candidate {
    Urgency urgency;
    RunId run;
    std::uint64_t bytes;
    auto operator<=>(const Candidate&) const = default;
  };

  RepairQueue& queue_;
  const ClusterView& view_;
  const std::uint64_t memory_bytes_;
  const Time now_;
  std::size_t count_ = 0;
  std::uint64_t bytes_ = 0;
  Covered covered_;
  std::vector<Candidate> candidates_;
};

}  // namespace tine
