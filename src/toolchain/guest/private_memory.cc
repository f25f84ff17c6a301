#include "toolchain/guest/private_memory.h"

#include <algorithm>
#include <array>
#include <bit>

#include "toolchain/guest/marked/mark.h"

namespace tine::guest {
namespace {

// Powers of two from a free list each. The standard pool resource cannot be used before static constructors have run.
class PowerOfTwoPool final : public std::pmr::memory_resource {
 public:
  void UseFreshMemory() {
    constexpr std::size_t kShareBytes = abi::kBlockBytes / 4;
    free_ = {};
    near_used_bytes_ = near_.size();
    overflow_used_bytes_ = (overflow_used_bytes_ + kShareBytes - 1) / kShareBytes * kShareBytes;
  }

 private:
  static constexpr std::size_t kAlignment = alignof(std::max_align_t);
  static constexpr std::size_t kMostMarkedBytes = 1024;

  static int ClassOf(std::size_t size_bytes) { return std::bit_width(std::max(size_bytes, kAlignment) - 1); }

  // Marks mean nothing here, but they give a snapshot one run of bytes in place of each byte that happened to change.
  void* do_allocate(std::size_t size_bytes, std::size_t) override {
    const int size_class = ClassOf(size_bytes);
    return marked::Mark(Take(size_class), std::min(std::size_t{1} << size_class, kMostMarkedBytes));
  }

  void* Take(int size_class) {
    if (void*& free = free_[size_class]; free != nullptr) return std::exchange(free, *static_cast<void**>(free));

    const std::size_t class_bytes = std::size_t{1} << size_class;
    if (class_bytes <= std::min(near_.size() / 8, near_.size() - near_used_bytes_)) {
      return &near_[std::exchange(near_used_bytes_, near_used_bytes_ + class_bytes)];
    }
    return reinterpret_cast<void*>(kPrivateOverflow.begin +
                                   std::exchange(overflow_used_bytes_, overflow_used_bytes_ + class_bytes));
  }

  void do_deallocate(void* memory, std::size_t size_bytes, std::size_t) override {
    *static_cast<void**>(memory) = std::exchange(free_[ClassOf(size_bytes)], memory);
  }

  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::array<void*, 64> free_{};
  std::size_t near_used_bytes_ = 0;
  std::size_t overflow_used_bytes_ = 0;
  // Enough for most tasks, and in a block that each dirties anyway.
  alignas(kAlignment) std::array<std::byte, 12 << 10> near_{};
};

constinit PowerOfTwoPool pool;

}  // namespace

std::pmr::memory_resource* PrivateMemory() { return &pool; }

void UseFreshPrivateMemory() { pool.UseFreshMemory(); }

}  // namespace tine::guest
