#include "node/testing/simulated_etcd.h"

#include <thread>

#include "etcd/roster.h"
#include "node/testing/round_trip.h"

namespace tine::simulation {

using namespace std::chrono_literals;
using namespace etcd;

class SimulatedEtcd::Connection : public KeyValueStore {
 public:
  Connection(SimulatedEtcd& etcd, NodeId node) : etcd_(etcd), node_(node) {}

  Result<Outcome> Commit(const Transaction& transaction) override {
    return Call<Outcome>([this, transaction] { return etcd_.Commit(node_, transaction); });
  }
  Result<LeaseId> GrantLease(std::chrono::seconds time_to_live) override {
    return Call<LeaseId>([=, this] { return etcd_.Grant(node_, time_to_live); });
  }
  Result<> RenewLease(LeaseId lease) override {
    return Call<void>([=, this] { return etcd_.Renew(lease); });
  }

  // The watch ends with its node's life. It reports all that there is each time.
  std::unique_ptr<Watch> WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) override {
    etcd_.threads_.Start(node_, [=, this, &changes = etcd_.changes_[prefix]] {
      while (true) {
        const std::uint64_t seen = changes;
        Result<Outcome> all = List(prefix);
        if (!all) continue;
        handler({.reset = true, .revision = all->revision, .written = std::move(all->entries)});
        if (changes == seen) etcd_.threads_.Await(&changes);
      }
    });
    return std::make_unique<Watch>();
  }

 private:
  template <class T>
  Result<T> Call(const auto& act) {
    return RoundTrip<T>(etcd_.threads_, etcd_.host_, 2s, [act](const auto& reply) { reply(act()); });
  }

  SimulatedEtcd& etcd_;
  const NodeId node_;
};

std::unique_ptr<KeyValueStore> SimulatedEtcd::Connect(NodeId node) { return std::make_unique<Connection>(*this, node); }

Result<Outcome> SimulatedEtcd::Commit(NodeId writer, const Transaction& transaction) {
  Outcome outcome = TRY(store_.Commit(transaction));
  for (const Operation& operation : outcome.succeeded ? transaction.then : transaction.otherwise) {
    if (const auto* put = std::get_if<Put>(&operation)) {
      observer_(writer, *put);
      OnChanged(put->key);
    }
  }
  return outcome;
}

Result<LeaseId> SimulatedEtcd::Grant(NodeId node, Duration time_to_live) {
  const LeaseId id = TRY(store_.GrantLease({}));
  leases_[id] = {node, time_to_live, world_.now() + time_to_live};
  ExpireWhenDue(id);
  return id;
}

Result<> SimulatedEtcd::Renew(LeaseId id) {
  TRY(store_.RenewLease(id));
  leases_.at(id).until = world_.now() + leases_.at(id).time_to_live;
  return {};
}

void SimulatedEtcd::ExpireWhenDue(LeaseId id) {
  const Lease& lease = leases_.at(id);
  if (lease.until > world_.now())
    return world_.AtNode(host_, lease.until - world_.now(), [=, this] { ExpireWhenDue(id); });
  store_.ExpireLease(id);
  OnChanged(RegistrationKey(lease.node));
}

void SimulatedEtcd::OnChanged(const std::string& key) {
  for (auto& [prefix, changes] : changes_) {
    if (!key.starts_with(prefix)) continue;
    ++changes;
    threads_.Wake(&changes);
  }
}

}  // namespace tine::simulation
