"""The commands that look at a failure start at its first error, even if the test went on for long after that."""

import json
import random

import pytest

from harness.browser import Browser, start_dashboard
from harness.images import shell_image
from harness.listed import write_list
from harness.verilated import verilate_text
from harness.waves import read_wave

BENCH = """`timescale 1ns/1ps
module tb; bit clk; int count /*verilator public*/, at = -1, unit;
  always #5 clk = ~clk;
  always @(posedge clk) count <= count + 1;
  initial begin
    void'($value$plusargs("at=%d", at));
    if ($value$plusargs("unit=%d", unit)) case (unit) 0: $timeformat(-9, 0, " ns", 12); 1: $timeformat(-6, 4, "us", 0); endcase
    #300_000 $finish;
  end
  always @(negedge clk) if (count == at || count == at + 15_000) begin
    if ($test$plusargs("uvm")) $display("UVM_ERROR sb.sv(7) @ %0t: env.sb [SB] mismatch at %0d ns: bad", $time, count);
    else $error("mismatch");
  end
endmodule
"""


def run_list(tine, folder, tests):
    return tine.run("--tests", write_list(folder, tests), verilate_text({"tb.sv": BENCH}, "--assert")).result["run"]


def test_wave_peek_blame_and_gdb_are_at_the_first_error_in_any_format_of_time(tine, tmp_path):
    draw = random.Random(1)
    counts = {f"t{i}": draw.randrange(1, 14_000) for i in range(6)}
    kinds = [[kind, f"+unit={unit}"] for kind in ("+uvm", "+verilator+error+limit+9") for unit in range(3)]
    run = run_list(tine, tmp_path, {name: [f"+at={count}", *kind] for (name, count), kind in zip(counts.items(), kinds, strict=True)})
    for name, count in counts.items():
        assert int(tine.check("peek", run, "--task", name, "--end", "tb.count"), 16) == count, name
        tine.check("wave", run, "--task", name, "-o", tmp_path / "w.vcd")
        assert read_wave(tmp_path / "w.vcd")["tb.count"][-1] == (10_000 * count - 5000, count), name
    assert f"changed at time {10_000 * count - 5000} " in tine.check("blame", run, "--task", name, "--end", "tb.count")
    assert f"time {10_000 * count}" in tine("debug", run, "--task", name, "--end", "--", "-batch").stderr
    assert int(tine.check("peek", run, "--task", name, "--time", 10**18, "tb.count"), 16) == 30_000


LATER = """`timescale 1ns/1ns
module tb; int count /*verilator public*/;
  always #10 count <= count + 1;
  initial begin
    #15 $error("injected");
    #10 if ($test$plusargs("known")) $error("known");
    #10 if ($test$plusargs("error")) $error("real");
    if ($test$plusargs("stamp")) $display("[%0t] MISMATCH", $time);
    if ($test$plusargs("unit")) $display("MISMATCH @ %0t ns: no", $time);
    if ($test$plusargs("index")) $display("12: MISMATCH");
    #60 $finish;
  end
endmodule
"""


def test_the_first_error_is_the_one_that_failed_the_test(tine, tmp_path):
    tests = {"excused": ["+error"], "waived": ["+known", "+error"], "stamp": ["+stamp"], "unit": ["+unit"], "index": ["+index"]}
    waiver = {"test": "waived", "error": "known", "reason": "BUG-1"}
    listed = write_list(tmp_path, tests, [waiver], excuse="injected", fail="MISMATCH", args=["+verilator+error+limit+9"])
    run = tine.run("--tests", listed, verilate_text({"tb.sv": LATER})).result["run"]
    counts = {name: int(tine.check("peek", run, "--task", name, "--end", "tb.count"), 16) for name in tests}
    assert counts == dict.fromkeys(tests, 3)


def test_a_test_that_stops_at_its_error_is_still_debugged_in_the_call_that_failed(tine, tmp_path):
    run = run_list(tine, tmp_path, {"t": ["+at=77"]})
    assert "abort" in tine.check("debug", run, "--task", "t", "--end", "--", "-batch", "-ex", "backtrace")


@pytest.mark.parametrize("name", ["plain", "a b"])
def test_the_command_that_is_offered_for_a_failure_shows_it(tine, tmp_path, name):
    run_list(tine, tmp_path, {name: ["+at=77", "+uvm"]})
    [offered] = [line.split("#")[0].split()[1:] for line in tine.check("ls").splitlines() if line.startswith("  tine ")]
    shown = tine(*offered)
    assert shown.code == 0 and "mismatch at 77 ns" in shown.stderr, shown
    assert "mismatch at 15077 ns" in tine.check(*shown.stderr.split("to read its text: tine ")[1].splitlines()[0].split())


def test_the_page_opens_at_the_error_and_goes_on_past_it(tine, tmp_path):
    run = run_list(tine, tmp_path, {"t": ["+at=77", "+uvm"]})
    with Browser(tmp_path / "browser") as browser:
        browser.open(f"{start_dashboard(tine)[1]}#test/{run}/0.0")
        browser.await_text("#wave", "From 0 to 770,000,")
        browser.enter("#wave .time", 900_000)
        browser.await_text("#wave", "From 0 to 900,000,")
        assert browser.complaints() == []


COUNTER = "module tb(input clk, input int turn, output int count); always @(posedge clk) count <= count + 1; endmodule"
# Its arguments are the turn after which it has an error, and how that is written.
WRITES = """#include <chrono>
#include <fstream>
#include <iostream>
#include "Vtb.h"
int main(int argc, char** argv) {
  std::ios::sync_with_stdio(false);
  VerilatedContext context;
  Vtb tb(&context);
  std::ofstream log("sim.log");
  for (tb.turn = 1; tb.turn < 9000; ++tb.turn, context.timeInc(5)) {
    tb.clk = tb.turn & 1, tb.eval();
    const std::string how = tb.turn > 100 ? argv[2] : "";
    if (how == "clock" && std::chrono::steady_clock::now().time_since_epoch().count() < 0) return 2;
    if (tb.turn % 50 == 0) std::cout << "going\\n", log << "going\\n";
    if (how != "" && tb.turn == std::atoi(argv[1])) (how == "log" ? log : std::cout) << "[7] %Error: wrong\\n";
    if (how == "exit" && tb.turn == std::atoi(argv[1])) return 1;
    while (how == "hang" && tb.turn == 8000) asm volatile("");
  }
  return 1;
}
"""


@pytest.mark.parametrize("keys", [{}, {"branch_at": 300}, {"before": "echo early; echo longer than the error is >sim.log"}], ids=str)
def test_the_end_is_where_a_line_went_into_its_buffer(tine, tmp_path, keys):
    draw = random.Random(2)
    turns = {how: draw.randrange(200, 7000) for how in ("cout", "log", "clock", "exit", "hang")}
    images = {"image": str(shell_image())} if "before" in keys else {}
    tests = {how: {"args": [str(turn), how], **({"timeout": 1} if how == "hang" else {})} for how, turn in turns.items()}
    listed = write_list(tmp_path, tests, logs=["sim.log"], **keys, **images)
    run = tine.run("--tests", listed, verilate_text({"tb.sv": COUNTER, "main.cpp": WRITES})).result["run"]
    assert {how: int(tine.check("peek", run, "--task", how, "--end", "tb.turn"), 16) for how in turns} == turns


def test_a_bench_with_no_list_opens_at_its_error_too(tine):
    run = tine.run(verilate_text({"tb.sv": COUNTER, "main.cpp": WRITES}), "--", "4321", "cout").result["run"]
    assert int(tine.check("peek", run, "--task", "0", "--end", "tb.turn"), 16) == 4321
    assert " at time 4321 " in tine.check("blame", run, "--task", "0", "--end", "--evaluations", "tb.turn")


def test_a_bench_that_exits_in_the_middle_of_a_cycle_is_compared_only_so_far(tine, tmp_path):
    program = verilate_text({"tb.sv": COUNTER, "main.cpp": WRITES})
    for turn in (301, 302):
        runs = [tine.run("--seed", 1, "--tests", write_list(tmp_path, {"t": [str(turn), how]}, clock="tb.clk"), program).result["run"]
                for how in ("exit", "cout")]
        assert json.loads(tine("diff", *runs, "--task", "t", "--json").stdout)["signals"] == []
