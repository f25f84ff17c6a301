// How sockets get their names, and find each other by them.

#include <netinet/in.h>
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/sockets/socket.h"

namespace tine::kernel {
namespace {

constexpr std::uint16_t kFirstEphemeralPort = 32768, kEphemeralPorts = 28232;
constexpr std::uint16_t kFirstUnprivilegedPort = 1024;
constexpr int kDnsPort = 53;
constexpr int kMostBacklog = 4096;

constinit std::uint32_t names_chosen = 0;

}  // namespace

bool Socket::Covers(const SocketAddress& address) const {
  if (!holds_name_ || is_local() || name_.port != address.port) return false;
  if (!name_.is_any()) return name_.host == address.host;
  return name_.is_version_4() ? address.is_version_4()
                              : !address.is_version_4() || !has_option(IPPROTO_IPV6, IPV6_V6ONLY);
}

// `address` is about to be its name.
bool Socket::Clashes(const SocketAddress& address) const {
  return std::ranges::any_of(AllSockets(), [&](const Socket* other) {
    if (other == this || other->type_ != type_ || !other->holds_name_) return false;
    const auto both_have = [&](int option) {
      return has_option(SOL_SOCKET, option) && other->has_option(SOL_SOCKET, option);
    };
    const bool may_share = both_have(SO_REUSEPORT) || (both_have(SO_REUSEADDR) && !other->is_listening_);
    return (other->Covers(address) || (!other->is_local() && Covers(other->name_))) && !may_share;
  });
}

Result<> Socket::Bind(SocketAddress address) {
  if (is_local()) return BindLocal(std::move(address));
  if (!address.is_any() && !address.is_loopback()) return Error(EADDRNOTAVAIL);
  if (address.port != 0 && address.port < kFirstUnprivilegedPort) return Error(EACCES);
  if (is_named_) return Error(EINVAL);
  const bool chooses = address.port == 0;
  for (int tries = chooses ? kEphemeralPorts : 1; tries > 0; --tries) {
    if (chooses) address.port = kFirstEphemeralPort + names_chosen++ % kEphemeralPorts;
    name_ = address;
    is_named_ = holds_name_ = true;
    if (!Clashes(address)) return {};
  }
  name_ = SocketAddress::Unnamed(family_);
  is_named_ = holds_name_ = false;
  return Error(EADDRINUSE);
}

Result<> Socket::BindLocal(SocketAddress address) {
  if (address.path.empty()) address.path = '\0' + Hex(names_chosen++, 5);
  if (address.path.starts_with('\0')) {
    if (is_named_) return Error(EINVAL);
    if (Find(address)) return Error(EADDRINUSE);
  } else {
    const Entry entry = TRY(Renaming(EEXIST, EADDRINUSE, ResolveNew(AT_FDCWD, address.path)));
    if (is_named_) return Error(EINVAL);
    const InodePointer file = Inode::Make(S_IFSOCK | (0777 & ~ThisProcess().umask));
    file->user = weak_from_this();
    entry.folder->Add(entry.name, file);
  }
  name_ = std::move(address);
  is_named_ = holds_name_ = true;
  if (const Pointer peer = peer_.lock(); peer && peer->peer_.lock().get() == this) peer->peer_name_ = name_;
  return {};
}

Result<> Socket::BindIfUnnamed() { return is_named_ || is_local() ? Result<>() : Bind(name_); }

Result<Socket::Pointer> Socket::Find(const SocketAddress& address) const {
  if (is_local() && !address.path.starts_with('\0')) {
    const Entry entry = TRY(Resolve(AT_FDCWD, address.path, LastLink::kFollowed));
    if (!entry.inode) return Error(ENOENT);
    if (!entry.inode->Allows(W_OK)) return Error(EACCES);
    if (!S_ISSOCK(entry.inode->mode) || entry.inode->user.expired()) return Error(ECONNREFUSED);
    const Pointer found = std::static_pointer_cast<Socket>(entry.inode->user.lock());
    return found->type_ == type_ ? Result<Pointer>(found) : Error(EPROTOTYPE);
  }
  Socket* best = nullptr;
  for (Socket* other : AllSockets()) {
    const bool matches = is_local() ? other->holds_name_ && other->name_.path == address.path
                                    : other->Covers(address) && (!is_tcp() || other->is_listening_);
    if (matches && other->type_ == type_ && (best == nullptr || (best->name_.is_any() && !other->name_.is_any())))
      best = other;
  }
  return best != nullptr ? Result<Pointer>(best->shared_from_this()) : Error(ECONNREFUSED);
}

// Where what is sent to `address` goes. The socket then has a name.
Result<SocketAddress> Socket::Route(const SocketAddress& address) {
  if (is_local()) return address;
  SocketAddress to = address.AsDestination();
  if (!to.is_loopback()) {
    Warn(Text(ThisProcess().name, " tried to reach ", to.Describe(),
              ", but a test has no network beyond its own loopback"));
    return Error(ENETUNREACH);
  }
  if (to.port == kDnsPort)
    Warn(
        Text(ThisProcess().name, " tried to look up a host's name, but a test has no network beyond its own loopback"));
  TRY(BindIfUnnamed());
  return to;
}

Result<> Socket::Listen(int backlog) {
  if (type_ == SOCK_DGRAM) return Error(EOPNOTSUPP);
  if (is_connected_ || (is_local() && !is_named_)) return Error(EINVAL);
  TRY(BindIfUnnamed());
  if (!is_local() && Clashes(name_)) return Error(EADDRINUSE);
  is_listening_ = true;
  backlog_ = std::min<unsigned>(backlog, kMostBacklog);
  process_ = ThisProcess().id;
  return {};
}

Result<> Socket::Connect(const SocketAddress& address) {
  if (is_tcp() && std::exchange(is_connecting_, false)) {
    if (is_connected_) return {};
    is_reset_ = has_no_more_input_ = has_no_more_output_ = false;
    return Error(error_ != 0 ? TakeError() : ECONNABORTED);
  }
  if (is_tcp() && (is_connected_ || is_listening_)) return Error(EISCONN);
  const SocketAddress to = TRY(Route(address));
  const Result<Pointer> found = Find(to);
  if (is_local() && !found) return Error(found.error());
  if (!is_local() && name_.is_any() && (found || !is_tcp())) {
    name_.host = SocketAddress::Unnamed(to.is_version_4() ? AF_INET : AF_INET6).AsDestination().host;
  }
  if (type_ == SOCK_DGRAM) {
    is_connected_ = true;
    peer_name_ = is_local() ? (*found)->name_ : to;
    if (is_local()) peer_ = *found;
    return {};
  }
  if (found) TRY(Call(*found, to));
  if (!is_tcp() || (flags & O_NONBLOCK) == 0) return found ? Result<>() : Error(ECONNREFUSED);
  if (!found) Reset(ECONNREFUSED);
  is_connecting_ = true;
  return Error(EINPROGRESS);
}

Result<> Socket::Call(const Pointer& listener, const SocketAddress& address) {
  if (!listener->is_listening_ || listener->has_no_more_input_) return Error(ECONNREFUSED);
  awaited_ = listener;
  if (!listener->has_room_for_caller()) return Error(EAGAIN);
  if (is_connected_ || is_listening_) return Error(is_connected_ ? EISCONN : EINVAL);
  const auto answerer = std::make_shared<Socket>(listener->family_, type_, 0);
  answerer->name_ = is_local() ? listener->name_ : address;
  answerer->is_named_ = true;
  answerer->process_ = listener->process_;
  if (is_tcp()) answerer->options = listener->options;
  process_ = ThisProcess().id;
  OfferWindow();
  answerer->OfferWindow();
  Join(shared_from_this(), answerer);
  listener->callers_.push_back(answerer);
  ++listener->wakeups_.input;
  return {};
}

Result<Socket::Pointer> Socket::Accept() {
  if (type_ == SOCK_DGRAM) return Error(EOPNOTSUPP);
  if (!is_listening_) return Error(EINVAL);
  if (callers_.empty()) return Error(has_no_more_input_ && (flags & O_NONBLOCK) == 0 ? EINVAL : EAGAIN);
  Pointer caller = std::move(callers_.front());
  callers_.pop_front();
  return caller;
}

void Socket::Disconnect() {
  is_connected_ = false;
  peer_.reset();
  if (!is_local()) return;
  input_.clear();
  input_bytes_ = 0;
}

}  // namespace tine::kernel
