#pragma once

#include <cstdint>
#include <string>
#include <utility>

namespace tine {

enum class NodeId : std::uint32_t {};  // Position in the cluster's list of nodes. Shown as "n3".
enum class RunId : std::uint64_t {};   // 48 random bits, chosen by the client so that a retried submit makes one run.
enum class Epoch : std::uint64_t {};   // Rises each time a node claims the lead of a run.

inline std::string ToString(NodeId id) { return "n" + std::to_string(std::to_underlying(id)); }

}  // namespace tine
