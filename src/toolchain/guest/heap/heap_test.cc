#include "toolchain/guest/heap/heap.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <random>

#include "toolchain/guest/heap/fake_host.h"

namespace tine::guest {
namespace {

using abi::kBlockBytes;
using abi::kMiB;

std::span<char> BytesOf(Address object, std::uint64_t size_bytes) {
  return {reinterpret_cast<char*>(object), size_bytes};
}

bool AllAre(std::span<const char> bytes, char value) {
  return bytes.empty() || (bytes[0] == value && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

void Zero(Range range) {
  const Range pages = {RoundUp(range.begin, kBlockBytes), RoundDown(range.end, kBlockBytes)};
  if (!pages.empty()) madvise(reinterpret_cast<void*>(pages.begin), pages.size(), MADV_DONTNEED);
}

class HeapTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBytes = 1024 * kMiB;

  HeapTest() { host_.discard = Zero; }
  ~HeapTest() override { munmap(mapping_, kBytes + kBlockBytes); }

  void* mapping_ =
      mmap(nullptr, kBytes + kBlockBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  Address begin_ = RoundUp(reinterpret_cast<Address>(mapping_), kBlockBytes);
  FakeHost host_;
  Heap heap_{host_, {begin_, begin_ + kBytes}, nullptr, Heap::kNoCap};
};

// Random allocations, frees and forks, against a plain map of what is live. Children run in the same memory.
class RandomProgram {
 public:
  explicit RandomProgram(int seed) : random_(seed) {}

  void Run(Heap& heap, int steps) {
    for (int step = 0; step < steps && !testing::Test::HasFailure(); ++step) {
      const auto choice = random_() % 100;
      choice < 2 && steps > 10 ? Fork(heap, steps / 20) : choice < 52 ? Allocate(heap) : FreeOne(heap);
    }
  }

  void FreeAll(Heap& heap) {
    while (!live_.empty() && !testing::Test::HasFailure()) FreeOne(heap);
  }

 private:
  struct Object {
    std::uint64_t size_bytes;
    char fill;
  };

  void Allocate(Heap& heap) {
    const std::uint64_t size_bytes = 1 + random_() % (1 << random_() % 20);
    const std::uint64_t alignment = random_() % 4 == 0 ? 1 << random_() % 18 : kMinAlignment;
    const bool zeroed = random_() % 3 == 0;
    const Address object = zeroed                       ? heap.AllocateZeroed(size_bytes, alignment)
                           : alignment == kMinAlignment ? heap.Allocate(size_bytes)
                                                        : heap.AllocateAligned(size_bytes, alignment);
    ASSERT_TRUE(object != 0 && object % alignment == 0 && heap.Owns(object));
    ASSERT_TRUE(!zeroed || AllAre(BytesOf(object, size_bytes), 0));
    ASSERT_GE(Heap::SizeOf(object), size_bytes);
    const auto fill = static_cast<char>(1 + random_() % 100);
    std::ranges::fill(BytesOf(object, size_bytes), fill);
    ASSERT_TRUE(live_.emplace(object, Object{size_bytes, fill}).second);
  }

  void FreeOne(Heap& heap) {
    if (live_.empty()) return;
    const auto entry = std::next(live_.begin(), random_() % live_.size());
    const auto [object, contents] = *entry;
    if (!heap.Owns(object)) return;
    ASSERT_TRUE(AllAre(BytesOf(object, contents.size_bytes), contents.fill));
    ASSERT_TRUE(heap.Free(object));
    ASSERT_FALSE(heap.Free(object));
    live_.erase(entry);
  }

  void Fork(Heap& heap, int steps) {
    const std::uint64_t children = 1 + random_() % 3;
    Loan loan = heap.space().BeginFork(children);
    for (std::uint64_t index = 0; index < children; ++index) {
      FakeHost host;
      host.discard = Zero;
      host.ask_parent = [&](std::uint64_t size_bytes) { return heap.space().Grant(loan, size_bytes); };
      Heap child(host, loan.SliceOf(index), nullptr, Heap::kNoCap, /*starts_mixed=*/index % 2 == 0);
      Run(child, steps);
      const Legacy legacy = child.Finish();
      std::ranges::for_each(legacy.unused, Zero);
      heap.space().TakeBack(loan, index, index + 1);
      heap.space().Adopt(legacy.kept_blocks, legacy.scraps);
      heap.Charge(Heap::kNoCap - child.budget_bytes());
    }
    heap.space().EndFork(loan.fork);
  }

  std::mt19937 random_;
  std::map<Address, Object> live_;
};

class RandomHeapTest : public HeapTest, public testing::WithParamInterface<int> {};

TEST_P(RandomHeapTest, NeverOverlapsObjectsAndEndsEmpty) {
  RandomProgram program(GetParam());
  program.Run(heap_, 2000);
  program.FreeAll(heap_);
  EXPECT_EQ(heap_.budget_bytes(), Heap::kNoCap);
  const Legacy legacy = heap_.Finish();
  EXPECT_TRUE(legacy.kept_blocks.empty());
  EXPECT_EQ(legacy.unused, Ranges{heap_.slice()});
}
INSTANTIATE_TEST_SUITE_P(Seeds, RandomHeapTest, testing::Range(0, 10));

TEST_F(HeapTest, TheCapIsOnLiveBytes) {
  Heap heap(host_, heap_.slice(), nullptr, kMiB);
  for (int turn = 0; turn < 10; ++turn) {
    const Address object = heap.Allocate(kMiB);
    ASSERT_NE(object, 0);
    EXPECT_EQ(heap.Allocate(1), 0);
    heap.Free(object);
  }
}

TEST_F(HeapTest, RefusesWhatCannotFit) {
  EXPECT_EQ(heap_.Allocate(kBytes), 0);
  EXPECT_EQ(heap_.Allocate(~0ULL), 0);
  EXPECT_EQ(heap_.AllocateAligned(1, 1ULL << 63), 0);
}

TEST_F(HeapTest, ALoopOfAllocateAndFreeMakesNoCalls) {
  for (int turn = 0; turn < 1000; ++turn) heap_.Free(heap_.Allocate(8 * kMiB));
  EXPECT_EQ(host_.calls, 0);
}

TEST_F(HeapTest, FreesALargeObjectWithoutTouchingIt) {
  const Address object = heap_.Allocate(5 * kMiB);
  mprotect(mapping_, kBytes, PROT_NONE);
  EXPECT_TRUE(heap_.FreeUnseen(object, 5 * kMiB));
  EXPECT_FALSE(heap_.FreeUnseen(object, 5 * kMiB));
  mprotect(mapping_, kBytes, PROT_READ | PROT_WRITE);
  EXPECT_FALSE(heap_.Free(object));
  EXPECT_TRUE(heap_.Finish().kept_blocks.empty());
}

TEST_F(HeapTest, RejectsAPointerIntoAnObject) {
  for (const std::uint64_t size_bytes : {100, 100'000}) EXPECT_FALSE(heap_.Free(heap_.Allocate(size_bytes) + 16));
}

TEST_F(HeapTest, AGrowingObjectGrowsInPlace) {
  const Address object = heap_.AllocateGrowing(kMiB);
  EXPECT_TRUE(heap_.Resize(object, kMiB + kMiB / 2));
  EXPECT_FALSE(heap_.Resize(object, 2 * kMiB));
  EXPECT_EQ(Heap::SizeOf(object), kMiB + kMiB / 2);
}

}  // namespace
}  // namespace tine::guest
