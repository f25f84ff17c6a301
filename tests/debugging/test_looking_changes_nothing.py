"""An answer about a saved run does not depend on what was watched, or on what was asked before."""

import subprocess

import pytest

from harness.looking import SavedTest
from harness.verilated import verilate_text

SPARSE = """
module tb;
  logic clk = 0;
  always #5 clk = ~clk;
  logic [9:0] address = 0;
  logic [7:0] memory [logic [9:0]];
  logic [7:0] nested [int][int];
  wire [7:0] data = memory[address];
  wire [7:0] deep = nested[address][1];
  int hits = 0;
  initial begin memory[3] = 8'h33; nested[4][1] = 8'h44; end
  always @(posedge clk) begin
    address <= address + 1;
    hits <= hits + memory.exists(address) + nested.exists(address);
  end
  initial begin #92 $display("hits=%h", hits); #10 $finish; end
endmodule
"""


def test_a_traced_wire_that_reads_an_associative_array_adds_no_key(tine):
    test = SavedTest(tine, verilate_text({"tb.sv": SPARSE}, "--trace"))
    wave = test.wave("--from", 0, "--to", 92)
    assert wave["tb.hits"][-1][1] == test.printed()["hits"] == test.peek(92, "tb.hits")
    assert wave["tb.data"] == [(0, 0), (25, 0x33), (35, 0)] and wave["tb.deep"] == [(0, 0), (35, 0x44), (45, 0)]


def test_an_older_model_whose_tracing_adds_keys_gives_no_false_waveform(tine, tmp_path):
    older = tmp_path / "older"
    subprocess.run(["llvm-objcopy-19", "--strip-symbol=__tine_is_looking", verilate_text({"tb.sv": SPARSE}, "--trace"), older], check=True)
    test = SavedTest(tine, older)
    # Later Verilators keep such a wire in the model.
    if "changes the task" not in test("wave", "--from", 0, "-o", tmp_path / "wave.vcd").stderr:
        assert test.wave("--from", 0, "--to", 92)["tb.hits"][-1][1] == test.printed()["hits"]
    assert test.peek(92, "tb.hits") == test.printed()["hits"]


SCENARIO = """
module tb(input logic clk, input logic [7:0] scenario, output int sum);
  always @(posedge clk) sum <= sum + 32'(scenario);
endmodule
"""
SCENARIOS = """
#include <cstring>
#include "Vtb.h"
long now;
volatile long work;
double sc_time_stamp() { return now; }
int main(int, char** argv) {
  const bool keeps_time = std::strcmp(argv[1], "bench") == 0;
  for (int scenario = 1; scenario <= 2; ++scenario) {
    now = 0;
    VerilatedContext context;
    Verilated::threadContextp(&context);
    Vtb top(&context);
    top.scenario = scenario;
    for (int i = 0; i < 1000; ++i) {
      keeps_time ? void(now = i) : context.time(i);
      top.clk = i & 1;
      top.eval();
      for (int j = 0; j < 2000000 * (scenario - 1); ++j) work = work * 3 + 1;
    }
  }
}
"""


def scenarios(tine, keeper):
    """The run itself does not ask for a time that is behind a pointer."""
    bench = SCENARIOS.replace("{ return now; }", "{ static long* kept = &now; return *kept; }") if keeper == "pointer" else SCENARIOS
    return SavedTest(tine, verilate_text({"tb.sv": SCENARIO, "main.cpp": bench}), "context" if keeper == "context" else "bench")


@pytest.mark.parametrize("flags", [[], ["--evaluations"]])
@pytest.mark.parametrize("keeper", ["context", "bench", "pointer"])
def test_a_time_that_comes_twice_means_the_first_whatever_checkpoints_there_are(tine, keeper, flags):
    test = scenarios(tine, keeper)
    assert test.peek(990, "tb.scenario") == 1
    assert test.peek(None, "tb.scenario", *flags) == 2
    assert test.peek(990, "tb.scenario") == 1


def test_diff_does_not_pass_over_the_times_that_come_again(tine):
    test = scenarios(tine, "context")
    assert "goes back from 999" in test.refusal("diff", test.run, "--scope", "tb.clk", "--from", 999)
