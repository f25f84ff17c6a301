"""A DPI call that clocks its own model, as a C driver's wait does, gives the plain build's values."""

import subprocess

from harness.verilated import verilate_text

RTL = """
module lane(input clk, en, input [31:0] data, output [31:0] out); /*verilator inline_module*/
  logic [31:0] %s;
  always @(posedge clk) if (en) begin r0 <= data + r69; %s end
  assign out = r69;
endmodule
module tb(input clk, go, input [15:0] en, input [31:0] data, output logic [31:0] total, result);
  import "DPI-C" context function int bus_read(int address);
  logic [31:0] outs[16];
  for (genvar i = 0; i < 16; i++) lane one(clk, en[i], data + i, outs[i]);
  always_comb begin total = 0; foreach (outs[i]) total += outs[i]; end
  always @(posedge clk) if (go) result <= bus_read(%s);
endmodule
""" % (", ".join(f"r{i}" for i in range(70)), " ".join(f"r{i} <= r{i - 1} + r{i} * {2 * i + 1};" for i in range(1, 70)),
       " + ".join(f"genblk1[{i}].one.r1" for i in range(16)))

BENCH = r"""
#include <cstdio>
#include "Vtb.h"
#include "Vtb__Dpi.h"
Vtb* top;
bool waits;
void Tick() { top->clk = 0; top->eval(); top->clk = 1; top->eval(); }
int bus_read(int) {  // Waits two cycles for the bus.
  top->go = 0;
  if (waits) Tick(), Tick();
  return 7;
}
int main(int argc, char**) {
  top = new Vtb;
  waits = argc > 1;
  for (unsigned i = 1; i <= 40000; ++i) {
    top->en = i % 50 == 0 ? 1 << i / 50 % 3 : 0;
    if (top->en) top->data = i;
    top->go = i % 2500 == 0;
    Tick();
  }
  std::printf("total %x\n", top->total);
}
"""
FILES = {"tb.sv": RTL, "bench.cpp": BENCH}


def compare(tine, *arguments):
    plain = subprocess.run([verilate_text(FILES, compiler="clang++-19"), *arguments], capture_output=True, text=True)
    for flags in (["-CFLAGS", "-fno-tine-skip"], []):
        outcome = tine.run(verilate_text(FILES, *flags), "--", *arguments)
        assert (outcome.code, outcome.stdout) == (plain.returncode, plain.stdout), flags


def test_a_call_that_clocks_its_own_model_gives_the_plain_builds_values(tine):
    compare(tine, "wait")


def test_control_with_a_call_that_does_not(tine):
    compare(tine)
