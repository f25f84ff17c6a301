#include "data/store/cache.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <random>
#include <thread>
#include <unordered_set>

#include "base/testing/refused_calls.h"
#include "data/store/arena.h"

namespace tine {
namespace {

Bytes Numbered(std::uint32_t number, std::size_t size = kFrameBytes) {
  Bytes bytes(size, static_cast<std::uint8_t>(number));
  std::memcpy(bytes.data(), &number, sizeof number);
  return bytes;
}

class CacheTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBudgetBytes = 8 * kFrameBytes;

  void Flood() {
    for (std::uint32_t i = 0; i < 100; ++i) ASSERT_TRUE(run_->Put(Numbered(1000 + i)));
  }

  void FloodWithCopies() {
    for (std::uint32_t i = 0; i < 100; ++i) ASSERT_TRUE(run_->PutCopy(Numbered(2000 + i)));
  }

  Cache cache_{kBudgetBytes, testing::TempDir()};
  std::unique_ptr<RunCache> run_ = cache_.OpenRun().value();
};

TEST_F(CacheTest, HoldsFarMoreThanItsBudgetFromManyThreads) {
  std::vector<std::jthread> threads;
  for (std::uint32_t first = 0; first < 400; first += 100) {
    threads.emplace_back([this, first] {
      const auto blob = [](std::uint32_t i) { return Numbered(i, i % 3 == 0 ? 5000 : kFrameBytes); };
      for (std::uint32_t i = first; i < first + 200; ++i) ASSERT_TRUE(run_->Put(blob(i)));
      for (std::uint32_t i = first; i < first + 200; ++i) {
        EXPECT_TRUE(std::ranges::equal(run_->Find(HashBytes(blob(i))).value().bytes(), blob(i)));
      }
    });
  }
  threads.clear();
  EXPECT_LE(cache_.resident_bytes(), kBudgetBytes);
}

TEST(Cache, WaitsForTheMemoryOfARunThatHasEnded) {
  constexpr std::uint32_t kFrames = 512;
  Cache cache(kFrames * kFrameBytes, testing::TempDir());
  std::unique_ptr<RunCache> ended = cache.OpenRun().value();
  std::optional<Blob> straggler;  // It stands for a thread that is slow to give the run's memory back.
  for (std::uint32_t i = 0; i < kFrames * 3 / 4; ++i) straggler = ended->Find(ended->Put(Numbered(i)).value());
  ended.reset();

  const std::unique_ptr<RunCache> next = cache.OpenRun().value();
  auto most_excess = std::async(std::launch::async, [&] {
    std::vector<Frame> window;
    std::int64_t most = 0;
    for (std::uint32_t i = 0; i < kFrames / 2; ++i) {
      window.push_back(next->DeriveFrame(HashValues("key", i), Numbered(i)).value());
      most = std::max(most, cache.budget().Excess(0));
    }
    return most;
  });
  most_excess.wait_for(std::chrono::milliseconds(300));
  straggler.reset();
  EXPECT_LT(most_excess.get(), kFrames / 16 * kFrameBytes);
}

TEST_F(CacheTest, PuttingBlobsAgainMendsAllOfThemOnceOneIsFoundDamaged) {
  for (const std::uint32_t fault : {1, 2}) {
    Flood();
    for (const auto& fd : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code closed;
      if (std::filesystem::read_symlink(fd, closed).native().contains("/spill-")) std::filesystem::resize_file(fd, 0);
    }
    EXPECT_FALSE(run_->Find(HashBytes(Numbered(1000))));
    EXPECT_FALSE(run_->Find(HashBytes(Numbered(1001))));
    Flood();
    for (std::uint32_t i = 0; i < 100; ++i) ASSERT_TRUE(run_->Find(HashBytes(Numbered(1000 + i)))) << i;
    EXPECT_EQ(run_->spill_faults(), fault);
  }
}

TEST_F(CacheTest, LeavesAFrameInPlaceWhileItIsHeld) {
  const Frame frame = run_->FindFrame(run_->Put(Numbered(7)).value()).value();
  Flood();
  Bytes mapped(kFrameBytes);
  ASSERT_TRUE(run_->arena().ReadAt(frame.arena_offset, mapped));
  EXPECT_EQ(mapped, Numbered(7));
}

TEST_F(CacheTest, DropsADerivedFrameButKeepsItsSource) {
  const Hash source = run_->Put(AsBytes("recipe")).value();
  ASSERT_TRUE(run_->DeriveFrame(source, Numbered(1)));
  EXPECT_TRUE(run_->FindDerivedFrame(source));
  Flood();
  FloodWithCopies();
  EXPECT_FALSE(run_->FindDerivedFrame(source));
  EXPECT_EQ(AsText(run_->Find(source).value().bytes()), "recipe");
}

TEST_F(CacheTest, RunsShareNothingAndReturnTheirMemory) {
  const Hash hash = run_->Put(Numbered(1)).value();
  EXPECT_FALSE(cache_.OpenRun().value()->Contains(hash));
  run_.reset();
  EXPECT_EQ(cache_.resident_bytes(), 0);
}

TEST_F(CacheTest, DropsACopyUnlessItIsAlsoMadeHere) {
  const Hash copy = run_->PutCopy(Numbered(1)).value();
  const Hash both = run_->PutCopy(Numbered(2)).value();
  ASSERT_TRUE(run_->Put(Numbered(2)));
  Flood();
  FloodWithCopies();
  EXPECT_FALSE(run_->Contains(copy));
  EXPECT_TRUE(run_->Find(both));
}

TEST(Cache, CopiesThatAreReadOnceDoNotPushOutThoseThatWereWantedAgain) {
  Cache cache(64 << 20, testing::TempDir());
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  std::uint32_t next = 1;
  const auto scan = [&] {
    for (int i = 0; i < 1100; ++i) ASSERT_TRUE(run->Find(run->PutCopy(Numbered(next++)).value()));
  };
  const Hash hot = run->PutCopy(Numbered(0)).value();
  ASSERT_TRUE(run->Find(hot));
  scan();
  ASSERT_FALSE(run->Contains(hot));
  ASSERT_TRUE(run->PutCopy(Numbered(0)));
  ASSERT_TRUE(run->Find(hot));
  scan();
  EXPECT_TRUE(run->Contains(hot));
}

class FullCacheTest : public testing::Test {
 protected:
  // Makes a twentieth more than fits.
  FullCacheTest() {
    while (made_.empty() || CountInMemory() == made_.size()) {
      for (int i = 0; i < 200; ++i) made_.push_back(run_->Put(Numbered(next_++)).value());
    }
  }

  std::size_t CountInMemory() const {
    return std::ranges::count_if(made_, [&](const Hash& hash) { return run_->IsInMemory(hash); });
  }
  // Whether it had to be fetched.
  bool Read(std::uint32_t number) {
    const Bytes bytes = Numbered(number);
    if (run_->Find(HashBytes(bytes))) return false;
    EXPECT_TRUE(run_->Find(run_->PutCopy(bytes).value()));
    return true;
  }

  Cache cache_{256 << 20, testing::TempDir()};
  std::unique_ptr<RunCache> run_ = cache_.OpenRun().value();
  std::uint32_t next_ = 1000;
  std::vector<Hash> made_;
};

TEST_F(FullCacheTest, ServingAllThatItMadeWhileItReadsCopiesSpillsLittleMore) {
  std::vector<Hash> unserved = made_;
  std::ranges::shuffle(unserved, std::mt19937(1));
  std::unordered_set<Hash> spilled;
  for (std::size_t i = 0; i < unserved.size(); ++i) {
    ASSERT_TRUE(run_->Find(unserved[i]));
    Read(next_++);
    if (i % 50 != 0) continue;
    for (const Hash& hash : made_) {
      if (!run_->IsInMemory(hash)) spilled.insert(hash);
    }
  }
  EXPECT_LT(spilled.size(), made_.size() / 6);
}

TEST_F(FullCacheTest, ATableThatIsReadAgainAndAgainStaysAmongCopiesThatAreReadOnce) {
  constexpr std::uint32_t kTableBlocks = 1000;
  int fetched = 0;
  for (int pass = 0; pass < 5; ++pass) {
    fetched = 0;
    for (std::uint32_t block = 0; block < kTableBlocks; ++block) {
      fetched += Read(block) ? 1 : 0;
      Read(next_++);
    }
  }
  EXPECT_LT(fetched, kTableBlocks / 50);
}

TEST_F(FullCacheTest, WhatWasFetchedAheadOutlastsWhatHasBeenRead) {
  const Hash ahead = run_->PutCopy(Numbered(0)).value();
  for (int i = 0; i < 1000; ++i) Read(next_++);
  EXPECT_TRUE(run_->Contains(ahead));
}

TEST_F(CacheTest, DropsWhatIsRetiredUnlessItWasMadeTwice) {
  const Hash spilled = run_->Put(Numbered(1)).value();
  const Hash twice = run_->Put(Numbered(2)).value();
  ASSERT_TRUE(run_->Put(Numbered(2)));
  Flood();
  const Hash revived = run_->Put(Numbered(3)).value();
  run_->Retire(std::array{spilled, twice, revived});
  ASSERT_TRUE(run_->Put(Numbered(3)));
  Flood();
  EXPECT_FALSE(run_->Contains(spilled));
  EXPECT_TRUE(run_->Find(twice));
  EXPECT_TRUE(run_->Find(revived));
}

TEST_F(CacheTest, KeepsOnlyTheRecentPast) {
  std::vector<Hash> past;
  for (std::uint32_t i = 0; i < 1000; ++i) past.push_back(run_->Put(Numbered(i)).value());
  run_->RetireInTime(past);
  EXPECT_FALSE(run_->Contains(past.front()));
  EXPECT_TRUE(run_->Find(past.back()));
}

// Covers the folder for this process alone, which must have one thread.
void MountDiskOf64Frames(const std::string& folder) {
  const auto [user, group] = std::pair(geteuid(), getegid());
  CHECK(unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0);
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << "0 " << user << " 1";
  std::ofstream("/proc/self/gid_map") << "0 " << group << " 1";
  CHECK(mount("disk", folder.c_str(), "tmpfs", 0, "size=4m") == 0);
}

void OverfillSmallDisk() {
  const std::string folder = testing::TempDir();
  MountDiskOf64Frames(folder);
  Cache cache(8 * kFrameBytes, folder);
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  std::vector<Hash> remade;
  for (std::uint32_t i = 0; i < 200; ++i) {
    remade.push_back(run->Put(Numbered(i)).value());
    run->RetireIfFull({&remade.back(), 1});
    if (i == 1) run->KeepEvenIfFull(remade[0]);
  }
  CHECK(run->Find(remade[0]) && !run->Contains(remade[1]));
  CHECK(std::ranges::all_of(std::span(remade).last(40), [&](const Hash& hash) { return run->Contains(hash); }));

  std::uint32_t lasting = 0;
  while (lasting < 200 && run->Put(Numbered(1000 + lasting))) ++lasting;
  CHECK(lasting >= 40 && lasting < 200 && run->Find(remade[0]));
  _exit(0);
}

TEST(CacheDeathTest, AFullDiskGivesUpOnlyTheOldestOfWhatItMay) {
  if (__has_feature(thread_sanitizer)) GTEST_SKIP() << "the sanitizer's thread forbids a user namespace";
  EXPECT_EXIT(OverfillSmallDisk(), testing::ExitedWithCode(0), "");
}

[[noreturn]] void RemakeEachTwiceOnSmallDisk() {
  const std::string folder = testing::TempDir();
  MountDiskOf64Frames(folder);
  Cache cache(8 * kFrameBytes, folder);
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  const auto remake = [&](std::uint32_t i) {
    const Hash hash = run->Put(Numbered(i)).value();
    run->RetireIfFull({&hash, 1});
    return hash;
  };
  const Hash in_use = run->Put(Numbered(0)).value();
  const Hash wanted_again = remake(1000);
  for (std::uint32_t i = 0; i < 400; ++i) {
    remake(i / 2);
    CHECK(run->Contains(in_use) && run->Contains(wanted_again));
    remake(1000);
  }
  _exit(0);
}

TEST(CacheDeathTest, WhatIsRemadeTwiceDoesNotFillTheDisk) {
  if (__has_feature(thread_sanitizer)) GTEST_SKIP() << "the sanitizer's thread forbids a user namespace";
  EXPECT_EXIT(RemakeEachTwiceOnSmallDisk(), testing::ExitedWithCode(0), "");
}

TEST(Cache, GathersFramesOnceAndThenFindsThemSideBySide) {
  Cache cache(1 << 30, testing::TempDir());
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  RunCache::Slab scattered;
  for (std::uint32_t i = kFramesPerSlab - 1; i > 0; --i) scattered[i] = run->FindFrame(*run->Put(Numbered(i))).value();
  const RunCache::Slab slab = run->Gather(scattered).value();
  EXPECT_EQ(run->Gather(scattered).value()[0].arena_offset, slab[0].arena_offset);
  for (std::uint32_t i = 0; i < kFramesPerSlab; ++i) {
    Bytes mapped(kFrameBytes);
    ASSERT_TRUE(run->arena().ReadAt(slab[0].arena_offset + i * kFrameBytes, mapped));
    EXPECT_EQ(mapped, Numbered(i));
    if (i > 0) EXPECT_EQ(run->FindFrame(scattered[i].key).value().arena_offset, slab[i].arena_offset);
  }
}

TEST(Cache, CountsAFrameAsPinnedOnceHoweverManyHoldIt) {
  Cache cache(1 << 30, testing::TempDir());
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  const Hash hash = run->Put(Numbered(1)).value();
  const std::int64_t unpinned = cache.budget().LeastCachedBytes();
  std::vector<Frame> frames{run->FindFrame(hash).value(), run->FindFrame(hash).value()};
  EXPECT_EQ(cache.budget().LeastCachedBytes(), unpinned + kFrameBytes);
  frames.clear();
  EXPECT_EQ(cache.budget().LeastCachedBytes(), unpinned);
}

TEST(Arena, GivesEachFrameToOneTakerAndKeepsFewThatAreFree) {
  constexpr std::int64_t kBudgetBytes = 256 << 20;
  MemoryBudget budget(kBudgetBytes);
  const std::shared_ptr<Arena> arena = Arena::Create(budget).value();
  const auto churn = [&](std::uint32_t seed) {
    std::mt19937 random(seed);
    std::vector<std::uint64_t> held;
    const auto hold = [&](std::uint64_t offset) {
      arena->At(offset).front() = arena->At(offset).back() = seed;
      held.push_back(offset);
    };
    for (int round = 0; round < 20; ++round) {
      for (std::uint32_t count = random() % 200; count > 0; --count) hold(arena->Take().value());
      const std::uint64_t slab = arena->TakeSlab().value();
      for (std::uint32_t i = 0; i < kFramesPerSlab; ++i) hold(slab + i * kFrameBytes);
      if (round % 2 == 0) std::ranges::shuffle(held, random);
      for (const std::size_t kept = round == 19 ? 0 : random() % held.size(); held.size() > kept; held.pop_back()) {
        ASSERT_EQ(arena->At(held.back()).front(), seed);
        ASSERT_EQ(std::exchange(arena->At(held.back()).back(), 0), seed);
        arena->Release(held.back());
      }
    }
  };
  for (std::vector<std::jthread> threads; threads.size() < 4;) threads.emplace_back(churn, threads.size() + 1);
  struct stat status{};
  ASSERT_EQ(fstat(arena->read_only_file().get(), &status), 0);
  EXPECT_LE(status.st_blocks * 512, kBudgetBytes / 16);
}

TEST(Arena, IsNotChargedForAFrameThatTheHostRefused) {
  constexpr std::int64_t kTries = 1000;
  MemoryBudget budget(1 << 30);
  const std::shared_ptr<Arena> arena = Arena::Create(budget).value();
  const std::int64_t before = budget.Excess(0);
  WithCallsRefused({SYS_madvise}, ENOMEM, [&] {
    for (int i = 0; i < kTries; ++i) EXPECT_FALSE(arena->Take());
  }).join();
  EXPECT_LT(budget.Excess(0) - before, kTries / 4 * std::int64_t{kFrameBytes});
}

TEST_F(CacheTest, KeepsASpilledBlobThatThereIsNoMemoryToReadBack) {
  const Hash hash = run_->Put(Numbered(1)).value();
  Flood();
  WithCallsRefused({SYS_madvise}, ENOMEM, [&] { EXPECT_FALSE(run_->Find(hash)); }).join();
  EXPECT_TRUE(run_->Contains(hash) && run_->Find(hash));
}

}  // namespace
}  // namespace tine
