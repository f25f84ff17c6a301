#include "execute/sandbox/test_sandbox.h"

namespace tine {
namespace {

using testing::MatchesRegex;
using testing::StartsWith;

constexpr abi::Address kNonCanonical = 0xdead'beef'dead'beef;
constexpr abi::Address kCanonicalOnSomeHosts = 1ULL << 50;
constexpr abi::Address kVsyscallPage = 0xffff'ffff'ff60'0000;

class FaultTest : public SandboxTest {
 protected:
  std::string ReasonFor(std::string_view function, std::uint64_t argument = 0) {
    return Expect<Crash>(Run(function, argument)).reason;
  }
};

TEST_F(FaultTest, SaysWhatHappenedAndWhere) {
  EXPECT_THAT(ReasonFor("_ZN6design5CountEi"),
              MatchesRegex("division by zero.* in design::Count\\(int\\) at specimen_data.cc:[0-9]+"));
  EXPECT_THAT(ReasonFor("Trap"), StartsWith("trap in Trap at specimen_code.S:"));
  EXPECT_THAT(ReasonFor("Breakpoint"), StartsWith("trap in Breakpoint at "));
  EXPECT_THAT(ReasonFor("Halt"), StartsWith("illegal instruction (hlt) in Halt at "));
  EXPECT_THAT(ReasonFor("LoadAligned", kHeap + 1), MatchesRegex("bad access .* misaligned address in LoadAligned .*"));
  EXPECT_THAT(ReasonFor("ReadClock"), MatchesRegex(".* rdtsc in ReadClock at specimen_code.S:.* use tine::ticks.*"));
}

TEST_F(FaultTest, AJumpToDataIsTheSameWhetherOrNotItIsMapped) {
  const std::string unmapped = ReasonFor("Call", HeapBlock(1).begin);
  EXPECT_EQ(unmapped, "bad access: a jump to 0x40000010000, where there is no code");
  sandbox_->MapScratch(HeapBlock(1), 0, /*populate=*/true);
  EXPECT_EQ(ReasonFor("Call", HeapBlock(1).begin), unmapped);
}

TEST_F(FaultTest, AddressesThatHostsTreatDifferentlyGiveOneReason) {
  for (const abi::Address address : {kCanonicalOnSomeHosts, kVsyscallPage, kVsyscallPage + 0x400, kVsyscallPage + 1}) {
    EXPECT_EQ(ReasonFor("Call", address), ReasonFor("Call", kNonCanonical));
    EXPECT_EQ(ReasonFor("Store", address), ReasonFor("Store", kNonCanonical));
  }
}

TEST_F(FaultTest, CodeCannotBeWritten) { EXPECT_TRUE(Expect<PageFault>(Run("Store", SpecimenAddress("Spin"))).write); }

}  // namespace
}  // namespace tine
