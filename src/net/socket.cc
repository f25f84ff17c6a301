#include "net/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>
#include <memory>
#include <vector>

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

Result<std::string> LookUpHost(const std::string& host) {
  const Resolved resolved = TRY(Resolve({host}));
  char ip[NI_MAXHOST];
  const int error = getnameinfo(resolved->ai_addr, resolved->ai_addrlen, ip, sizeof ip, nullptr, 0, NI_NUMERICHOST);
  if (error != 0) return Fail(ErrorKind::kUnavailable, "cannot look up the host {}: {}", host, gai_strerror(error));
  return ip;
}

Result<> CheckConnected(const Fd& socket, ErrorKind if_refused) {
  int error = 0;
  socklen_t size = sizeof error;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) != 0) error = errno;
  if (error != 0) return Fail(error == ECONNREFUSED ? if_refused : ErrorKind::kUnavailable, "{}", std::strerror(error));
  return {};
}

bool IsAcknowledged(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 && info.tcpi_state == TCP_ESTABLISHED &&
         info.tcpi_retransmits == 0;
}

bool HasBytesWaiting(int socket) {
  char byte = 0;
  return recv(socket, &byte, 1, MSG_PEEK | MSG_DONTWAIT) > 0;
}

Result<std::string> OwnAddressTowards(const HostPort& peer) {
  const Resolved resolved = TRY(Resolve(peer));
  const Fd socket(::socket(resolved->ai_family, SOCK_DGRAM | kSocketFlags, 0));
  sockaddr_storage own{};
  socklen_t size = sizeof own;
  auto* address = reinterpret_cast<sockaddr*>(&own);
  char text[NI_MAXHOST];
  if (!socket || connect(socket.get(), resolved->ai_addr, resolved->ai_addrlen) != 0 ||
      getsockname(socket.get(), address, &size) != 0 ||
      getnameinfo(address, size, text, sizeof text, nullptr, 0, NI_NUMERICHOST) != 0) {
    return FailWithErrno("no route to " + peer.host);
  }
  return text;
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

Result<std::pair<std::size_t, Fd>> ConnectToAny(std::span<const HostPort> addresses, std::chrono::milliseconds stagger,
                                                Deadline deadline) {
  std::vector<Fd> sockets;
  std::vector<pollfd> waits;
  do {
    if (sockets.size() < addresses.size()) {
      Result<Fd> socket = BeginConnect(addresses[sockets.size()]);
      if (!socket && sockets.empty()) return std::unexpected(socket.error());
      sockets.push_back(socket ? *std::move(socket) : Fd());
      waits.push_back({.fd = sockets.back().get(), .events = POLLOUT});
    }
    poll(waits.data(), waits.size(), static_cast<int>(stagger.count()));
    for (std::size_t i = 0; i < waits.size(); ++i) {
      if (waits[i].revents != 0) return std::pair(i, std::move(sockets[i]));
    }
  } while (!Passed(deadline));
  return Fail(ErrorKind::kUnavailable, "no answer in time");
}

}  // namespace tine
