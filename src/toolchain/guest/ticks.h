// Counts the work of code that the compiler's pass has not seen. See abi/ticks.h.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "abi/layout.h"
#include "abi/ticks.h"

extern "C" {
extern std::uint64_t __tine_work_left, __tine_work_in_reserve;
[[noreturn]] void __tine_out_of_ticks();
}

namespace tine::guest {

inline std::uint64_t WorkLeft() { return __tine_work_left + __tine_work_in_reserve; }

// The next slice ends after this much work.
inline void CutSlice(std::uint64_t work) {
  const std::uint64_t total = WorkLeft();
  __tine_work_left = std::min(work, total);
  __tine_work_in_reserve = total - __tine_work_left;
}

// Fails the task unless it has that much left.
inline void RequireWork(std::uint64_t work) {
  if (work > __tine_work_left) [[unlikely]] {
    if (work > WorkLeft()) __tine_out_of_ticks();
    CutSlice(work);
  }
}

inline void SpendWork(std::uint64_t work) {
  RequireWork(work);
  __tine_work_left -= work;
}

// More than all of memory is a negative length, and too much even for a task with no cap.
constexpr std::uint64_t WorkOfBytes(std::uint64_t count, std::uint64_t bytes_each = 1) {
  return count > abi::kMemoryLimit / bytes_each ? UINT64_MAX : count * bytes_each / abi::kBytesPerWork;
}

inline void SpendOnBytes(std::uint64_t count, std::uint64_t bytes_each = 1) {
  // Most calls are short, and a store to the counter would make each wait for the last.
  if (count >= abi::kBytesPerWork / bytes_each) SpendWork(WorkOfBytes(count, bytes_each));
}

// How many of `count` elements may be passed over before paying: enough to run out of ticks, if that is fewer.
template <class Element>
std::size_t Affordable(std::size_t count) {
  const std::uint64_t work = std::min(WorkLeft(), abi::kMemoryLimit) + 1;
  return std::min(count, work * abi::kBytesPerWork / sizeof(Element));
}

// The counter of a task that may use this many ticks, and fails at the next.
constexpr std::uint64_t WorkWithin(std::uint64_t ticks) { return (ticks + 1) * abi::kWorkPerTick - 1; }

}  // namespace tine::guest
