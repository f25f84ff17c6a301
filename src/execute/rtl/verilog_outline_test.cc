#include "execute/rtl/verilog_outline.h"

#include <gmock/gmock.h>

#include <random>

#include "execute/rtl/generated_code.h"
#include "execute/rtl/verilog_macros.h"

namespace tine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kRtl = R"(`define FILL(x) \
  reg x [9:12];
typedef logic [3:0] pair_t [5:6];
module flop #(W = 1) (input [W-1:0] d, output reg [W-1:0] q);
  reg [7:0] same [2:5];
  always @(posedge clk) q <= d;
endmodule
module top;
  reg [7:0] same [0:3], sized [N], down [N-1:0] = '{default: 0}, up [1:N], far [N:8], free [A:B];
  pair_t pairs [-1:0];  // reg pairs [7:8];
  logic [4:1][W-1:0] lanes;
`ifdef BIG
  reg either [0:3];
`else
  reg either [4:7];
`endif
  for (genvar i = 0; i < 2; i++) begin : each
    flop #(.W(2)) unit (.d(near), .q({out[i], spare}));
  end
  always @* if (near <= 3) {near, up[same]} = far[8] <= 1 ? spare : near <= 2;
  else near += 1;
endmodule)";

VerilogOutline OutlineOf(std::string_view source) {
  VerilogOutline outline;
  outline.Add("top.v", source);
  return outline;
}

TEST(VerilogOutline, ReadsAFileFromWindowsAlike) {
  std::string from_windows = "\xef\xbb\xbf";
  for (const char each : kRtl) from_windows += each == '\n' ? "\r\n" : std::string(1, each);
  const VerilogOutline outline = OutlineOf(from_windows);
  EXPECT_EQ(outline.DeclaredNames(), OutlineOf(kRtl).DeclaredNames());
  EXPECT_THAT(outline.AssignmentsTo(outline.Find("top.near")), ElementsAre("top.v:20", "top.v:21"));
}

TEST(VerilogOutline, FindsAssignmentsThroughPortsAndNotComparisons) {
  const VerilogOutline outline = OutlineOf(kRtl);
  EXPECT_THAT(outline.AssignmentsTo(outline.Find("top.near")), ElementsAre("top.v:20", "top.v:21"));
  EXPECT_THAT(outline.AssignmentsTo(outline.Find("top.spare")), ElementsAre("top.v:18", "top.v:6"));
  EXPECT_THAT(outline.AssignmentsTo(outline.Find("top.far")), IsEmpty());
  EXPECT_THAT(outline.AssignmentsTo(outline.Find("top.same")), IsEmpty());
}

// Both sides of an `ifdef are read, so brackets need not match.
TEST(VerilogOutline, TakesPiecesOfRtlInAnyOrder) {
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    std::string source;
    for (int piece = 0; piece <= round % 20; ++piece) source += kRtl.substr(random() % kRtl.size(), random() % 30);
    const VerilogOutline outline = OutlineOf(source);
    for (const std::string& name : outline.DeclaredNames()) EXPECT_THAT(source, testing::HasSubstr(name));
  }
}

TEST(VerilogMacros, KeepTheLinesOfAnyPiecesEvenIfTheyRecur) {
  constexpr auto kPieces = std::to_array({"\n`define A(x, y = 1) ", "\n`define B ", "`A", "`B", "(", ")", ",", " x",
                                          "``", ".y", "::", " = ", "\\\n", "\n", ";", "[", " module m "});
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    std::string source;
    for (int piece = 0; piece <= round % 30; ++piece) source += kPieces[random() % kPieces.size()];
    VerilogMacros macros;
    macros.AddDefinitions(source);
    const std::string expanded = macros.Expand(source);
    EXPECT_EQ(std::ranges::count(expanded, '\n'), std::ranges::count(source, '\n')) << source;
    OutlineOf(expanded).ResolvePaths();
  }
}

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
