#pragma once

#include <sys/socket.h>
#include <array>
#include <string>
#include "toolchain/kernel/memory/user.h"

namespace tine::kernel {

// The name of a socket. The only network is the test's own loopback.
struct SocketAddress {
  using Host = std::array<std::uint8_t, 16>;  // As in IPv6, which has a form for IPv4's.

  // A socket of that family that has no name yet.
  static SocketAddress Unnamed(int family);
  // As a socket of that family takes it.
  static Result<SocketAddress> Read(int family, Address from, int size);
  // As a socket of that family gives it. `size` says how much room there is, and then how much it needed.
  Result<> Write(int family, Address to, User<int> size) const;

  bool is_version_4() const;
  bool is_any() const;
  bool is_loopback() const;
  // What connecting to it reaches.
  SocketAddress AsDestination() const;
  std::string Describe() const;
  bool operator==(const SocketAddress&) const = default;

  Host host{};
  std::uint16_t port = 0;
  std::string path;  // An abstract one starts with a NUL.
};

}  // namespace tine::kernel
