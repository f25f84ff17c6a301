#include "data/store/arena_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/allocated_bytes.h"
#include "data/store/cache.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMib = 1 << 20;
constexpr std::uint64_t kBudgetBytes = 256 * kMib;

void Await(const std::function<bool()>& is_so) {
  while (!is_so()) std::this_thread::sleep_for(1ms);
}

// As a hostile sandbox would look, but without filling the holes.
bool HasOnlyZeros(const Fd& file) {
  Bytes page(4096);
  for (off_t at = 0; (at = lseek(file.get(), at, SEEK_DATA)) >= 0; at += std::ssize(page)) {
    if (!file.ReadAt(at, page) || std::ranges::any_of(page, std::identity())) return false;
  }
  return true;
}

class ArenaPoolTest : public testing::Test {
 protected:
  ArenaPoolTest() { pool_.set_keeping_time(1h); }

  static void Fill(Arena& arena, std::uint64_t size_bytes) {
    for (std::uint64_t taken = 0; taken < size_bytes; taken += kFrameBytes) {
      std::ranges::fill(arena.At(arena.Take().value()), 0xa5);
    }
  }
  static void End(std::shared_ptr<Arena>& arena) { std::exchange(arena, nullptr)->Close(); }
  std::shared_ptr<Arena> OpenKept() {
    Await([&] { return pool_.idle_bytes() > 0; });
    return pool_.Open().value();
  }

  MemoryBudget budget_{kBudgetBytes};
  Spares spares_;
  ArenaPool pool_{budget_, spares_};
};

TEST_F(ArenaPoolTest, ARunThatFollowsAnotherTakesNoFreshMemory) {
  std::shared_ptr<Arena> arena = pool_.Open().value();
  Fill(*arena, 40 * kMib);
  End(arena);
  arena = OpenKept();
  Fill(*arena, 32 * kMib);
  EXPECT_EQ(arena->fresh_bytes(), 0);
}

TEST_F(ArenaPoolTest, EachRunFindsOnlyZerosWhateverTheEarlierOnesDid) {
  std::mt19937 random(1);
  std::shared_ptr<Arena> arena = pool_.Open().value();
  for (std::uint8_t run = 1; run <= 12; ++run) {
    ASSERT_TRUE(HasOnlyZeros(arena->read_only_file())) << "run " << int{run};
    ASSERT_EQ(AllocatedBytes(arena->read_only_file()), arena->resident_bytes());
    ASSERT_LE(arena->resident_bytes(), kBudgetBytes / 4);
    std::vector<std::uint64_t> held;
    const auto churn = [&] {
      for (std::uint32_t count = random() % 400; count > 0; --count) held.push_back(arena->Take(count).value());
      const std::uint64_t slab = arena->TakeSlab().value();
      for (std::uint32_t i = 0; i < kFramesPerSlab; ++i) held.push_back(slab + i * kFrameBytes);
      for (const std::uint64_t offset : held) std::ranges::fill(arena->At(offset), run);
      std::ranges::shuffle(held, random);
      ASSERT_EQ(std::set(held.begin(), held.end()).size(), held.size());
      for (const std::size_t left = random() % held.size(); held.size() > left; held.pop_back()) {
        arena->Release(held.back());
      }
      for (std::uint32_t count = random() % 4; count > 0; --count) spares_.GiveBack();
    };
    for (std::uint32_t threads = 1 + random() % 4; threads > 0; --threads) std::thread(churn).join();
    Fill(*arena, 20 * kMib);
    // A sandbox can fill any hole by reading it.
    EXPECT_EQ(*static_cast<volatile std::uint8_t*>(arena->At((1 + random() % 8) << 30).data()), 0);
    End(arena);
    arena = OpenKept();
  }
}

TEST_F(ArenaPoolTest, AnArenaThatSomeProcessStillMapsIsNeverUsedAgain) {
  const std::int64_t excess_before = budget_.Excess(0);
  std::shared_ptr<Arena> arena = pool_.Open().value();
  Fill(*arena, 40 * kMib);
  void* const view = mmap(nullptr, kFrameBytes, PROT_READ, MAP_SHARED, arena->read_only_file().get(), 0);
  End(arena);
  Await([&] { return pool_.idle_bytes() > 0 || budget_.Excess(0) < excess_before + std::int64_t{20 * kMib}; });
  arena = pool_.Open().value();
  EXPECT_EQ(arena->resident_bytes(), 0);
  munmap(view, kFrameBytes);
}

TEST_F(ArenaPoolTest, WhatNobodyUsesGoesInTimeEvenFromARunThatGoesOn) {
  pool_.set_keeping_time(50ms);
  const std::int64_t excess_before = budget_.Excess(0);
  for (const bool is_taken_over : {false, true}) {
    std::shared_ptr<Arena> arena = pool_.Open().value();
    Fill(*arena, 40 * kMib);
    End(arena);
    const auto is_gone = [&] { return budget_.Excess(0) < excess_before + std::int64_t{8 * kMib}; };
    Await([&] { return pool_.idle_bytes() > 0 || is_gone(); });
    if (is_taken_over) arena = pool_.Open().value();
    Await(is_gone);
    if (arena) EXPECT_LT(AllocatedBytes(arena->read_only_file()), 8 * kMib);
  }
}

TEST(KeptMemory, GivesWayBeforeAnyBlobDoes) {
  Cache cache(kBudgetBytes, testing::TempDir());
  cache.KeepMemoryFor(1h);
  const auto put = [](RunCache& run, std::uint64_t size_bytes) {
    Bytes bytes(kFrameBytes);
    for (std::uint64_t at = 0; at < size_bytes; at += kFrameBytes) {
      std::memcpy(bytes.data(), &at, sizeof at);
      ASSERT_TRUE(run.PutCopy(bytes));
    }
  };
  const std::unique_ptr<RunCache> other = cache.OpenRun().value();
  const std::uint64_t room_bytes = -cache.budget().Excess(0);
  ASSERT_GT(room_bytes, kBudgetBytes / 2);
  put(*cache.OpenRun().value(), kBudgetBytes / 4);
  while (cache.budget().AwaitLeaving()) continue;
  put(*other, room_bytes - 32 * kMib);
  EXPECT_EQ(cache.resident_bytes(), (room_bytes - 32 * kMib + kFrameBytes - 1) / kFrameBytes * kFrameBytes);
  EXPECT_LE(cache.budget().Excess(0), 0);
}

}  // namespace
}  // namespace tine
