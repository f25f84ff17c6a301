#include "task/pager.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/wakeup.h"
#include "program/testing/specimen.h"
#include "task/attempt.h"
#include "task/testing/idle_host.h"

namespace tine {
namespace {

TEST(Pager, ATaskThatTakesNoFaultGivesBackItsWindowWhenMemoryIsTight) {
  constexpr std::uint64_t kLimitBytes = 1 << 30, kWrittenBytes = 30 * kBlockBytes;
  Cache cache(kLimitBytes, testing::TempDir());
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  const RunContext context{.program = Specimen(), .cache = *run};
  Stage stage(
      context, AddressMap::Create(*context.program, context.job).value(),
      Sandbox::Start(context.program, run->arena(), WritableBlocks::ScratchBytes(cache.budget()), /*private_bytes=*/0)
          .value());
  IdleHost host;
  const TaskSpec root;
  stage.blobs.Begin(root.id(), host);
  TaskMemory memory(root, Ref(), stage.trees, stage.blobs, stage.pager, host);
  ASSERT_TRUE(memory.Begin(Ref()));
  const auto written = [](std::uint64_t at) { return BlockOf(abi::kHeap.begin + 4 * at); };
  for (std::uint64_t at = 0; at < kWrittenBytes; at += kBlockBytes) {
    stage.pager.ViewToWrite(written(at), kAllPages).value()->fill(7);
  }
  ASSERT_GT(stage.sandbox->MeasureBytes(), kWrittenBytes / 2);

  const ledger::Charge others(ledger::Tag::kNobody, kLimitBytes / 16 * 13);
  const std::jthread deadline([&](const std::stop_token& stop) {
    if (Sleep(std::chrono::seconds(60), stop)) stage.sandbox->Kill();
  });
  const Result<Stop> stop = stage.sandbox->Enter(SpecimenAddress("Spin"), abi::StackAt(0).end, 0, 0);
  ASSERT_TRUE(stop && std::holds_alternative<TimerExpired>(*stop));
  ASSERT_TRUE(stage.pager.KeepWithinBudget());
  EXPECT_LT(stage.sandbox->MeasureBytes(), 2 * kBlockBytes);
  for (std::uint64_t at = 0; at < kWrittenBytes; at += kBlockBytes) {
    EXPECT_EQ(stage.pager.View(written(at)).value()->back(), 7);
  }
}

}  // namespace
}  // namespace tine
