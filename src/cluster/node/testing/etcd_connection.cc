#include "cluster/node/testing/etcd_connection.h"

#include <thread>

#include "cluster/node/testing/round_trip.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;
using namespace etcd;

constexpr Duration kPatienceWithLoneMember = 2s;
constexpr Duration kFirstPatience = 400ms;
constexpr Duration kPersistence = 3500ms;
constexpr Duration kPauseAfterRound = 160ms;

struct ThreadWatch final : Watch {
  std::jthread thread;
};

}  // namespace

void EtcdConnection::SetMembers(std::vector<NodeId> hosts) {
  if (std::ranges::is_permutation(hosts, hosts_)) return;
  hosts_ = std::move(hosts);
  const auto own = std::ranges::find(hosts_, node_);
  const auto first = static_cast<std::ptrdiff_t>(std::to_underlying(node_) % hosts_.size());
  std::ranges::rotate(hosts_, own != hosts_.end() ? own : hosts_.begin() + first);
}

template <class T>
Result<T> EtcdConnection::Call(const std::function<Result<T>(NodeId host)>& act) {
  const World& world = threads_.world();
  const Time give_up = world.now() + timeout_scale_(kPersistence);
  for (std::size_t attempts = 1;; ++attempts) {
    const NodeId host = hosts_.front();
    const Duration patience =
        hosts_.size() == 1 ? kPatienceWithLoneMember : kFirstPatience * static_cast<int>(1 + attempts / 3);
    Result<T> result = RoundTrip<T>(threads_, host, Line::kEtcd, world.up(host) ? timeout_scale_(patience) : 1ms,
                                    [=](const auto& reply) { reply(act(host)); });
    if (result || result.error().kind != ErrorKind::kUnavailable) return result;
    if (host == hosts_.front()) std::ranges::rotate(hosts_, hosts_.begin() + 1);
    if (attempts % hosts_.size() == 0) threads_.Sleep(timeout_scale_(kPauseAfterRound));
    if (hosts_.size() == 1 || world.now() >= give_up) return result;
  }
}

Result<Outcome> EtcdConnection::Commit(const Transaction& transaction) {
  using Answer = std::pair<NodeId, Outcome>;
  auto [member, outcome] = TRY(Call<Answer>([this, transaction](NodeId host) -> Result<Answer> {
    return Answer(host, TRY(etcd_.Commit(host, node_, transaction)));
  }));
  const std::vector<Entry> served = etcd_.AsServedBy(member, outcome.entries);
  if (served == outcome.entries) return outcome;
  if (threads_.world().dice().OneIn(2)) {
    outcome.entries = served;
  } else {
    on_disagreement_(member);
  }
  return outcome;
}

Result<LeaseId> EtcdConnection::GrantLease(std::chrono::seconds time_to_live) {
  return Call<LeaseId>([=, this](NodeId host) { return etcd_.Grant(host, time_to_live); });
}

Result<> EtcdConnection::RenewLease(LeaseId lease) {
  return Call<void>([=, this](NodeId host) { return etcd_.Renew(host, lease); });
}

std::unique_ptr<Watch> EtcdConnection::WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) {
  auto watch = std::make_unique<ThreadWatch>();
  watch->thread = std::jthread([=, this, &changes = etcd_.changes(prefix)](const std::stop_token& stop) {
    const std::stop_callback interrupt(stop, [&] { threads_.Wake(&changes); });
    while (!stop.stop_requested()) {
      const std::uint64_t seen = changes;
      Result<Outcome> all = List(prefix);
      if (!all) continue;
      handler({.reset = true, .revision = all->revision, .written = std::move(all->entries)});
      if (changes == seen && !stop.stop_requested()) threads_.Await(&changes);
    }
  });
  return watch;
}

}  // namespace tine::simulation
