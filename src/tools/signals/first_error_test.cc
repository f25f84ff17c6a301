#include "tools/signals/first_error.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

TEST(TimeInError, IsInStepsOfThePrecision) {
  EXPECT_EQ(TimeInError("UVM_ERROR sb.sv(7) @ 1000: env [SB] at 5 ns: bad", -12), 1000);
  EXPECT_EQ(TimeInError("failed, for UVM_FATAL @ 1.5 ns: env", -12), 1500);
  EXPECT_EQ(TimeInError("UVM_ERROR @ 12345ps: env", -9), 12);
  EXPECT_EQ(TimeInError("[302] %Error: tb.sv:3: no", -9), 302);
  EXPECT_EQ(TimeInError("[ 0.002000 ms ] %Error: tb.sv:3: no", -10), 20'000);
  EXPECT_EQ(TimeInError("  7 us: Error: no", -6), 7);
  EXPECT_EQ(TimeInError("[3 fs] %Error: no", -9), 0);
}

TEST(TimeInError, IsNothingIfItCannotBeKnown) {
  for (const char* line : {"%Error: tb.sv:30: at 5 ns: no", "UVM_ERROR @ 1.50: env", "[99999999 s] %Error: no", ""})
    EXPECT_EQ(TimeInError(line, -15), std::nullopt) << line;
}

}  // namespace
}  // namespace tine
