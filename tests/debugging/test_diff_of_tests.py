"""`diff` exits with 0 only over what it has compared."""

import json

import pytest

from harness.looking import SavedTest
from harness.processes import wait_until
from harness.verilated import verilate_text

HIDDEN = """
module tb;
  typedef enum logic [1:0] {IDLE, BUSY} state_t;
  state_t state = IDLE;
  logic clk = 0;
  logic [7:0] count = 0, large_one [5000], huge [1100000];
  wire [7:0] next = count + `STEP;
  string phase = "run";
`ifdef MORE
  int sparse [int];
  initial #22 begin sparse[1] = $test$plusargs("sparse"); $display(sparse[1]); end
  logic [15:0] added = 0;
  always @(posedge clk) added <= added + 1;
`endif
  always #5 clk = ~clk;
  always @(posedge clk) begin state <= state == IDLE ? BUSY : IDLE; count <= count + 8'(state); end
  initial begin
    #22 large_one[4500] = $test$plusargs("large");
    huge[7] = $test$plusargs("huge");
    if ($test$plusargs("string")) phase = "other";
    #10 large_one[4500] = 0;
    #10 $display(count, large_one[count], huge[count], phase);
    $finish;
  end
endmodule
"""


def hidden(tine, argument, *flags):
    return SavedTest(tine, verilate_text({"tb.sv": HIDDEN}, "--trace-fst", *(flags or ["-DSTEP=1"])), argument)


def diff(one, other, *flags):
    outcome = one("diff", other.run, "--json", *flags)
    return outcome.code, json.loads(outcome.stdout)


def test_large_memories_strings_and_the_wires_beside_an_enum_are_compared(tine):
    good = hidden(tine, "+good")
    assert diff(good, hidden(tine, "+same")) == (0, {"time": None, "signals": []})
    assert diff(good, hidden(tine, "+large")) == (1, {"time": 22, "signals": ["tb.large_one[4500]"]})
    assert diff(good, hidden(tine, "+huge")) == (1, {"time": 22, "signals": ["tb.huge"]})
    assert diff(good, hidden(tine, "+string")) == (2, {"time": None, "signals": [], "uncompared": ["tb.phase"]})
    assert diff(good, hidden(tine, "+good", "-DSTEP=2")) == (1, {"time": 0, "signals": ["tb.next"]})
    assert "ended earlier, at time 42" in good.refusal("diff", good.run, "--from", 43)


def test_a_large_memory_that_differed_before_any_other_signal_is_the_parting(tine):
    program = verilate_text({"tb.sv": HIDDEN.replace("#10 large_one[4500] = 0", "#10 count = large_one[4500] << 7")}, "-DSTEP=1")
    good, bad = (SavedTest(tine, program, argument) for argument in ("+good", "+large"))
    assert diff(good, bad) == (1, {"time": 22, "signals": ["tb.large_one[4500]"]})


VAST = """module tb;
  logic [63:0] vast [4000000];
  logic clk = 0, flag = 0;
  always #1 clk = ~clk;
  initial begin #20000 flag = $test$plusargs("bad"); vast[flag] = 1; #2 $display(vast[1]); $finish; end
endmodule
"""


def test_a_parting_is_only_a_bound_if_a_memory_was_left_out(tine):
    good, bad = (SavedTest(tine, verilate_text({"tb.sv": VAST}, "--public-flat-rw"), argument) for argument in ("+good", "+bad"))
    outcome = good("diff", bad.run)
    assert outcome.code == 1 and "part at or before time 20000" in outcome.stdout and "tb.vast" in outcome.stderr, outcome


def test_what_cannot_be_compared_is_named(tine):
    more = hidden(tine, "+good", "-DSTEP=1", "-DMORE")
    assert diff(hidden(tine, "+good"), more) == (2, {"time": None, "signals": [], "uncompared": ["tb.added", "tb.sparse"]})
    other = hidden(tine, "+sparse", "-DSTEP=1", "-DMORE")
    assert diff(more, other) == (2, {"time": None, "signals": [], "uncompared": ["tb.sparse"]})
    assert diff(more, other, "--scope", "tb.count")[0] == 0
    assert diff(more, more)[0] == 0


CORE = """
module block(input logic clk, output logic [7:0] q); /*verilator hier_block*/
  always @(posedge clk) q <= q + 1;
endmodule
module tb(input logic clk, output logic [7:0] q);
  logic [11:4] sum = 0;
  block unit(.clk, .q);
  always @(posedge clk) sum <= sum + ($test$plusargs("fault") ? 2 : 1);
  final $display(sum);
endmodule
"""
CORES = """
#include <vector>
#include "Vtb.h"
int main(int argc, char** argv) {
  VerilatedContext context;
  context.commandArgs(argc, argv);
  std::vector<Vtb*> cores;
  for (int i = 0; i < std::atoi(argv[1]); ++i) cores.push_back(new Vtb(&context, std::to_string(i).c_str()));
  const bool by_turns = argv[2][0] == 't';
  for (int i = 0; i < 300; ++i, context.timeInc(1)) {
    Vtb* core = cores[by_turns ? i % cores.size() : i * cores.size() / 300];
    core->clk = i & 1;
    core->eval();
  }
}
"""


@pytest.mark.parametrize("count", [3, 100])
def test_any_number_of_objects_that_take_turns_are_refused(tine, count):
    program = verilate_text({"tb.sv": CORE, "main.cpp": CORES})
    test = SavedTest(tine, program, str(count), "turns")
    assert "by turns" in test.refusal("diff", test.run) and "by turns" in test.refusal("peek", "--end", "tb.sum")
    assert SavedTest(tine, program, "3", "in a row").peek(None, "tb.sum") == 50


def test_a_hierarchical_build_has_its_top_models_signals(tine):
    program = verilate_text({"tb.sv": CORE, "main.cpp": CORES}, "--hierarchical", "--trace")
    good, bad = SavedTest(tine, program, "1", "alone"), SavedTest(tine, program, "1", "+fault", "+moves_the_heap=" + "x" * 600)
    assert good.peek(None, "tb.sum[11:5]") == 75
    assert diff(good, bad, "--scope", "tb") == (1, {"time": 1, "signals": ["tb.sum"]})


HANGS = """
#include <tine/tine.h>
#include <fcntl.h>
#include <unistd.h>
int main() {
  tine::fork([] { char byte; write(creat("/out/log", 0644), &byte, read(open("/in/word", O_RDONLY), &byte, 1)); }).join();
  for (volatile long i = 0;; i = i + 1);
}
"""


def test_aborted_runs_of_two_jobs_are_never_called_the_same(tine, compile_program):
    def aborted(word, seed):
        (file := tine.new_folder() / "word").write_text(word)
        run = tine.check("submit", "--seed", seed, "--input", f"word={file}", compile_program(HANGS)).strip()
        wait_until(lambda: tine("steps", run).stdout.count("0.0"), "the child has been joined")
        tine.check("cancel", run)
        tine("wait", run)
        return run

    one = aborted("a", 1)
    outcomes = [tine("diff", one, aborted(*job)) for job in [("a", 1), ("a", 2), ("b", 1)]]
    assert [outcome.code for outcome in outcomes] == [0, 2, 1] and "files differ" in outcomes[2].stdout, outcomes
