#include "toolchain/kernel/sockets/address.h"

#include <netinet/in.h>
#include <sys/un.h>
#include <algorithm>
#include <bit>
#include <cstring>
#include "toolchain/kernel/core/text.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kVersion4At = 12;
constexpr SocketAddress::Host kAnyOfVersion4 = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr SocketAddress::Host kLoopbackOfVersion6 = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
constexpr int kPathAt = offsetof(sockaddr_un, sun_path);

}  // namespace

SocketAddress SocketAddress::Unnamed(int family) { return {.host = family == AF_INET ? kAnyOfVersion4 : Host()}; }

Result<SocketAddress> SocketAddress::Read(int family, Address from, int size) {
  union {
    sockaddr_storage any{};
    sockaddr_un local;
    sockaddr_in version_4;
    sockaddr_in6 version_6;
  } given;
  if (size < kPathAt || size > static_cast<int>(family == AF_UNIX ? sizeof given.local : sizeof given))
    return Error(EINVAL);
  TRY(CopyFromUser(&given, from, size));
  SocketAddress address = Unnamed(family);
  if (family == AF_UNIX) {
    if (given.any.ss_family != AF_UNIX) return Error(EINVAL);
    address.path.assign(given.local.sun_path, size - kPathAt);
    if (!address.path.starts_with('\0')) address.path.resize(std::strlen(address.path.c_str()));
    return address;
  }
  if (size < static_cast<int>(family == AF_INET ? sizeof given.version_4 : offsetof(sockaddr_in6, sin6_scope_id)))
    return Error(EINVAL);
  if (given.any.ss_family != family) return Error(EAFNOSUPPORT);
  address.port = std::byteswap(given.version_4.sin_port);
  if (family == AF_INET) std::memcpy(&address.host[kVersion4At], &given.version_4.sin_addr, sizeof(in_addr));
  if (family == AF_INET6) address.host = std::bit_cast<Host>(given.version_6.sin6_addr);
  return address;
}

Result<> SocketAddress::Write(int family, Address to, User<int> size) const {
  std::string bytes(BytesOf(static_cast<sa_family_t>(family)));
  if (family == AF_UNIX) {
    bytes.append(path.c_str(), path.size() + (path.empty() || path.starts_with('\0') ? 0 : 1));
  } else {
    bytes += BytesOf(std::byteswap(port));
    bytes += family == AF_INET ? Text(BytesOf(host).substr(kVersion4At), BytesOf(0L))
                               : Text(BytesOf(0), BytesOf(host), BytesOf(0));
  }
  const int room = TRY(size.Load());
  if (room < 0) return Error(EINVAL);
  TRY(CopyToUser(to, bytes.data(), std::min<std::size_t>(room, bytes.size())));
  TRY(size.Store(bytes.size()));
  return {};
}

bool SocketAddress::is_version_4() const {
  return std::equal(host.begin(), host.begin() + kVersion4At, kAnyOfVersion4.begin());
}
bool SocketAddress::is_any() const { return host == Host() || host == kAnyOfVersion4; }
bool SocketAddress::is_loopback() const {
  return is_version_4() ? host[kVersion4At] == IN_LOOPBACKNET : host == kLoopbackOfVersion6;
}

SocketAddress SocketAddress::AsDestination() const {
  SocketAddress reached = *this;
  if (is_any()) reached.host.back() = 1;
  if (host == kAnyOfVersion4) reached.host[kVersion4At] = IN_LOOPBACKNET;
  return reached;
}

std::string SocketAddress::Describe() const {
  if (is_version_4()) return Text(host[12], ".", host[13], ".", host[14], ".", host[15], ":", port);
  std::string text = "[";
  for (std::size_t i = 0; i < host.size(); i += 2) text += Text(i > 0 ? ":" : "", Hex(host[i] << 8 | host[i + 1]));
  return Text(text, "]:", port);
}

}  // namespace tine::kernel
