#include "net/listener.h"

#include <spdlog/spdlog.h>

#include "net/socket.h"

namespace tine {
namespace {

constexpr std::chrono::milliseconds kPauseAfterError{200};

}  // namespace

Listener::Listener(EventLoop& loop, Fd socket, std::function<void(Fd)> on_socket)
    : loop_(loop),
      socket_(std::move(socket)),
      waiter_(loop, socket_.get()),
      alarm_(loop),
      on_socket_(std::move(on_socket)) {
  loop_.Post([this] { AcceptNext(); });
}

void Listener::AcceptNext() {
  const auto again = [this] { AcceptNext(); };
  Result<Fd> accepted = Accept(socket_);
  if (!accepted) {  // Out of descriptors, most likely.
    spdlog::warn("{}", accepted.error().message);
    return alarm_.Set(After(kPauseAfterError), again);
  }
  if (!*accepted) return waiter_.WhenReadable(again);
  on_socket_(*std::move(accepted));
  loop_.Post(again);
}

}  // namespace tine
