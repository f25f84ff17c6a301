// How the parts of a scheduler see their node, and act on the world.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "compute/schedule/effects.h"
#include "compute/schedule/peers.h"
#include "compute/schedule/speed.h"

namespace tine::schedule {

// The blobs of one run that have gone between this node and others.
struct BlobTraffic {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
};

struct Options {
  NodeId self{};
  std::uint32_t slots = 1;
  // For each run. It bounds results that wait for their join, and, separately, results kept for a parent's next
  // attempt.
  std::uint64_t result_bytes = 64 << 20;
  // For each run, as far as memory goes: each holds a sandbox, and what it has written so far.
  std::size_t most_waiting_remakes = SIZE_MAX;
  // For all runs together: each task that waits for data holds a sandbox and a window, but no slot.
  std::size_t most_fetching = SIZE_MAX;
  // For what its tasks together are expected to need.
  std::uint64_t task_bytes = UINT64_MAX;
  // Whether a blob is in a run's cache.
  std::function<bool(RunId, const Hash&)> has_blob;
  // RunCache::spill_faults.
  std::function<std::uint32_t(RunId)> spill_faults = [](RunId) { return 0U; };
  std::function<BlobTraffic(RunId)> traffic = [](RunId) { return BlobTraffic(); };
  // On a run's lead: whether the blob may have been saved when its task ended.
  std::function<bool(RunId, const Ref&)> may_be_packed = [](RunId, const Ref&) { return false; };
  // The work of those that are on this node's disk. They may be from before it was restarted.
  std::function<std::map<TaskId, Duration>(RunId)> checkpoints = [](RunId) { return std::map<TaskId, Duration>(); };
};

// What all the runs on a node share.
struct Node {
  explicit Node(Options given) : options(std::move(given)) {}

  // For messages that are about no run.
  void Tell(NodeId to, Message::Body body) { effects.push_back(Send{to, {.body = std::move(body)}}); }
  bool SharesRackWith(NodeId node) const {
    const auto [low, high] = std::minmax({std::to_underlying(node), std::to_underlying(options.self)});
    return high < racks.size() && racks[low] == racks[high];
  }
  double relative_speed() const { return RelativeSpeed(speed.share(), cluster); }
  Room room() const { return {options.task_bytes, options.task_bytes - std::min(reserved_bytes, options.task_bytes)}; }

  Options options;
  std::vector<std::uint32_t> racks;  // By node.
  Time now{};
  Peers peers{options.self, now};
  Load cluster;  // As the accountant last said.
  Speed speed{std::chrono::seconds(12)};  // That window evens out the luck of single tasks.
  std::uint64_t reserved_bytes = 0;
  std::uint32_t busy_slots = 0;
  std::uint32_t running = 0;   // Attempts, in those or beside them.
  std::uint32_t fetching = 0;  // Attempts, of all runs.
  bool draining = false;       // It takes no tasks from other nodes, and gives back those that it has.
  Time draining_since{};
  Time task_changed{};  // When one last started, waited or ended here, or a result came.
  std::uint64_t next_serial = 1;
  std::set<RunId> awake;              // Most runs on a busy node only wait for a slot. These others need every tick.
  std::optional<Time> idle_since;     // While it has a slot that no run can use.
  std::map<RunId, Posting> postings;  // Its own, for the JobQueue.
  std::set<RunId> posted;             // Those that the accountant had, when it last said.
  Time posted_at{};
  std::vector<Effect> effects;
  std::deque<Message> loopback;  // Messages to itself, handled before the current event returns.
};

// One run's side of that.
class Link {
 public:
  Link(Node& node, RunTicket ticket) : node_(node) { SetTicket(std::move(ticket)); }

  Node& node() const { return node_; }
  const Options& options() const { return node_.options; }
  bool draining() const { return node_.draining; }
  NodeId self() const { return node_.options.self; }
  Time now() const { return node_.now; }
  Peers& peers() const { return node_.peers; }

  RunId run() const { return ticket_->run; }
  NodeId lead() const { return ticket_->lead; }
  const std::shared_ptr<const RunTicket>& ticket() const { return ticket_; }
  // The other nodes that are trusted, and may work on the run.
  std::vector<NodeId> Helpers() const {
    std::vector<NodeId> nodes = peers().Trusted();
    std::erase_if(nodes, [&](NodeId node) { return !ticket_->Admits(node); });
    return nodes;
  }
  // Those of them that may keep a copy of something.
  std::vector<NodeId> Keepers() const {
    std::vector<NodeId> nodes = Helpers();
    std::erase_if(nodes, IsTransient);
    return nodes;
  }
  void SetTicket(RunTicket ticket) { ticket_ = std::make_shared<const RunTicket>(std::move(ticket)); }

  void Emit(Effect effect) {
    Stir();
    node_.effects.push_back(std::move(effect));
  }
  void Tell(NodeId to, Message::Body body) {
    Message message{run(), ticket_->epoch, std::move(body)};
    if (to == self()) return node_.loopback.push_back(std::move(message));
    Emit(Send{to, std::move(message)});
  }

  // The run has done something, and its timers may have to follow that up.
  void Stir() {
    if (!std::exchange(stirred_, now())) node_.awake.insert(run());
  }
  void DozeIfStillFor(Duration time) {
    if (!stirred_ || now() - *stirred_ < time) return;
    stirred_.reset();
    node_.awake.erase(run());
  }

  // For how long the run has stood still, on this node and on those that report to it: no task has executed or had
  // only a slot or its client to wait for, and no blob has arrived.
  Duration still() const { return now() - moved_; }
  void NoteMovement(Duration ago = {}) { moved_ = std::max(moved_, now() - std::clamp(ago, Duration(), still())); }
  // Whether its tasks here have lately got only a small share of a processor.
  bool crawling() const { return now() < crawling_until_; }
  void NoteCrawling() { crawling_until_ = now() + std::chrono::seconds(2); }

  // The job cannot go on, whichever tasks it joins. The first reason is kept, and finds its way to the lead.
  void Abort(std::string reason, ErrorCode code = {}) {
    Stir();
    if (!abort_) abort_ = Error{ErrorKind::kAbort, std::move(reason), code};
  }
  void ForgetAbort() { abort_.reset(); }
  const std::optional<Error>& abort() const { return abort_; }

  // When the first pulse was sent that the lead has not answered. It may be dead, or not yet have begun.
  std::optional<Time>& unanswered_since() { return unanswered_since_; }

  // This node's share of the run's.
  Progress& progress() { return progress_; }
  TimelineBuilder& timeline() { return timeline_; }

 private:
  Node& node_;
  std::shared_ptr<const RunTicket> ticket_;
  std::optional<Time> stirred_;  // While it is awake.
  Time moved_ = node_.now;
  Time crawling_until_ = Time::min();
  std::optional<Error> abort_;
  std::optional<Time> unanswered_since_;
  Progress progress_;
  TimelineBuilder timeline_{node_.now};
};

}  // namespace tine::schedule
