#include "execute/task/pager.h"

#include <gtest/gtest.h>

#include <random>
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

// Few values, so that a write often restores what an earlier snapshot had.
Mask WriteAtRandom(Block& block, std::mt19937& random) {
  const std::uint32_t begin = random() % kBlockBytes;
  const std::uint32_t end = std::min<std::uint32_t>(begin + 1 + random() % (1U << random() % 17), kBlockBytes);
  std::fill(block.begin() + begin, block.begin() + end, random() % 3);
  return Mask::Span(begin, end);
}

TEST(Pager, ShowsEachTaskItsOwnSnapshotWhateverTheSandboxRanBefore) {
  using Model = std::array<Block, 3>;
  const std::array blocks = {BlockOf(abi::StackAt(0).end - 1), BlockOf(abi::kHeap.begin), BlockOf(abi::kHeap.end - 1)};
  Task task;
  Stage& stage = task.stage;
  std::mt19937 random(1);
  std::vector<std::pair<Ref, Model>> snapshots(16);  // The first stays empty.
  for (std::uint32_t round = 0; round < 2000; ++round) {
    auto [snapshot, model] = snapshots[random() % snapshots.size()];
    const TaskSpec spec{std::make_shared<const ForkSpec>(TaskId::Root(), round, 1)};
    stage.blobs.Begin(spec.id(), task.host);
    TaskMemory& memory = task.memory.emplace(spec, snapshot, stage.trees, stage.blobs, stage.pager, task.host);
    ASSERT_TRUE(memory.Begin(snapshot));
    for (std::uint32_t steps = random() % 12; steps > 0; --steps) {
      const std::size_t i = random() % blocks.size();
      ASSERT_TRUE(*stage.pager.View(blocks[i]).value() == model[i]) << round;
      const Mask mask = WriteAtRandom(model[i], random);
      if (random() % 4 != 0) {
        mask.Copy(model[i], *stage.pager.ViewToWrite(blocks[i], PagesOf(mask.begin(), mask.end())).value());
      } else {
        ASSERT_TRUE(memory.Pause());
        ASSERT_TRUE(memory.Merge(spec.id().Child(0),
                                 {.edits = {Edit::Of(blocks[i], mask, model[i], stage.blobs).value()}}, {}));
      }
      if (random() % 3 != 0) continue;
      ASSERT_TRUE(memory.Pause());
      snapshots[1 + random() % (snapshots.size() - 1)] = {memory.workspace().TakeSnapshot().value(), model};
    }
  }
}

}  // namespace
}  // namespace tine
