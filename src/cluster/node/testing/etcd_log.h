// The replicated log of the simulated etcd. Entries are never changed or freed, so a member's whole log is a pointer to
// its last, and logs that have parted ways form a tree.
#pragma once

#include <deque>
#include <map>
#include <variant>

#include "base/ids.h"
#include "base/simulation/world.h"
#include "cluster/etcd/memory_store.h"

namespace tine::simulation {

enum class MemberId : std::uint64_t {};

struct EtcdSeat {
  NodeId node{};
  bool learner = false;
  std::uint64_t generation = 0;  // Which a real one has in its URL.
};
using EtcdSeats = std::map<MemberId, EtcdSeat>;

struct EtcdLogEntry {
  struct Grant {
    Duration time_to_live;
  };
  struct Revoke {
    etcd::LeaseId lease;
  };
  using Change = std::variant<std::monostate, etcd::Transaction, Grant, Revoke>;

  const EtcdLogEntry* previous = nullptr;
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  EtcdSeats seats;  // From this entry on.
  Change change;

  // Whether `earlier` is this entry or one before it. Null is before all.
  bool Follows(const EtcdLogEntry* earlier) const;
};

// What applying a log gives.
struct EtcdState {
  struct Lease {
    Duration time_to_live;
    Time until;
  };

  static std::unique_ptr<EtcdState> Replay(const EtcdLogEntry* last, Time now);
  Result<etcd::LeaseId> Apply(const EtcdLogEntry::Grant& grant, Time now);
  void Apply(const EtcdLogEntry::Revoke& revoke);

  etcd::MemoryStore store;
  std::map<etcd::LeaseId, Lease> leases;
};

}  // namespace tine::simulation
