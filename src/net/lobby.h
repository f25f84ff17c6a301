#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/fd.h"
#include "net/event_loop.h"

namespace tine {

// The connections that have yet to show a credential. A handshake takes memory, so only so many are made at once, and
// only with those that have spoken. The others cost a descriptor each. There is always room for one more: to turn
// newcomers away would let anybody shut everybody out. A silent one can only displace another silent one.
// For the thread of `loop`.
class Lobby {
 public:
  struct Limits {
    std::size_t waiting = 0;  // Of the silent; and as many of those that have spoken.
    std::size_t handshakes = 0;
    std::chrono::milliseconds silence{};
  };
  // Makes the handshake, and calls `leave` before `socket` is closed or handed on.
  using Greet = std::function<void(Fd socket, std::function<void()> leave)>;

  Lobby(EventLoop& loop, Limits limits, Greet greet)
      : loop_(loop), limits_(limits), greet_(std::move(greet)), alarm_(loop) {}

  void Enter(Fd socket);
  // Only after the loop has stopped.
  void Clear();

 private:
  using Ticket = std::uint64_t;
  struct Visitor {
    std::string host;
    Fd socket;  // Until it is greeted.
    int descriptor = -1;
    std::unique_ptr<SocketWaiter> waiter;
    Deadline since;  // In its present Room.
  };
  // Earlier tickets came first.
  struct Room {
    Ticket Add(Visitor visitor);
    std::optional<Visitor> Take(Ticket ticket);
    Ticket OldestOfLargestHost() const;
    std::size_t CountFrom(const std::string& host) const;

    std::map<Ticket, Visitor> visitors;
    std::map<std::string, std::set<Ticket>> by_host;
    Ticket last_ticket = 0;
  };

  void AwaitSpeech(Ticket ticket);
  void EndSilence(Ticket ticket);
  void Advance();
  Deadline GreetThoseThatFit();

  EventLoop& loop_;
  const Limits limits_;
  const Greet greet_;
  Alarm alarm_;
  Room silent_;
  Room queued_;
  Room greeted_;
};

}  // namespace tine
