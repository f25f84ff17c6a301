#include "toolchain/kernel/sockets/options.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/process/process.h"

namespace tine::kernel {
namespace {

// Options that are only kept. Most tune a network, where here nothing is delayed or lost; Socket reads the others.
struct Kept {
  int level, name, first_value;
};
constexpr Kept kKept[] = {
    {SOL_SOCKET, SO_REUSEADDR, 0},     {SOL_SOCKET, SO_REUSEPORT, 0},     {SOL_SOCKET, SO_KEEPALIVE, 0},
    {SOL_SOCKET, SO_BROADCAST, 0},     {SOL_SOCKET, SO_LINGER, 0},        {SOL_SOCKET, SO_OOBINLINE, 0},
    {SOL_SOCKET, SO_PRIORITY, 0},      {SOL_SOCKET, SO_DONTROUTE, 0},     {SOL_SOCKET, SO_SNDBUF, 212'992},
    {SOL_SOCKET, SO_RCVBUF, 212'992},  {IPPROTO_IP, IP_TOS, 0},           {IPPROTO_IP, IP_TTL, 64},
    {IPPROTO_IP, IP_RECVERR, 0},       {IPPROTO_IP, IP_MTU_DISCOVER, 1},  {IPPROTO_IPV6, IPV6_V6ONLY, 0},
    {IPPROTO_IPV6, IPV6_RECVERR, 0},   {IPPROTO_IPV6, IPV6_TCLASS, 0},    {IPPROTO_TCP, TCP_NODELAY, 0},
    {IPPROTO_TCP, TCP_CORK, 0},        {IPPROTO_TCP, TCP_QUICKACK, 1},    {IPPROTO_TCP, TCP_KEEPIDLE, 7200},
    {IPPROTO_TCP, TCP_KEEPINTVL, 75},  {IPPROTO_TCP, TCP_KEEPCNT, 9},     {IPPROTO_TCP, TCP_USER_TIMEOUT, 0},
    {IPPROTO_TCP, TCP_MAXSEG, 32'768}, {IPPROTO_TCP, TCP_DEFER_ACCEPT, 0}};

// These would change what a program receives. It may well ignore an error, so to turn one on fails the test.
struct Lacking {
  int level, name, neutral_value;
  std::string_view label;
};
constexpr Lacking kLacking[] = {{SOL_SOCKET, SO_RCVLOWAT, 1, "SO_RCVLOWAT"},
                                {SOL_SOCKET, SO_PASSCRED, 0, "SO_PASSCRED"},
                                {SOL_SOCKET, SO_PEEK_OFF, -1, "SO_PEEK_OFF"},
                                {SOL_SOCKET, SO_TIMESTAMP, 0, "SO_TIMESTAMP"},
                                {SOL_SOCKET, SO_TIMESTAMPNS, 0, "SO_TIMESTAMPNS"},
                                {IPPROTO_IP, IP_PKTINFO, 0, "IP_PKTINFO"},
                                {IPPROTO_IPV6, IPV6_RECVPKTINFO, 0, "IPV6_RECVPKTINFO"}};

const Lacking* FindLacking(int level, int name) {
  const auto* const found =
      std::ranges::find_if(kLacking, [&](const Lacking& each) { return each.level == level && each.name == name; });
  return found != std::end(kLacking) ? found : nullptr;
}

// Linux doubles what it is asked for, within bounds.
int SizeOfBuffer(int name, unsigned wanted) {
  return std::max(2 * static_cast<int>(std::min(wanted, 212'992U)), name == SO_SNDBUF ? 4608 : 2304);
}

Result<int> FirstValueOf(const Socket& socket, int level, int name) {
  if (socket.family() == AF_UNIX && level != SOL_SOCKET) return Error(EOPNOTSUPP);
  for (const Kept& kept : kKept) {
    if (kept.level == level && kept.name == name) return kept.first_value;
  }
  if (const Lacking* const lacking = FindLacking(level, name)) return lacking->neutral_value;
  Warn(Text(ThisProcess().name, " used the socket option ", name, " of level ", level, ", which this kernel lacks"));
  return Error(ENOPROTOOPT);
}

Nanoseconds* TimeoutOf(Socket& socket, int level, int name) {
  return level != SOL_SOCKET   ? nullptr
         : name == SO_RCVTIMEO ? &socket.receive_timeout
         : name == SO_SNDTIMEO ? &socket.send_timeout
                               : nullptr;
}

Result<std::string> ValueOf(Socket& socket, int level, int name) {
  const auto bytes = [](const auto& value) { return std::string(BytesOf(value)); };
  if (const Nanoseconds* timeout = TimeoutOf(socket, level, name))
    return bytes(ToTimeval(*timeout == kNever ? 0 : *timeout));
  switch (level == SOL_SOCKET ? name : 0) {
    case SO_TYPE:
      return bytes(socket.type());
    case SO_DOMAIN:
      return bytes(socket.family());
    case SO_PROTOCOL:
      return bytes(socket.family() == AF_UNIX ? 0 : socket.type() == SOCK_STREAM ? IPPROTO_TCP : IPPROTO_UDP);
    case SO_ERROR:
      return bytes(socket.TakeError());
    case SO_ACCEPTCONN:
      return bytes(socket.is_listening() ? 1 : 0);
    case SO_PEERCRED:
      return bytes(ucred{socket.peer_process(), kUserId, kUserId});
    default:
      break;
  }
  const int first_value = TRY(FirstValueOf(socket, level, name));
  const auto found = socket.options.find({level, name});
  return found != socket.options.end()              ? found->second
         : level == SOL_SOCKET && name == SO_LINGER ? bytes(linger{})
                                                    : bytes(first_value);
}

}  // namespace

CallResult SetOption(Socket& socket, int level, int name, Address value, int size) {
  if (Nanoseconds* timeout = TimeoutOf(socket, level, name)) {
    if (size < static_cast<int>(sizeof(timeval))) return Error(EINVAL);
    const Nanoseconds time = TRY(ToNanoseconds(TRY(User<timeval>{value}.Load())));
    *timeout = time == 0 ? kNever : time;
    return 0;
  }
  TRY(FirstValueOf(socket, level, name));
  std::string bytes = TRY(ValueOf(socket, level, name));
  if (size < std::ssize(bytes)) return Error(EINVAL);
  TRY(CopyFromUser(bytes.data(), value, bytes.size()));
  const int number = TRY(User<int>{value}.Load());
  if (const Lacking* const lacking = FindLacking(level, name); lacking != nullptr && number != lacking->neutral_value)
    FailAsUnsupported(Text("set the socket option ", lacking->label));
  if (level == SOL_SOCKET && (name == SO_SNDBUF || name == SO_RCVBUF)) bytes = BytesOf(SizeOfBuffer(name, number));
  socket.options[{level, name}] = bytes;
  return 0;
}

CallResult GetOption(Socket& socket, int level, int name, Address value, User<int> size) {
  const int room = TRY(size.Load());
  if (room < 0) return Error(EINVAL);
  const std::string bytes = TRY(ValueOf(socket, level, name)).substr(0, room);
  TRY(CopyToUser(value, bytes.data(), bytes.size()));
  return size.Store(bytes.size());
}

}  // namespace tine::kernel
