#pragma once

#include <chrono>
#include <map>
#include <set>
#include <span>
#include <unordered_set>

#include "catalog/run_repair.h"
#include "catalog/upkeep.h"

namespace tine {

// The repairs of one steward's runs. Each holder is sent work at its own pace, so a slow one delays only the runs that
// need it. A message takes the runs with the fewest copies first, and many small ones together, since it costs its
// holder one sync. A run whose repair fails is tried again less and less often, for ever. Not thread-safe.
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
    Copies own{kCopies, kCopies};  // The fewest of any part for which no other waiting run stands.
    Copies any{kCopies, kCopies};
    auto operator<=>(const Urgency&) const = default;
  };
  using Covered = std::unordered_set<Hash>;  // Each stands for a file and its holders.
  static Urgency UrgencyOf(const RunEntry& entry, const ClusterView& view, Covered& covered);
  bool IsPutOff(RunId run, Time now) const;

  struct Attempt {
    RunRepair repair;
    std::uint64_t number;  // So that a reply to an attempt that was dropped is not taken for the next one's.
    std::size_t entry_bytes;
    std::map<Hash, std::uint64_t> bytes;  // Of the parts that may have to be read or copied, by their files' roots.
  };
  struct Sent {
    NodeId holder;
    std::vector<std::pair<RunId, std::uint64_t>> attempts;
  };
  struct Failed {
    Time not_before;
    Time::duration pause{};
  };
  class Batch;

  std::map<RunId, Attempt> attempts_;
  std::vector<RunId> order_;  // The most urgent first. Some may have finished.
  std::map<MessageId, Sent> sent_;
  std::map<NodeId, std::size_t> unanswered_;
  std::map<RunId, Failed> failed_;
  std::uint64_t numbers_ = 0;
};

class RepairQueue::Shortlist {
 public:
  Shortlist(const RepairQueue& queue, const ClusterView& view, std::uint64_t memory_bytes, Time now)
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

  const RepairQueue& queue_;
  const ClusterView& view_;
  const std::uint64_t memory_bytes_;
  const Time now_;
  std::size_t count_ = 0;
  std::uint64_t bytes_ = 0;
  Covered covered_;
  std::vector<Candidate> candidates_;
};

}  // namespace tine
