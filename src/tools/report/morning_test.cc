#include "tools/report/morning.h"

#include <gmock/gmock.h>

namespace tine {
namespace {

RunSummary Ended(RunStatus status, std::string reason) {
  return {.status = status, .gist = {.cause = Cause{TaskId::Root(), std::move(reason)}}};
}

TEST(Morning, ASignatureHidesWhatVariesWithTheSeed) {
  EXPECT_EQ(SignatureOf("x7 is 0x00ff12 at pc 8000a1bc, not 32'hDEAD_beef, in task 0.17.3"),
            "x# is # at pc #, not #, in task #");
  EXPECT_EQ(SignatureOf("read deadbeef after -1.5 ns"), SignatureOf("read 0000002a after 12 ns"));
  EXPECT_EQ(SignatureOf("a bad face, added"), "a bad face, added");
}

TEST(Morning, ASignatureKeepsTheLineOfAnAssertion) {
  EXPECT_EQ(SignatureOf("fifo.sv:120: stopped at cycle 99"), "fifo.sv:120: stopped at cycle #");
}

TEST(Morning, ASignatureHidesPaddingAndUnitsOfTime) {
  EXPECT_EQ(SignatureOf("at         950 ns: got   7, data=beef [ 3] 8000_12ab"),
            SignatureOf("at 12 us: got 255, data=00x1 [12] 0000_0000"));
}

TEST(Morning, ASignatureKeepsTheLineOfAUvmMessage) {
  EXPECT_EQ(SignatureOf("UVM_ERROR sb.sv(41) @ 1200: env.sb [CMP] bad"), "UVM_ERROR sb.sv(41) @#: env.sb [CMP] bad");
}

TEST(Morning, OneBugIsOneGroupAndTheLargestComesFirst) {
  using enum RunStatus;
  const std::vector runs = {Ended(kAborted, "cancelled"),    Ended(kAborted, "cancelled"),
                            Ended(kFailed, "hung"),          RunSummary{.status = kOk},
                            Ended(kFailed, "wrong at 0x10"), Ended(kFailed, "wrong at 0xfe")};
  std::vector<std::pair<std::string, std::size_t>> sizes;
  for (const FailureGroup& group : GroupFailures(runs)) sizes.emplace_back(group.signature, group.runs.size());
  using testing::Pair;
  EXPECT_THAT(sizes, testing::ElementsAre(Pair("wrong at #", 2), Pair("hung", 1), Pair("cancelled", 2)));
}

TEST(Morning, AnAgeNeedsItsUnit) {
  EXPECT_TRUE(ParseSince("36h"));
  for (const char* bad : {"", "12", "h", "-1h", "1.5h", "3 days"}) EXPECT_FALSE(ParseSince(bad)) << bad;
}

}  // namespace
}  // namespace tine
