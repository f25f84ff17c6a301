#include "tools/debug/gdb_link.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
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
      if (packet.starts_with("qSupported")) reads_xml_ = packet.contains("xmlRegisters=");
      if (packet != "QStartNoAckMode") return packet;
      Send("OK");
      acknowledging_ = false;
      continue;
    }
    if (!ReadMore(0)) return std::nullopt;
  }
}

void GdbLink::Send(std::string_view packet) {
  Write(fmt::format("${}#{:02x}", packet, std::accumulate(packet.begin(), packet.end(), 0U) % 256));
}

void GdbLink::Say(std::string_view line) { Send("O" + ToHex(AsBytes(fmt::format("tine: {}\n", line)))); }

void GdbLink::ReplyToMonitor(const Result<std::string>& text) {
  Send(ToHex(AsBytes((text ? *text : "error: " + text.error().message) + "\n")));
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

int GdbSignal(int signal) {
  constexpr int kUnknown = 143, kOf32 = 77, kOf33 = 45, kOf64 = 78;
  if (signal >= 32 && signal <= 64) return signal == 32 ? kOf32 : signal == 64 ? kOf64 : kOf33 + signal - 33;
  constexpr std::array kByGdbNumber = {
      0,       SIGHUP, SIGINT,  SIGQUIT, SIGILL,    SIGTRAP, SIGABRT,  0,       SIGFPE,  SIGKILL, SIGBUS,
      SIGSEGV, SIGSYS, SIGPIPE, SIGALRM, SIGTERM,   SIGURG,  SIGSTOP,  SIGTSTP, SIGCONT, SIGCHLD, SIGTTIN,
      SIGTTOU, SIGIO,  SIGXCPU, SIGXFSZ, SIGVTALRM, SIGPROF, SIGWINCH, 0,       SIGUSR1, SIGUSR2, SIGPWR};
  const auto found = std::ranges::find(kByGdbNumber, signal);
  return found == kByGdbNumber.end() ? kUnknown : static_cast<int>(found - kByGdbNumber.begin());
}

std::string PartForGdb(std::string_view whole, std::string_view range) {
  const std::uint64_t offset = std::min(TakeHexField(range), whole.size());
  const std::string_view part = whole.substr(offset, std::min(TakeHexField(range), GdbLink::kMostPacketBytes / 4));
  std::string reply = offset + part.size() == whole.size() ? "l" : "m";
  for (const char byte : part) {
    const bool is_special = std::string_view("$#}*").contains(byte);
    reply += is_special ? std::string{'}', static_cast<char>(byte ^ 0x20)} : std::string{byte};
  }
  return reply;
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
