#pragma once

#include <optional>
#include <span>

#include "cluster/config/config.h"
#include "net/deadline.h"

namespace tine {

// The kernel of a node that hangs still accepts connections, so only a reply shows that a node runs. This begins a
// handshake with the first of `nodes` and, after each `stagger` of silence, with the next as well. It gives the
// position of the first that replies, and hangs up on all. Nothing, at the deadline or once all have refused.
std::optional<std::size_t> FirstToAnswer(const ClientConfig& config, std::span<const NodeId> nodes,
                                         std::chrono::milliseconds stagger, Deadline deadline);

}  // namespace tine
