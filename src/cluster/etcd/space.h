// etcd has a quota. Past it, it raises an alarm and takes no write until it has been compacted, defragmented and told
// so. Every write of a run keeps the whole entry until the next compaction, and etcd's own goes by counts, not by
// bytes.
#pragma once

#include <stop_token>

#include "cluster/etcd/gateway_connection.h"

namespace tine::etcd {

inline constexpr std::uint64_t kQuotaBytes = 8ULL << 30;  // The most that etcd is made for.

struct Space {
  std::uint64_t used_bytes = 0;
  std::uint64_t quota_bytes = kQuotaBytes;

  // kAbort if a new run must be refused. The last quarter is for the runs that are there to be finished, repaired and
  // purged.
  Result<> CheckRoom() const;
};

// As the member at the other end has it.
Result<Space> ReadSpace(GatewayConnection& member);

// Looks after one member until it is stopped: compacts when history takes much room, and ends an alarm.
void KeepSpace(const std::stop_token& stop, const MemberAddress& member, const Access& access);

}  // namespace tine::etcd
