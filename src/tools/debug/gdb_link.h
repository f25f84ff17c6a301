// The framing of gdb's remote protocol ("Remote Serial Protocol" in its manual), over a local socket.
#pragma once

#include <optional>
#include <string>

#include "base/fd.h"

namespace tine {

// Used by one thread at a time.
class GdbLink {
 public:
  static constexpr std::size_t kMostPacketBytes = 64 << 10;

  explicit GdbLink(Fd socket) : socket_(std::move(socket)) {}

  // Waits for the next packet. Nothing, once gdb has gone.
  std::optional<std::string> Receive();
  // `packet` must not hold any of $ # } *, but as PartForGdb escapes them. If gdb has gone, Receive will say so.
  void Send(std::string_view packet);
  // While gdb is waiting for a stop.
  void Say(std::string_view line);
  // To a `monitor` command.
  void ReplyToMonitor(const Result<std::string>& text);
  // One that was built without expat does not, and so lacks the target description and the list of libraries.
  bool reads_xml() const { return reads_xml_; }

  // While the task runs. It never waits.
  enum class News : std::uint8_t { kNone, kInterrupt, kGone };
  News Poll();
  // Whether gdb has asked for an interruption that came too late for Poll, since this was last called.
  bool TakeLateInterrupt() { return std::exchange(late_interrupt_, false); }

 private:
  bool ReadMore(int flags);
  void Write(std::string_view bytes);

  Fd socket_;
  std::string unread_;
  bool acknowledging_ = true;
  bool reads_xml_ = false;
  bool late_interrupt_ = false;
};

// gdb has numbers of its own.
int GdbSignal(int signal);
// The reply to a qXfer, whose packet ends in `range`.
std::string PartForGdb(std::string_view whole, std::string_view range);

std::string ToHex(ByteView bytes);
Bytes FromHex(std::string_view text);
// Takes a hexadecimal number, and the separator after it, off the front of a packet. 0 if there is none.
std::uint64_t TakeHexField(std::string_view& packet);

}  // namespace tine
