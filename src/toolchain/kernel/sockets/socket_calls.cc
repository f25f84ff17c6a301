#include <netinet/in.h>
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/sockets/options.h"

namespace tine::kernel {
namespace {

constexpr int kTypeFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr std::size_t kMostFilesInMessage = 253;

Result<Socket::Pointer> SocketOf(int descriptor) {
  const FilePointer file = TRY(FileOfCall(descriptor));
  if (file->kind() != File::Kind::kSocket) return Error(ENOTSOCK);
  return std::static_pointer_cast<Socket>(file);
}

Result<Socket::Pointer> Make(int family, int type_and_flags, int protocol) {
  const int type = type_and_flags & ~kTypeFlags;
  if (type < 0 || type > SOCK_PACKET) return Error(EINVAL);
  if (family != AF_UNIX && family != AF_INET && family != AF_INET6) {
    // The C library asks for the host's addresses by netlink, and does without.
    if (family != AF_NETLINK)
      Warn(Text(ThisProcess().name, " asked for a socket of family ", family, ", which a test does not have"));
    return Error(EAFNOSUPPORT);
  }
  if (type == SOCK_RAW) return Error(EPERM);
  if (type != SOCK_STREAM && type != SOCK_DGRAM && (type != SOCK_SEQPACKET || family != AF_UNIX))
    return Error(ESOCKTNOSUPPORT);
  if (protocol != 0 && protocol != (family == AF_UNIX ? PF_UNIX : type == SOCK_STREAM ? IPPROTO_TCP : IPPROTO_UDP))
    return Error(EPROTONOSUPPORT);
  return std::make_shared<Socket>(family, type, type_and_flags);
}

CallResult MakeSocket(int family, int type, int protocol) { return Install(TRY(Make(family, type, protocol)), type); }

CallResult Socketpair(int family, int type, int protocol, Address numbers) {
  const Socket::Pointer first = TRY(Make(family, type, protocol)), second = TRY(Make(family, type, protocol));
  if (family != AF_UNIX) return Error(EOPNOTSUPP);
  Socket::Join(first, second);
  return InstallPair(first, second, type, numbers);
}

CallResult Bind(int descriptor, Address address, int size) {
  const Socket::Pointer socket = TRY(SocketOf(descriptor));
  TRY(socket->Bind(TRY(SocketAddress::Read(socket->family(), address, size))));
  return 0;
}

CallResult Listen(int descriptor, int backlog) {
  TRY(TRY(SocketOf(descriptor))->Listen(backlog));
  return 0;
}

CallResult Connect(int descriptor, Address address, int size) {
  const Socket::Pointer socket = TRY(SocketOf(descriptor));
  if (socket->type() == SOCK_DGRAM && User<sa_family_t>{address}.Load() == AF_UNSPEC) {
    socket->Disconnect();
    return 0;
  }
  const Result<> connected = socket->Connect(TRY(SocketAddress::Read(socket->family(), address, size)));
  if (connected) return 0;
  if (connected.error() != EAGAIN || (socket->flags & O_NONBLOCK) != 0) return Error(connected.error());
  return WaitUntil([socket] { return socket->CanConnect(); });
}

CallResult Accept4(int descriptor, Address address, User<int> size, int flags) {
  if ((flags & ~kTypeFlags) != 0) return Error(EINVAL);
  const Socket::Pointer listener = TRY(SocketOf(descriptor));
  TRY(FreeDescriptor());
  const Result<Socket::Pointer> accepted = listener->Accept();
  if (!accepted) return accepted.error() == EAGAIN ? WaitForFile(listener, POLLIN) : Error(accepted.error());
  Socket& socket = **accepted;
  socket.flags |= flags & O_NONBLOCK;
  if (address != 0) TRY(socket.peer_name().Write(socket.family(), address, size));
  return Install(*accepted, flags);
}
CallResult Accept(int descriptor, Address address, User<int> size) { return Accept4(descriptor, address, size, 0); }

template <bool kOfPeer>
CallResult GetName(int descriptor, Address address, User<int> size) {
  const Socket::Pointer socket = TRY(SocketOf(descriptor));
  TRY((kOfPeer ? TRY(socket->PeerName()) : socket->name()).Write(socket->family(), address, size));
  return 0;
}

CallResult Shutdown(int descriptor, int how) {
  TRY(TRY(SocketOf(descriptor))->Shutdown(how));
  return 0;
}

CallResult Setsockopt(int descriptor, int level, int name, Address value, int size) {
  return SetOption(*TRY(SocketOf(descriptor)), level, name, value, size);
}
CallResult Getsockopt(int descriptor, int level, int name, Address value, User<int> size) {
  return GetOption(*TRY(SocketOf(descriptor)), level, name, value, size);
}

CallResult Send(const Socket::Pointer& socket, Buffers from, int flags, Address address, int address_size,
                std::vector<FilePointer> files = {}) {
  Socket::Envelope envelope;
  if (address != 0 && address_size != 0)
    envelope.address = TRY(SocketAddress::Read(socket->family(), address, address_size));
  if (ThisCall().done == 0 && socket->family() == AF_UNIX) envelope.files = std::move(files);
  return WriteAll(socket, from, (flags & MSG_DONTWAIT) == 0, [&] { return socket->Send(from, flags, envelope); });
}

CallResult Sendto(int descriptor, Address bytes, std::uint64_t size, int flags, Address address, int address_size) {
  const Socket::Pointer socket = TRY(SocketOf(descriptor));
  return Send(socket, TRY(Buffers::Of(bytes, size, PROT_READ)), flags, address, address_size);
}

Result<std::vector<FilePointer>> FilesToSend(const msghdr& message) {
  std::vector<FilePointer> files;
  const auto start = reinterpret_cast<Address>(message.msg_control);
  for (std::uint64_t at = 0; at + sizeof(cmsghdr) <= message.msg_controllen;) {
    struct Header {
      std::uint64_t size;
      int level, type;
    };
    const Header header = TRY(User<Header>{start + at}.Load());
    if (header.size < sizeof header || header.size > message.msg_controllen - at || header.level != SOL_SOCKET ||
        header.type != SCM_RIGHTS)
      return Error(EINVAL);
    for (std::uint64_t next = sizeof header; next + sizeof(int) <= header.size; next += sizeof(int)) {
      if (files.size() == kMostFilesInMessage) return Error(EINVAL);
      files.push_back(TRY(AnyFileOf(TRY(User<int>{start + at + next}.Load()))));
    }
    at += CMSG_ALIGN(header.size);
  }
  return files;
}

Result<Buffers> BuffersOf(const msghdr& message, int access) {
  return Buffers::OfVector({reinterpret_cast<Address>(message.msg_iov)}, message.msg_iovlen, access);
}

CallResult Sendmsg(int descriptor, User<msghdr> given, int flags) {
  const Socket::Pointer socket = TRY(SocketOf(descriptor));
  const msghdr message = TRY(given.Load());
  return Send(socket, TRY(BuffersOf(message, PROT_READ)), flags, reinterpret_cast<Address>(message.msg_name),
              message.msg_namelen, TRY(FilesToSend(message)));
}

// It waits only for the first, and stops at one that cannot be sent at once.
CallResult Sendmmsg(int descriptor, User<mmsghdr> messages, unsigned count, int flags) {
  long sent = 0;
  for (; sent < std::min<long>(count, UIO_MAXIOV); ++sent) {
    const Address message = (messages + sent).address;
    const CallResult bytes = Sendmsg(descriptor, {message}, sent > 0 ? flags | MSG_DONTWAIT : flags);
    if (!bytes) return sent > 0 ? sent : bytes;
    ThisCall().done = 0;
    TRY(User<int>{message + offsetof(mmsghdr, msg_len)}.Store(*bytes));
    if (static_cast<std::uint64_t>(*bytes) < TRY(BuffersOf(TRY(User<msghdr>{message}.Load()), PROT_READ)).wanted())
      return sent + 1;
  }
  return sent;
}

CallResult Receive(const Socket::Pointer& socket, Buffers to, int flags, Socket::Envelope& envelope) {
  const bool wants_all = (flags & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL && socket->type() == SOCK_STREAM;
  long& done = ThisCall().done;
  to.Skip(std::min<std::uint64_t>(done, to.size()));
  for (;;) {
    CallResult count = socket->Receive(to, flags, envelope);
    if (count) done += *count;
    if (count && *count > 0 && wants_all && to.size() > 0 && envelope.files.empty()) continue;
    if (count == Error(EAGAIN)) count = WaitForFile(socket, POLLIN, (flags & (MSG_DONTWAIT | MSG_ERRQUEUE)) == 0);
    return count == Error(kMustWait) || done == 0 ? count : done;
  }
}

Result<> TellSender(const Socket& socket, const Socket::Envelope& envelope, Address address, User<int> size) {
  if (address == 0) return {};
  if (envelope.address && (socket.family() != AF_UNIX || !envelope.address->path.empty()))
    return envelope.address->Write(socket.family(), address, size);
  TRY(size.Store(0));
  return {};
}

CallResult Recvfrom(int descriptor, Address bytes, std::uint64_t size, int flags, Address address,
                    User<int> address_size) {
  const Socket::Pointer socket = TRY(SocketOf(descriptor));
  Socket::Envelope envelope;
  const long count = TRY(Receive(socket, TRY(Buffers::Of(bytes, size, PROT_WRITE)), flags, envelope));
  TRY(TellSender(*socket, envelope, address, address_size));
  return count;
}

// Gives the process as many as the message has room for.
Result<> HandOverFiles(const std::vector<FilePointer>& files, msghdr& message, int flags) {
  std::string numbers;
  for (const FilePointer& file : files) {
    if (CMSG_LEN(numbers.size() + sizeof(int)) > message.msg_controllen || !FreeDescriptor()) {
      message.msg_flags |= MSG_CTRUNC;
      break;
    }
    numbers += BytesOf(static_cast<int>(*Install(file, (flags & MSG_CMSG_CLOEXEC) != 0 ? O_CLOEXEC : 0)));
  }
  message.msg_controllen = numbers.empty() ? 0 : std::min(message.msg_controllen, CMSG_SPACE(numbers.size()));
  if (numbers.empty()) return {};
  const std::string bytes = Text(BytesOf(CMSG_LEN(numbers.size())), BytesOf(SOL_SOCKET), BytesOf(SCM_RIGHTS), numbers);
  return CopyToUser(reinterpret_cast<Address>(message.msg_control), bytes.data(), bytes.size());
}

CallResult Recvmsg(int descriptor, User<msghdr> given, int flags) {
  const Socket::Pointer socket = TRY(SocketOf(descriptor));
  msghdr message = TRY(given.Load());
  Socket::Envelope envelope;
  const long count = TRY(Receive(socket, TRY(BuffersOf(message, PROT_WRITE)), flags, envelope));
  message.msg_flags = (envelope.is_truncated ? MSG_TRUNC : 0) | (flags & MSG_CMSG_CLOEXEC);
  TRY(HandOverFiles(envelope.files, message, flags));
  TRY(given.Store(message));
  TRY(TellSender(*socket, envelope, reinterpret_cast<Address>(message.msg_name),
                 {given.address + offsetof(msghdr, msg_namelen)}));
  return count;
}

}  // namespace

void AddSocketCalls(CallTable& table) {
  table.Add<MakeSocket>(SYS_socket);
  table.Add<Socketpair>(SYS_socketpair);
  table.Add<Bind>(SYS_bind);
  table.Add<Listen>(SYS_listen);
  table.Add<Connect>(SYS_connect);
  table.Add<Accept>(SYS_accept);
  table.Add<Accept4>(SYS_accept4);
  table.Add<GetName<false>>(SYS_getsockname);
  table.Add<GetName<true>>(SYS_getpeername);
  table.Add<Shutdown>(SYS_shutdown);
  table.Add<Setsockopt>(SYS_setsockopt);
  table.Add<Getsockopt>(SYS_getsockopt);
  table.Add<Sendto>(SYS_sendto);
  table.Add<Sendmsg>(SYS_sendmsg);
  table.Add<Sendmmsg>(SYS_sendmmsg);
  table.Add<Recvfrom>(SYS_recvfrom);
  table.Add<Recvmsg>(SYS_recvmsg);
}

}  // namespace tine::kernel
