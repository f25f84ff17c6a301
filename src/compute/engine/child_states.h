#pragma once

#include "compute/schedule/forks.h"

namespace tine::engine {

// It reads no blob. So a child whose result is in a file does not count as ended.
std::vector<ChildState> StatesOf(std::span<const schedule::StartedChild> children);

}  // namespace tine::engine
