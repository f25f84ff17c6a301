#include "etcd/strangers.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "etcd/pause.h"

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

}  // namespace

void TurnStrangersAway(const std::stop_token& stop, const Process& etcd, std::uint16_t port) {
  while (PauseUntil(After(kInterval), stop)) {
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
