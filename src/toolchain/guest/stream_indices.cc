#include "toolchain/guest/stream_indices.h"

#include <algorithm>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/task.h"

extern "C" [[gnu::weak]] int __real__ZNSt8ios_base6xallocEv();

namespace tine::guest {
namespace {

// Above all that this task and its ancestors were granted. The library's counter, in a snapshot, knows nothing of
// those.
constinit std::uint64_t end_of_grants = 0;

std::uint64_t CountOne() { return static_cast<unsigned>(__real__ZNSt8ios_base6xallocEv()); }

// For a task whose indices no parent gets.
Range Count(std::uint64_t count) {
  std::uint64_t first = CountOne();
  while (first < end_of_grants) first = CountOne();
  for (std::uint64_t taken = 1; taken < count; ++taken) CountOne();
  return {first, first + count};
}

}  // namespace

Range TakeStreamIndices(std::uint64_t count) {
  if (task.is_root() || !task.origin->keeps_heap) return Count(count);
  if (task.spare_indices.size() < count) {
    // Each request may start the task again, so each is for as many as it has had.
    abi::GrowHeap request = {.size_bytes = abi::kWantsIndices | std::max(count, task.indices_granted)};
    CallNode(Call::kGrowHeap, request);
    if (request.grant.empty()) return Count(count);
    task.spare_indices = request.grant;
    end_of_grants = request.grant.end;
    task.indices_granted += request.grant.size();
  }
  task.spare_indices.begin += count;
  return {task.spare_indices.begin - count, task.spare_indices.begin};
}

extern "C" int __wrap__ZNSt8ios_base6xallocEv() { return static_cast<int>(TakeStreamIndices(1).begin); }

}  // namespace tine::guest
