"""Logic sleeps through nothing: no select that hangs over, no write past a member, and nothing that a fork does.

TINE_SKIPPING_SEEDS=FIRST:END tries other designs.
"""

import os
import random
from pathlib import Path

import pytest
from overhanging_chips import costly, overhanging_chip
from skipping_builds import PLAIN, VERILATORS, Model, call

from harness.build import shared_folder

HERE = Path(__file__).parent
SEEDS = range(*map(int, os.environ.get("TINE_SKIPPING_SEEDS", "0:2").split(":")))
NEVER = 10**9


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("verilator", VERILATORS)
def test_selects_that_hang_over_agree_with_the_plain_build_in_every_signal(tine, tmp_path, verilator, seed):
    model = Model(verilator, tmp_path, overhanging_chip(seed, writes=seed % 2 == 1, structs=verilator != "verilator"))
    bench = HERE / "overhanging_bench.cpp"
    plain = model.link("plain", model.compile("model.cpp", "plain.o", compiler=PLAIN), model.compile(bench, "own.o", compiler=PLAIN),
                       compiler=PLAIN)
    model.compile(bench, "bench.o")
    for audit in (NEVER, 1):
        flags = ["-O1", "-fno-tine-marks", "-ftine-skip", f"-ftine-skip-audit={audit}"]
        program = model.link("skipping", model.compile("model.cpp", "model.o", *flags), "bench.o")
        for stimulus in range(3):
            outcome, expected = tine.run(program, "--", stimulus), call(plain, stimulus, cwd=tmp_path).stdout.splitlines()
            assert outcome.code == 0 and len(expected) == 5000, outcome
            assert next((pair for pair in zip(outcome.stdout.splitlines(), expected, strict=True) if pair[0] != pair[1]), None) is None


MEDDLED = f"""
module multiplier(input clk, input [31:0] a, output logic [63:0] product); /*verilator no_inline_module*/
  always @(posedge clk) product <= 64'({costly("a")});
endmodule
module tb(input clk, input en, input [31:0] a, output [63:0] product, output logic [31:0] seen, other);
  logic [31:0] first, setting, words [4];
  multiplier unit(clk, a, product);
  always @(posedge en) begin first <= first + a; setting <= setting + 1; words[a[1:0]] <= a; end
  always @(negedge clk) other <= first + words[a[1:0]];
  always @(posedge clk) seen <= setting == 2 ? 14 : {costly("setting")};
endmodule"""


def both(verilator, stray=0):
    """With skipping, whose audit comes too late to hide anything, and without."""
    bench = HERE / "meddling_bench.cpp"
    with shared_folder("meddled", verilator, MEDDLED, bench.read_text()) as folder:
        model = Model(verilator, folder, MEDDLED)
        for name, flag in (("skipping", "-ftine-skip"), ("ordinary", "-fno-tine-skip")):
            if not (folder / f"{name}.o").exists():
                model.compile("model.cpp", f"{name}.o", "-O1", flag, f"-ftine-skip-audit={NEVER}")
        if not (folder / f"ordinary{stray}").exists():
            model.compile(bench, "bench.o", f"-DSTRAY={stray}")
            for name in ("skipping", "ordinary"):
                model.link(f"{name}{stray}", f"{name}.o", "bench.o")
    return folder / f"skipping{stray}", folder / f"ordinary{stray}"


def agreed(tine, programs, *actions):
    skipping, ordinary = (tine.run(program, "--", *actions) for program in programs)
    assert (skipping.result["status"], skipping.stdout) == (ordinary.result["status"], ordinary.stdout), (actions, skipping)
    return ordinary


@pytest.mark.parametrize("verilator", VERILATORS)
def test_a_parents_idle_logic_conflicts_with_its_child(tine, verilator):
    assert agreed(tine, both(verilator), "wait", "race").result["status"] == "conflict"


@pytest.mark.parametrize("verilator", VERILATORS)
def test_parents_that_fork_in_any_order_give_the_ordinary_text(tine, verilator):
    for seed in range(12):
        actions = random.Random(seed).choices(["wait", "advance", "delete", "delete-deep", "renew", "idle"], k=6)
        assert agreed(tine, both(verilator), *actions).result["status"] == "ok"


OPEN = pytest.mark.xfail(strict=True, reason="W3560: a pointer to an array or a port is trusted to stay within it")


@pytest.mark.parametrize("stray", [1, 2, 3, 4, 5, pytest.param(6, marks=OPEN), pytest.param(7, marks=OPEN)])
def test_a_bench_may_write_one_signal_through_anothers_address(tine, stray):
    assert agreed(tine, both("verilator", stray), "idle", "stray").stdout.endswith(" 14\n")
