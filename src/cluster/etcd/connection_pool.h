#pragma once

#include <memory>
#include <vector>

#include "cluster/etcd/gateway_connection.h"

namespace tine::etcd {

// The connections to one member that nobody is using. A timeout ends a request and not its connection, because a member
// that is slow would never catch up with the handshakes of clients that keep giving up on it. So one that is late is
// kept until the member answers, and the more there are of those, the later another is dialled. It has no lock.
class ConnectionPool {
 public:
  // For one whose last call was answered, or is late. It is kept if there is room.
  void Put(std::unique_ptr<GatewayConnection> connection);
  // One that can take a call, or else a late one to catch up with. Null if there is none, or it is better to dial.
  // `patience` is for how long the first late one holds that off.
  std::unique_ptr<GatewayConnection> Take(Deadline::duration patience);
  // False while a handshake is late, even if that is in use. Another would only queue behind it.
  [[nodiscard]] bool MayDial() const { return Passed(no_dial_until_); }
  void OnCaughtUp() { no_dial_until_ = {}; }
  // Drops the idle ones that the member has closed. Returns whether there were any.
  bool DropClosed();

 private:
  std::vector<std::unique_ptr<GatewayConnection>> idle_;
  std::vector<std::unique_ptr<GatewayConnection>> late_;
  Deadline no_dial_until_;
};

}  // namespace tine::etcd
