#include "execute/task/readable_blocks.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "execute/program/testing/specimen.h"

namespace tine {
namespace {

constexpr BlockIndex kFirst = BlockOf(abi::kHeap.begin);
constexpr std::uint32_t kGroupBlocks = ReadableBlocks::kGroupBlocks;

std::array<std::uint64_t, kBlockBytes / 8> FilledWith(std::uint64_t number) {
  std::array<std::uint64_t, kBlockBytes / 8> words;
  words.fill(number);
  return words;
}

// A table in which each block is filled with one number, or is zeros, and a real sandbox that reads it.
class Reader {
 public:
  Reader(RunCache& cache, const std::vector<std::uint64_t>& table, ReadableBlocks::Limits limits)
      : cache_(cache), table_(table), window_(*sandbox_, cache, limits) {
    constexpr Address kTop = abi::StackAt(0).end;
    sandbox_->MapScratch({kTop - kBlockBytes, kTop}, 0, /*populate=*/false);
  }

  ReadableBlocks& window() { return window_; }
  int faults() const { return faults_; }

  std::uint64_t Read(std::uint32_t index) {
    Stop stop = sandbox_->Enter(SpecimenAddress("Load"), abi::StackAt(0).end, StartOf(kFirst + index), 0).value();
    if (std::holds_alternative<PageFault>(stop)) {
      Fault(index);
      stop = sandbox_->Continue().value();
    }
    EXPECT_EQ(window_.Find(kFirst + index)->front(), table_[index] & 0xff);
    return std::get<GateCall>(stop).call;
  }

  // Runs without a fault until the node interrupts it.
  void SpinUntilRecalled() {
    const Stop stop = sandbox_->Enter(SpecimenAddress("Spin"), abi::StackAt(0).end, 0, 0).value();
    ASSERT_TRUE(std::holds_alternative<TimerExpired>(stop) && window_.is_recalled());
    window_.Clear();
  }

  void Revalidate() {
    const auto leaf_of = [&](BlockIndex block) -> Result<std::optional<Leaf>> {
      return Leaf{{HashAt(IndexOf(block))}};
    };
    for (const BlockIndex group : window_.ListSpans(kGroupBlocks)) {
      const Hash stamp =
          HashValues("stamp", std::vector(&table_[IndexOf(group)], &table_[IndexOf(group)] + kGroupBlocks));
      ASSERT_TRUE(window_.Revalidate(group, stamp, leaf_of));
    }
  }

 private:
  static std::uint32_t IndexOf(BlockIndex block) { return std::to_underlying(block) - std::to_underlying(kFirst); }

  Hash HashAt(std::uint32_t index) {
    const auto [known, is_new] = hashes_.try_emplace(table_[index]);
    if (is_new && table_[index] != 0) {
      known->second = cache_.Put(BytesOf(FilledWith(table_[index]))).value();
    }
    return known->second;
  }

  Frame FrameAt(std::uint32_t index) { return table_[index] == 0 ? Frame() : cache_.FindFrame(HashAt(index)).value(); }

  void Fault(std::uint32_t index) {
    ++faults_;
    window_.MakeRoom();
    window_.Add(kFirst + index, FrameAt(index));
    const ReadableBlocks::Appetite appetite = window_.AppetiteAt(kFirst + index);
    if (appetite == ReadableBlocks::Appetite::kNothing) return;
    const BlockIndex group = ReadableBlocks::GroupOf(kFirst + index);
    RunCache::Slab frames;
    ReadableBlocks::Members members = 0;
    for (std::uint32_t member = 0; member < kGroupBlocks; ++member) {
      const std::uint32_t other = IndexOf(group + member);
      const bool is_wanted =
          appetite != ReadableBlocks::Appetite::kPinned || cache_.FindFrameInMemory(HashAt(other), true);
      if (window_.Contains(group + member) || !is_wanted) continue;
      frames[member] = FrameAt(other);
      members |= 1U << member;
    }
    ASSERT_TRUE(window_.AddAround(group, frames, members));
  }

  RunCache& cache_;
  const std::vector<std::uint64_t>& table_;
  std::map<std::uint64_t, Hash> hashes_;
  std::unique_ptr<Sandbox> sandbox_ =
      Sandbox::Start(Specimen(), cache_.arena(), kBlockBytes, /*private_bytes=*/0).value();
  ReadableBlocks window_;
  int faults_ = 0;
};

TEST(ReadableBlocks, ShowTheTableWhateverIsEvictedGatheredOrChanged) {
  for (std::uint32_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Cache cache(seed % 2 == 0 ? 1 << 30 : 48 << 20, testing::TempDir());
    const std::unique_ptr<RunCache> run = cache.OpenRun().value();
    const std::uint32_t variety = seed / 2 % 2 == 0 ? 3 : 100'000;
    std::vector<std::uint64_t> table(24 * kGroupBlocks);
    for (std::uint64_t& number : table) number = random() % variety;
    const ReadableBlocks::Limits limits{.own_bytes = 4 << 20, .mappings = seed < 4 ? 100U : 10'000U};
    std::array readers{std::make_unique<Reader>(*run, table, limits), std::make_unique<Reader>(*run, table, limits)};
    for (int step = 0; step < 6000; ++step) {
      Reader& reader = *readers[random() % readers.size()];
      const std::uint32_t index = random() % table.size();
      if (const std::uint32_t choice = random() % 100; choice == 0) {
        table[index] = random() % variety;
        for (const auto& each : readers) each->Revalidate();
      } else if (choice == 1) {
        reader.window().Remove({StartOf(kFirst + index), StartOf(kFirst + index + random() % 50)});
      } else {
        ASSERT_EQ(reader.Read(index), table[index]) << "at step " << step;
      }
      ASSERT_LE(reader.window().mappings(), limits.mappings + kGroupBlocks);
    }
  }
}

TEST(ReadableBlocks, ComeToHoldATableThatWouldTakeTooManyMappings) {
  for (const std::uint32_t variety : {1, 2, 100'000}) {
    SCOPED_TRACE(variety);
    std::mt19937 random(variety);
    Cache cache(1 << 30, testing::TempDir());
    const std::unique_ptr<RunCache> run = cache.OpenRun().value();
    std::vector<std::uint64_t> table(40 * kGroupBlocks);
    for (std::uint64_t& number : table) number = 1 + random() % variety;
    std::vector<std::uint64_t> scattered = table;
    std::ranges::shuffle(scattered, random);
    for (const std::uint64_t number : scattered) {
      ASSERT_TRUE(run->Put(BytesOf(FilledWith(number))));
    }

    Reader reader(*run, table, {.own_bytes = 4 << 20, .mappings = 100});
    for (int step = 0; step < 5000; ++step) reader.Read(random() % table.size());
    const int faults = reader.faults();
    for (std::uint32_t index = 0; index < table.size(); ++index) ASSERT_EQ(reader.Read(index), table[index]);
    EXPECT_EQ(reader.faults(), faults);
  }
}

TEST(ReadableBlocks, HoldMostOfTheNodesMemoryUntilItIsWantedBack) {
  constexpr std::uint64_t kBudgetBytes = 512 << 20;
  Cache cache(kBudgetBytes, testing::TempDir());
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  std::vector<std::uint64_t> table(kBudgetBytes / 16 * 10 / kBlockBytes);
  std::iota(table.begin(), table.end(), 1);
  Reader reader(*run, table, {.own_bytes = 4 << 20, .mappings = 10'000});
  for (int pass = 0; pass < 2; ++pass) {
    for (std::uint32_t index = 0; index < table.size(); ++index) reader.Read(index);
  }
  ASSERT_EQ(reader.window().bytes(), table.size() * kBlockBytes);

  std::jthread task([&] { reader.SpinUntilRecalled(); });
  const ledger::Charge growth(ledger::Tag::kNobody, kBudgetBytes / 4);
  task.join();
  EXPECT_EQ(cache.budget().pressure(), MemoryBudget::Pressure::kNone);
}

}  // namespace
}  // namespace tine
