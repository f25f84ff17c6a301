#include "execute/task/pager.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/wakeup.h"
#include "execute/program/testing/specimen.h"
#include "execute/task/attempt.h"
#include "execute/task/testing/idle_host.h"

namespace tine {
namespace {

constexpr std::uint64_t kLimitBytes = 1 << 30;

// A root that has begun.
struct Task {
  Task() {
    stage.blobs.Begin(root.id(), host);
    memory.emplace(root, Ref(), stage.trees, stage.blobs, stage.pager, host);
    EXPECT_TRUE(memory->Begin(Ref()));
  }

  Cache cache{kLimitBytes, testing::TempDir()};
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  const RunContext context{.program = Specimen(), .cache = *run};
  Stage stage{context, AddressMap::Create(*context.program, context.job).value(),
              Sandbox::Start(context.program, run->arena(), WritableBlocks::ScratchBytes(cache.budget()), 0).value()};
  IdleHost host;
  const TaskSpec root;
  std::optional<TaskMemory> memory;
};

TEST(Pager, WhatASandboxTookSinceItsLastAuditIsChargedBeforeItsTaskWaits) {
  constexpr std::int64_t kTakenBytes = 32 << 20;
  Task task;
  Sandbox& sandbox = *task.stage.sandbox;
  sandbox.set_audit({});  // As if none fell due.
  sandbox.SetTimer(std::chrono::milliseconds(20));
  ASSERT_TRUE(sandbox.Enter(SpecimenAddress("Spin"), abi::StackAt(0).end, 0, 0));
  std::ranges::fill(sandbox.scratch().last(kTakenBytes), 7);
  const std::int64_t charged_bytes = ledger::ChargedBytes();
  ASSERT_TRUE(task.memory->Pause());
  EXPECT_GT(ledger::ChargedBytes() - charged_bytes, kTakenBytes / 2);
}

TEST(Pager, ATaskThatTakesNoFaultGivesBackItsWindowWhenMemoryIsTight) {
  constexpr std::uint64_t kWrittenBytes = 30 * kBlockBytes;
  Task task;
  Stage& stage = task.stage;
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
