"""Seeded designs with one planted bug, and with random time units, clocks, formats and ways to fail. The plain build says
in which evaluation the check fails. TINE_PLANTED_BUGS sets how many designs there are."""

import os
import random
import re
import subprocess

import pytest

from harness.listed import write_list
from harness.saved_builds import why
from harness.verilated import verilate_text
from harness.waves import read_wave

# By its number: what the check does, with the keys that its list then needs.
WAYS = [
    ('$fatal(1, "mismatch");', {}),
    ('$error("mismatch");', {}),
    ('$error("mismatch");', {"args": ["+verilator+error+limit+9"]}),
    ('$display("UVM_ERROR /ci/soc@2/sb.sv(7) @ %0t: env [SB] mismatch", $time);', {}),
    ('$display("%c[31m[%0d] MISMATCH", 8\'d27, cycle + 77);', {"fail": "MISMATCH"}),
    ('$fdisplay(log, "[%0t] %%Error: mismatch", $time);', {"logs": ["sim.log"]}),
    ('$fdisplay(32\'h8000_0002, "%%Error: mismatch");', {}),
    ("give_up();", {}),
    ("$stop;", {"args": ["+verilator+error+limit+9"]}),
]
MAIN = """#include <cstdlib>
#include "Vtb.h"
extern "C" void give_up() { std::exit(3); }
extern "C" unsigned char is_first() { static int count; return count++ == 0; }
int main(int argc, char** argv) {
  VerilatedContext context;
  context.commandArgs(argc, argv);
  Vtb tb(&context);
  for (tb.turn = 1; !context.gotFinish(); ++tb.turn) {
    tb.clk = tb.turn / REPEATS % 2;
    tb.eval();
    if (tb.turn % REPEATS == REPEATS - 1) context.timeInc(STEP);
  }
}
"""


class Design:
    """Two chains of registers, of which the first may have the bug. `turn` counts the evaluations."""

    def __init__(self, seed):
        draw = self.draw = random.Random(seed)
        self.unit, self.precision = draw.choice([("1ns", "1ps"), ("1us", "1ns"), ("10ns", "100ps"), ("1ps", "1ps")])
        self.format = draw.choice(["", '$timeformat(-6, 0, " us", 9);', '$timeformat(-9, 2, "", 0);'])
        self.edge = ["posedge clk", "negedge clk", "got or wanted"][seed % 3]
        self.chatter = draw.choice([1, 37, 5000])
        self.names = [f"r{number}" for number in draw.sample(range(10, 99), 4)]
        self.bug = draw.choice(self.names)
        self.cycle = draw.choice([draw.randrange(3, 300), draw.randrange(3000, 9000)])
        self.main = MAIN.replace("REPEATS", str(draw.randint(1, 3))).replace("STEP", str(draw.choice([1, 7, 333])))

    def module(self, name, has_bug):
        lines = [f"module {name}(input clk, input int cycle, output int out);", f"int {', '.join(self.names)};"]
        for source, each in zip(["cycle", *self.names], self.names, strict=False):
            extra = f" + (cycle == {self.cycle} ? 5 : 0)" if has_bug and each == self.bug else ""
            lines.append(f"always @(posedge clk) {each} <= 3 * {source} + {each}{extra};")
        return "\n".join([*lines, f"assign out = {self.names[-1]};", "endmodule"])

    def files(self, has_bug=False, has_strict_check=False):
        ways = "\n".join(f"{number}: {statement}" for number, (statement, _) in enumerate(WAYS))
        wrong = "wanted % 7 == 3" if has_strict_check else "0"
        text = f"""`timescale {self.unit}/{self.precision}
{self.module("dut", has_bug)}
{self.module("model", False)}
module tb(input clk, input int turn);
  import "DPI-C" function void give_up();
  import "DPI-C" function bit is_first();
  int cycle, got, wanted, way, log;
  dut dut(clk, cycle, got); model model(clk, cycle, wanted);
  initial begin {self.format} log = $fopen("sim.log", "w"); void'($value$plusargs("way=%d", way)); end
  always @(posedge clk) begin
    cycle <= cycle + 1;
    if (cycle % {self.chatter} == 0) $display("UVM_INFO env.sv(7) @ %0t ns: env [RUN] going", $time);
    if (cycle == {self.cycle} + 500) $finish;
  end
  always @({self.edge}) if (got != wanted || {wrong}) if (is_first()) begin
    if ($test$plusargs("plain")) begin $display("failing turn %0d, cycle %0d", turn, cycle); $finish; end
    else case (way)
{ways}
    endcase
  end
endmodule
"""
        return {"tb.sv": text, "main.cpp": self.main}


@pytest.mark.parametrize("seed", range(int(os.environ.get("TINE_PLANTED_BUGS", "3"))))
def test_the_end_is_the_failing_evaluation_and_why_names_only_what_the_bug_drives(tine, tmp_path, seed):
    design = Design(seed)
    flags = ["--assert", "--public-flat-rw"]
    plain = verilate_text(design.files(has_bug=True), *flags, compiler="clang++-19")
    said = subprocess.run([plain, "+plain"], cwd=tmp_path, check=True, capture_output=True, text=True).stdout
    turn = int(re.findall(r"failing turn (\d+)", said)[0])

    tests = {f"way{i}": keys | {"args": [f"+way={i}", *keys.get("args", [])]} for i, (_, keys) in enumerate(WAYS)}
    listed = write_list(tmp_path, tests, **({"clock": "tb.clk"} if seed % 2 else {}))

    def night(name, **bugs):
        ran = tine.run("--seed", 1, "--name", name, "--tests", listed, verilate_text(design.files(**bugs), *flags))
        assert ran.code == bool(bugs), ran
        return ran.result["run"]

    night("bug")
    run = night("bug", has_bug=True)
    for name in tests:
        assert int(tine.check("peek", run, "--task", name, "--end", "tb.turn"), 16) == turn, name
    name = design.draw.choice(list(tests))
    tine.check("wave", run, "--task", name, "-o", tmp_path / "w.vcd")
    assert read_wave(tmp_path / "w.vcd")["tb.turn"][-1][1] == turn, name
    assert f" to {turn:#010x}\n" in tine.check("blame", run, "--task", name, "--end", "tb.turn"), name

    for name in ("way0", name if name != "way7" else "way3"):
        assert why(tine, run, name)["signals"][0]["name"] == f"tb.dut.{design.bug}", name
    night("check")
    run = night("check", has_strict_check=True)
    for name in ("way0", "way7"):
        assert why(tine, run, name)["signals"] == [], name
