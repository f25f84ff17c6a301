#pragma once

#include <cstdint>
#include <functional>

namespace tine::simulation {

// Calls `check` with seeds 0 to `count` - 1, or with those that TINE_FIRST_SEED and TINE_SEEDS name, until one fails
// the current test. A failure or a crash prints the command that repeats that seed.
void ForEachSeed(std::uint64_t count, const std::function<void(std::uint64_t seed)>& check);

}  // namespace tine::simulation
