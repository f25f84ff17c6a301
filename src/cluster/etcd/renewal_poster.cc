#include "cluster/etcd/renewal_poster.h"

namespace tine::etcd {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostConnections = 4;  // So an answer may take two leases.
constexpr auto kGlance = 1ms;
constexpr auto kIdleTime = 60s;
constexpr auto kLongestAnswer = 60s;  // Behind a proxy, one may never come.

}  // namespace

void RenewalPoster::Post(LeaseId lease, std::chrono::milliseconds patience) {
  idle_from_ = After(kIdleTime + patience);
  const MutexLock lock(mutex_);
  std::unique_ptr<GatewayConnection> connection = TakeFree(patience);
  if (connection && connection->Begin("lease/keepalive", {{"ID", std::to_underlying(lease)}}, patience)) {
    connections_.push_back(std::move(connection));
  }
}

void RenewalPoster::CloseIfIdle() {
  if (!Passed(idle_from_)) return;
  const MutexLock lock(mutex_);
  connections_.clear();
}

// Like the gateway, it makes no second handshake while one is late.
std::unique_ptr<GatewayConnection> RenewalPoster::TakeFree(std::chrono::milliseconds patience) {
  for (std::size_t left = connections_.size(); left > 0; --left) {
    std::unique_ptr<GatewayConnection> connection = std::move(connections_.front());
    connections_.pop_front();
    const bool was_open = connection->is_open();
    const Result<bool> was_served = connection->CatchUp(was_open ? kGlance : patience, gateway_.cancel_token());
    if (was_served && (*was_served || !was_open)) return connection;
    if (!was_served && connection->is_late() && !Passed(connection->asked() + kLongestAnswer)) {
      connections_.push_back(std::move(connection));
    }
  }
  if (connections_.size() == kMostConnections || !std::ranges::all_of(connections_, &GatewayConnection::is_open)) {
    return nullptr;
  }
  Result<std::unique_ptr<GatewayConnection>> dialled = gateway_.DialFirst();
  if (dialled && (*dialled)->CatchUp(patience, gateway_.cancel_token())) return *std::move(dialled);
  if (dialled && (*dialled)->is_late()) connections_.push_back(*std::move(dialled));
  return nullptr;
}

}  // namespace tine::etcd
