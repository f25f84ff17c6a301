#include "execute/task/draft_file.h"

#include <gtest/gtest.h>

#include <random>

#include "data/workspace/test_blobs.h"

namespace tine {
namespace {

TEST(DraftFile, SealsToTheSameFileAsItsBytesWrittenInOrder) {
  std::mt19937 random(3);
  TestBlobs blobs;
  DraftFile draft(blobs);
  Bytes plain;
  for (int round = 0; round < 1000; ++round) {
    const std::size_t offset = random() % 20 * kChunkBytes + (random() % 2 == 0 ? 0 : random() % kChunkBytes);
    if (random() % 8 == 0) {
      ASSERT_TRUE(draft.Resize(offset));
      plain.resize(offset);
    } else {
      const Bytes bytes(1 + random() % (1U << random() % 18), static_cast<std::uint8_t>(round));
      ASSERT_TRUE(draft.Write(offset, bytes));
      plain.resize(std::max(plain.size(), offset + bytes.size()));
      std::ranges::copy(bytes, &plain[offset]);
    }
    if (random() % 16 == 0) ASSERT_EQ(draft.Seal().value(), WriteFile(blobs, plain).value()) << round;
  }
}

}  // namespace
}  // namespace tine
