"""A model is dated by its own context, however that came by its time."""

import pytest

from harness.looking import SavedTest
from harness.verilated import verilate_text

COUNTER = "module tb(input logic clk, output int count); always @(posedge clk) count <= count + 1; endmodule\n"
BENCH = """
#include "Vtb.h"
#include "verilated_save.h"
long* own_time;
int errors;
double sc_time_stamp() { return own_time ? *own_time : 0; }
void Toggle(Vtb& top) { top.clk ^= 1, top.eval(); }
int main(int, char** argv) {
  const std::string mode = argv[1];
  VerilatedContext first, second;
  Vtb other(&first, "other"), top(mode == "thread" ? &first : &second);
  if (mode == "ahead") first.time(1000);
  if (mode == "deleted") own_time = new long();
  if (mode == "restored") {
    second.time(500);
    { VerilatedSave file; file.open("state"); file << &second; }
    second.time(0);
    { VerilatedRestore file; file.open("state"); file >> &second; }
  }
  for (int i = 0; i < 20; ++i) {
    Toggle(top);
    if (mode == "turns") Toggle(other);
    own_time ? void(*own_time += 5) : second.timeInc(5);
    if (mode == "ahead" || mode == "turns") first.timeInc(1);
    errors += i == 10;
  }
  own_time = nullptr;
  return ++errors;
}
"""


def saved(tine, mode):
    return SavedTest(tine, verilate_text({"tb.sv": COUNTER, "main.cpp": BENCH}, "--savable"), mode)


@pytest.mark.parametrize("mode, first, end", [("ahead", 0, 100), ("thread", 0, 100), ("restored", 500, 600), ("deleted", 0, 95)])
def test_each_evaluation_and_the_failure_have_the_models_time(tine, mode, first, end):
    test = saved(tine, mode)
    assert test.wave()["tb.clk"] == [(first + 5 * i, 1 - i % 2) for i in range(20)]
    assert test.blame(None, "errors")["time"] == end


def test_models_that_take_turns_at_different_times_are_not_dated(tine):
    test = saved(tine, "turns")
    assert "contexts with different times" in test.refusal("peek", "--time", 15, "errors")
    assert test.peek(30, "errors", "--evaluations") == 1
