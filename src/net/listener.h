#pragma once

#include <functional>

#include "base/fd.h"
#include "net/event_loop.h"

namespace tine {

// Hands each connection that comes to a listening socket to `on_socket`, on `loop`. Destroy it after that has stopped.
class Listener {
 public:
  Listener(EventLoop& loop, Fd socket, std::function<void(Fd)> on_socket);

 private:
  void AcceptNext();

  EventLoop& loop_;
  Fd socket_;
  SocketWaiter waiter_;
  Alarm alarm_;
  std::function<void(Fd)> on_socket_;
};

}  // namespace tine
