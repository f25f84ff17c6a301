#include "cluster/node/testing/etcd_log.h"

namespace tine::simulation {

bool EtcdLogEntry::Follows(const EtcdLogEntry* earlier) const {
  if (earlier == nullptr) return true;
  const EtcdLogEntry* entry = this;
  while (entry != nullptr && entry->index > earlier->index) entry = entry->previous;
  return entry == earlier;
}

std::unique_ptr<EtcdState> EtcdState::Replay(const EtcdLogEntry* last, Time now) {
  std::deque<const EtcdLogEntry::Change*> changes;
  for (; last != nullptr; last = last->previous) changes.push_front(&last->change);
  auto state = std::make_unique<EtcdState>();
  for (const EtcdLogEntry::Change* change : changes) {
    if (const auto* transaction = std::get_if<etcd::Transaction>(change))
      std::ignore = state->store.Commit(*transaction);
    if (const auto* grant = std::get_if<EtcdLogEntry::Grant>(change)) std::ignore = state->Apply(*grant, now);
    if (const auto* revoke = std::get_if<EtcdLogEntry::Revoke>(change)) state->Apply(*revoke);
  }
  return state;
}

Result<etcd::LeaseId> EtcdState::Apply(const EtcdLogEntry::Grant& grant, Time now) {
  const etcd::LeaseId id = TRY(store.GrantLease({}));
  leases[id] = {grant.time_to_live, now + grant.time_to_live};
  return id;
}

void EtcdState::Apply(const EtcdLogEntry::Revoke& revoke) {
  store.ExpireLease(revoke.lease);
  leases.erase(revoke.lease);
}

}  // namespace tine::simulation
