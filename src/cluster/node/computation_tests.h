#pragma once

#include "cluster/node/peers.h"

namespace tine {

// Whether the run's tests are being run again only for the second pass of --verify.
bool HasEveryTestEnded(const RunEntry& run);

// See RunningTests::Hooks::look.
ViewsOfTests LookAtTestsOn(Peers& peers, RunId run, std::span<const NodeId> nodes, std::optional<std::uint32_t> only,
                           const TestLook& look);

}  // namespace tine
