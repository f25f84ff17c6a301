// The rules by which runs are looked after: when one needs a new lead or more copies, and when a node may let go of it.
#pragma once

#include <optional>
#include <set>

#include "cluster/catalog/run_entry.h"
#include "cluster/config/config.h"

namespace tine {

// A shard's steward, and then its two deputies. Each keeps an index of it.
std::vector<NodeId> InLineFor(unsigned shard, const ClusterView& view);
inline constexpr std::size_t kInLine = 3;

// The shards of the RunTable that `self` looks after. While views differ a shard may have two stewards or none, which
// costs only time.
std::vector<unsigned> StewardedShards(const ClusterView& view, NodeId self);
// The nodes that have any.
std::vector<NodeId> Stewards(const ClusterView& view);

// Repair cannot wait for the lease of a steward that is paused or cut off. So the next two nodes in line for each shard
// are its deputies, and one repairs the shard too while all that are ahead of it are silent.
struct RepairDuty {
  std::vector<unsigned> shards;
  std::vector<NodeId> seniors;  // Those for which `self` would stand in.
};
RepairDuty RepairDutyOf(const ClusterView& view, NodeId self);

// Its lead is gone; or is not willing, and has not begun on it; or is slow, and has done little that another would have
// to do again. `now` is since 1970.
bool NeedsAnotherLead(const RunEntry& entry, const ClusterView& view, std::chrono::milliseconds now);

// Whether a Proposal would give some part more proven copies, or spread them over more racks. A holder that has
// restarted must prove its share again. One that is merely down, or slow, is replaced only once it is among the `lost`;
// one that is inactive, at once.
bool NeedsRepair(const RunEntry& entry, const ClusterView& view, const std::set<NodeId>& lost);
// The same for one part of a run that is not recorded.
bool NeedsRepair(std::span<const Member> holders, const ClusterView& view, const std::set<NodeId>& lost);

// Of one part. The lesser is the nearer to being lost.
struct Copies {
  std::size_t proven = 0;  // Holders that have not restarted since they proved it.
  std::size_t live = 0;    // Those, and the ones that have, perhaps with an empty disk.
  auto operator<=>(const Copies&) const = default;
};
Copies CopiesOf(std::span<const Member> holders, const ClusterView& view);
inline Copies CopiesOf(const Part& part, const ClusterView& view) { return CopiesOf(part.holders, view); }
// Whether some part has fewer proven copies on live nodes than it should, or has them in fewer racks, whether or not
// repair can help.
bool IsShortOfCopies(const RunEntry& entry, const ClusterView& view);
bool IsShortOfCopies(std::span<const Member> holders, const ClusterView& view);

// Whom to tell of a run whose holders are not known. Its results are on the best ranked nodes that were alive at the
// time. Others find out at their next full review.
std::vector<NodeId> LikelyHolders(const ClusterView& view, RunId run);

// For a run that cannot be repaired, because one of its files is lost. If it ended with nothing to show, this drops its
// program and inputs. False if the entry is left as it was.
bool GiveUpParts(RunEntry& entry);

// All of an entry that decides how long its run is kept.
struct Lifetime {
  Lifetime(const RunEntry& entry);  // NOLINT(google-explicit-constructor): an entry will do wherever this is wanted.

  std::optional<Binning> binned;
  std::chrono::milliseconds ended;  // Since 1970.
  RunStage stage;
  bool is_kept_as_ok;
  bool has_files_to_expire;
  bool is_transient;
};

// Whether the run has been kept for long enough, and should go to the bin. `now` is since 1970.
bool HasExpired(const Lifetime& run, const Retention& retention, std::chrono::milliseconds now);
// When it is to be purged from there, if ever.
std::optional<std::chrono::milliseconds> PurgeTime(const Lifetime& run, const Retention& retention);

enum class Due : std::uint8_t {
  kNothing,
  kExpiryOfFiles,
  kExpiry,
  kTiming,  // Its time in the bin has yet to begin.
  kPurge,
};
Due WhatIsDue(const Lifetime& run, const Retention& retention, std::chrono::milliseconds now);
// Does that. `now` is by the latest of the clocks that agree on it.
void CarryOut(Due due, RunEntry& entry, std::chrono::milliseconds now);
bool IsDue(const Lifetime& run, const Retention& retention, std::chrono::milliseconds now);

// Whether a holder should store `offered` in place of `held`. A fenced lead's late word never undoes a later one.
bool Supersedes(const RunEntry& offered, const RunEntry& held);

// Whether `offered` has other results than those of `held`, of which a client may have been told. It comes from a lead
// that was deposed, or from one that has been misled by an etcd which has gone back.
bool Contradicts(const RunEntry& offered, const RunEntry& held);

// Whether etcd's `entry` has the run in the bin, or purged from there, only because it was put back by a holder that
// never heard of the restore which `held` shows.
bool HasMissedRestore(const RunEntry& entry, const RunEntry& held);

// Whether `entry` is out of the bin only because it comes from a holder that never heard of the removal which `held`
// shows. Nothing else takes a run out without raising its restore time.
bool HasMissedRemoval(const RunEntry& entry, const RunEntry& held);

enum class Verdict : std::uint8_t {
  kLeave,    // Keep all that is pinned.
  kTrim,     // Keep the share that etcd's entry gives this node, and no more.
  kRelease,  // Unpin it all.
  kRestore,  // etcd has lost a settled run. Keep it, and put it back.
  kOffer,    // Keep it all, and see OfferCopies.
};

// What `self`, which keeps `held`, does on reading `current` from etcd. It gives up a file only if no Proposal that
// counted on it can still be written, and if the copies that etcd names have been proved since. Its evidence
// is always an entry, no older than `held`, that is a tombstone or names other holders: never the lack of one.
Verdict Judge(NodeId self, const RunEntry& held, const StoredEntry& current);

// Overrules kTrim and kRelease. A part whose holders are not all proved may have its last copy among the `pins` of a
// node that it does not name. This adds `self` to each such part, as a place to look. False if there is none.
bool OfferCopies(NodeId self, std::span<const FileRef> pins, RunEntry& entry);

// Whether no lead will ever look for this generation of the run's log.
bool IsObsolete(const LogGeneration& generation, const StoredEntry& current);

// For how long a holder keeps an open run that etcd does not have, from when it was last asked to. Its submission may
// be copying files to the other holders all that time.
std::chrono::seconds SubmitTime(const RunEntry& entry);

}  // namespace tine
