#include <gtest/gtest.h>
#include <immintrin.h>

#include <atomic>
#include <cstring>
#include <memory>

#include "toolchain/compiler/pass/test_bed.h"
#include "toolchain/compiler/pass/test_subjects.h"

namespace tine {
namespace {

TEST(Marks, CoverExactlyAStoreEvenOfTheSameValue) {
  struct {
    char a;
    short b;
    int c;
  } object{};
  EXPECT_EQ(MarksOf(object, [&] { object.a = 0; }), "X.......");
  EXPECT_EQ(MarksOf(object, [&] { object.b = 0; }), "..XX....");
  EXPECT_EQ(MarksOf(object, [&] { object.c = 0; }), "....XXXX");
  long double wide = 0;
  EXPECT_EQ(MarksOf(wide, [&] { wide = 1; }), "XXXXXXXXXX......");
}

TEST(Marks, OfNeighboursJoinUpButLeaveTheGaps) {
  char bytes[12] = {};
  EXPECT_EQ(MarksOf(bytes,
                    [&] {
                      volatile char* middle = Opaque(bytes + 4);
                      middle[1] = 1;
                      middle[-1] = 1;
                      middle[0] = 1;
                      middle[3] = 1;
                      middle[-4] = 1;
                    }),
            "X..XXX.X....");
}

TEST(Marks, LeaveTheStoredValuesAlone) {
  int numbers[4] = {};
  int* place = Opaque(numbers);
  place[0] = 1;
  place[1] = 2;
  place[2] = place[0] + place[1];
  EXPECT_EQ(Opaque(numbers)[0] + Opaque(numbers)[1] + Opaque(numbers)[2], 6);
}

TEST(Marks, CoverCopiesAndFillsOfAnySize) {
  char bytes[400] = {};
  const auto expected = [](std::size_t size) { return '.' + std::string(size, 'X') + std::string(399 - size, '.'); };
  EXPECT_EQ(MarksOf(bytes, [&] { std::memcpy(bytes + 1, "abcdefg", 7); }), expected(7));
  EXPECT_EQ(MarksOf(bytes, [&] { std::memset(bytes + 1, 0, 77); }), expected(77));
  EXPECT_EQ(MarksOf(bytes, [&] { std::memmove(bytes + 1, bytes, 300); }), expected(300));
  EXPECT_EQ(MarksOf(bytes, [&] { std::memset(bytes + 1, 0, Opaque(5)); }), expected(5));
}

TEST(Marks, CoverOnlyTheElementsThatAVectorisedLoopStores) {
  int numbers[256];
  std::string expected;
  for (int i = 0; i < 256; ++i) {
    numbers[i] = i % 3;
    expected += i % 3 == 0 ? "XXXX" : "....";
  }
  EXPECT_EQ(MarksOf(numbers,
                    [&] {
                      for (int& number : numbers) {
                        if (number == 0) number = 7;
                      }
                    }),
            expected);
}

TEST(Marks, CoverEachLaneOfAMaskedStore) {
  float lanes[4] = {};
  const auto mask = [] { return _mm_set_epi32(0, Opaque(-1), 0, Opaque(-1)); };
  EXPECT_EQ(MarksOf(lanes, [&] { _mm_maskstore_ps(lanes, mask(), _mm_setzero_ps()); }), "XXXX....XXXX....");
  EXPECT_EQ(MarksOf(lanes, [&] { _mm_maskmoveu_si128(mask(), mask(), reinterpret_cast<char*>(lanes)); }),
            "XXXX....XXXX....");
}

TEST(Marks, LeaveTheValuesOfAMaskedStoreAlone) {
  static int lanes[4];
  static char bytes[16];
  const __m128i mask = _mm_set_epi32(0, 0, 0, Opaque(-1));
  _mm_maskstore_epi32(lanes, _mm_cmpgt_epi32(_mm_setzero_si128(), mask), _mm_set1_epi32(7));
  _mm_maskmoveu_si128(_mm_set1_epi8(7), mask, bytes);
  EXPECT_EQ(Opaque(lanes)[0] + Opaque(lanes)[1] + Opaque(bytes)[0] + Opaque(bytes)[4], 14);
}

TEST(Marks, CoverEveryAtomicChangeButASum) {
  std::atomic<short> number = 0;
  EXPECT_EQ(MarksOf(number, [&] { number.store(0); }), "XX");
  EXPECT_EQ(MarksOf(number, [&] { number.exchange(0); }), "XX");
  EXPECT_EQ(MarksOf(number, [&] { number.fetch_add(1); }), "..");
  EXPECT_EQ(MarksOf(number, [&] { number.fetch_or(1); }), "XX");
  short expected = 0;
  EXPECT_EQ(MarksOf(number, [&] { number.compare_exchange_strong(expected, 1); }), "..");
  EXPECT_EQ(MarksOf(number, [&] { number.compare_exchange_strong(expected, 1); }), "XX");
}

TEST(Marks, SpareTheCountThatAWeakPointerRaises) {
  const auto owner = std::make_shared<int>();
  const std::weak_ptr<int> weak = owner;
  std::shared_ptr<int> locked;
  const char* counts = reinterpret_cast<const char*>(owner.get()) - 8;  // Just before the object.
  EXPECT_EQ(MarksOf(counts, 8, [&] { locked = weak.lock(); }), "........");
}

TEST(Marks, StayWithTheirCodeWhicheverCopyTheLinkerSeesFirst) {
  char byte = 0;
  InlineSetter setter;
  EXPECT_EQ(MarksOf(byte, [&] { SetInline(byte); }), "X");
  EXPECT_EQ(MarksOf(byte, [&] { Opaque(&setter)->Set(byte); }), "X");
  EXPECT_EQ(MarksOf(byte, [&] { SetUnmarked(byte); }), ".");
}

}  // namespace
}  // namespace tine
