// A HeapHost for tests.
#pragma once

#include <cstdlib>
#include <functional>

#include "toolchain/guest/heap/address_space.h"

namespace tine::guest {

struct FakeHost final : HeapHost {
  std::function<void(Range)> discard = [](Range) {};
  std::function<Range(std::uint64_t)> ask_parent = [](std::uint64_t) { return Range{}; };
  int calls = 0;
  std::pmr::unsynchronized_pool_resource tables;
  CommonHeap common_heap{{}, &tables};
  CommonHeap::Cursor cursor;

  void Discard(std::span<const Range> blocks) override {
    ++calls;
    for (const Range range : blocks) discard(range);
  }
  Range AskParent(std::uint64_t size_bytes) override {
    ++calls;
    return ask_parent(size_bytes);
  }
  Range Pick(std::uint64_t size_bytes) override { return common_heap.Choose(size_bytes, cursor); }
  [[noreturn]] void FailDamaged(Address /*header*/) override { std::abort(); }
  CommonHeap& common() override { return common_heap; }
  std::pmr::memory_resource* memory() override { return &tables; }
};

}  // namespace tine::guest
