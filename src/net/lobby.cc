#include "net/lobby.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <optional>

namespace tine {
namespace {

// Its address, in binary.
std::string HostOf(const Fd& socket) {
  sockaddr_in6 peer{};
  socklen_t size = sizeof peer;
  if (getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size) != 0) return {};
  const auto* bytes = reinterpret_cast<const char*>(&peer);
  if (peer.sin6_family == AF_INET) return {bytes + offsetof(sockaddr_in, sin_addr), sizeof(in_addr)};
  return {bytes + offsetof(sockaddr_in6, sin6_addr), sizeof(in6_addr)};
}

bool HasSentAnything(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 && info.tcpi_bytes_received > 0;
}

}  // namespace

Lobby::Ticket Lobby::Enter(const Fd& socket) {
  if (visitors_.size() >= capacity_) MakeRoom();
  ++count_by_host_[(visitors_[++last_ticket_] = {socket.get(), HostOf(socket)}).host];
  return last_ticket_;
}

void Lobby::Leave(Ticket ticket) {
  const auto left = visitors_.extract(ticket);
  if (left && --count_by_host_[left.mapped().host] == 0) count_by_host_.erase(left.mapped().host);
}

void Lobby::MakeRoom() {
  const auto [host, count] = *std::ranges::max_element(count_by_host_, {}, [](const auto& one) { return one.second; });
  std::optional<Ticket> chosen;
  // Only among the older half, since the others may not have had time to speak.
  std::size_t left = count / 2 + 1;
  for (auto& [ticket, visitor] : visitors_) {
    if (visitor.host != host) continue;
    visitor.has_spoken = visitor.has_spoken || HasSentAnything(visitor.socket);
    if (!chosen || !visitor.has_spoken) chosen = ticket;
    if (!visitor.has_spoken || --left == 0) break;
  }
  shutdown(visitors_.at(*chosen).socket, SHUT_RDWR);
  Leave(*chosen);
}

}  // namespace tine
