#include "toolchain/guest/task.h"

#include <algorithm>
#include <array>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/skip/skipping.h"
#include "toolchain/guest/tests.h"

constinit std::uint64_t __tine_work_left = tine::guest::WorkWithin(tine::guest::kNoTickCap);
constinit std::uint64_t __tine_work_in_reserve = 0;

namespace tine::guest {
namespace {

class NodeHeapHost final : public HeapHost {
  void Discard(std::span<const Range> blocks) override {
    SendFrees();
    CallNode(Call::kDiscard, ArrayOf(blocks));
  }

  Range AskParent(std::uint64_t size_bytes) override {
    abi::GrowHeap request = {.size_bytes = size_bytes};
    if (!task.is_root()) CallNode(Call::kGrowHeap, request);
    return request.grant;
  }

  Range Pick(std::uint64_t size_bytes) override {
    const Range blocks = common().Choose(size_bytes, task.common_cursor);
    return !blocks.empty() && CallNode(Call::kPickHeap, blocks) != 0 ? blocks : Range{};
  }

  [[noreturn]] void FailDamaged(Address header) override {
    FailTask("the heap is damaged at 0x" + NumberText(header, 16) +
             ": look for a store past the end of the block before it");
  }

  void Reach(Range blocks) override { OpenHeapAround(blocks); }
  CommonHeap& common() override { return *common_; }
  std::pmr::memory_resource* memory() override { return PrivateMemory(); }

  struct Common : CommonHeap {
    Common() : CommonHeap(kCommonHeap, PrivateMemory()) {}
  };
  Lazy<Common> common_;
};

constinit NodeHeapHost heap_host;

// The numbers in the task's name, after the root's.
constinit std::array<std::uint64_t, abi::kMaxDepth> path{};

}  // namespace

constinit bool is_work_counted = true;
constinit ThisTask task = {.heap = Heap(heap_host, kRootsHeap, nullptr, Heap::kNoCap)};

bool ThisTask::Keeps(Range bytes) const {
  const auto range = std::ranges::upper_bound(origin->keep, bytes.begin, {}, &Range::end);
  return range != origin->keep.end() && range->begin < bytes.end;
}

void BecomeChild(const Fork& origin, std::uint64_t index) {
  __tine_work_left = WorkWithin(origin.tick_cap);
  const std::uint64_t number = origin.first_child + index;
  path[task.depth] = number;
  const bool is_of_tree = !task.is_root();
  AddressSpace* borrowed = origin.keeps_heap ? nullptr : &task.heap.space();
  task = {.origin = &origin,
          .depth = task.depth + 1,
          .identity = Scramble(Scramble(task.identity) + number),
          .parents_identity = task.identity,
          .number = number,
          .tick_cap = origin.tick_cap,
          .heap = Heap(heap_host, origin.loan.SliceOf(index), borrowed, origin.heap_budget_bytes, is_of_tree)};
  task.common_cursor.random = task.identity;
  UpdateMarkedPlaces();
  WakeAllLogic();
}

std::uint32_t DepthInRun() { return task.depth + (IsWithinTest() ? 1 : 0); }

PrivateString TaskName() {
  PrivateString name = "0";
  if (IsWithinTest()) name += "." + NumberText(CallNode(Call::kTestNumber));
  for (const std::uint64_t number : std::span(path).first(task.depth)) name += "." + NumberText(number);
  return name;
}

}  // namespace tine::guest
