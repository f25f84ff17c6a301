#include "toolchain/kernel/sockets/socket.h"

#include <sys/ioctl.h>
#include <cstring>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/sockets/network.h"

namespace tine::kernel {
namespace {

// What a socket holds before its sender must wait, or loses a datagram. Linux's buffers for TCP grow to some MiB.
constexpr std::size_t kBufferBytes = 212'992;
constexpr std::size_t kTcpBufferBytes = 2 * kMiB;
constexpr std::size_t kMostUdpBytes = 65'507;

}  // namespace

std::vector<Socket*>& AllSockets() {
  static std::vector<Socket*> sockets;
  return sockets;
}

Socket::Socket(int family, int type, int flags)
    : File(Inode::Make(S_IFSOCK | 0777), O_RDWR | (flags & O_NONBLOCK)),
      family_(family),
      type_(type),
      name_(SocketAddress::Unnamed(family)),
      process_(ThisProcess().id) {
  inode()->name = Text("socket:[", inode()->number, "]");
  AllSockets().push_back(this);
}

Socket::~Socket() {
  std::erase(AllSockets(), this);
  for (const Pointer& caller : callers_) {
    if (const Pointer client = caller->peer_.lock()) client->Reset(ECONNRESET);
  }
  const Pointer peer = peer_.lock();
  if (!peer || type_ == SOCK_DGRAM) return;
  if ((input_bytes_ > 0 || AbortsOnClose()) && !(is_tcp() && peer->is_reset_))
    peer->Reset(is_tcp() && peer->has_no_more_input_ ? EPIPE : ECONNRESET);
  peer->has_no_more_input_ = true;
  if (is_local()) peer->has_no_more_output_ = true;
  ++peer->wakeups_.any;
}

void Socket::Reset(int error) {
  error_ = error;
  is_reset_ = has_no_more_input_ = has_no_more_output_ = true;
  ++wakeups_.any;
}

void Socket::Join(const Pointer& first, const Pointer& second) {
  for (const auto& [one, other] : {std::pair(first, second), std::pair(second, first)}) {
    one->is_connected_ = true;
    one->peer_ = other;
    one->peer_name_ = other->name_;
    one->peer_process_ = other->process_;
    ++one->wakeups_.any;
  }
}

Result<SocketAddress> Socket::PeerName() const {
  if (!is_connected_ || (is_tcp() && (is_reset_ || (has_no_more_input_ && has_no_more_output_))))
    return Error(ENOTCONN);
  return peer_name_;
}

bool Socket::has_option(int level, int option) const {
  const auto found = options.find({level, option});
  return found != options.end() && found->second.find_first_not_of('\0') != std::string::npos;
}

bool Socket::AbortsOnClose() const {
  const auto found = options.find({SOL_SOCKET, SO_LINGER});
  if (!is_tcp() || found == options.end() || !PeerName()) return false;
  linger wanted;
  std::memcpy(&wanted, found->second.data(), sizeof wanted);
  return wanted.l_onoff != 0 && wanted.l_linger == 0;
}

std::optional<std::size_t> Socket::BufferBytes(int option) const {
  const auto found = options.find({SOL_SOCKET, option});
  if (found == options.end()) return std::nullopt;
  int bytes = 0;
  std::memcpy(&bytes, found->second.data(), sizeof bytes);
  return bytes;
}

// On Linux a local socket's bytes count against their sender, UDP's against their receiver, and TCP's against both.
std::size_t Socket::MostInputBytes() const {
  const Pointer sender = peer_.lock();
  const std::optional senders = sender ? sender->BufferBytes(SO_SNDBUF) : std::nullopt;
  if (!is_tcp()) return (is_local() ? senders : BufferBytes(SO_RCVBUF)).value_or(kBufferBytes);
  return senders.value_or(kTcpBufferBytes / 2) + BufferBytes(SO_RCVBUF).value_or(kTcpBufferBytes / 2);
}

void Socket::Deliver(std::string bytes, Envelope envelope) {
  input_bytes_ += bytes.size();
  input_.push_back({std::move(bytes), 0, std::move(envelope)});
  ++wakeups_.input;
}

CallResult Socket::Send(Buffers& from, int flags, Envelope& envelope) {
  if ((flags & MSG_OOB) != 0 && is_tcp()) FailAsUnsupported("sent urgent data with MSG_OOB");
  if ((flags & MSG_OOB) != 0) return Error(EOPNOTSUPP);
  const CallResult count = type_ == SOCK_DGRAM ? SendDatagram(from, envelope) : SendInConnection(from, envelope);
  return count == Error(EPIPE) && type_ == SOCK_STREAM && (flags & MSG_NOSIGNAL) == 0 ? FailAsBrokenPipe() : count;
}

CallResult Socket::SendDatagram(Buffers& from, Envelope& envelope) {
  if (!envelope.address && !is_connected_) return Error(is_local() ? ENOTCONN : EDESTADDRREQ);
  if (from.wanted() > (is_local() ? kBufferBytes : kMostUdpBytes)) return Error(EMSGSIZE);
  if (from.size() < from.wanted()) return Error(EFAULT);
  if (error_ != 0) return Error(TakeError());
  if (has_no_more_output_) return Error(EPIPE);
  const SocketAddress to = envelope.address ? TRY(Route(*envelope.address)) : peer_name_;
  const Pointer receiver = !is_local() ? Find(to).value_or(nullptr) : envelope.address ? TRY(Find(to)) : peer_.lock();
  SocketAddress source = name_;
  if (is_local()) {
    if (!receiver) Disconnect();
    if (!receiver) return Error(ECONNREFUSED);
    if (receiver->has_no_more_input_) return Error(EPIPE);
    awaited_ = receiver;
    if (receiver->is_full()) return Error(EAGAIN);
  } else if (source.is_any()) {
    source.host = SocketAddress::Unnamed(to.is_version_4() ? AF_INET : AF_INET6).AsDestination().host;
  }
  const long count = from.size();
  std::string bytes = from.Take(count);
  if (!receiver || (!is_local() && receiver->is_connected_ && receiver->peer_name_ != source)) {
    if (is_connected_) error_ = ECONNREFUSED;
    ++wakeups_.any;
  } else if (!receiver->is_full()) {
    receiver->Deliver(std::move(bytes), {source, std::exchange(envelope.files, {})});
  }
  return count;
}

CallResult Socket::SendInConnection(Buffers& from, Envelope& envelope) {
  if (is_local() && type_ == SOCK_STREAM && envelope.address) return Error(is_connected_ ? EISCONN : EOPNOTSUPP);
  if (error_ != 0 && (is_tcp() || type_ == SOCK_SEQPACKET)) return Error(TakeError());
  if (!is_connected_) return Error(is_local() ? ENOTCONN : EPIPE);
  if (has_no_more_output_) return Error(EPIPE);
  if (type_ == SOCK_SEQPACKET && from.wanted() > kBufferBytes) return Error(EMSGSIZE);
  if (type_ == SOCK_STREAM && from.wanted() == 0) return 0;
  const Pointer peer = peer_.lock();
  if (peer && peer->is_full()) return Error(EAGAIN);
  const std::size_t most_at_once = std::min(kBufferBytes, peer ? peer->MostInputBytes() : kBufferBytes) / 2;
  const std::uint64_t count =
      TRY(from.Limit(std::min(from.wanted(), type_ == SOCK_STREAM ? most_at_once : kBufferBytes)));
  std::string bytes = from.Take(count);
  // TCP learns that its peer has closed only from the reply.
  peer ? peer->Deliver(std::move(bytes), {.files = std::exchange(envelope.files, {})}) : Reset(EPIPE);
  return count;
}

CallResult Socket::Receive(Buffers& to, int flags, Envelope& envelope) {
  if ((flags & MSG_OOB) != 0) return Error(EINVAL);
  if ((flags & MSG_ERRQUEUE) != 0) return Error(EAGAIN);
  if (error_ != 0 && (type_ != SOCK_STREAM || (input_.empty() && !(is_tcp() && error_ == EPIPE))))
    return Error(TakeError());
  if (type_ != SOCK_DGRAM && !is_connected_ && !is_reset_)
    return Error(is_local() && type_ == SOCK_STREAM ? EINVAL : ENOTCONN);
  if (!input_.empty()) return TakePackets(to, flags, envelope);
  const bool may_wait = ((flags & MSG_DONTWAIT) | (this->flags & O_NONBLOCK)) == 0;
  return has_no_more_input_ && (type_ != SOCK_DGRAM || may_wait) ? CallResult(0) : Error(EAGAIN);
}

CallResult Socket::TakePackets(Buffers& to, int flags, Envelope& envelope) {
  TRY(to.Limit(1));
  const bool is_stream = type_ == SOCK_STREAM;
  const bool was_full = is_full();
  long count = 0;
  for (std::size_t next = 0; next < input_.size() && (to.size() > 0 || !is_stream);) {
    Packet& packet = input_[next];
    const std::string_view bytes = std::string_view(packet.bytes).substr(packet.taken, to.size());
    const bool is_whole = packet.taken + bytes.size() == packet.bytes.size();
    to.Put(bytes);
    envelope = packet.envelope;
    envelope.is_truncated = !is_stream && !is_whole;
    count += !is_stream && (flags & MSG_TRUNC) != 0 ? packet.bytes.size() : bytes.size();
    if ((flags & MSG_PEEK) != 0) {
      ++next;
    } else if (is_stream && !is_whole) {
      packet.taken += bytes.size();
      packet.envelope.files.clear();
    } else {
      input_bytes_ -= packet.bytes.size();
      input_.pop_front();
    }
    if (!is_stream || !envelope.files.empty()) break;
  }
  if (const Pointer peer = peer_.lock(); peer && was_full) ++peer->wakeups_.output;
  return count;
}

Result<> Socket::Shutdown(int how) {
  if (how < SHUT_RD || how > SHUT_RDWR) return Error(EINVAL);
  ++wakeups_.any;
  if (is_tcp() && is_listening_) {
    if (how != SHUT_WR) is_listening_ = false;
    return {};
  }
  const bool is_unconnected = !is_local() && !PeerName();
  if (is_unconnected && is_tcp()) return Error(ENOTCONN);
  has_no_more_input_ |= how != SHUT_WR;
  has_no_more_output_ |= how != SHUT_RD;
  if (const Pointer peer = peer_.lock(); peer && type_ != SOCK_DGRAM) {
    peer->has_no_more_input_ |= how != SHUT_RD;
    peer->has_no_more_output_ |= how != SHUT_WR && is_local();
    ++peer->wakeups_.any;
  }
  return is_unconnected ? Error(ENOTCONN) : Result<>();
}

CallResult Socket::Read(Buffers& to, Offset /*offset*/) {
  Envelope envelope;
  return to.wanted() == 0 ? 0 : Receive(to, 0, envelope);
}

CallResult Socket::Write(Buffers& from, Offset /*offset*/) {
  Envelope envelope;
  return Send(from, 0, envelope);
}

CallResult Socket::Control(std::uint32_t request, Address argument) {
  if (request != FIONREAD && request != TIOCOUTQ) return ControlInterfaces(request, argument);
  if (is_listening_) return Error(EINVAL);
  if (request == TIOCOUTQ || input_.empty()) return User<int>{argument}.Store(0);
  return User<int>{argument}.Store(type_ == SOCK_DGRAM ? input_.front().bytes.size()
                                                       : input_bytes_ - input_.front().taken);
}

std::uint32_t Socket::Events() const {
  std::uint32_t events = error_ != 0 ? POLLERR : 0;
  if (has_no_more_input_) events |= POLLIN | POLLRDHUP | (has_no_more_output_ ? POLLHUP : 0);
  if (!input_.empty() || !callers_.empty()) events |= POLLIN;
  if (is_listening_) return events;
  if (type_ != SOCK_DGRAM && !is_connected_) events |= POLLHUP;
  const Pointer receiver = (type_ == SOCK_DGRAM ? awaited_ : peer_).lock();
  return events | (!receiver || !receiver->is_full() || has_no_more_output_ ? POLLOUT : 0);
}

}  // namespace tine::kernel
