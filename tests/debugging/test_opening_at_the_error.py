"""The commands that look at a failure start at its first error, even if the test went on for long after that."""

import random

import pytest

from harness.browser import Browser, start_dashboard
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
