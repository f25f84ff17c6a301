// etcd replaces a leader only when its heartbeats stop. Those are small, so a leader whose link drops larger packets
// keeps its place and commits nothing. No verdict can then be written against it, and it cannot hand over either, since
// no follower can catch up. See journal/stuck-leader.md.
#pragma once

#include <stop_token>

#include "cluster/etcd/server_process.h"

namespace tine::etcd {

// Returns true once our member has led for `patience` without committing a write that it was given, though a
// quorum hears it; or false, once `stop` is requested.
bool AwaitStuckLeader(const MemberOptions& options, std::chrono::milliseconds patience, const std::stop_token& stop);

}  // namespace tine::etcd
