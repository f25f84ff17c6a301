// A *transient* node only computes. It is not in the cluster's configuration, and nothing that must last is kept on it.
// See journal/transient-nodes.md.
#pragma once

#include "base/ids.h"

namespace tine {

// The ids below this are those of *standing* nodes.
inline constexpr std::uint32_t kFirstTransientId = 1'000'000;

constexpr bool IsTransient(NodeId node) { return std::to_underlying(node) >= kFirstTransientId; }

}  // namespace tine
