#include "tools/report/test_cases.h"

#include <gtest/gtest.h>

#include "data/store/memory_blobs.h"
#include "runs/run/publication.h"

namespace tine {
namespace {

TEST(TestCases, AConflictJustBeforeAnAbortIsAFailure) {
  const TaskId first = TaskId::Root().Child(0);
  const TaskId second = TaskId::Root().Child(1);
  const Error why{ErrorKind::kAbort, "cancelled"};
  for (const bool drops_steps : {false, true}) {
    MemoryBlobs saved;
    Publication publication(saved, saved);
    publication.Add({.text = {{first, abi::Stream::kStdout, Payload{ToBytes(AsBytes("hello"))}}},
                     .steps = {{.task = first}, {.task = second, .conflict = "two tasks wrote hits"}}},
                    [&](const TaskId&, abi::Stream, ByteView) -> Result<> {
                      if (drops_steps) return std::unexpected(why);
                      return {};
                    });
    Salvage salvage{.blobs = std::make_unique<MemoryBlobs>()};
    publication.Correct(salvage);
    const Manifest manifest{.record = RecordWithSalvage(publication.builder(), why, salvage, 1 << 30, saved).value()};

    const TestCases cases = ListTestCases(manifest, saved).value();
    ASSERT_GE(cases.size(), 2);
    EXPECT_EQ(cases[0].failure, std::nullopt);
    EXPECT_EQ(cases[1].failure, "conflict: two tasks wrote hits");
  }
}

}  // namespace
}  // namespace tine
