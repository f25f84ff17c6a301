// What a node is told about a run, and what it tells in return.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "base/ids.h"
#include "base/level.h"
#include "base/profile/profile.h"
#include "base/rendezvous.h"
#include "compute/schedule/timeline.h"
#include "execute/judge/finding.h"
#include "execute/task/spec.h"

namespace tine {

// The nodes whose keys for a run lie on one side of a boundary. So it is fixed whichever nodes come and go. By default,
// all nodes.
struct NodeSubset {
  PlacementKey boundary{};
  bool is_below = false;
  TINE_FIELDS(boundary, is_below)

  static PlacementKey KeyOf(RunId run, NodeId node) { return KeyFor(PlacementKey{~std::to_underlying(run)}, node); }
  bool Contains(RunId run, NodeId node) const { return (KeyOf(run, node) < boundary) == is_below; }
  NodeSubset Complement() const { return {boundary, !is_below}; }
};

// All that a node needs to work on a run. It travels with the first work that the node is given.
struct RunTicket {
  RunId run{};
  Epoch epoch{};  // A node that has seen a higher one for this run ignores this ticket's lead.
  NodeId lead{};
  bool resumed = false;  // An earlier epoch may have left results on other nodes, so the lead asks them all.
  // Slots are shared between users by their weights. Priority orders one user's runs, highest first.
  std::string user;
  std::uint32_t weight = 1;
  std::int32_t priority = 0;
  bool head_start = false;  // Its first moments on its lead come before all else. See LeadQueue.
  JobSpec job;
  Bytes context;                    // Opaque here: whatever RunServices needs on other nodes. Keep it small.
  std::optional<Level> level;       // See RunEntry::level. Nothing outside a cluster, where there is only one release.
  std::optional<NodeSubset> nodes;  // No other is given its tasks, or asked for results, or heard.
  std::string name;                 // With `user`, it finds what the job took before.
  TINE_FIELDS(run, epoch, lead, resumed, user, weight, priority, head_start, job, context)
  TINE_ADDED_FIELDS(level, nodes, name)
  bool Valid() const { return weight > 0; }
  bool has_checkpoints() const { return level >= kLevelOfLists; }
  bool has_preemption() const { return level >= kLevelOfPrivateRuns; }
  bool Admits(NodeId node) const { return !nodes || nodes->Contains(run, node); }
};

// Estimates, in seconds, for the tasks that have been forked so far. Zero if unknown.
struct TimeLeft {
  std::uint32_t run_s = 0;
  std::uint32_t cluster_s = 0;  // Until all runs that have begun are over.
  TINE_FIELDS(run_s, cluster_s)
  bool operator==(const TimeLeft&) const = default;
};

// Counted over all nodes. Only the timing of a run shows in these, never its answer.
struct Progress {
  std::uint64_t forked = 0;  // The root included.
  std::uint64_t done = 0;
  std::uint64_t running = 0;
  std::uint64_t retried = 0;  // Tasks given out again because an attempt or its result was lost or late.
  std::uint64_t attempts = 0;
  std::chrono::nanoseconds task_cpu{};
  Usage usage;
  TimeLeft left;  // Only from the lead.
  // Only of one node's share: when it began to count, by its own clock. One that restarts begins again.
  std::chrono::nanoseconds counted_since{};
  Counts counts;
  TINE_FIELDS(forked, done, running, retried, attempts, task_cpu, usage)
  TINE_ADDED_FIELDS(left, counted_since, counts)
  bool operator==(const Progress&) const = default;
};

// A run's Progress::task_cpu, by node and Progress::counted_since. Each share only grows, so two of these can be
// merged.
using CpuShares = std::map<std::pair<NodeId, std::chrono::nanoseconds>, std::chrono::nanoseconds>;

// A child of the root that has started, and whose fork is open.
struct ChildState {
  std::uint32_t number = 0;  // k, for 0.k.
  bool has_ended = false;
  std::optional<std::chrono::nanoseconds> time;  // Since it was lent; or, once it has ended, a test's processor time.
  std::optional<std::string> failure;            // The start of the reason.
  bool timed_out = false;
  bool is_cancelled = false;
  Findings findings;
  bool lacks_findings = false;  // There was room only for the start of its first.
  TINE_FIELDS(number, has_ended, time, failure, timed_out)
  TINE_ADDED_FIELDS(is_cancelled, findings, lacks_findings)
};

// A run's tasks on one node, just before it is aborted.
struct LastReport {
  bool has_uncommitted = false;            // Some have logged values that they have yet to commit.
  std::map<TaskId, std::uint32_t> forked;  // How many children each has had. Not for the root.
  TINE_FIELDS(has_uncommitted, forked)
  TINE_ADDED_FIELDS()

  // For how long an abort waits for those commits. A task that waits at a join makes one after a second.
  static constexpr std::chrono::seconds kPatience{2};
  static constexpr std::chrono::milliseconds kPollInterval{20};
};

// What a run is doing, as its lead sees it.
struct Activity {
  Progress progress;
  Timeline timeline;
  std::string waiting_for;           // Such as "task 0.17, which n3 has had for 12 s".
  std::optional<CriticalPath> path;  // Once the root has ended.
  std::vector<ChildState> children;
  std::vector<std::uint32_t> unsaved;  // Children that are joined, but whose files an abort might not keep yet.
  TINE_FIELDS(progress, timeline, waiting_for, path)
  TINE_ADDED_FIELDS(children, unsaved)

  Profile profile() const { return {progress.usage, path, progress.counts}; }
};

// One node's work on all runs.
struct Workload {
  std::uint32_t slots = 0;
  std::uint32_t busy_slots = 0;
  std::uint64_t runs = 0;
  std::uint64_t attempts = 0;  // That have ended since the node started.
  std::chrono::nanoseconds task_cpu{};
  std::uint64_t checkpoint_bytes = 0;  // On its disk.
  std::chrono::nanoseconds checkpoint_cpu{};
  std::uint64_t sent_checkpoint_bytes = 0;
  std::uint64_t sent_blob_bytes = 0;
  TINE_FIELDS(slots, busy_slots, runs, attempts, task_cpu)
  TINE_ADDED_FIELDS(checkpoint_bytes, checkpoint_cpu, sent_checkpoint_bytes, sent_blob_bytes)
};

}  // namespace tine
