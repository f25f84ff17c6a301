#include "execute/task/loop_ends.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "execute/task/read_ahead.h"

namespace tine {
namespace {

// How a compiler may have written a loop.
enum class Form : std::uint8_t { kTwoPointers, kIndexAndBound, kCountdown, kBaseAndLength, kDownwards, kLast };

// One instruction of a program, which scans stretches of an array. The rest of its registers hold noise, or what a
// careless guess might take for a bound.
class Loop {
 public:
  Loop(std::uint64_t seed, Form form) : random_(seed), form_(form), element_bytes_(1U << (random_() % 5)) {
    std::ranges::shuffle(places_, random_);
  }

  struct Counts {
    std::size_t read = 0;
    std::size_t wasted = 0;
    std::size_t waits = 0;  // For a block that had not been asked for.
  };

  // The loop's bound is `overshoot` times as far as it gets before it breaks off.
  Counts Scan(std::uint64_t overshoot = 1) {
    const std::uint64_t begin = (kArrayBytes / 4 + random_() % (kArrayBytes / 2)) / element_bytes_;
    const std::uint64_t count = (4 * kBlockBytes + random_() % (40 * kBlockBytes)) / element_bytes_;
    const bool is_downwards = form_ == Form::kDownwards;
    const auto block_of = [&](std::uint64_t done) { return BlockOf(AddressOf(begin, done)); };
    std::set<BlockIndex> asked;
    Counts counts;
    for (std::uint64_t done = 0; done < count; ++counts.read) {
      const BlockIndex block = block_of(done);
      const bool is_miss = asked.insert(block).second;
      counts.waits += is_miss ? 1 : 0;
      const BlockIndex last = watch_.OnFault(TouchAt(begin, done, count * overshoot), is_miss).value_or(block);
      for (BlockIndex next = std::min(block, last); next <= std::max(block, last); ++next) asked.insert(next);
      mapped_.insert(block);
      const std::uint64_t offset = AddressOf(begin, done) % kBlockBytes;
      done += is_downwards ? (offset / element_bytes_) + 1 : (kBlockBytes - offset) / element_bytes_;
    }
    watch_.EndScans();
    mapped_.clear();
    counts.wasted = asked.size() - counts.read;
    return counts;
  }

 private:
  static constexpr std::uint64_t kArrayBytes = 1ULL << 36;

  [[nodiscard]] Address AddressOf(std::uint64_t begin, std::uint64_t done) const {
    return abi::kHeap.begin + ((form_ == Form::kDownwards ? begin - done : begin + done) * element_bytes_);
  }

  Touch TouchAt(std::uint64_t begin, std::uint64_t done, std::uint64_t count) {
    Touch touch{{0x401000, false}, AddressOf(begin, done)};
    for (std::uint64_t& value : touch.registers) value = random_() >> (random_() % 64);
    const auto set = [&](std::initializer_list<std::uint64_t> values) {
      for (std::size_t next = 0; const std::uint64_t value : values) touch.registers[places_[next++]] = value;
    };
    const Address array_end = abi::kHeap.begin + kArrayBytes;
    switch (form_) {
      case Form::kTwoPointers:
        set({array_end, touch.address, AddressOf(begin, count)});
        break;
      case Form::kIndexAndBound:
        set({array_end, abi::kHeap.begin, begin + done, begin + count});
        break;
      case Form::kCountdown:
        set({array_end, touch.address, count - done});
        break;
      case Form::kBaseAndLength:
        set({array_end, AddressOf(begin, 0), count});
        break;
      default:
        set({array_end, touch.address, AddressOf(begin, count - 1)});
    }
    return touch;
  }

  std::mt19937_64 random_;
  Form form_;
  std::uint64_t element_bytes_;
  std::array<std::size_t, 16> places_ = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  std::set<BlockIndex> mapped_;
  LoopEnds ends_;
  LoopWatch watch_{ends_, [this](BlockIndex block) { return mapped_.contains(block); }};
};

void ForEachLoop(const auto& check) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Loop loop(seed, static_cast<Form>(seed % std::to_underlying(Form::kLast)));
    check(loop);
  }
}

TEST(LoopEnds, AfterAFewScansEachWaitsOnceAndAsksForExactlyWhatItReads) {
  ForEachLoop([](Loop& loop) {
    for (int scan = 0; scan < 4; ++scan) loop.Scan();
    for (int scan = 0; scan < 10; ++scan) {
      const Loop::Counts counts = loop.Scan();
      EXPECT_EQ(counts.waits, 1);
      EXPECT_EQ(counts.wasted, 0);
    }
  });
}

TEST(LoopEnds, ALoopThatBreaksOffIsSoonNoLongerTrusted) {
  ForEachLoop([](Loop& loop) {
    for (int scan = 0; scan < 20; ++scan) loop.Scan();
    for (int scan = 0; scan < 2; ++scan) loop.Scan(/*overshoot=*/11);
    std::size_t read = 0;
    std::size_t wasted = 0;
    for (int scan = 0; scan < 20; ++scan) {
      const Loop::Counts counts = loop.Scan(/*overshoot=*/11 + scan);
      read += counts.read;
      wasted += counts.wasted;
    }
    EXPECT_LT(wasted, read / 4);
  });
}

TEST(LoopEnds, AKnownEndIsAskedForAtOnceButOnlyAsFarAheadAsTheWindowAllows) {
  ReadAhead read_ahead(512);
  EXPECT_EQ(read_ahead.OnFault(BlockIndex{100}, 0, BlockIndex{130}).end, BlockIndex{131});
  EXPECT_EQ(read_ahead.OnFault(BlockIndex{129}, 29, BlockIndex{130}).size(), 0);
  EXPECT_EQ(read_ahead.OnFault(BlockIndex{5000}, 0, BlockIndex{900'000}).end, BlockIndex{5513});
}

}  // namespace
}  // namespace tine
