#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace tine {

enum class NodeId : std::uint32_t {};  // Position in the cluster's list of nodes. Shown as "n3".
enum class RunId : std::uint64_t {};   // 48 random bits, chosen by the client so that a retried submit makes one run.
enum class Epoch : std::uint64_t {};   // Rises each time a node claims the lead of a run.

inline std::string ToString(NodeId id) { return "n" + std::to_string(std::to_underlying(id)); }

inline std::optional<NodeId> ParseNodeId(std::string_view text) {
  std::uint32_t number = 0;
  if (!text.empty()) std::from_chars(text.begin() + 1, text.end(), number);
  return ToString(NodeId{number}) == text ? std::optional(NodeId{number}) : std::nullopt;
}

}  // namespace tine
