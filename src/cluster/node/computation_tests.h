#pragma once

#include "cluster/node/peers.h"

namespace tine {

// See RunningTests::Hooks::look.
ViewsOfTests LookAtTestsOn(Peers& peers, RunId run, std::span<const NodeId> nodes, std::optional<std::uint32_t> only,
                           const TestLook& look);

}  // namespace tine
