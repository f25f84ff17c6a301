"""`diff` and `blame` follow a signal across ports, whichever of its names Verilator has kept, and never past a log's end."""

import json
import re

import pytest

from harness.listed import write_list
from harness.looking import SavedTest
from harness.processes import wait_until
from harness.verilated import verilate_text

MAIN = """#include <chrono>
#include "Vtb.h"
int main(int argc, char** argv) {
  VerilatedContext context;
  Vtb tb(&context);
  for (long i = 0; i < 200 || argc > 1; ++i) {
    tb.clk = i & 1, tb.eval(), context.timeInc(5);
    if (argc > 1 && i % 100 == 0 && std::chrono::steady_clock::now().time_since_epoch().count() < 0) return 1;
    for (volatile int work = 0; argc > 1 && work < 100'000;) work = work + 1;
  }
}
"""
UNITS = """module flop(input clk, input [7:0] d, output logic [7:0] q); always @(posedge clk) q <= d + 8'(d == `FLOP); endmodule
module outer(input clk, input [7:0] d, output logic [7:0] q); flop inner(clk, d, q); endmodule
module gate(input clk, input [7:0] d, output [7:0] q);
  logic [7:0] stage; always @(posedge clk) stage <= d;
  assign q = stage + 8'(stage == `FLOP);
endmodule
module sound(input clk, input [7:0] d, output logic [7:0] q); always @(posedge clk) q <= q + d; endmodule
module tb(input clk, output logic [31:0] n);
  logic [7:0] a, b, c, d, lanes[2];
  flop flop(clk, n[7:0], a); outer outer(clk, n[7:0], b); gate gate(clk, n[7:0], c); sound sound(clk, n[7:0], d);
  flop lane(clk, n[7:0], lanes[1]);
  always @(posedge clk) n <= n + 1;
  always @(posedge clk) if (n == 90) $display(a, b, c, d, lanes[n[0]]);
endmodule
"""


def test_a_scope_is_cleared_only_if_its_outputs_were_compared(tine):
    one, other = (SavedTest(tine, verilate_text({"tb.sv": UNITS, "main.cpp": MAIN}, f"-DFLOP={at}")) for at in (200, 30))
    codes = {unit: tine("diff", one.run, other.run, "--task", "t", "--scope", f"tb.{unit}").code
             for unit in ("flop", "outer", "outer.inner", "lane", "gate", "sound")}
    assert codes.pop("gate") != 0 and codes == {"flop": 1, "outer": 1, "outer.inner": 1, "lane": 1, "sound": 0}
    assert other.peek(305, "tb.outer.q") == other.peek(305, "tb.b") == 31


READERS = """module sink(input clk, input [7:0] d, input [7:0] e); always @(posedge clk) if (d == 200 && e == 1) $stop; endmodule
module tb(input clk);
  wire [7:0] debug, twin;
  logic [7:0] total, other;
  assign debug = total;
  always @(posedge clk) total <= total + 3;
  always @(posedge clk) other <= other + 1;
  assign twin = total ^ other;
  sink sink(clk, total, total ^ other);
  wire clock_too = clk;
endmodule
"""


def lines_of(test, place):
    return re.findall(r"[\w/]+\.sv:\d+", test.blame(None, place)["source"])


def test_an_input_has_its_connection_and_its_driver_and_no_line_that_only_reads_it(tine):
    test = SavedTest(tine, verilate_text({"tb.sv": READERS, "main.cpp": MAIN}, "--trace"))
    found = {port: lines_of(test, f"tb.sink.{port}") for port in ("d", "e", "clk")}
    assert found == {"d": ["tb.sv:9", "tb.sv:6"], "e": ["tb.sv:9"], "clk": ["tb.sv:9"]}


BLOCKS = {"blocks.sv": """module leaf #(parameter K = 1) (input clk, input [7:0] d, output logic [7:0] q); /*verilator hier_block*/
  always @(posedge clk) q <= q + d + K;
endmodule
module stem(input clk, input [7:0] d, output logic [7:0] q); /*verilator hier_block*/
  leaf #(3) leaf(clk, d, q);
endmodule
""", "tb.sv": """module tb(input clk, output logic [7:0] out);
  logic [7:0] step, near, far;
  always @(posedge clk) step <= step + 1;
  leaf leaf(clk, step, near);
  stem stem(clk, step, far);
  always @(posedge clk) out <= near ^ far;
endmodule
""", "main.cpp": MAIN}


def test_a_wire_that_a_block_drives_has_the_lines_of_a_flat_build(tine):
    flat, split = (SavedTest(tine, verilate_text(BLOCKS, "--trace", *flags)) for flags in ([], ["--hierarchical"]))
    assert lines_of(flat, "tb.far") == ["tb.sv:5", "blocks.sv:5", "blocks.sv:2"]
    for place in ("tb.near", "tb.far", "tb.leaf.q", "tb.leaf.d"):
        assert lines_of(split, place) == lines_of(flat, place), place


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_nothing_is_answered_for_a_time_after_an_unended_tests_log(tine, tmp_path, is_cancelled):
    program = verilate_text({"tb.sv": READERS, "main.cpp": MAIN}, "--trace")
    run = tine.submit("--tests", write_list(tmp_path, {"t": ["reads the clock"]}, timeout=3600), program)
    try:
        wait_until(lambda: tine("peek", run, "--task", "t", "--time", 1000, "tb.total").code == 0, "it has begun")
        if is_cancelled:
            tine.check("cancel", run, "--task", "t")
            tine.wait(run)
        late = ["--task", "t", "--time", 10**15, "tb.total"]
        wave = ["wave", run, "--task", "t", "--to", 10**15, "-o", tmp_path / "w.vcd"]
        for asked in (["peek", run, *late, "--raw"], ["blame", run, *late], wave):
            answer = tine(*asked)
            assert answer.code == 2 and "is not known" in answer.stderr, answer
        assert json.loads(tine.check("blame", run, "--task", "t", "--time", 1000, "tb.total", "--json"))["time"] == 995
    finally:
        tine("cancel", run)
