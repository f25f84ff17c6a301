#include "compute/engine/answer.h"

#include <gtest/gtest.h>

#include "data/store/memory_blobs.h"

namespace tine::engine {
namespace {

const TaskId kChild = TaskId::Root().Child(17);

TEST(Answer, ASmallResultTravelsWhole) {
  MemoryBlobs maker;
  MemoryBlobs parent;
  const TaskResult result{.message = {1, 2, 3}};
  EXPECT_EQ(Encode(UnpackResult(PackResult(result, kChild, maker).value(), kChild, parent).value()), Encode(result));
}

TEST(Answer, ALargeResultStaysWhereItWasMade) {
  MemoryBlobs maker;
  const TaskResult result{.message = Bytes(3 * kMaxBlobBytes, 7)};
  const schedule::Answer answer = PackResult(result, kChild, maker).value();
  EXPECT_LT(answer.bytes->size(), 100);
  EXPECT_EQ(UnpackResult(answer, kChild, maker)->message, result.message);
}

TEST(Answer, OneThatHasChangedSinceItWasMadeIsNotJoined) {
  MemoryBlobs blobs;
  schedule::Answer answer = PackResult({.message = {1, 2, 3}}, kChild, blobs).value();
  Bytes bytes = *answer.bytes;
  *std::ranges::search(bytes, Bytes{1, 2, 3}).begin() = 0;
  answer.bytes = std::make_shared<const Bytes>(bytes);
  EXPECT_FALSE(UnpackIfInline(answer));
  EXPECT_FALSE(UnpackResult(answer, kChild, blobs));
}

TEST(Answer, ResultsThatDifferHaveDifferentFingerprints) {
  MemoryBlobs maker;
  TaskResult result{.message = Bytes(kMaxBlobBytes, 7)};
  const schedule::Fingerprint first = PackResult(result, kChild, maker)->fingerprint;
  EXPECT_EQ(PackResult(result, kChild, maker)->fingerprint, first);
  result.message.back() = 8;
  EXPECT_NE(PackResult(result, kChild, maker)->fingerprint, first);
}

TEST(Answer, WhatATaskAppendedIsInItsFingerprint) {
  MemoryBlobs blobs;
  TaskResult result{.appended = {{"log", {kChild, WriteFile(blobs, AsBytes("one")).value()}}}};
  const schedule::Answer answer = PackResult(result, kChild, blobs).value();
  EXPECT_EQ(Encode(UnpackResult(answer, kChild, blobs).value()), Encode(result));
  result.appended["log"].contents = WriteFile(blobs, AsBytes("two")).value();
  EXPECT_NE(PackResult(result, kChild, blobs)->fingerprint, answer.fingerprint);
}

TEST(Answer, AddedFieldsTravelBesideTheFingerprint) {
  for (const std::size_t size : {std::size_t{3}, 3 * kMaxBlobBytes}) {
    MemoryBlobs blobs;
    TaskResult result{.message = Bytes(size, 7)};
    const schedule::Fingerprint plain = PackResult(result, kChild, blobs)->fingerprint;
    result.unknown_fields = UnknownFields(Encode(1000U, std::string("of a later release")));
    auto answer = Decode<schedule::Answer>(Encode(PackResult(result, kChild, blobs).value()), "answer").value();
    EXPECT_EQ(answer.fingerprint, plain);
    EXPECT_EQ(Encode(UnpackResult(answer, kChild, blobs).value()), Encode(result));

    Bytes damaged = *answer.added;
    damaged.back() ^= 1;
    answer.added = std::make_shared<const Bytes>(damaged);
    EXPECT_FALSE(UnpackResult(answer, kChild, blobs));
  }
}

}  // namespace
}  // namespace tine::engine
