// Counts the work of code that the compiler's pass has not seen. See abi/ticks.h.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "abi/layout.h"
#include "abi/ticks.h"
#include "toolchain/guest/stream_calls.h"

extern "C" {
extern std::uint64_t __tine_work_left, __tine_work_in_reserve;
[[noreturn]] void __tine_out_of_ticks();
}

namespace tine::guest {

extern constinit bool is_work_counted;

// Says, while it lives, whether the runtime's and the libraries' work counts. It must not where how much there is
// depends on time, or where running out of ticks would leave an operation half done.
template <bool kIsCounted>
class WorkScope {
 public:
  WorkScope() : was_counted_(std::exchange(is_work_counted, kIsCounted)) {}
  ~WorkScope() { is_work_counted = was_counted_; }
  WorkScope(const WorkScope&) = delete;
  WorkScope& operator=(const WorkScope&) = delete;

 private:
  const bool was_counted_;
};
using CountedWork = WorkScope<true>;
using UncountedWork = WorkScope<false>;

inline std::uint64_t WorkLeft() { return __tine_work_left + __tine_work_in_reserve; }

// The next slice ends after this much work.
inline void CutSlice(std::uint64_t work) {
  const std::uint64_t total = WorkLeft();
  __tine_work_left = std::min(work, total);
  __tine_work_in_reserve = total - __tine_work_left;
}

// Fails the task unless it has that much left.
inline void RequireWork(std::uint64_t work) {
  if (work > __tine_work_left && is_work_counted) [[unlikely]] {
    if (work > WorkLeft() && grant_grace != nullptr) grant_grace();
    if (work > WorkLeft()) __tine_out_of_ticks();
    CutSlice(work);
  }
}

inline void SpendWork(std::uint64_t work) {
  if (!is_work_counted) [[unlikely]]
    return;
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
  if (!is_work_counted) [[unlikely]]
    return count;
  const std::uint64_t work = std::min(WorkLeft(), abi::kMemoryLimit) + (grant_grace != nullptr ? kGraceWork : 0) + 1;
  return std::min(count, work * abi::kBytesPerWork / sizeof(Element));
}

// The counter of a task that may use this many ticks, and fails at the next.
constexpr std::uint64_t WorkWithin(std::uint64_t ticks) { return (ticks + 1) * abi::kWorkPerTick - 1; }

}  // namespace tine::guest
