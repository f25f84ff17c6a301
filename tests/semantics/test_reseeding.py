"""Tests that are forked from one boot of a Verilator bench draw numbers of their own after randSeed.

Benches with classes need Verilator 5.020 or later on the PATH, or in VERILATOR.
"""

import os
import re
import subprocess

import pytest

from harness.build import COMPILER
from harness.open_bugs import BrokenPromise, promise

VERILATOR = os.environ.get("VERILATOR", "verilator")

MAIN = """
#include <sys/wait.h>
#include <unistd.h>
#ifdef __TINE__
#include <tine/tine.h>
#endif
#include "Vtop.h"

int main(int argc, char** argv) {
  VerilatedContext context;
  context.commandArgs(argc, argv);
  Vtop top(&context);
  const auto step = [&] { top.clk = 0, top.eval(), top.clk = 1, top.eval(); };
  const auto test = [&](size_t i) {
    const std::string flag = "+verilator+seed+" + std::to_string(1 + i % 3);
    const char* arguments[] = {flag.c_str()};
    Verilated::commandArgsPlusMatch("by_flag")[0] ? context.commandArgsAdd(1, arguments) : context.randSeed(1 + i % 3);
    step();
  };
  context.randSeed(77);
  if (!Verilated::commandArgsPlusMatch("cold")[0]) step();
#ifdef __TINE__
  tine::parallel_for(4, test, {.keep = tine::only()});
#else
  for (size_t i = 0; i < 4; ++i, wait(nullptr)) {
    if (fflush(stdout), fork() == 0) test(i), fflush(stdout), _exit(0);
  }
#endif
}
"""

PLAIN = """
module top(input clk);
  always @(posedge clk) $display("%h %h %h", $urandom, $random, $urandom_range(1000000));
endmodule
"""

SEEDED = """
module top(input clk);
  integer seed = $urandom, other = $urandom, fixed = $urandom;
  always @(posedge clk) $display("%h %h %h %h", $random(seed), $dist_uniform(other, 0, 1000000), $urandom(fixed), $urandom);
endmodule
"""

CLASSES = """
class Item;
  rand bit [31:0] data;
  randc bit [23:0] cycle;
endclass
module top(input clk);
  Item old = new, young;
  int boot_seed = $urandom;
  always @(posedge clk) begin
    young = new;
    young.srandom(boot_seed);  // As UVM seeds each component, sequence and phase.
    void'(old.randomize());
    void'(young.randomize());
    $display("%h %h %h %h", old.data, old.cycle, young.data, $urandom);
  end
endmodule
"""


def build(folder, model, compiler=COMPILER, name="tine"):
    (folder / "top.sv").write_text(model)
    (folder / "main.cc").write_text(MAIN)
    command = [VERILATOR, "--cc", "--exe", "--build", "-j", "2", "-Wno-fatal", "--Mdir", name, "top.sv", "main.cc"]
    command += ["-CFLAGS", "-std=gnu++20 -w"]
    command += ["-MAKEFLAGS", f"CXX={compiler} LINK={compiler} AR=ar OPT_FAST=-O0 OPT_GLOBAL=-O1"]
    subprocess.run(command, cwd=folder, check=True, stdout=subprocess.DEVNULL, timeout=600)
    return folder / name / "Vtop"


def run_plain(folder, model, *arguments):
    return subprocess.check_output([build(folder, model, "clang++-19", "plain"), *arguments], text=True, timeout=60).splitlines()


def check_each_number_goes_by_the_seed(outcome):
    assert outcome.code == 0, outcome
    _, *tests = [line.split() for line in outcome.stdout.splitlines()]
    assert len(tests) == 4 and tests[3] == tests[0], tests
    assert all(len(set(numbers)) == 3 for numbers in zip(*tests)), tests


def test_a_bench_with_one_generator_draws_what_a_plain_build_does(tine, tmp_path):
    outcome = tine.run(build(tmp_path, PLAIN))
    check_each_number_goes_by_the_seed(outcome)
    assert outcome.stdout.splitlines() == run_plain(tmp_path, PLAIN)


def test_seeds_that_the_bench_drew_at_boot_give_each_test_other_numbers(tine, tmp_path):
    program = build(tmp_path, SEEDED)
    outcome = tine.run(program)
    check_each_number_goes_by_the_seed(outcome)
    assert tine.run(program, "--", "+by_flag").stdout == outcome.stdout
    # The boot, and a simulator that starts after the fork, are as in a plain build.
    assert outcome.stdout.splitlines()[0] == run_plain(tmp_path, SEEDED)[0]
    assert tine.run(program, "--", "+cold").stdout.splitlines() == run_plain(tmp_path, SEEDED, "+cold")


def test_objects_that_were_made_or_seeded_at_boot_give_each_test_other_numbers(tine, tmp_path):
    if re.search(r"\d\.\d+", subprocess.check_output([VERILATOR, "--version"], text=True))[0] < "5.020":
        pytest.skip("this Verilator's objects have no generators")
    check_each_number_goes_by_the_seed(tine.run(build(tmp_path, CLASSES)))


def test_a_verilator_library_that_tine_did_not_compile_fails_the_child_by_name(tine, tmp_path):
    build(tmp_path, SEEDED, "clang++-19", "plain")
    objects = [file for file in (tmp_path / "plain").glob("*.o") if file.name.startswith("verilated")]
    root = subprocess.check_output([VERILATOR, "--getenv", "VERILATOR_ROOT"], text=True).strip()
    command = [COMPILER, "-w", "-Iplain", f"-I{root}/include", "main.cc", "plain/Vtop__ALL.a", *objects, "-latomic", "-o", "mixed"]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=600)
    outcome = tine.run(tmp_path / "mixed")
    assert outcome.code == 1 and "build verilated.cpp again, with CXX=tine-c++" in outcome.result["failure"]["reason"], outcome


CHECKER = """
module top(input clk);
  integer seed /*verilator public_flat*/ = 5, again /*verilator public_flat*/ = 5, sent;
  bit has_sent = 0;
  always @(posedge clk) begin
    if (has_sent) $display("%0d", $random(again) == sent);
    else sent = $random(seed);
    has_sent = 1;
  end
endmodule
"""


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="NPD1: an explicit seed's numbers are mixed with the test's seed too")
def test_a_checker_can_make_the_boots_numbers_again(tine, tmp_path):
    if run_plain(tmp_path, CHECKER) != ["1"] * 4:
        pytest.fail("the plain build's checker fails")
    matches = tine.run(build(tmp_path, CHECKER)).stdout.split()
    promise(matches != ["0"] * 4, matches)
    assert matches == ["1"] * 4
