#include "execute/task/patch_checks.h"

#include <gtest/gtest.h>

#include <list>
#include <random>

#include "data/workspace/patch_writer.h"
#include "data/workspace/test_blobs.h"
#include "execute/task/testing/idle_host.h"

namespace tine {
namespace {

constexpr Address kAt = abi::kHeap.begin;
constexpr std::uint32_t kWords = 8 * kSectionBytes / 8;

// Leaves some comparisons unanswered.
class Peers : public IdleHost {
 public:
  explicit Peers(BlobSource& blobs) : blobs_(blobs) {}

  std::vector<SectionIndex> Compare(std::span<const PatchComparison> comparisons) override {
    std::vector<SectionIndex> apart;
    for (const PatchComparison& comparison : comparisons) {
      if (random_() % 40 != 0 && comparison.AreApart(blobs_).value()) apart.push_back(comparison.section);
    }
    return apart;
  }

 private:
  BlobSource& blobs_;
  std::mt19937 random_{1};
};

TEST(PatchChecks, FindTheLowestByteAndItsLastWriterWhateverWasComparedElsewhere) {
  struct Fork {
    History::ForkPoint point;
    std::vector<std::uint16_t> writers = std::vector<std::uint16_t>(kWords);  // Since then; 0 for none.
  };
  int clashes = 0;
  int left_closed = 0;
  for (std::uint32_t story = 0; story < 60; ++story) {
    std::mt19937 random(story);
    TestBlobs blobs;
    SnapshotTrees trees(blobs);
    const Workspace workspace(trees, blobs, Ref());
    History history(workspace);
    Peers peers(blobs);
    std::list<Fork> forks;
    for (std::uint16_t child = 1; child < 40;) {
      if (forks.empty() || random() % 4 == 0) forks.push_back({history.OpenFork({})});
      if (forks.size() > 2) {
        const auto closed = std::next(forks.begin(), random() % 3);
        history.CloseFork(closed->point);
        forks.erase(closed);
      }
      // Each child has words of its own in a few sections, and now and then an earlier child's.
      std::vector<std::shared_ptr<const TaskResult>> results;
      std::vector<std::vector<std::uint32_t>> written(1 + random() % 5);
      for (std::vector<std::uint32_t>& words : written) {
        const std::uint32_t own = random() % 6 == 0 ? random() % 48 : child + results.size();
        const std::uint32_t first = random() % 6 * (kSectionBytes / 8);
        const bool is_edit = random() % 12 == 0;
        for (std::uint32_t at = first; at < first + (is_edit ? 8000 : 300'000); at += 64 * (1 + random() % 8)) {
          words.push_back(at + own);
        }
        PatchWriter writer(/*may_close=*/random() % 12 != 0);
        Bitmap bytes;
        for (const std::uint32_t word : words) {
          is_edit ? bytes.Set((word - first) * 8, (word - first) * 8 + 8) : writer.Add(kAt + word * 8, Bytes(8, 1));
        }
        TaskResult result{.patches = std::move(writer).Finish(blobs).value()};
        if (is_edit) result.edits.push_back({BlockOf(kAt + first * 8), Mask(bytes)});
        results.push_back(std::make_shared<const TaskResult>(Decode<TaskResult>(Encode(result), "result").value()));
      }

      const Fork& fork = *std::next(forks.begin(), random() % forks.size());
      PatchChecks checks(history, blobs);
      checks.CompareElsewhere(results, peers);
      for (std::size_t i = 0; i < results.size(); ++i, ++child) {
        auto clash = checks.Check(fork.point, *results[i], {}).value();
        clash = History::Lower(clash, history.CheckEdits(fork.point, results[i]->edits).value());
        const auto expected = std::ranges::find_if(written[i], [&](std::uint32_t at) { return fork.writers[at] != 0; });
        ASSERT_EQ(clash.has_value(), expected != written[i].end()) << story;
        if (clash) {
          ++clashes;
          ASSERT_EQ(clash->address, kAt + *expected * 8) << story;
          ASSERT_EQ(clash->other.number(), fork.writers[*expected]) << story;
          continue;
        }
        for (const Patch* patch : checks.checked()) {
          history.Merged(TaskId::Root().Child(child), *patch);
          left_closed += patch->is_closed() ? 1 : 0;
        }
        for (const Edit& edit : results[i]->edits) history.Merged(TaskId::Root().Child(child), edit);
        for (Fork& open : forks) {
          for (const std::uint32_t word : written[i]) open.writers[word] = child;
        }
      }
    }
  }
  EXPECT_GT(clashes, 30);
  EXPECT_GT(left_closed, 200);
}

}  // namespace
}  // namespace tine
