#include "base/codec.h"

#include <gmock/gmock.h>

#include "base/hash.h"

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

// One record, as three releases declare it.
struct FirstPart {
  std::uint32_t size = 0;
  TINE_FIELDS(size)
};
struct SecondPart {
  std::uint32_t size = 0;
  std::uint32_t copies = 3;
  TINE_FIELDS(size)
  TINE_ADDED_FIELDS(copies)
  bool operator==(const SecondPart&) const = default;
};
struct ThirdPart {
  std::uint32_t size = 0;
  std::uint32_t copies = 3;
  std::vector<SecondPart> packs;
  TINE_FIELDS(size)
  TINE_ADDED_FIELDS(copies, packs)
  bool operator==(const ThirdPart&) const = default;
};
template <class Part>
struct Record {
  std::string name;
  Hash hash;
  std::vector<Part> parts;
  TINE_FIELDS(name, hash, parts)
  bool operator==(const Record&) const = default;
};

Record<ThirdPart> NewestRecord() { return {"a", HashBytes({}), {{1}, {2, 0}, {3}, {4, 3, {{5, 6}}}}}; }

TEST(AddedFields, ChangeNoByteUntilTheyAreSet) {
  const Bytes first = Encode(Record<FirstPart>{"a", {}, {{1}, {2}}});
  EXPECT_EQ(Encode(Record<ThirdPart>{"a", {}, {{1}, {2}}}), first);
  EXPECT_EQ(Decode<Record<ThirdPart>>(first, "record")->parts[1].copies, 3);
}

TEST(AddedFields, KeepTheirFormat) {
  EXPECT_THAT(Encode(7U, SecondPart{1, 2}), testing::ElementsAre(7, 0x80, 0, 5, 0, 3, 0, 1, 2, 1));
}

TEST(AddedFields, AreDecodedAtAnyDepth) {
  EXPECT_EQ(Decode<Record<ThirdPart>>(Encode(NewestRecord()), "record").value(), NewestRecord());
}

TEST(AddedFields, ArePassedOverByAStructThatHasNone) {
  EXPECT_EQ(Encode(Decode<Record<FirstPart>>(Encode(NewestRecord()), "record").value()), EncodeFixed(NewestRecord()));
}

TEST(AddedFields, SurviveARewriteByAReleaseThatDoesNotKnowThem) {
  auto older = Decode<Record<SecondPart>>(Encode(NewestRecord()), "record").value();
  EXPECT_EQ(Encode(older), Encode(NewestRecord()));
  older.parts.erase(older.parts.begin());
  older.parts.back().copies = 9;
  EXPECT_THAT(Decode<Record<ThirdPart>>(Encode(older), "record")->parts,
              testing::ElementsAre(ThirdPart{2, 0}, ThirdPart{3}, ThirdPart{4, 9, {{5, 6}}}));
}

TEST(AddedFields, AreInChecksumsAndInNoOtherHash) {
  EXPECT_EQ(HashValues("part", SecondPart{1, 2}), HashValues("part", FirstPart{1}));
  EXPECT_EQ(HashWithAddedFields("part", SecondPart{1}), HashValues("part", FirstPart{1}));
  EXPECT_NE(HashWithAddedFields("part", SecondPart{1, 2}), HashValues("part", FirstPart{1}));
}

TEST(AddedFields, BelongToOneValueOfASeries) {
  const Bytes bytes = Encode(SecondPart{1, 2}, SecondPart{3}, SecondPart{4, 5});
  Decoder decoder(bytes);
  std::vector<SecondPart> parts;
  for (SecondPart part; !decoder.done() && decoder.Get(part);) parts.push_back(part);
  EXPECT_THAT(parts, testing::ElementsAre(SecondPart{1, 2}, SecondPart{3}, SecondPart{4, 5}));
}

TEST(AddedFields, AreNotSeenInAHashThatBeginsLikeThem) {
  const Hash hash = {{0x80, 0, 5, 0, 3, 0, 1, 2}};
  EXPECT_EQ(Decode<Hash>(Encode(hash), "hash").value(), hash);
}

TEST(AddedFields, AreRefusedIfMalformed) {
  const Bytes bytes = Encode(NewestRecord());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(Decode<Record<SecondPart>>(ByteView(bytes).first(size), "record")) << size;
  }
  EXPECT_FALSE(Decode<SecondPart>(Bytes{0x80, 0, 0, 1}, "empty section"));
  EXPECT_FALSE(Decode<SecondPart>(Bytes{0x80, 0, 5, 1, 3, 0, 1, 2, 1}, "field of no struct"));
  EXPECT_FALSE(Decode<SecondPart>(Bytes{0x80, 0, 8, 0, 6, 0, 1, 2, 0, 1, 2, 1}, "field twice"));
  EXPECT_FALSE(Decode<SecondPart>(Bytes{0x80, 0, 6, 0, 4, 0, 2, 2, 2, 1}, "field with bytes to spare"));
}

TEST(AddedFields, CountTowardsTheLimitOnMemory) {
  const Bytes bytes = Encode(std::vector(2, ThirdPart{.packs = std::vector<SecondPart>(1000)}));
  EXPECT_TRUE(Decode<std::vector<ThirdPart>>(bytes, "list", 3000 * sizeof(SecondPart)));
  EXPECT_FALSE(Decode<std::vector<ThirdPart>>(bytes, "list", 1500 * sizeof(SecondPart)));
}

TEST(Codec, AMapMayComeInAnyOrderButHasNoKeyTwice) {
  using Map = std::map<unsigned, unsigned>;
  EXPECT_EQ(Decode<Map>(Bytes{3, 7, 1, 5, 2, 6, 3}, "map"), (Map{{5, 2}, {6, 3}, {7, 1}}));
  EXPECT_FALSE(Decode<Map>(Bytes{2, 5, 1, 5, 1}, "map"));
  EXPECT_FALSE(Decode<Map>(Bytes{3, 5, 1, 7, 1, 5, 2}, "map"));
  EXPECT_FALSE(Decode<Map>(Bytes{2, 5, 1, 5, 1, 6, 1}, "map"));
}

TEST(Error, KeepsACodeThatThisReleaseDoesNotKnow) {
  const Error error = Fail(ErrorKind::kAbort, ErrorCode{60000}, "no").error();
  EXPECT_EQ(Decode<Error>(Encode(error), "error")->code, error.code);
}

}  // namespace
}  // namespace tine
