#include "base/checksum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tine {
namespace {

using enum Checksum::Finding;

Bytes SomeBytes() {
  Bytes bytes(100);
  std::ranges::generate(bytes, std::mt19937(1));
  return bytes;
}

TEST(Checksum, UndoesAnyOneWrongByte) {
  const Bytes right = SomeBytes();
  Bytes stored = right;
  Append(stored, BytesOf(Checksum::Of(right)));
  for (std::size_t position = 0; position < stored.size(); ++position) {
    for (int mask = 0; mask <= UINT8_MAX; ++mask) {
      Bytes read = stored;
      read[position] ^= mask;
      const MutableByteView body = std::span(read).first(right.size());
      ASSERT_EQ(Checksum::Read(std::span(read).subspan(right.size())).Correct(body), mask == 0 ? kIntact : kCorrected);
      ASSERT_EQ(ToBytes(body), right);
    }
  }
}

TEST(Checksum, FindsTwoWrongBytesAndLeavesThem) {
  const Bytes right = SomeBytes();
  for (std::size_t first = 0; first < right.size(); ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      Bytes wrong = right;
      ++wrong[first], ++wrong[second];
      Bytes read = wrong;
      ASSERT_EQ(Checksum::Of(right).Correct(read), kDamaged);
      ASSERT_EQ(read, wrong);
    }
  }
}

TEST(Checksum, DoesNotTakeZerosForIntact) {
  Bytes zeros(100);
  EXPECT_EQ(Checksum().Correct(zeros), kDamaged);
}

}  // namespace
}  // namespace tine
