#include <gtest/gtest.h>

#include <atomic>
#include <cstdio>
#include <cstring>
#include <cwchar>
#include <numeric>

#include "toolchain/compiler/pass/test_bed.h"

namespace tine {
namespace {

TEST(Wrappers, MarkWhatStringFunctionsFill) {
  char text[8] = {};
  EXPECT_EQ(MarksOf(text, [&] { strcpy(text, "ab"); }), "XXX.....");
  EXPECT_EQ(MarksOf(text, [&] { strcat(text, "cd"); }), "..XXX...");
  EXPECT_EQ(MarksOf(text, [&] { strncat(text, "efgh", 1); }), "....XX..");
  EXPECT_STREQ(text, "abcde");
  EXPECT_EQ(MarksOf(text, [&] { strncpy(text, "a", 5); }), "XXXXX...");
  EXPECT_EQ(MarksOf(text, [&] { memccpy(text, "ab,cd", ',', 5); }), "XXX.....");
  wchar_t wide[3];
  EXPECT_EQ(MarksOf(wide, [&] { wcscpy(wide, L"a"); }), "XXXXXXXX....");
}

TEST(Wrappers, MoveLongOverlappingRangesEitherWay) {
  static int numbers[200'001];
  const std::string marked(sizeof numbers - 4, 'X');
  std::iota(std::begin(numbers), std::end(numbers), 0);
  EXPECT_TRUE(MarksOf(numbers, [&] { memmove(numbers + 1, numbers, marked.size()); }) == "...." + marked);
  EXPECT_TRUE(MarksOf(numbers, [&] { memmove(numbers, numbers + 1, marked.size()); }) == marked + "....");
  for (int i = 0; i < 200'000; ++i) ASSERT_EQ(numbers[i], i);
}

TEST(Wrappers, AreReachedThroughPointersToo) {
  char text[4];
  EXPECT_EQ(MarksOf(text, [&] { Opaque (&memset)(text, 0, 2); }), "XX..");
}

TEST(Wrappers, MarkOnlyTheTerminatorsThatSplittingStores) {
  char text[] = "a,b,c";
  EXPECT_EQ(MarksOf(text, [&] { for (char* token = strtok(text, ","); token; token = strtok(nullptr, ",")); }),
            ".X.X..");
  strcpy(text, "ab,,c");
  EXPECT_EQ(MarksOf(text, [&] { for (char* rest = text; strsep(&rest, ",");); }), "..XX..");
}

TEST(Wrappers, MarkWhatFormattingFills) {
  char text[8];
  EXPECT_EQ(MarksOf(text, [&] { sprintf(text, "%d", 123); }), "XXXX....");
  EXPECT_EQ(MarksOf(text, [&] { EXPECT_EQ(snprintf(text, Opaque(3), "%d", 12345), 5); }), "XXX.....");
  EXPECT_EQ(MarksOf(text, [&] { snprintf(text, 0, "%d", 1); }), "........");
}

TEST(Wrappers, MarkWhatReadingFills) {
  char contents[] = "ab\ncdefg";
  FILE* file = fmemopen(contents, 8, "r");
  char text[8];
  EXPECT_EQ(MarksOf(text, [&] { fgets(text, 8, file); }), "XXXX....");
  EXPECT_EQ(MarksOf(text, [&] { EXPECT_EQ(fread(text, 2, 4, file), 2); }), "XXXXX...");
  EXPECT_EQ(MarksOf(text, [&] { fgets(text, 8, file); }), "........");
  fclose(file);
  char* end = nullptr;
  EXPECT_EQ(MarksOf(end, [&] { strtol("1", &end, 10); }), "XXXXXXXX");
}

TEST(Wrappers, MarkTheTargetsThatScanningAssigns) {
  struct {
    short number;
    char word[6];
    float real;
    int count;
  } to{};
  const auto scan = [&](const char* text) {
    return MarksOf(to, [&] { sscanf(text, "%hd %*d %% %5[^]x] x %f%n", &to.number, to.word, &to.real, &to.count); });
  };
  EXPECT_EQ(scan("1 2 % abx 3"), "XXXXX...XXXXXXXX");
  EXPECT_EQ(scan("1 2 % abx"), "XXXXX...........");
  EXPECT_EQ(scan("1"), "XX..............");
  EXPECT_EQ(scan(""), "................");
  EXPECT_EQ(MarksOf(to, [&] { sscanf("abc 1", "%2$3c %1$hhd", to.word + 5, to.word); }), "..XXX..X........");
  EXPECT_EQ(MarksOf(to, [&] { swscanf(L"1 ab,", L"%hd %[^,]", &to.number, to.word); }), "XXXXX...........");
}

TEST(Wrappers, MarkStoresToLargeAtomics) {
  struct Large {
    char bytes[24];
  };
  std::atomic<Large> large;
  EXPECT_EQ(MarksOf(large, [&] { large.store({{1}}); }), std::string(24, 'X'));
  EXPECT_EQ(MarksOf(large, [&] { EXPECT_EQ(large.exchange({}).bytes[0], 1); }), std::string(24, 'X'));
}

}  // namespace
}  // namespace tine
