#include "base/codec.h"

#include <gmock/gmock.h>

namespace tine {
namespace {

struct Sample {
  std::int32_t number = 0;
  std::vector<std::string> names;
  std::optional<ErrorKind> kind;
  std::variant<bool, Bytes> choice;
  std::map<std::uint64_t, double> table;
  TINE_FIELDS(number, names, kind, choice, table)
  bool operator==(const Sample&) const = default;
};

Sample MakeSample() { return {-70000, {"a", "", "bc"}, ErrorKind::kAbort, Bytes{1, 2}, {{~0ULL, 0.5}}}; }

TEST(Codec, DecodesWhatItEncoded) { EXPECT_EQ(Decode<Sample>(Encode(MakeSample()), "sample").value(), MakeSample()); }

TEST(Codec, KeepsItsFormat) {
  EXPECT_THAT(Encode(300U, -1, std::string("a"), std::optional<bool>(true)),
              testing::ElementsAre(0xac, 0x02, 1, 1, 'a', 1, 1));
}

TEST(Codec, RefusesEveryCutEncoding) {
  const Bytes bytes = Encode(MakeSample());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(Decode<Sample>(ByteView(bytes).first(size), "sample")) << size;
  }
}

TEST(Codec, RefusesValuesOutOfRange) {
  EXPECT_FALSE(Decode<std::uint8_t>(Encode(256U), "byte"));
  EXPECT_FALSE(Decode<bool>(Encode(2U), "flag"));
  EXPECT_FALSE(Decode<ErrorKind>(Encode(99U), "kind"));
  EXPECT_FALSE(Decode<std::uint32_t>(Bytes{0x80, 0}, "padded number"));
  EXPECT_FALSE(Decode<std::vector<int>>(Encode(1ULL << 40), "huge count"));
}

TEST(Codec, RefusesElementsThatWouldTakeTooMuchMemory) {
  const Bytes bytes = Encode(std::vector<std::vector<Bytes>>(2, std::vector<Bytes>(1000)));
  EXPECT_TRUE(Decode<std::vector<std::vector<Bytes>>>(bytes, "list", 3000 * sizeof(Bytes)));
  EXPECT_FALSE(Decode<std::vector<std::vector<Bytes>>>(bytes, "list", 1500 * sizeof(Bytes)));
}

}  // namespace
}  // namespace tine
