"""The debuggers name the right cycle, signal and writer."""

import json
import re
import subprocess

import pytest

from harness.debugger import gdb, start_gdb
from harness.listed import write_list
from harness.looking import SavedTest
from harness.open_bugs import BrokenPromise, promise
from harness.verilated import verilate_text

FAST_CLOCK = """`timescale 1ns/1ps
module tb;
  logic clk = 0; always #0.2 clk = ~clk;
  int count = 0;
  always @(posedge clk) count <= count + 1;
  always @(negedge clk) if (count == 1001) $fatal(1, "the count is %0d", count);
endmodule
"""

CHECKED_AT_THE_EDGE = """module dut(input clk, output logic [7:0] count, output logic [15:0] total);
  always @(posedge clk) count <= count + 1;
  always @(posedge clk) total <= total + 16'(count);
endmodule
module tb;
  logic clk = 0; always #5 clk = ~clk;
  logic [7:0] count; logic [15:0] total;
  dut dut(.*);
  always @(posedge clk) if (count > `LIMIT) $fatal(1, "the count is too high");
  initial begin #1000 $display("total %0d", total); $finish; end
endmodule
"""

STORES_BESIDE_JOINS = """#include <tine/tine.h>
int x;
int main() {
  x = 1;
  tine::fork([] { x = 2; }).join();
  x = 3;
  tine::fork([] { x = 4; }).join();
}
"""

CHILD_THAT_FREES = """#include <tine/tine.h>
#include <map>
std::map<int, int> table;
long cleared;
int main() {
  for (int i = 0; i < 20'000; ++i) table[i] = i;
  tine::fork([] { cleared = table.size(), table.clear(); }).join();
  return cleared == 0;
}
"""


def test_the_end_is_at_a_fatal_whose_printed_time_is_rounded(tine):
    test = SavedTest(tine, verilate_text({"tb.sv": FAST_CLOCK}))
    assert "the count is 1001" in test.check("logs")
    count = test.peek(None, "tb.count")
    assert count == 1001


def test_why_blames_no_register_if_only_a_checks_limit_changed(tine, tmp_path):
    tests = write_list(tmp_path, {"count": []})
    for limit, code in ((200, 0), (20, 1)):
        night = tine.run("--name", "counter", "--tests", tests, verilate_text({"tb.sv": CHECKED_AT_THE_EDGE}, f"-DLIMIT={limit}"))
        assert night.code == code, night
    answer = json.loads(tine.check("why", night.result["run"], "--task", "count", "--json"))
    assert answer["cause"] == "program" and not answer["signals"], answer


def test_a_reverse_watchpoint_from_a_step_stops_at_that_join(tine, compile_program):
    run = tine.run(compile_program(STORES_BESIDE_JOINS, "-O0", "-g")).result["run"]
    moves = ["reverse-continue", "reverse-continue", "continue", "continue", "reverse-continue"]
    said = gdb(tine, run, 2, "print x", "watch x", *(each for move in moves for each in (move, "print x")))
    assert re.findall(r"^\$\d+ = (\d+)$", said, re.MULTILINE) == list("432343"), said


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3305: gdb leaves an inlined join by single steps, which takes hours")
def test_gdb_opens_a_step_of_an_optimised_program(tine, compile_program):
    debugging = start_gdb(tine, tine.run(compile_program(CHILD_THAT_FREES)).result["run"], 1, "print cleared")
    try:
        debugging.process.wait(15)  # It takes a second if the program is not optimised.
    except subprocess.TimeoutExpired:
        promise(False, "gdb has not opened the step")
    assert "= 20000" in debugging.wait().stdout


def test_why_does_not_take_another_assertion_for_the_same_error(tine, compile_program, tmp_path):
    """The second night fails at one assertion, and the third at another, which only its own program breaks."""
    tests = write_list(tmp_path, {"t": []})
    programs = [f'#include <cstdio>\nint main() {{ std::puts("{said}"); }}' for said in
                ("fine", "%Error: tb.sv:10: Assertion failed", "%Error: tb.sv:99: Assertion failed")]
    runs = [tine.run("--name", "job", "--tests", tests, compile_program(program)).result["run"] for program in programs]
    answer = json.loads(tine("why", runs[2], "--task", "t", "--json").stdout)
    assert (answer["first_bad"], answer["suspects"]) == (None, runs[1:]), answer


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="W3630: errors that differ only in their numbers count as one")
def test_why_does_not_take_another_case_of_one_check_for_the_same_error(tine, compile_program, tmp_path):
    tests = write_list(tmp_path, {"t": []})
    programs = [f'#include <cstdio>\nint main() {{ std::puts("{said}"); }}' for said in
                ("fine", "%Error: tb.sv:10: case 3 is wrong", "%Error: tb.sv:10: case 7 is wrong")]
    runs = [tine.run("--name", "job", "--tests", tests, compile_program(program)).result["run"] for program in programs]
    answer = json.loads(tine("why", runs[2], "--task", "t", "--json").stdout)
    promise(answer["first_bad"] != runs[1], answer)
