"""A build with --hierarchical has the names and the values of the same design built flat."""

import json

import pytest

from harness.looking import SavedTest
from harness.open_bugs import BrokenPromise, promise
from harness.verilated import verilate_text
from harness.waves import until

DESIGN = """
module lane #(parameter W = 4) (input logic clk, input logic [7:0] d, output logic [W-1:0] q); /*verilator hier_block*/
  logic [7:0] mem [1:4];
  logic [69:0] wide = 1;
  always @(posedge clk) begin
    mem[1 + d[1:0]] <= d ^ wide[69:62];
    wide <= {wide[60:0], wide[69:61]} + d;
    q <= q + mem[2][W-1:0];
  end
endmodule
module core(input logic clk, input logic [7:0] stride, output logic busy); /*verilator hier_block*/
  int pc = 0;
  logic [4:0] a;
  logic [5:0] b;
  lane #(5) narrow(.clk, .d(stride), .q(a));
  lane #(6) broad(.clk, .d(pc[7:0]), .q(b));
  assign busy = pc[2] ^ a[0] ^ b[1];
  always @(posedge clk) pc <= pc + stride + ($test$plusargs("fault") && pc == 60 && stride == 3); // THE PC
endmodule
module tb(input logic clk, input logic [7:0] stride, output logic [3:0] busy);
  core first(.clk, .stride, .busy(busy[0]));
  for (genvar i = 1; i < 4; i++) begin : more
    core unit(.clk, .stride(8'(i)), .busy(busy[i]));
  end
endmodule
"""
MAIN = """
#include <random>
#include "Vtb.h"
int main(int argc, char** argv) {
  VerilatedContext context;
  context.commandArgs(argc, argv);
  Vtb tb(&context);
  std::mt19937 random(std::atoi(argv[1]));
  for (; context.time() < 200; context.timeInc(1), tb.clk = !tb.clk) {
    if (!tb.clk) tb.stride = 4 + random() % 200;
    tb.eval();
  }
}
"""
CORES = ["tb.first", *(f"tb.more[{i}].unit" for i in (1, 2, 3))]
STATE = [f"{core}.{name}" for core in CORES
         for name in ("pc", "narrow.wide", "narrow.mem[2]", "broad.wide", "broad.mem[1]", "broad.mem[4]")]


def build(*flags):
    return verilate_text({"tb.sv": DESIGN, "main.cpp": MAIN}, *flags)


@pytest.mark.parametrize("seed", range(2))
def test_each_instance_has_the_waveform_and_the_values_of_a_flat_build(seed, tine):
    flat, split = SavedTest(tine, build("--trace"), str(seed)), SavedTest(tine, build("--hierarchical", "--trace"), str(seed))
    expected, found = flat.wave(), split.wave()
    for name in [*STATE, "tb.busy"]:
        assert found[name] == expected[name], name
    assert set(split.wave("--scope", "tb.more[2].unit.broad")) >= {name for name in STATE if name.startswith("tb.more[2].unit.broad")}
    for name in STATE[seed::5]:
        assert split.peek(77, name) == until(expected[name], 77)[-1][1], name


def test_blame_diff_and_gdb_reach_into_an_instance(tine):
    good, bad = (SavedTest(tine, build("--hierarchical", "--trace"), "1", word) for word in ("+good", "+fault"))
    blamed = bad.blame(50, "tb.more[3].unit.pc")
    line = 1 + DESIGN[:DESIGN.index("THE PC")].count("\n")
    assert (blamed["time"], int(blamed["new"], 0)) == (49, 76) and f"tb.sv:{line}" in blamed["source"] and "Vcore_" in blamed["source"]
    parted = json.loads(good("diff", bad.run, "--json").stdout)
    assert parted["time"] == 41 and "tb.more[3].unit.pc" in parted["signals"]
    assert not [name for name in parted["signals"] if "first" in name]
    assert good("diff", SavedTest(tine, build("--hierarchical", "--trace"), "1", "+other").run).code == 0
    commands = ["tine until tb.more[2].unit.pc == 20", "tine peek tb.more[3].unit.pc"]
    assert "0x0000001e" in good.check("debug", "--time", 3, "--", "-batch", *(word for command in commands for word in ("-ex", command)))


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="B904: a block's traced wires are left out")
def test_a_blocks_traced_wire_has_a_waveform(tine):
    design = """
    module core(input clk, input [7:0] stride, output logic [7:0] pc); /*verilator hier_block*/
      wire [7:0] ahead = pc + stride;
      always @(posedge clk) pc <= pc + 3 * stride;
    endmodule
    module tb(input clk, input [7:0] stride, output [7:0] pc); core first(.*); endmodule
    """
    waves = SavedTest(tine, verilate_text({"tb.sv": design, "main.cpp": MAIN}, "--hierarchical", "--trace"), "1").wave()
    assert "tb.first.pc" in waves
    promise("tb.first.ahead" in waves, sorted(waves))
