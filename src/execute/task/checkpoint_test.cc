#include "execute/task/checkpoint.h"

#include <gtest/gtest.h>

#include "base/error_code.h"
#include "execute/task/testing/scripted_task.h"

namespace tine {
namespace {

using enum abi::Call;
using Taken = ScriptedAttempt::Taken;

constexpr Address kHeap = Script::kKept.begin;

std::vector<Taken> Take(const Script& script, const TaskSpec& task = ScriptedAttempt::Child()) {
  ScriptedAttempt attempt(script, task);
  attempt.takes_checkpoints = true;
  EXPECT_EQ(attempt.Run().value(), ScriptedAttempt(script, task).Run().value());
  return std::move(attempt.taken);
}

// Returns how many there were.
std::size_t ExpectSameFromEach(const Script& script, const TaskSpec& task = ScriptedAttempt::Child()) {
  const Bytes answer = ScriptedAttempt(script, task).Run().value();
  std::vector<Taken> all = Take(script, task);
  for (Taken& taken : all) EXPECT_EQ(ScriptedAttempt(script, task).Run(&taken.checkpoint).value(), answer);
  return all.size();
}

bool IsRefused(const Result<Bytes>& result) { return !result && result.error().code == ErrorCode::kBadCheckpoint; }

// It leaves something in every part of a task's state, takes a checkpoint, and then shows each part.
Script SomeOfEverything() {
  Script script;
  script.Store(kHeap, 1);
  script.Store(kHeap + kBlockBytes, 2, /*marked=*/false);
  script.CallWithOne(kHasStored, {kHeap, kHeap + 1});
  script.Store(kHeap + 100, 0);
  script.Store(kHeap + 200, 3, /*marked=*/false);
  script.Call(kStoreZeros, {kHeap + 2 * kBlockBytes, kHeap + 3 * kBlockBytes});
  script.CallWithOne(kDiscard, RangeOf(BlockOf(kHeap) + 3));
  script.CallWithOne(kFree, {kHeap + 1024, kHeap + 2048});
  script.AccessFile(kWriteFile, "log", 5, {kHeap, 10 * kBlockBytes});
  script.Call(kWriteText, {0, kHeap, 3000});
  script.Call(kWriteText, {0, kHeap, 3});
  script.Call(kWarn, {kHeap, 1});
  script.Call(kGrowStack, {2 * abi::kStackBytes});
  script.CallWithOne(kProtect, RangeOf(BlockOf(kHeap) + 20), std::to_underlying(abi::Access::kRead));
  for (int stop = 0; stop < 3; ++stop) script.Checkpoint();
  script.Store(abi::StackAt(0).begin - kBlockBytes, 4);
  script.Call(kWriteText, {0, kHeap, 4});
  script.AccessFile(kReadFile, "log", 0, {kHeap + 4096, 64});
  script.Call(kFork, {0, 1});
  return script;
}

TEST(Checkpoints, ATaskGoesOnFromACallOrAFaultOnANodeThatHasNothingElse) {
  EXPECT_EQ(ExpectSameFromEach(SomeOfEverything()), 4U);
}

TEST(Checkpoints, AResumedRootTellsItsHostEverythingAgain) {
  EXPECT_EQ(ExpectSameFromEach(SomeOfEverything(), {}), 4U);
}

TEST(Checkpoints, APageStaysProtectedAndACrashStaysTheReason) {
  Script script;
  script.CallWithOne(kProtect, RangeOf(BlockOf(kHeap)), std::to_underlying(abi::Access::kRead));
  script.Checkpoint();
  script.Store(kHeap, 1);
  script.Checkpoint();
  script.Store(kHeap + kBlockBytes, 1);
  EXPECT_EQ(ExpectSameFromEach(script), 2U);
  EXPECT_TRUE(AsText(ScriptedAttempt(script, {}).Run().value()).contains("protected page"));
}

TEST(Checkpoints, AWildStoreAmongTheMarksIsStillThere) {
  Script script;
  script.Store(kHeap + abi::kMarksOffset, 0x1234'5678'9abc'def0, /*marked=*/false);
  for (int stop = 0; stop < 3; ++stop) script.Checkpoint();
  script.Call(kRandom, {});
  script.Call(kFork, {0, 1});
  const std::uint64_t stored = script.moves()[0].words[0];
  const auto has_it = [&](const auto& blob) { return AsText(blob.second).contains(AsText(BytesOf(stored))); };

  ScriptedAttempt resumed(script, ScriptedAttempt::Child());
  resumed.takes_checkpoints = true;
  ASSERT_TRUE(resumed.Run(&Take(script).at(2).checkpoint));
  EXPECT_TRUE(std::ranges::any_of(resumed.taken.at(0).checkpoint.blobs, has_it));
}

TEST(Checkpoints, TheLastIsTakenJustBeforeTheFirstFork) {
  Script script;
  script.Call(kFork, {0, 1});
  script.Checkpoint();
  script.Checkpoint();
  script.Call(kFork, {1, 1});
  EXPECT_EQ(ExpectSameFromEach(script, {}), 1U);
}

TEST(Checkpoints, OneIsOfferedJustBeforeARootRunsItsList) {
  Script script;
  script.Call(kRunTests, {});
  EXPECT_EQ(Take(script, {}).size(), 1U);
}

// Far apart, so that all but the first few dozen are mapped as private.
Address Scattered(std::size_t block, std::size_t page = 0) {
  return kHeap + 3 * block * kBlockBytes + page * kPageBytes + 64;
}

TEST(Checkpoints, OnlyBlocksThatChangedAreAddedAgain) {
  constexpr std::size_t kBlocks = 100;
  Script script;
  for (std::size_t i = 0; i < 5 * kBlocks; ++i) script.Store(Scattered(i / 5, i % 5), i + 1);
  for (std::size_t round = 0; round < 4; ++round) {
    script.Checkpoint();
    for (const std::size_t block : {round, kBlocks - 1 - round}) script.Store(Scattered(block), 1000 + block);
  }
  script.AccessFile(kWriteFile, "a", 0, {Scattered(0), 8});
  script.AccessFile(kReadFile, "a", 0, {Scattered(10), 8});  // The node writes to a block that has long been idle.
  script.Checkpoint();
  script.Store(kHeap, 1);

  const std::vector<Taken> taken = Take(script);
  ASSERT_EQ(taken.size(), 5U);
  for (const Taken& later : std::span(taken).subspan(1)) {
    EXPECT_LT(later.cost.added_bytes, taken[0].cost.added_bytes / 5);
    EXPECT_LE(later.checkpoint.blobs.size(), taken[0].checkpoint.blobs.size() + 2);
  }
  ExpectSameFromEach(script);
}

TEST(Checkpoints, AGrowingLogCostsWhatWasAddedToIt) {
  constexpr std::uint64_t kChunks = 4000;
  Script script;
  script.Store(kHeap, 1);
  script.AccessFile(kWriteFile, "log", 0, {kHeap, kChunks * kBlockBytes});
  script.Checkpoint();
  script.AccessFile(kWriteFile, "log", kChunks * kBlockBytes, {kHeap, 10});
  script.Checkpoint();
  script.Store(kHeap, 2);
  // Less than even the list of its chunks.
  EXPECT_LT(Take(script).at(1).cost.added_bytes, kChunks * sizeof(Hash) / 4);
}

TEST(Checkpoints, OneWithAnyBlobDamagedOrMissingIsRefused) {
  const Script script = SomeOfEverything();
  const WholeCheckpoint whole = Take(script).at(0).checkpoint;
  ASSERT_GT(whole.blobs.size(), 8U);
  for (const auto& [hash, bytes] : whole.blobs) {
    WholeCheckpoint checkpoint = whole;
    checkpoint.blobs.at(hash).back() ^= 1;
    EXPECT_TRUE(IsRefused(ScriptedAttempt(script, ScriptedAttempt::Child()).Run(&checkpoint)));
    checkpoint.blobs.erase(hash);
    EXPECT_TRUE(IsRefused(ScriptedAttempt(script, ScriptedAttempt::Child()).Run(&checkpoint)));
  }
}

TEST(Checkpoints, OneOfAnotherTaskRunOrBuildIsRefused) {
  const Script script = SomeOfEverything();
  WholeCheckpoint checkpoint = Take(script).at(0).checkpoint;
  EXPECT_TRUE(IsRefused(ScriptedAttempt(script, ScriptedAttempt::Child(1)).Run(&checkpoint)));
  ScriptedAttempt in_another_run(script, ScriptedAttempt::Child());
  in_another_run.run = RunId{7};
  EXPECT_TRUE(IsRefused(in_another_run.Run(&checkpoint)));
  checkpoint.head.build.bytes[0] ^= 1;
  EXPECT_TRUE(IsRefused(ScriptedAttempt(script, ScriptedAttempt::Child()).Run(&checkpoint)));
}

TEST(Checkpoints, AnAttemptMayHaveMoreHeapGrantsThanItsCheckpointButNoOthers) {
  Script script;
  script.Call(kGrowHeap, {1});
  script.Checkpoint();
  script.Call(kGrowHeap, {2});
  const auto granted = [](std::vector<Range> grants) {
    TaskSpec task = ScriptedAttempt::Child();
    task.heap_grants = std::move(grants);
    return task;
  };
  const Range first = RangeOf(BlockOf(kHeap));
  const Range second = RangeOf(BlockOf(kHeap) + 1);
  WholeCheckpoint checkpoint = Take(script, granted({first})).at(0).checkpoint;
  EXPECT_EQ(checkpoint.head.heap_grants, 1U);
  EXPECT_EQ(ScriptedAttempt(script, granted({first, second})).Run(&checkpoint).value(),
            ScriptedAttempt(script, granted({first, second})).Run().value());
  EXPECT_TRUE(IsRefused(ScriptedAttempt(script, granted({})).Run(&checkpoint)));
  EXPECT_TRUE(IsRefused(ScriptedAttempt(script, granted({second})).Run(&checkpoint)));
}

}  // namespace
}  // namespace tine
