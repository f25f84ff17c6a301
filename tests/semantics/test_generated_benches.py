"""Generated benches against their plain builds, over the ways to take a seed, to report an error and to end.

Alone, each test has its plain build's verdict. After a shared boot it has that too, or is refused; and a sound one is not refused.
BENCH_SEED chooses other benches.
"""

import os
import random
import subprocess

import pytest

from harness.listed import by_name, write_list
from harness.verilated import verilate

SEED = int(os.environ.get("BENCH_SEED", 1))

# What happens before the branch, and after it; and whether a boot can be shared.
SEEDINGS = [
    ("", "value = $urandom;", True),
    ("", "value = engine_of_verilators_seed();", True),
    ("", 'void\'($value$plusargs("seed=%d", value)); value *= 1103515245;', True),
    ("", 'void\'($value$plusargs("verilator+seed+%d", value)); value *= 1103515245;', True),
    ("value = $urandom;", "", False),
    ("value = $urandom;", 'other = $urandom; $display("gap %0d", other);', False),
    ("value = $urandom;", 'if ($value$plusargs("seed=%d", other)) $display("seed %0d", other);', False),
    ("value = engine_of_verilators_seed();", "", False),
    ('void\'($value$plusargs("seed=%d", value));', "value *= 1103515245;", False),
    ("", 'value = never_reset; other = $urandom; $display("gap %0d", other);', False),
]
PRELUDES = ["", '$write("booting");', '$write("step 3 ");', '$write("  ");', '$timeformat(-9, 0, " cycles", 0);', "silence();"]
COUNTED = ['$error("wrong sum");', "assert (value == 0);", "$stop;", '$fatal(1, "wrong sum");']
PRINTED = ['$display("%%Error: wrong sum");', '$display("UVM_ERROR tb.sv(7) @ %0t: board [SUM] wrong", $time);']
LOGGED = ['$fdisplay(log, "...UVM_FATAL @ 5: wrong sum");', '$fdisplay(log, "MISMATCH");']
ENDINGS = ["$finish;", "leave(0);", "leave(1);"]

# How main takes its arguments, and whether a boot can then be shared.
MAINS = {
    "hands_over": ("context.commandArgs(argc, argv);", True),
    "getopt": ('while (getopt(argc, argv, "v") != -1) {} context.commandArgs(argc - optind, argv + optind);', True),
    "by_position": ("context.commandArgs(argc, argv); salt = std::atoi(argv[1] + 16);", False),
}

HARNESS = """
#include <unistd.h>
#include <random>
#include "Vtb.h"
unsigned salt = 0;
extern "C" int get_salt() { return salt; }
extern "C" int engine_of_verilators_seed() { return std::mt19937(Verilated::randSeed())(); }
extern "C" void silence() { std::freopen("/dev/null", "w", stdout); }
extern "C" void leave(int at_once) { std::fflush(nullptr), at_once ? _exit(0) : std::exit(0); }
int main(int argc, char** argv) {
  VerilatedContext context;
  %s
  context.fatalOnError(false);
  Vtb model(&context);
  for (; !context.gotFinish(); context.timeInc(1)) model.clk = !model.clk, model.eval();
}
"""
DESIGN = """
module tb(input clk);
  import "DPI-C" function int get_salt();
  import "DPI-C" function int engine_of_verilators_seed();
  import "DPI-C" function void silence();
  import "DPI-C" function void leave(int at_once);
  int bench, log, truth, cycle = 0, value, other;
  logic [31:0] never_reset;
  initial begin
    void'($value$plusargs("bench=%%d", bench));
    log = $fopen("sim.log", "w");
    truth = $fopen("truth", "w");
  end
  always @(posedge clk) begin
    cycle <= cycle + 1;
    if (cycle == 99) never_reset <= 0;
    %s
  end
endmodule
"""
BENCH = """
    if (bench == {number} && cycle == 2) begin {early} end
    if (bench == {number} && cycle == 20) begin
      {late}
      value ^= get_salt();
      $fdisplay(truth, "%0d %0d", value, value[9:8] == 0);
      {prelude}
      if (value[9:8] == 0) begin {report} end
    end
    if (bench == {number} && cycle == 30) {ending}
"""


def draw_bench(number, early, late, dice):
    prelude = dice.choice(PRELUDES)
    report = dice.choice(COUNTED + LOGGED + PRINTED * (prelude != "silence();"))
    return BENCH.format(number=number, early=early, late=late, prelude=prelude, report=report, ending=dice.choice(ENDINGS))


@pytest.mark.parametrize("main", MAINS)
def test_no_test_that_fails_plainly_passes_and_no_sound_one_is_refused(main, tine, tmp_path):
    dice = random.Random(f"{main} {SEED}")
    seedings = SEEDINGS * 2
    benches = [draw_bench(number, early, late, dice) for number, (early, late, _) in enumerate(seedings)]
    sources = [tmp_path / "tb.sv", tmp_path / "harness.cpp"]
    sources[0].write_text(DESIGN % "".join(benches))
    sources[1].write_text(HARNESS % MAINS[main][0])
    program, plain = verilate(sources, "--cc", "--assert"), verilate(sources, "--cc", "--assert", compiler="clang++-19")

    seen = set()
    for number, (bench, (_, _, is_sound)) in enumerate(zip(benches, seedings)):
        args = ["+verilator+seed+{seed}", "-v", f"+bench={number}", f"+verilator+error+limit+{dice.choice([1, 9])}"]
        args += ["+verilator+rand+reset+2"] * ("never_reset" in bench)
        if '"seed=' in bench:
            args.append("+seed={seed}")
            is_sound = is_sound and main != "getopt"  # That has looked at every argument.
        truths = {}
        for seed in dice.sample(range(1, 1 << 31), 8):
            subprocess.run([plain, *(word.format(seed=seed) for word in args)], cwd=tmp_path, check=True, stdout=subprocess.DEVNULL)
            truths[seed] = (tmp_path / "truth").read_bytes()
        for top in [{}, {"branch_at": 20}]:
            tests = write_list(tmp_path, {"t": {"seeds": list(truths)}}, args=args, logs=["sim.log"], fail="MISMATCH", **top)
            outcome = tine.run("--slots", 2, "--no-backtrace", "--tests", tests, program)
            for name, test in by_name(tine, outcome.result["run"]).items():
                story = f"BENCH_SEED={SEED}: {test}, with {top} and {args}, of {bench}"
                if top and not (is_sound and MAINS[main][1]):
                    assert test["verdict"] == "failed" and test["reason"].startswith("refused: "), story
                    continue
                assert outcome.files[f"{name}/truth"] == truths[test["seed"]], story
                assert test["verdict"] == ("failed" if truths[test["seed"]].endswith(b" 1\n") else "passed"), story
                seen.add(test["verdict"])
    assert seen == {"passed", "failed"}
