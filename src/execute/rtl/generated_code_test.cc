#include "execute/rtl/generated_code.h"

#include <gmock/gmock.h>

namespace tine {
namespace {

TEST(GeneratedCode, TellsWhichInstancesUseAMember) {
  GeneratedCode code;
  code.AddSource(R"(void Vtb___024root___eval(Vtb___024root* vlSelf) {
    Vtb_unit___shared((&vlSymsp->TOP__a));
    vlSymsp->TOP__b.out = packet->__PVT__data;
}
void Vtb_unit___shared(Vtb_unit* vlSelf) {
    Vtb_unit___part(vlSelf);
}
void Vtb_unit___part(Vtb_unit* vlSelf) {
    vlSelfRef.__PVT__data = 1U;
}
void Vtb___024root___ctor_var_reset(Vtb___024root* vlSelf) {
    vlSelf->idle = 0;
})");
  code.Finish();
  EXPECT_TRUE(code.Uses("TOP__a", "__PVT__data"));
  EXPECT_TRUE(code.Uses("TOP__b", "out"));
  EXPECT_FALSE(code.Uses("TOP__b", "__PVT__data"));
  EXPECT_FALSE(code.Uses("TOP__a", "out"));
  EXPECT_FALSE(code.Uses("TOP", "idle"));
}

TEST(GeneratedCode, DecodesNamesAndHidesVerilatorsOwn) {
  EXPECT_EQ(RtlNameOf("__PVT__lane__BRA__2__KET____DOT__a___05Fb"), "lane[2].a__b");
  EXPECT_EQ(RtlNameOf("tb__DOT____Vcellout__gpr__BRA__5__KET____DOT__gpr_ff__d_out"), "tb.gpr[5].gpr_ff.d_out");
  for (const char* own : {"__Vdly__tb__DOT__pc", "tb__DOT____Vcellinp__unit____pinNumber2", "__Vcellout__a___b"}) {
    EXPECT_EQ(RtlNameOf(own), std::nullopt) << own;
  }
}

}  // namespace
}  // namespace tine
