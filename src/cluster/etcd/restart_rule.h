// When a member that has restarted may vote again. It cannot know that its disk is not an old copy, which lacks entries
// that it once accepted; and with two members that merely lag, it would then elect a leader that lacks a commit. So it
// is *cleared* to run only by one of two proofs.
//
//  1. The others commit a write without it. Then a quorum has every earlier commit, and no leader can lack one.
//  2. Every member has reported its log, and has first ended any election that might count a forgotten vote. This file
//     decides that case, and has no I/O.
//
// Both hold while a minority of the disks at most are old or empty. journal/forgetting.md has the argument. Where two
// disks may be more than that, the nodes prove etcd as well: see proved_store.h.
//
// With seven members a commit is on four disks, so the second proof can do without one member's report, while two disks
// at most are old. That member may still be leading, or counting votes, so the others first move on to a term that it
// has never seen. See journal/one-absent-host.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "cluster/etcd/log_position.h"

namespace tine::etcd {

// A random number, drawn when a member starts and whenever it stops being cleared.
enum class Life : std::uint64_t { kUnknown = 0 };

// What one member tells the others.
struct LogReport {
  // The life of each member, by position, as it knew them *before* it read its log. So a report that was made before
  // somebody restarted is never taken for one made since. That of a member which is done without is kUnknown.
  std::vector<Life> lives;
  std::optional<LogPosition> log;  // Nothing if it has none that etcd can run with.
  bool cleared = false;
  // False if it may be a learner, or its etcd keeps failing, or it is cut off from a member that is ahead of it. This
  // affects only progress.
  bool dependable = true;
  bool has_voted = false;  // Since it was cleared. So it has had every commit, whatever its disk was like before.
  // Where one is done without: the term that it has saved, which is far beyond any that it had heard of.
  std::uint64_t fence = 0;
  TINE_FIELDS(lives, log, cleared, dependable, has_voted)
  TINE_ADDED_FIELDS(fence)
};

constexpr std::size_t QuorumOf(std::size_t members) { return members / 2 + 1; }
inline constexpr std::size_t kSeatsToSpareOne = 7;

// By the second proof. `reports` has the latest from each member, by position, and an empty one if there is none.
//
// Every commit is on a sound disk, so the greatest log has them all, and a member with that log is cleared. Those that
// lag are cleared only while they are too few to be a quorum by themselves. The rest wait for the first proof.
// A member that is done without may vote too. If it lacks a commit, then two of the reports have that one.
bool IsClearedByReports(std::size_t self, std::span<const LogReport> reports);

// For three seats that have long had no quorum. etcd may still count a fourth, which was being dropped, and then it
// needs all three. That is no proof, so it is allowed only where every node is about to compare its vault with etcd.
bool MayAllThreeRun(std::size_t self, std::span<const LogReport> reports);

// Whether too many have reported that they have no log, for the rest to prove anything.
bool AreMostLogsLost(std::span<const LogReport> reports);

// Where reports can prove nothing, etcd can only start over. Once all have reported, this holds for one member at most:
// the first that has the greatest log.
bool IsFirstWithGreatestLog(std::size_t self, std::span<const LogReport> reports);

// Whether `self` lags and is cleared, while another that lags is not. If those that run make no quorum, as across a
// split, it should make way. That is as safe as a restart.
bool KeepsAnotherOut(std::size_t self, std::span<const LogReport> reports);

}  // namespace tine::etcd
