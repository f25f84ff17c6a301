"""W124: while a model's context stays at 0, its time is that of the one that the bench advances."""

import pytest

from harness.listed import write_list
from harness.looking import SavedTest
from harness.verilated import verilate_text

COUNTER = "module tb(input logic clk, output int count); always @(posedge clk) count <= count + 1; endmodule\n"
BENCH = """
#include "Vtb.h"
int turns;
int main(int, char** argv) {
  const std::string mode = argv[1];
  VerilatedContext first, second, clock;
  Vtb top(mode == "control" || mode == "helper" ? &clock : &first), other(&second);
  for (; turns < 20; ++turns) {
    clock.timeInc(5);
    top.clk ^= 1, top.eval();
    if (mode == "two" || (mode == "helper" && turns == 3)) other.eval();
  }
}
"""


def bench():
    return verilate_text({"tb.sv": COUNTER, "main.cpp": BENCH})


@pytest.mark.parametrize("mode", ["control", "two"])
def test_a_sound_test_passes_under_max_time(tine, tmp_path, mode):
    outcome = tine.run("--tests", write_list(tmp_path, {"t": [mode]}, max_time=1000), bench())
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("mode", ["control", "one"])
def test_the_first_evaluation_has_the_advanced_time(tine, mode):
    assert SavedTest(tine, bench(), mode).wave()["tb.clk"][:2] == [(5, 1), (10, 0)]


@pytest.mark.parametrize("mode", ["control", "helper"])
def test_an_untimed_helper_model_does_not_end_all_dating(tine, mode):
    assert SavedTest(tine, bench(), mode).peek(50, "turns") == 9


TEMPORARY = """
#include "Vtb.h"
int turns;
int main() {
  VerilatedContext own, clock;
  Vtb top(&own);
  for (; turns < 20; ++turns) {
    clock.timeInc(5);
    top.eval();
    Vtb(&clock, "helper").eval();
    top.eval();
  }
}
"""


def test_a_temporary_model_of_the_clocks_context_leaves_the_time(tine):
    outcome = SavedTest(tine, verilate_text({"tb.sv": COUNTER, "main.cpp": TEMPORARY}))("peek", "--time", 50, "turns")
    assert int(outcome.stdout, 0) == 9 and "at time" not in outcome.stderr, outcome


MADE_AGAIN = """
#include "Vtb.h"
int turns;
int main() {
  VerilatedContext own, clock;
  auto top = std::make_unique<Vtb>(&own);
  for (; turns < 20; ++turns) {
    clock.timeInc(5);
    if (turns == 9) top.reset(), top = std::make_unique<Vtb>(&own);
    top->clk = turns % 2, top->eval();
  }
}
"""


def test_a_model_that_is_made_again_gets_no_false_time(tine, tmp_path):
    test = SavedTest(tine, verilate_text({"tb.sv": COUNTER, "main.cpp": MADE_AGAIN}))
    assert "--evaluations" in test.refusal("wave", "-o", tmp_path / "wave.vcd")
    assert "--evaluations" in test.refusal("peek", "--time", 50, "turns")
    assert test.peek(10, "turns", "--evaluations") == 9
