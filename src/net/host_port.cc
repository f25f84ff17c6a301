#include "net/host_port.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <random>

namespace tine {
namespace {

bool IsHost(std::string_view host, std::string_view punctuation) {
  return !host.empty() &&
         std::ranges::all_of(host, [&](unsigned char c) { return std::isalnum(c) || punctuation.contains(c); });
}

std::optional<std::uint16_t> ParsePort(std::string_view text) {
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  if (error != std::errc() || end != text.end() || port == 0) return std::nullopt;
  return port;
}

}  // namespace

Result<HostPort> HostPort::Parse(std::string_view text, std::optional<std::uint16_t> default_port) {
  std::string_view host = text;
  std::optional<std::uint16_t> port = default_port;
  if (const std::size_t colon = text.rfind(':'); colon != text.npos && !text.ends_with(']')) {
    host = text.substr(0, colon);
    port = ParsePort(text.substr(colon + 1));
  }
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  if (!port || !IsHost(host, bracketed ? ":." : ".-_")) {
    return Fail(ErrorKind::kBadInput, "'{}' is not an address; write HOST:PORT", text);
  }
  return HostPort{std::string(host), *port};
}

std::string HostPort::ToString() const {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

bool IsIpAddress(const std::string& host) {
  in6_addr parsed;
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

std::string RandomLoopbackHost() {
  std::random_device entropy;
  std::uniform_int_distribution byte(1, 254);
  return fmt::format("127.{}.{}.{}", byte(entropy), byte(entropy), byte(entropy));
}

}  // namespace tine
