#pragma once

#include <set>
#include <string>

#include "base/simulation/dice.h"

namespace tine::simulation {

// What an ordeal may do besides its clean faults, which are crashes, power cuts, pauses, short cuts, wrong clocks, and
// disks that are emptied or rolled back while their node is down. "Long" is for minutes or for good.
enum class Fault : std::uint8_t {
  kRot,           // A bit flips in a pack, the index, an input log or any other file, under a running node.
  kVanish,        // So does a file, the packs, the vault, the logs or the whole data folder.
  kEtcdFlip,      // One member of etcd serves a key or a value with a flipped bit.
  kOldMinority,   // A member comes back with an old disk, to those that were away, while those that know better are
                  // down.
  kSlowDisk,      // Long.
  kHungDisk,      // Long.
  kFailingDisk,   // It gives EIO. Long.
  kClosedPort,    // The node can dial, and cannot be dialled. Long.
  kPartialCut,    // One node and some of the others, perhaps in one direction. Long.
  kSplit,         // Two sides that have only a bridge of nodes in common, for good.
  kNeverReturns,  // A node is gone for good.
  kChanges,       // Nodes are added, drained, wiped and removed meanwhile.
  kBin,           // Half of the runs are removed, and then purged, restored or left in the bin.
  kEtcdRestored,  // The site's etcd is put back from a backup, or emptied.
  kCatastrophe,   // In place of the ordeal: see catastrophe.h.
  // The further kinds.
  kFailedSync,         // One sync fails and drops its pages. The node may die before it has seen to that.
  kEtcdRewound,        // As kEtcdRestored, but under the same cluster id.
  kInterruptedChange,  // With kChanges: a command is killed while a node is down, and is given again later.
  kGrowth,             // With kChanges: the cluster begins with one to four nodes.
  // Neither mix draws these, so that old seeds keep their course. The first catches the planted L2 in 17 seeds of 100,
  // which the mixes miss, and the second two planted bugs within 300. Name them in TINE_FAULTS after a change to the
  // census or to checksums. See journal/simulator.md and journal/changed-tests.md.
  kOldConfiguration,  // With kChanges: one of two nodes sleeps while the cluster grows, and is then the only witness.
  kSmear,             // As kRot, but in a few bytes on end, which no checksum can put right.
  kLast = kSmear,
};

// A few kinds, so that some seeds dwell on one and others mix several. TINE_FAULTS=NAME,NAME... chooses them instead;
// `none` is no name but leaves the clean faults.
std::set<Fault> ChooseFaults(Dice& dice);
// One or two of the further kinds, and up to two of the others; or again TINE_FAULTS.
std::set<Fault> ChooseFurtherFaults(Dice& dice);
std::string_view NameOf(Fault fault);

}  // namespace tine::simulation
