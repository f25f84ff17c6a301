#include "cluster/catalog/verification.h"

#include <gtest/gtest.h>

#include "data/store/memory_blobs.h"

namespace tine {
namespace {

// With `count` steps, of which the one numbered `wrong` has another digest.
RunRecord RecordOf(MemoryBlobs& blobs, std::uint32_t count, std::uint32_t wrong = 0) {
  Bytes steps;
  for (std::uint32_t child = 0; child < count; ++child) {
    Append(steps, Encode(Step{TaskId::Root().Child(child), HashValues("step", child + 1 == wrong)}));
  }
  return {.status = RunStatus::kOk,
          .steps = WriteFile(blobs, steps).value(),
          .step_count = count,
          .output_hash = Hash(),
          .steps_hash = HashBytes(steps)};
}

TEST(Verification, TheHalvesShareNoNodeAndEachHasOne) {
  for (std::uint64_t run = 1; run <= 50; ++run) {
    std::vector<NodeId> nodes = {NodeId{0}};
    while (nodes.size() < 9) {
      nodes.push_back(static_cast<NodeId>(nodes.size()));
      const NodeId lead = nodes[run % nodes.size()];
      Verification verification = Verification::Begin(RunId{run}, nodes, lead);
      const NodeSubset first = verification.nodes();
      verification.first_answer.emplace();
      const auto is_first = [&](NodeId node) { return first.Contains(RunId{run}, node); };
      EXPECT_TRUE(is_first(lead));
      EXPECT_LE(std::abs(2 * std::ranges::count_if(nodes, is_first) - std::ssize(nodes)), 1);
      for (std::uint32_t id = 0; id < 20; ++id) {  // Those that join later, too.
        EXPECT_NE(is_first(NodeId{id}), verification.nodes().Contains(RunId{run}, NodeId{id}));
      }
    }
  }
}

TEST(Verification, ItSaysWhereTwoAnswersDiffer) {
  MemoryBlobs blobs;
  const auto compare = [&](const RunRecord& first, const RunRecord& second) {
    return AnswerDigest::Of(first, blobs).value().Compare(second, blobs).value().value_or("the same");
  };
  const RunRecord few = RecordOf(blobs, 10);
  const RunRecord many = RecordOf(blobs, 1000);
  EXPECT_EQ(compare(many, many), "the same");
  EXPECT_EQ(compare(few, RecordOf(blobs, 10, 3)), "step 3 (task 0.2) differed");
  EXPECT_EQ(compare(many, RecordOf(blobs, 1000, 6)), "one of steps 5 (task 0.4) to 8 (task 0.7) differed");
  EXPECT_EQ(compare(few, RecordOf(blobs, 9)), "it had 10 steps, and its replay 9");
  EXPECT_EQ(compare(few, RecordOf(blobs, 50)), "step 11 (task 0.10) differed");

  RunRecord other = few;
  other.reason = "a reason";
  EXPECT_EQ(compare(few, other), "every step matched, but its files or its report differed");
  other.status = RunStatus::kFailed;
  other.exit_code = 1;
  EXPECT_EQ(compare(few, other), "it ended ok with exit code 0, and its replay failed with 1");
}

}  // namespace
}  // namespace tine
