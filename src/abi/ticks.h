// How compiled code and the guest runtime count a task's work towards max_ticks.
//
// Both subtract units of work from `__tine_work_left`. While a timer is set that is only a slice of what the task has
// left, and the rest is in `__tine_work_in_reserve`. If there were not that many, compiled code calls
// `__tine_end_of_slice`, which may run a signal's handler, and returns with a new slice. Other code draws on the
// reserve. With too little there too, the task fails in `__tine_out_of_ticks`.
#pragma once

#include <cstdint>

namespace tine::abi {

// A turn of a loop is a tick. If the number of turns is known when the loop starts, each is only one unit.
inline constexpr std::uint64_t kWorkPerTick = 64;
// That a string function or a system call passes over.
inline constexpr std::uint64_t kBytesPerWork = 64;

// In units of work. The longest bounds how late a signal is when ticks suddenly become slow; the node is asked after
// each.
inline constexpr std::uint64_t kShortestSlice = 4 * kWorkPerTick;
inline constexpr std::uint64_t kLongestSlice = kWorkPerTick << 18;

// Each child has a whole cap of its own, so a recursion of forks is bounded apart. Among the tasks that a capped one
// has joined, at any depth below its own children, only so many may be twigs: parents, but no grandparents. A chain has
// just one, however long it is.
constexpr std::uint64_t MostNestedForks(std::uint64_t max_ticks) {
  constexpr std::uint64_t kTicksForEach = 128, kLeast = 32;
  return max_ticks / kTicksForEach > kLeast ? max_ticks / kTicksForEach : kLeast;
}

// A recursion that has lost its way goes deep at once, and a sound tree seldom does. So a twig within the depth that
// the contract promises counts for only a small part of one.
inline constexpr std::uint64_t kUsualForkDepth = 32;
inline constexpr std::uint64_t kUsualTwigsPerDeepOne = 1 << 15;

}  // namespace tine::abi
