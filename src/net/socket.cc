#include "net/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>
#include <memory>

namespace tine {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kKeepAliveSeconds = 10;
constexpr int kGiveUpMilliseconds = 40'000;

using Resolved = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

// Takes IPv4 where a name has both kinds of address, as etcd does.
Result<Resolved> Resolve(const HostPort& address) {
  int error = 0;
  for (const int family : {AF_INET, AF_INET6}) {
    const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_family = family, .ai_socktype = SOCK_STREAM};
    addrinfo* found = nullptr;
    error = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
    if (error == 0) return Resolved(found, freeaddrinfo);
  }
  return Fail(ErrorKind::kUnavailable, "cannot look up the host {}: {}", address.host, gai_strerror(error));
}

Result<Fd> SocketFor(const addrinfo& address) {
  Fd socket(::socket(address.ai_family, SOCK_STREAM | kSocketFlags, 0));
  if (!socket) return FailWithErrno("cannot make a socket");
  return socket;
}

void SetOption(const Fd& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

// The keep-alives are for a peer that vanishes while neither side owes the other anything.
void TuneConnection(const Fd& socket) {
  SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveSeconds);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveSeconds);
  SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kGiveUpMilliseconds);
}

}  // namespace

Result<Fd> ListenOn(const HostPort& address) {
  const Resolved resolved = TRY(Resolve(address));
  Fd socket = TRY(SocketFor(*resolved));
  SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(socket.get(), resolved->ai_addr, resolved->ai_addrlen) == 0 && listen(socket.get(), SOMAXCONN) == 0) {
    return socket;
  }
  const std::string why = errno == EADDRINUSE      ? "the port is in use; stop the program that holds it"
                          : errno == EADDRNOTAVAIL ? "that address is not this host's"
                                                   : std::strerror(errno);
  return Fail(ErrorKind::kBadInput, "cannot listen on {}: {}", address.ToString(), why);
}

Result<Fd> Accept(const Fd& listener) {
  Fd socket(accept4(listener.get(), nullptr, nullptr, kSocketFlags));
  if (!socket && errno != EAGAIN) return FailWithErrno("cannot accept a connection");
  if (socket) TuneConnection(socket);
  return socket;
}

Result<Fd> BeginConnect(const HostPort& address) {
  const Resolved resolved = TRY(Resolve(address));
  Fd socket = TRY(SocketFor(*resolved));
  TuneConnection(socket);
  if (connect(socket.get(), resolved->ai_addr, resolved->ai_addrlen) != 0 && errno != EINPROGRESS) {
    return Fail(ErrorKind::kUnavailable, "{}", std::strerror(errno));
  }
  return socket;
}

}  // namespace tine
