"""A25: blame through a pointer that stayed put is not refused for what it held when an earlier scenario had that time."""

import pytest

from harness.looking import SavedTest
from harness.verilated import verilate_text

COUNTER = "module tb(input logic clk, output int count); always @(posedge clk) count <= count + 1; endmodule\n"
BENCH = """
#include "Vtb.h"
struct Board { int errors = 0; } *board;
int main(int, char** argv) {
  for (int scenario = 0; scenario < std::atoi(argv[1]); ++scenario) {
    VerilatedContext context;
    Vtb top(&context);
    board = new Board;
    for (int i = 0; i < 20; ++i) {
      context.timeInc(5);
      board->errors += i == 10;
      top.clk ^= 1, top.eval();
    }
  }
  return board->errors;
}
"""


@pytest.mark.parametrize("scenarios", ["1", "2"])
def test_blame_follows_the_pointers_of_the_moment_of_the_change(tine, scenarios):
    test = SavedTest(tine, verilate_text({"tb.sv": COUNTER, "main.cpp": BENCH}), scenarios)
    assert test.blame(None, "board->errors")["time"] == 55
