"""Across only(...), Verilator's waveforms are flushed: also in a child that keeps everything."""

import re

import pytest

from harness.verilated import verilate_text

TRACED = {
    "tb.sv": "module tb(input clk); endmodule",
    "main.cpp": r"""
#include <tine/tine.h>
#include <verilated_vcd_c.h>
#include "Vtb.h"
void Bench() {
  Verilated::traceEverOn(true);
  Vtb top;
  VerilatedVcdC wave;
  top.trace(&wave, 9), wave.open("wave.vcd");
  const auto step = [&](uint64_t time) { top.clk = !top.clk, top.eval(), wave.dump(time); };
  step(1);
  tine::parallel_for(2, [](size_t) {}, {.keep = tine::only()});
  step(2), wave.close();
}
int main(int, char** argv) { *argv[1] == 'c' ? Bench() : tine::fork(Bench).join(); }""",
}


@pytest.mark.parametrize("how", ["control", "nested"])
def test_idle_children_leave_a_waveform_alone(tine, how):
    outcome = tine.run(verilate_text(TRACED, "--trace", "-CFLAGS", "-std=c++20"), "--", how)
    assert outcome.code == 0, outcome
    assert re.findall(rb"^#(\d)", outcome.files["wave.vcd"], re.M) == [b"1", b"2"]
