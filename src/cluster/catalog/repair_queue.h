#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <set>
#include <span>

#include "cluster/catalog/run_index.h"
#include "cluster/catalog/run_repair.h"
#include "cluster/catalog/upkeep.h"

namespace tine {

// The repairs of one steward's runs. Each holder is sent work at its own pace, so a slow one delays only the runs that
// need it. A message takes the runs with the fewest copies first, and many small ones together, since it costs its
// holder one sync. A run whose repair fails is tried again less and less often, for ever. Not thread-safe.
//
// Many repairs can wait: they only move a copy that counts, or follow a shared file that another run stands for. A
// holder serves its messages in turn, so it is sent only one at a time that has any of those.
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

  // Takes on the most urgent of the backlog, as many as fit in `memory_bytes` and at least one, and drops all others.
  void Plan(const RunIndex::Backlog& backlog, const ClusterView& view, std::uint64_t memory_bytes);
  // The next few of those whose entries it lacks. Each that is read, and needs repair, is to be given to Add.
  std::vector<NeedyRun> TakeUnread();
  void Add(const NeedyRun& needy, const StoredEntry& stored, const ClusterView& view);
  // Each is to end with OnReply.
  std::vector<Message> TakeMessages();
  void OnReply(MessageId message, const Result<MendRuns::Reply>& reply, const ClusterView& view);
  // As many as one write to etcd may hold. Empty if none is over.
  std::vector<RunRepair> TakeFinished();
  // For one of those that changed nothing, or could not be written.
  void PutOff(RunId run, Time now);
  bool IsPutOff(RunId run, Time now) const;
  // A node has come or gone, so what failed may now succeed.
  void ForgetFailures() { failed_.clear(); }

 private:
  struct Attempt {
    RunRepair repair;
    std::uint64_t number;  // So that a reply to an attempt that was dropped is not taken for the next one's.
    std::size_t entry_bytes;
    std::shared_ptr<const ClusterView> began_with;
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

  Attempt Begin(const StoredEntry& stored, const ClusterView& view);
  // Brings an attempt of the last Plan up to date.
  void Resume(Attempt& attempt, const ClusterView& view);

  std::shared_ptr<const ClusterView> view_;  // Of the latest attempt. Those that began with an equal one share it.
  std::deque<NeedyRun> unread_;
  std::map<RunId, Attempt> attempts_;
  std::vector<RunId> order_;  // The most urgent first. Some may have finished.
  std::map<MessageId, Sent> sent_;
  std::map<NodeId, std::size_t> unanswered_;
  std::set<NodeId> given_what_can_wait_;  // In a message that is unanswered.
  std::map<RunId, Failed> failed_;
  std::uint64_t numbers_ = 0;
};

}  // namespace tine
