#include "runs/run/run_id.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

TEST(RunId, OnlyAWholeIdParses) {
  const RunId id = NewRunId();
  EXPECT_EQ(ParseRunId(ToString(id)), id);
  for (const char* text : {"", "abc", "abcdef01234g", "ABCDEF012345"}) EXPECT_FALSE(ParseRunId(text)) << text;
}

TEST(RunId, ShowsForWhichClusterItWasMade) {
  const Hash ours = HashValues("ours");
  const RunId id = NewRunId(ours);
  EXPECT_EQ(ToString(id).size(), kRunIdDigits);
  EXPECT_TRUE(WasMadeFor(id, ours));
  EXPECT_FALSE(WasMadeFor(RunId{std::to_underlying(id) ^ 1}, ours));
  int mistaken = 0;
  for (int other = 0; other < 100; ++other) mistaken += WasMadeFor(id, HashValues("theirs", other));
  EXPECT_LT(mistaken, 10);
}

TEST(RunId, APrefixMustNameOneRun) {
  const std::array runs = {RunId{0xab10'0000'0000}, RunId{0xab20'0000'0000}};
  EXPECT_EQ(FindRunId("ab2", runs), runs[1]);
  EXPECT_EQ(FindRunId("ab", runs).error().kind, ErrorKind::kBadInput);
  EXPECT_EQ(FindRunId("b", runs).error().kind, ErrorKind::kNotFound);
  EXPECT_FALSE(FindRunId("", std::span(runs).first(1)));
}

}  // namespace
}  // namespace tine
