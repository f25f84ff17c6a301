#include "cluster/etcd/connection_pool.h"

#include <algorithm>

namespace tine::etcd {
namespace {

constexpr std::size_t kMostIdle = 4;
constexpr std::size_t kMostLate = 4;
constexpr std::chrono::seconds kLongestHandshake{60};

}  // namespace

void ConnectionPool::Put(std::unique_ptr<GatewayConnection> connection) {
  if (!connection->is_late()) {
    if (idle_.size() < kMostIdle) idle_.push_back(std::move(connection));
    return;
  }
  if (!connection->is_open()) no_dial_until_ = std::max(no_dial_until_, connection->asked() + kLongestHandshake);
  const auto place = std::ranges::upper_bound(late_, connection->asked(), {}, &GatewayConnection::asked);
  late_.insert(place, std::move(connection));
  // Behind a proxy the oldest may never be answered, though a new one would be.
  if (late_.size() > kMostLate) late_.erase(late_.begin());
}

std::unique_ptr<GatewayConnection> ConnectionPool::Take(Deadline::duration patience) {
  const auto take = [](auto& connections, auto place) {
    std::unique_ptr<GatewayConnection> taken = std::move(*place);
    connections.erase(place);
    return taken;
  };
  if (!idle_.empty()) return take(idle_, idle_.end() - 1);
  if (const auto found = std::ranges::find_if(late_, &GatewayConnection::HasNews); found != late_.end()) {
    return take(late_, found);
  }
  if (late_.empty()) return nullptr;
  if (MayDial() && Passed(late_.back()->asked() + patience * (1 << (late_.size() - 1)))) return nullptr;
  return take(late_, late_.end() - 1);
}

bool ConnectionPool::DropClosed() {
  return std::erase_if(idle_, [](const auto& connection) { return !connection->Reusable(); }) > 0;
}

}  // namespace tine::etcd
