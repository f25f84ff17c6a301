#pragma once

#include <cstdint>
#include <map>

#include "base/ids.h"

namespace tine::etcd {

// What the member on a node was last heard to do.
enum class Vote : std::uint8_t { kNone, kCatchingUp, kVoting };
using Votes = std::map<NodeId, Vote>;

}  // namespace tine::etcd
