#include "net/lobby.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "net/socket.h"

namespace tine {
namespace {

// While others wait, a handshake is given up just so soon that all of them get a turn within this time.
constexpr std::chrono::microseconds kLongestQueue{2'000'000};

// Its address, in binary.
std::string HostOf(const Fd& socket) {
  sockaddr_in6 peer{};
  socklen_t size = sizeof peer;
  if (getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size) != 0) return {};
  const auto* bytes = reinterpret_cast<const char*>(&peer);
  if (peer.sin6_family == AF_INET) return {bytes + offsetof(sockaddr_in, sin_addr), sizeof(in_addr)};
  return {bytes + offsetof(sockaddr_in6, sin6_addr), sizeof(in6_addr)};
}

// It has neither spoken nor hung up.
bool IsStillSilent(int socket) {
  char byte = 0;
  return recv(socket, &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN;
}

}  // namespace

Lobby::Ticket Lobby::Room::Add(Visitor visitor) {
  visitor.since = After(std::chrono::seconds(0));
  by_host[visitor.host].insert(++last_ticket);
  visitors.emplace(last_ticket, std::move(visitor));
  return last_ticket;
}

std::optional<Lobby::Visitor> Lobby::Room::Take(Ticket ticket) {
  auto taken = visitors.extract(ticket);
  if (!taken) return std::nullopt;
  const auto host = by_host.find(taken.mapped().host);
  host->second.erase(ticket);
  if (host->second.empty()) by_host.erase(host);
  return std::move(taken.mapped());
}

Lobby::Ticket Lobby::Room::OldestOfLargestHost() const {
  const auto weight = [](const auto& host) { return std::pair(host.second.size(), ~*host.second.begin()); };
  return *std::ranges::max_element(by_host, {}, weight)->second.begin();
}

std::size_t Lobby::Room::CountFrom(const std::string& host) const {
  const auto found = by_host.find(host);
  return found == by_host.end() ? 0 : found->second.size();
}

void Lobby::Enter(Fd socket) {
  if (silent_.visitors.size() >= limits_.waiting) EndSilence(silent_.OldestOfLargestHost());
  Visitor visitor{.host = HostOf(socket), .socket = std::move(socket)};
  visitor.descriptor = visitor.socket.get();
  visitor.waiter = std::make_unique<SocketWaiter>(loop_, visitor.descriptor);
  AwaitSpeech(silent_.Add(std::move(visitor)));
  Advance();
}

// A waiter may be woken for an event of a connection that has just gone.
void Lobby::AwaitSpeech(Ticket ticket) {
  silent_.visitors.at(ticket).waiter->WhenReadable([this, ticket] {
    const auto found = silent_.visitors.find(ticket);
    if (found != silent_.visitors.end() && IsStillSilent(found->second.descriptor)) return AwaitSpeech(ticket);
    EndSilence(ticket);
    Advance();
  });
}

void Lobby::Clear() {
  alarm_.Cancel();
  silent_ = {};
  queued_ = {};
}

// It joins the queue, or else is hung up on.
void Lobby::EndSilence(Ticket ticket) {
  std::optional<Visitor> visitor = silent_.Take(ticket);
  if (!visitor || !HasBytesWaiting(visitor->descriptor)) return;
  visitor->waiter.reset();
  if (queued_.visitors.size() >= limits_.waiting) queued_.Take(queued_.OldestOfLargestHost());
  queued_.Add(*std::move(visitor));
}

void Lobby::Advance() {
  const auto end_of_patience = [&] {
    return silent_.visitors.empty() ? Deadline::max() : silent_.visitors.begin()->second.since + limits_.silence;
  };
  while (Passed(end_of_patience())) EndSilence(silent_.visitors.begin()->first);
  alarm_.Set(std::min(GreetThoseThatFit(), end_of_patience()), [this] { Advance(); });
}

// Returns when the next will.
Deadline Lobby::GreetThoseThatFit() {
  while (!queued_.visitors.empty()) {
    if (greeted_.visitors.size() >= limits_.handshakes) {
      const Ticket slowest = greeted_.OldestOfLargestHost();
      const Visitor& visitor = greeted_.visitors.at(slowest);
      const std::chrono::microseconds turn(kLongestQueue.count() * limits_.handshakes / queued_.visitors.size());
      if (!Passed(visitor.since + turn)) return visitor.since + turn;
      shutdown(visitor.descriptor, SHUT_RDWR);
      greeted_.Take(slowest);
    }
    const auto place = [&](const auto& host) {
      return std::pair(greeted_.CountFrom(host.first), *host.second.begin());
    };
    Visitor next = *queued_.Take(*std::ranges::min_element(queued_.by_host, {}, place)->second.begin());
    Fd socket = std::move(next.socket);
    greet_(std::move(socket), [this, ticket = greeted_.Add(std::move(next))] {
      if (greeted_.Take(ticket)) Advance();
    });
  }
  return Deadline::max();
}

}  // namespace tine
