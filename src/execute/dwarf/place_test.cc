#include "execute/dwarf/place.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>

#include "base/fd.h"
#include "execute/dwarf/value_text.h"

namespace design {

enum class State : std::int8_t { kIdle = -1, kBusy = 3 };
struct Port {
  std::uint16_t width = 8;
};
struct Unit : Port {
  std::string name = "adder";
  State state = State::kIdle;
  int low : 3 = -2;
  unsigned high : 9 = 300;
  union {
    float gain = 0.5;
  };
};

Unit unit;
Unit* current = &unit;
std::string title = "a\nb";
int grid[2][3] = {{1, 2, 3}, {4, 5, -6}};
std::vector<std::array<bool, 2>> flags = {{true, false}, {false, true}};
char label[8] = "cpu";
std::uint8_t huge[1 << 20];
int twin;

int Count() {
  static double calls = 2.5;
  return ++calls;
}

struct Left {
  int count = 1;
  int side = 10;
  int limit = 5;
};
struct Right {
  int side = 20;
};
struct Both : Left, Right {
  static inline int limit = 6;
  int count = 2;
} both;
struct Shared : virtual Right {
  int own = 3;
} shared;
struct Row : Right, std::array<int, 2> {
} row = {{}, {7, 8}};
struct FromOne : std::array<int, 2> {
  int operator[](int index) const { return at(index - 1); }
} from_one = {{7, 8}};
int spare;
auto& second_row = grid[1];

}  // namespace design

thread_local int spare = 1;

namespace other {
int twin;
}

namespace tine {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

// The value at a place in this very process, or the error.
std::string Peek(std::string_view text) {
  static const Bytes file = [] {
    Bytes bytes(std::filesystem::file_size("/proc/self/exe"));
    Fd::Open("/proc/self/exe", O_RDONLY).value().ReadAt(0, bytes).value();
    return bytes;
  }();
  static const ElfFile elf = ElfFile::Parse(file).value();
  static const Places places(elf);
  const ReadMemory memory = [](abi::Address address, MutableByteView bytes) -> Result<> {
    std::copy_n(reinterpret_cast<const std::uint8_t*>(address), bytes.size(), bytes.begin());
    return {};
  };
  const Result<Place> place = places.Find(text, memory);
  return place ? FormatValue(*place, memory).value() : place.error().message;
}

TEST(Places, ShowValuesByTheirTypes) {
  EXPECT_EQ(Peek("design::unit"), R"({width = 8, name = "adder", state = kIdle, low = -2, high = 300, gain = 0.5})");
  EXPECT_EQ(Peek("grid"), "{{1, 2, 3}, {4, 5, -6}}");
  EXPECT_EQ(Peek("flags"), "{{true, false}, {false, true}}");
  EXPECT_EQ(Peek("title"), R"("a\nb")");
  EXPECT_EQ(Peek("label"), R"("cpu")");
  EXPECT_EQ(Peek("design::Count()::calls"), "2.5");
  EXPECT_THAT(Peek("huge"), EndsWith("0, ...}"));
}

TEST(Places, SelectElementsMembersAndOffsets) {
  EXPECT_EQ(Peek("grid[1]"), "{4, 5, -6}");
  EXPECT_EQ(Peek("grid+20"), "-6");
  // A sanitizer's heap lies beyond any task's addresses.
  if (reinterpret_cast<abi::Address>(design::flags.data()) < abi::kMemoryLimit) EXPECT_EQ(Peek("flags[1][1]"), "true");
  EXPECT_EQ(Peek("current->name[0]"), "97 'a'");
  EXPECT_EQ(Peek("unit.width"), "8");
}

TEST(Places, MeanWhatTheyWouldInTheProgram) {
  EXPECT_EQ(Peek("both.count"), "2");
  EXPECT_EQ(Peek("both.Left::count"), "1");
  EXPECT_EQ(Peek("both.Right::side"), "20");
  EXPECT_EQ(Peek("both"), "{Left::count = 1, Left::side = 10, limit = 5, Right::side = 20, count = 2}");
  EXPECT_EQ(Peek("row[0]"), "7");
  EXPECT_EQ(Peek("row"), "{side = 20, _M_elems = {7, 8}}");
  EXPECT_EQ(Peek("second_row[1]"), "5");
}

TEST(Places, ThatCannotBeKnownSaySo) {
  EXPECT_THAT(Peek("both.side"), HasSubstr("could be Left's or Right's"));
  EXPECT_THAT(Peek("both.limit"), HasSubstr("not a data member"));
  EXPECT_THAT(Peek("shared.side"), HasSubstr("is not known"));
  EXPECT_THAT(Peek("shared"), HasSubstr("<base Right, which is not shown>"));
  EXPECT_THAT(Peek("from_one[1]"), HasSubstr("not an array"));
  EXPECT_THAT(Peek("spare"), HasSubstr("thread_local"));
}

TEST(Places, WithoutATypeAreBytes) {
  EXPECT_THAT(Peek("grid+21"), EndsWith(": ff ff ff"));
  EXPECT_THAT(Peek("grid+4:5"), EndsWith(": 02 00 00 00 03"));
  EXPECT_THAT(Peek(fmt::format("{}:2", fmt::ptr(design::label))), EndsWith(": 63 70"));
}

TEST(Places, SayWhatIsWrongWithThem) {
  EXPECT_THAT(Peek("nowhere"), HasSubstr("no global or static variable"));
  EXPECT_THAT(Peek("twin"), HasSubstr("it could be"));
  EXPECT_THAT(Peek("flags[2]"), HasSubstr("only 2 elements"));
  EXPECT_THAT(Peek("grid+24"), HasSubstr("only 24 bytes"));
  EXPECT_THAT(Peek("unit.depth"), HasSubstr("no member"));
  EXPECT_THAT(Peek("0x1000"), HasSubstr(":LENGTH"));
  EXPECT_THAT(Peek("0xffffffffffffffff:2"), HasSubstr("no bytes"));
}

}  // namespace
}  // namespace tine
