#include "cluster/etcd/strangers.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "cluster/etcd/pause.h"

namespace tine::etcd {
namespace {

namespace fs = std::filesystem;

// More than the nodes of the largest cluster begin at once.
constexpr std::size_t kMostStrangers = 1500;
// etcd's side of a handshake is shorter. A node that has made a few calls has been sent more.
constexpr std::uint64_t kMostBytesSentToStranger = 3 << 10;
constexpr std::chrono::milliseconds kInterval{500};

struct Stranger {
  int descriptor = 0;
  std::uint64_t bytes_sent = 0;
  std::uint32_t silent_ms = 0;  // Since etcd last sent it anything, or accepted it.
};

Fd Borrow(const Process& etcd, int descriptor) {
  return Fd(static_cast<int>(syscall(SYS_pidfd_getfd, etcd.handle().get(), descriptor, 0)));
}

std::optional<Stranger> AsStranger(const Fd& socket, int descriptor, std::uint16_t port) {
  constexpr std::uint8_t kListening = 10;
  sockaddr_in6 own{};  // The port is in the same place for IPv4.
  socklen_t own_bytes = sizeof own;
  tcp_info info{};
  socklen_t info_bytes = sizeof info;
  if (getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &own_bytes) != 0 || ntohs(own.sin6_port) != port ||
      getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &info_bytes) != 0 || info.tcpi_state == kListening ||
      info.tcpi_bytes_acked > kMostBytesSentToStranger) {
    return std::nullopt;
  }
  return Stranger{descriptor, info.tcpi_bytes_acked, info.tcpi_last_data_sent};
}

std::vector<int> ListDescriptors(const Process& etcd) {
  std::vector<int> descriptors;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", etcd.pid()), error); entry != end(entry);
       entry.increment(error)) {
    descriptors.push_back(std::atoi(entry->path().filename().c_str()));
  }
  return descriptors;
}

// The address of one end of a connection, in binary. Empty for anything else.
std::string EndOf(const Fd& socket, int (*get_name)(int, sockaddr*, socklen_t*)) {
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  if (get_name(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) return {};
  if (address.sin6_family != AF_INET && address.sin6_family != AF_INET6) return {};
  return {reinterpret_cast<const char*>(&address), size};
}

bool HasPort(const std::string& end, std::uint16_t port) {
  const std::uint16_t wanted = htons(port);
  return !end.empty() && std::memcmp(&end[offsetof(sockaddr_in6, sin6_port)], &wanted, sizeof wanted) == 0;
}

// But for the connection by which etcd's gateway reaches etcd itself.
void HangUpOnAll(const Process& etcd, const MemberAddress& member) {
  const std::vector<int> descriptors = ListDescriptors(etcd);
  std::set<std::pair<std::string, std::string>> connections;
  for (const int descriptor : descriptors) {
    const Fd socket = Borrow(etcd, descriptor);
    connections.emplace(EndOf(socket, getsockname), EndOf(socket, getpeername));
  }
  for (const int descriptor : descriptors) {
    const Fd socket = Borrow(etcd, descriptor);
    const std::string own = EndOf(socket, getsockname);
    const std::string peer = EndOf(socket, getpeername);
    const bool was_accepted = !peer.empty() && (HasPort(own, member.client.port) || HasPort(own, member.peer.port));
    if (was_accepted && !connections.contains({peer, own})) shutdown(socket.get(), SHUT_RDWR);
  }
}

}  // namespace

void TurnStrangersAway(const std::stop_token& stop, const Process& etcd, const MemberAddress& member,
                       const std::function<bool()>& has_revoked_more) {
  const std::uint16_t port = member.client.port;
  while (PauseUntil(After(kInterval), stop)) {
    if (has_revoked_more()) HangUpOnAll(etcd, member);
    const std::vector<int> descriptors = ListDescriptors(etcd);
    if (descriptors.size() <= kMostStrangers) continue;
    std::vector<Stranger> strangers;
    for (const int descriptor : descriptors) {
      if (const auto stranger = AsStranger(Borrow(etcd, descriptor), descriptor, port)) strangers.push_back(*stranger);
    }
    // Those that may be nodes go last: the newest, and among the rest those that have been sent the most.
    std::ranges::sort(strangers, {}, [](const Stranger& one) {
      return std::tuple(one.silent_ms < kInterval.count(), one.bytes_sent, ~one.silent_ms);
    });
    for (std::size_t i = 0; i + kMostStrangers < strangers.size(); ++i) {
      // The number may have passed to another connection meanwhile.
      const Fd socket = Borrow(etcd, strangers[i].descriptor);
      if (AsStranger(socket, strangers[i].descriptor, port)) shutdown(socket.get(), SHUT_RDWR);
    }
  }
}

}  // namespace tine::etcd
