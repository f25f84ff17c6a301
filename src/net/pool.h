#pragma once

#include <optional>
#include <string>

#include "base/transient.h"
#include "net/user.h"

namespace tine {

// The ids under which the holder of one credential may run transient nodes. That credential is a user's, so that it is
// checked and revoked like any other, and etcd does not admit it. It names the ids as its one group.
struct Pool {
  static constexpr std::uint32_t kMostNodes = 10'000;

  std::uint32_t first = kFirstTransientId;
  std::uint32_t size = 0;

  // Nothing for any other user.
  static std::optional<Pool> Of(const User& user);
  // No other user can have it, since it has a colon.
  [[nodiscard]] std::string Group() const;
  // The file, in its credentials folder, with which a node proves that id.
  static std::string IdentityFile(NodeId node) { return ToString(node) + ".pem"; }

  [[nodiscard]] bool Contains(NodeId node) const { return std::to_underlying(node) - first < size; }
  [[nodiscard]] NodeId At(std::uint64_t turn) const { return NodeId{first + static_cast<std::uint32_t>(turn % size)}; }
};

}  // namespace tine
