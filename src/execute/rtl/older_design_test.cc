#include "execute/rtl/older_design.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

TEST(OlderDesign, KeepsNoBoundThatWasGuessed) {
  RtlModel model = {.held = {{.name = "tb.regs", .bits = 8, .words = {{.low = 0, .count = 7}}, .packed = {{0, 7}}},
                             {.name = "tb.lanes[1]", .bits = 1}},
                    .trace = {.signals = {{.name = "tb.pc", .bits = 32, .packed = {{0, 31}}}}}};
  ForgetGuesses(model, {});
  EXPECT_EQ(model.held[0].words[0].low, std::nullopt);
  EXPECT_TRUE(model.held[0].packed.empty());
  EXPECT_EQ(model.held[1].name, "tb.lanes#1");
  EXPECT_TRUE(model.trace.signals[0].packed.empty());
}

TEST(OlderDesign, HidesTheDriverOfAForcedVariable) {
  RtlModel model = {.held = {{.name = "tb.count"}, {.name = "tb.unit.step"}, {.name = "tb.counter"}}};
  ForgetGuesses(model, {"tb.count", "step"});
  EXPECT_TRUE(model.held[0].is_forced);
  EXPECT_TRUE(model.held[1].is_forced);
  EXPECT_FALSE(model.held[2].is_forced);
}

}  // namespace
}  // namespace tine
