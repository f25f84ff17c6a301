#pragma once

#include <cstdint>

namespace tine::etcd {

// Which etcd a member's log may be a part of. A node can use a new etcd while its member still runs the old.
struct Allegiance {
  bool has_log = false;
  std::uint64_t cluster = 0;  // The id of the etcd in which it has voted with that log. 0 if that is not known.
  bool earlier_log_lacked_two_voters = false;  // The one that it has given up, or started over from.
  // Whether that would show if it were so. Not if it had lost its log or its vote: two such members leave three voters.
  bool knows_earlier_voters = false;

  bool HasVotedIn(std::uint64_t present) const { return has_log && cluster == present; }
  bool MayServeOtherThan(std::uint64_t present) const { return has_log && cluster != present; }
};

}  // namespace tine::etcd
