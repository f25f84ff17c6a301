// Which member `tine cluster recover` starts etcd over from. There is no I/O here.
//
// The vaults are the truth afterwards, so a log that lags, or none at all, costs little. A member that the others
// cannot reach would cost the cluster, since they all give up their logs for its own. So that comes first.
#pragma once

#include <span>
#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

// What a member says of itself.
struct Candidate {
  enum class State : std::uint8_t { kWaiting, kStartingOver, kVoting, kLast = kVoting };

  NodeId node{};
  State state = State::kWaiting;
  std::uint32_t voters = 0;   // If it votes: it, and those that it hears say so too.
  std::vector<NodeId> hears;  // The members from which it has lately had a message, and not through another.
  bool has_log = false;
  bool has_slow_disk = false;
  std::uint64_t restorations = 0;  // As in its charter.
  Revision revision = 0;
  TINE_FIELDS(node, state, voters, hears, has_log, has_slow_disk, restorations, revision)
};

// `candidates` are those that answered, of `seats` members; at least one. Unless the one that this returns is waiting,
// there is nothing to order.
const Candidate& ChooseSurvivor(std::span<const Candidate> candidates, std::size_t seats);

}  // namespace tine::etcd
