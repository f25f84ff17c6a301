// Patches from a child's write set to its readers, against plain arrays.
#include "data/workspace/patch.h"

#include <gtest/gtest.h>

#include <list>
#include <random>

#include "data/workspace/history.h"
#include "data/workspace/patch_writer.h"
#include "data/workspace/test_blobs.h"
#include "data/workspace/write_set.h"

namespace tine {
namespace {

constexpr Address kAt = abi::kHeap.begin;
constexpr std::uint32_t kSpanBytes = 3 * kSectionBytes;
constexpr std::uint32_t kSpanBlocks = kSpanBytes / kBlockBytes;
static_assert(kAt % kSectionBytes == 0);

using Offsets = std::vector<std::uint32_t>;  // From kAt, in order.

// A column, a tile or scattered pieces. Few strides are in use, so that columns often lie side by side.
Offsets AnyShape(std::mt19937& random) {
  constexpr std::array<std::uint32_t, 5> kStrides = {512, 4096, 4100, 32000, 200'000};
  const std::uint32_t stride = kStrides[random() % (random() % 4 == 0 ? kStrides.size() : 2)];
  const std::uint32_t length = random() % 4 == 0 ? 1 + random() % 20 : 8;
  std::set<std::uint32_t> all;
  const auto add = [&](std::uint32_t at) {
    for (std::uint32_t i = at; i < std::min(at + length, kSpanBytes); ++i) all.insert(i);
  };
  if (random() % 12 == 0) {  // Two blocks that need bitmaps.
    const std::uint32_t start = random() % (kSpanBlocks - 1) * kBlockBytes;
    for (std::uint32_t left = 8000 / length; left > 0; --left) add(start + random() % (2 * kBlockBytes));
    for (std::uint32_t at = 0; at < 20 * kBlockBytes; at += kBlockBytes) add(at + random() % kBlockBytes);
  } else if (random() % 3 == 0) {
    for (std::uint32_t left = 1 + random() % (1U << random() % 11); left > 0; --left) add(random() % kSpanBytes);
    add(random() % kSpanBlocks * kBlockBytes + kBlockBytes - 3);
  } else {
    const std::uint32_t first = random() % 2 == 0 ? 0 : random() % (kSpanBytes / stride);
    const std::uint32_t rows = random() % 2 == 0 ? kSpanBytes : 1 + random() % 600;
    const std::uint32_t column = random() % (stride / 8) * 8;
    for (std::uint32_t row = first; row < first + rows && row * stride < kSpanBytes; ++row) add(row * stride + column);
    add(column);
  }
  return {all.begin(), all.end()};
}

std::map<BlockIndex, Bitmap> ByBlock(const Offsets& offsets) {
  std::map<BlockIndex, Bitmap> blocks;
  for (const std::uint32_t at : offsets) blocks[BlockOf(kAt + at)].Set(at % kBlockBytes, at % kBlockBytes + 1);
  return blocks;
}

const Block& BlockIn(const Bytes& memory, BlockIndex block) {
  return *reinterpret_cast<const Block*>(&memory[StartOf(block) - kAt]);
}

class Patches : public testing::Test {
 protected:
  // Of `values`, which stands for all the span.
  std::vector<Patch> PatchesOf(const Offsets& offsets, const Bytes& values) {
    PatchWriter writer;
    for (const auto& [block, bitmap] : ByBlock(offsets)) {
      if (bitmap.count() > PatchWriter::kMostListedBytes && Mask(bitmap).is_bitmap()) {
        const Edit edit = Edit::Inline(block, Mask(bitmap), BlockIn(values, block));
        writer.Add(block, edit.mask, std::get<Bytes>(edit.bytes.value));
        continue;
      }
      for (std::uint32_t at = bitmap.Find(true); at < Bitmap::kBits; at = bitmap.Find(true, at + 1)) {
        writer.Add(StartOf(block) + at, {&BlockIn(values, block)[at], 1});
      }
    }
    const Bytes encoded = Encode(std::move(writer).Finish(blobs_).value());
    return Decode<std::vector<Patch>>(encoded, "patches").value();
  }

  void Scribble(const Offsets& offsets, Bytes& memory) {
    for (const std::uint32_t at : offsets) memory[at] = random_();
  }

  static bool Holds(const Workspace& workspace, const Bytes& memory) {
    Block read;
    for (BlockIndex block = BlockOf(kAt); block < BlockOf(kAt + kSpanBytes); ++block) {
      if (!workspace.Read(block, read) || read != BlockIn(memory, block)) return false;
    }
    return true;
  }

  std::mt19937 random_{1};
  TestBlobs blobs_;
  SnapshotTrees trees_{blobs_};
  Workspace workspace_{trees_, blobs_, Ref()};
  Bytes memory_ = Bytes(kSpanBytes);
};

TEST_F(Patches, DependOnlyOnTheirBytes) {
  for (int round = 0; round < 300; ++round) {
    const Offsets offsets = AnyShape(random_);
    Scribble(offsets, memory_);
    PatchWriter by_masks;
    for (const auto& [block, bitmap] : ByBlock(offsets)) {
      const Edit edit = Edit::Inline(block, Mask(bitmap), BlockIn(memory_, block));
      by_masks.Add(block, edit.mask, std::get<Bytes>(edit.bytes.value));
    }
    ASSERT_EQ(Encode(std::move(by_masks).Finish(blobs_).value()), Encode(PatchesOf(offsets, memory_))) << round;
  }
}

TEST_F(Patches, DescribeAColumnInAFewBytesForEachSection) {
  Offsets column;
  for (std::uint32_t at = 0; at < kSpanBytes; at += at % 8 == 7 ? 505 : 1) column.push_back(at);
  std::size_t bytes = 0;
  for (const Patch& patch : PatchesOf(column, memory_)) bytes += patch.parts.size();
  EXPECT_LE(bytes, 3 * 20);
}

TEST_F(Patches, MayGoOnWithASectionThatTheyHaveFilled) {
  Patch patch;
  for (std::uint32_t at = 0; at < kSectionBytes; at += 64) {
    PatchWriter writer;
    std::ranges::generate_n(&memory_[at], 63, std::ref(random_));
    writer.Add(kAt + at, {&memory_[at], 63});
    Append(patch.parts, std::move(writer).Finish(blobs_).value().front().parts);
  }
  ASSERT_TRUE(patch.Valid());
  ASSERT_TRUE(workspace_.Apply(patch));
  ASSERT_TRUE(workspace_.SealPatches());
  EXPECT_TRUE(Holds(workspace_, memory_));
}

TEST_F(Patches, ThatAreDamagedAreRefusedOrHarmless) {
  std::array<Block, 1> scratch;
  SectionView view;
  view.fill(scratch.data());
  for (int round = 0; round < 3000; ++round) {
    Offsets offsets = AnyShape(random_);
    offsets.resize(std::min<std::size_t>(offsets.size(), 40));
    Patch patch = PatchesOf(offsets, memory_).front();
    patch.parts[random_() % patch.parts.size()] = random_();
    const bool applied = ApplyParts(patch.parts, SectionOf(kAt + offsets.front()), view).has_value();
    ASSERT_TRUE(applied || !patch.Valid());
  }
}

TEST_F(Patches, EverySnapshotKeepsWhatAPlainMemoryHeldThen) {
  std::vector<std::pair<Ref, Bytes>> snapshots;
  std::vector<bool> patched(kSpanBytes);  // Since the last snapshot.
  Offsets offsets;
  for (int round = 0; round < 1500; ++round) {
    const bool has_rhythm = round / 100 % 3 == 1;  // Then each snapshot has the same bytes patched.
    if (!has_rhythm) offsets = AnyShape(random_);
    std::erase_if(offsets, [&](std::uint32_t at) { return patched[at]; });
    for (const std::uint32_t at : offsets) patched[at] = true;
    Scribble(offsets, memory_);
    for (const Patch& patch : PatchesOf(offsets, memory_)) ASSERT_TRUE(workspace_.Apply(patch));

    const std::uint32_t start = random_() % kSpanBlocks * kBlockBytes;
    if (random_() % 4 == 0) {
      const std::uint32_t size = 1 + random_() % (1U << random_() % 17);
      ASSERT_TRUE(workspace_.Apply(blobs_.Fill({kAt + start, kAt + start + size}, round)));
      std::fill_n(&memory_[start], size, round);
    } else if (random_() % 30 == 0) {
      ASSERT_TRUE(workspace_.Zero(RangeOf(BlockOf(kAt + start))));
      std::fill_n(&memory_[start], kBlockBytes, 0);
    }
    if (random_() % 10 == 0) ASSERT_TRUE(workspace_.SealPatches());
    if (random_() % 30 == 0) ASSERT_TRUE(Holds(workspace_, memory_)) << round;
    if (!has_rhythm && random_() % 5 != 0) continue;
    const Ref snapshot = workspace_.TakeSnapshot().value();
    if (random_() % 20 == 0) snapshots.emplace_back(snapshot, memory_);
    patched.assign(kSpanBytes, false);
  }
  for (const auto& [snapshot, expected] : snapshots) ASSERT_TRUE(Holds(workspace_.At(snapshot), expected));
}

TEST_F(Patches, OfColumnsAreJoinedWithoutBeingReadAndDoNotPileUp) {
  constexpr std::uint32_t kRowBytes = 4096;
  for (const std::uint32_t used : {kRowBytes, kRowBytes - 64}) {
    for (int round = 0; round < 8; ++round) {
      std::vector<Patch> patches;
      for (std::uint32_t column = 0; column < used; column += 64) {
        Offsets offsets;
        for (std::uint32_t at = column; at < kSpanBytes; at += at % 64 == 63 ? kRowBytes - 63 : 1) {
          offsets.push_back(at);
        }
        Scribble(offsets, memory_);
        std::ranges::move(PatchesOf(offsets, memory_), std::back_inserter(patches));
      }
      blobs_.reads = 0;
      for (const Patch& patch : patches) ASSERT_TRUE(workspace_.Apply(patch));
      ASSERT_TRUE(workspace_.TakeSnapshot());
      EXPECT_LE(blobs_.reads, kSpanBlocks);  // Only the last round's overlays.
      EXPECT_LE(workspace_.LeafOf(BlockOf(kAt)).value()->overlaid->weight, 2 * kSectionBlocks);
    }
    ASSERT_TRUE(Holds(workspace_, memory_));
  }
}

TEST_F(Patches, ClashAtTheLowestByteWithItsLastWriter) {
  struct Fork {
    History::ForkPoint point;
    std::vector<std::uint16_t> writers = std::vector<std::uint16_t>(kSpanBytes);  // Since then; 0 for none.
  };
  History history(workspace_);
  std::list<Fork> forks;
  int clashes = 0;
  for (std::uint16_t child = 1; child < 4000; ++child) {
    const std::uint32_t patience = child / 500 % 2 == 0 ? 4 : 150;
    if (forks.empty() || random_() % patience == 0) forks.push_back({history.OpenFork({})});
    if (forks.size() > 3) {
      const auto closed = std::next(forks.begin(), random_() % 20 == 0 ? 0 : 1 + random_() % 3);
      history.CloseFork(closed->point);
      forks.erase(closed);
    }
    Offsets offsets = AnyShape(random_);
    const bool as_edits = random_() % 8 == 0;
    const std::vector<Patch> patches = as_edits ? std::vector<Patch>() : PatchesOf(offsets, memory_);
    std::vector<Edit> edits;
    for (const auto& [block, bitmap] : ByBlock(as_edits ? offsets : Offsets())) edits.push_back({block, Mask(bitmap)});

    const Fork& fork = *std::next(forks.begin(), random_() % forks.size());
    std::optional<History::Clash> clash = history.CheckEdits(fork.point, edits).value();
    for (const Patch& patch : patches) clash = History::Lower(clash, history.CheckPatch(fork.point, patch).value());
    const auto expected = std::ranges::find_if(offsets, [&](std::uint32_t at) { return fork.writers[at] != 0; });
    ASSERT_EQ(clash.has_value(), expected != offsets.end()) << child;
    if (clash) {
      ++clashes;
      ASSERT_EQ(clash->address, kAt + *expected) << child;
      ASSERT_EQ(clash->other.number(), fork.writers[*expected]) << child;
    }

    for (const Patch& patch : patches) history.Merged(TaskId::Root().Child(child), patch);
    for (const Edit& edit : edits) history.Merged(TaskId::Root().Child(child), edit);
    for (Fork& open : forks) {
      for (const std::uint32_t at : offsets) open.writers[at] = child;
    }
  }
  EXPECT_GT(clashes, 500);
  EXPECT_LT(clashes, 3500);
}

TEST(SectionSet, AgreesWithAPlainSetOfAnyStripes) {
  std::mt19937 random(2);
  for (int round = 0; round < 4000; ++round) {
    SectionSet set;
    std::vector<bool> plain(2000);
    const std::uint32_t usual_stride = 2 + random() % 30;
    for (int left = random() % 60; left > 0; --left) {
      const std::uint32_t stride = random() % 8 == 0 ? 2 + random() % 30 : usual_stride;
      Stripe stripe(random() % 2 * 8 * stride + random() % (2 * stride), 1 + random() % std::min(3U, stride - 1));
      if (random() % 5 != 0) stripe = {stripe.begin, stripe.length, stride, random() % 3 == 0 ? 3U : 8U};
      std::uint32_t present = 0;
      for (std::uint32_t i = 0; i < stripe.bytes(); ++i) {
        const std::uint32_t at = stripe.RunAt(i / stripe.length).begin + i % stripe.length;
        present += plain[at] ? 1 : 0;
        plain[at] = true;
      }
      ASSERT_EQ(set.Overlaps(stripe), present != 0);
      ASSERT_TRUE(!set.PlainlyContains(stripe) || present == stripe.bytes());
      set.Add(stripe);
    }
    const Bitmap bitmap = set.In(0);
    for (std::uint32_t at = 0; at < plain.size(); ++at) ASSERT_EQ(bitmap.Test(at), plain[at]);
  }
}

// A task that merges patches, stores, changes bytes without marks, and frees blocks; and then ends.
class NestedTask : public Patches {
 protected:
  enum class Route : std::uint8_t { kEvicted, kBlocks, kLines };

  Delta Run(std::uint32_t story, Route route) {
    random_.seed(story);
    memory_.assign(kSpanBytes, 0);
    stored_.assign(kSpanBytes, false);
    Workspace workspace = workspace_.Branch();
    WriteSet writes(workspace, Ref(), {{{0, abi::kMemoryLimit}}}, {}, 1);
    for (int left = random_() % 12; left > 0; --left) Step(workspace, writes);
    dropped_ = random_() % 2 == 0 ? Range(kAt + 70'000, kAt + 200'000) : Range(8, 16);
    writes.Drop({{dropped_}});
    Write(workspace, writes, route);
    return std::move(writes).Finish().value();
  }

  void Step(Workspace& workspace, WriteSet& writes) {
    if (random_() % 8 == 0) {
      const std::uint32_t start = random_() % kSpanBlocks * kBlockBytes;
      EXPECT_TRUE(workspace.Zero(RangeOf(BlockOf(kAt + start))) && writes.Zeroed(BlockOf(kAt + start)));
      std::fill_n(&memory_[start], kBlockBytes, 0);
      std::fill_n(stored_.begin() + start, kBlockBytes, false);
    } else if (random_() % 4 == 0) {
      Write(workspace, writes, Route::kEvicted);
    } else {
      if (last_.empty() || random_() % 4 != 0) last_ = AnyShape(random_);
      Scribble(last_, memory_);
      for (const std::uint32_t at : last_) stored_[at] = true;
      EXPECT_TRUE(workspace.TakeSnapshot());
      for (const Patch& patch : PatchesOf(last_, memory_)) {
        writes.Merged(patch);
        EXPECT_TRUE(workspace.Apply(patch));
      }
    }
  }

  void Write(Workspace& workspace, WriteSet& writes, Route route) {
    Offsets offsets = last_.empty() || random_() % 2 == 0 ? AnyShape(random_) : last_;
    const bool is_marked = random_() % 2 == 0;
    if (is_marked) {
      Scribble(offsets, memory_);
      for (const std::uint32_t at : offsets) stored_[at] = true;
    } else {
      for (const std::uint32_t at : offsets) memory_[at] = memory_[at] == 0 ? 1 : 0;
    }
    for (const auto& [block, bitmap] : ByBlock(offsets)) {
      const BlockChanges changes{is_marked ? bitmap : Bitmap(), is_marked ? Bitmap() : bitmap};
      const Block& contents = BlockIn(memory_, block);
      if (route == Route::kEvicted) {
        const Edit edit = Edit::Of(block, Mask(bitmap), contents, blobs_).value();
        writes.Wrote({Mask(changes.stored), Mask(changes.changed), edit});
        EXPECT_TRUE(workspace.Apply(edit));
      } else if (route == Route::kLines && writes.IsFresh(block) &&
                 LinesOf(changes, contents).size() <= WriteSet::kMostLines) {
        EXPECT_TRUE(writes.FinishLines(block, LinesOf(changes, contents)));
      } else {
        EXPECT_TRUE(writes.FinishBlock(block, changes, contents));
      }
    }
  }

  static std::vector<WrittenLine> LinesOf(const BlockChanges& changes, const Block& contents) {
    std::vector<WrittenLine> lines;
    for (std::uint32_t i = 0; i < Bitmap::kWords; ++i) {
      WrittenLine line{64 * i, changes.stored.word(i), changes.changed.word(i)};
      std::copy_n(&contents[line.offset], 64, line.bytes.begin());
      if ((line.stored | line.changed) != 0) lines.push_back(line);
    }
    return lines;
  }

  std::vector<bool> stored_;
  Offsets last_;
  Range dropped_;
};

TEST_F(NestedTask, HandsOnExactlyItsWritesHoweverTheyWereFound) {
  for (std::uint32_t story = 0; story < 120; ++story) {
    std::set<Bytes> results;
    Delta delta;
    for (const Route route : {Route::kEvicted, Route::kBlocks, Route::kLines}) {
      last_.clear();
      delta = Run(story, route);
      results.insert(Encode(delta.patches, delta.edits, delta.net_changes));
    }
    ASSERT_EQ(results.size(), 1) << story;

    Workspace parent = workspace_.Branch();
    std::map<BlockIndex, Bitmap> written;
    ByteSet patched;
    for (const Patch& patch : delta.patches) {
      ASSERT_TRUE(patch.Valid() && parent.Apply(patch));
      patch.ForEachPart([&](const PatchPart& part) {
        EXPECT_FALSE(patched.Overlaps(part));
        patched.Add(part);
      });
      patch.ForEachBlock([&](BlockIndex block) { written[block] |= patch.In(block); });
    }
    for (const Edit& edit : delta.edits) {
      ASSERT_TRUE(parent.Apply(edit));
      edit.mask.AddTo(written[edit.block]);
    }
    for (std::uint32_t start = 0; start < kSpanBytes; start += kBlockBytes) {
      const Bitmap& bitmap = written[BlockOf(kAt + start)];
      for (std::uint32_t at = start; at < start + kBlockBytes; ++at) {
        if (dropped_.Contains(kAt + at)) memory_[at] = 0, stored_[at] = false;
        if (bitmap.Test(at - start) != (stored_[at] || memory_[at] != 0)) FAIL() << story << " at " << at;
      }
    }
    ASSERT_TRUE(Holds(parent, memory_)) << story;
  }
}

}  // namespace
}  // namespace tine
