#include "tools/debug/gdb_link.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <charconv>
#include <numeric>

namespace tine {
namespace {

constexpr char kInterrupt = '\x03';  // It comes between packets.

}  // namespace

std::optional<std::string> GdbLink::Receive() {
  constexpr std::size_t kTrailerBytes = 3;  // '#' and a checksum, which a local socket makes needless.
  for (;;) {
    const std::size_t begin = unread_.find('$');
    const std::size_t end = unread_.find('#', begin);
    if (end != std::string::npos && end + kTrailerBytes <= unread_.size()) {
      std::string packet = unread_.substr(begin + 1, end - begin - 1);
      late_interrupt_ |= unread_.find(kInterrupt) < begin;
      unread_.erase(0, end + kTrailerBytes);
      if (acknowledging_) Write("+");
      return packet;
    }
    if (!ReadMore(0)) return std::nullopt;
  }
}

void GdbLink::Send(std::string_view packet) {
  Write(fmt::format("${}#{:02x}", packet, std::accumulate(packet.begin(), packet.end(), 0U) % 256));
}

GdbLink::News GdbLink::Poll() {
  if (!ReadMore(MSG_DONTWAIT)) return News::kGone;
  return unread_.contains(kInterrupt) ? News::kInterrupt : News::kNone;
}

bool GdbLink::ReadMore(int flags) {
  char buffer[4096];
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket_.get(), buffer, sizeof buffer, flags));
  if (size > 0) unread_.append(buffer, size);
  return size > 0 || (size < 0 && errno == EAGAIN);
}

void GdbLink::Write(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (size < 0) return;
    bytes.remove_prefix(size);
  }
}

std::string ToHex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

Bytes FromHex(std::string_view text) {
  Bytes bytes(text.size() / 2);
  for (std::size_t i = 0; i < bytes.size(); ++i) std::from_chars(&text[2 * i], &text[2 * i] + 2, bytes[i], 16);
  return bytes;
}

std::uint64_t TakeHexField(std::string_view& packet) {
  std::uint64_t number = 0;
  const char* end = std::from_chars(packet.begin(), packet.end(), number, 16).ptr;
  packet = {std::min(end + 1, packet.end()), packet.end()};
  return number;
}

}  // namespace tine
