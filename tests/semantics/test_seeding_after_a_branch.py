"""After a boot that drew, whatever a test with several seeds goes on to seed depends on its own, or it is refused."""

import pytest

from harness.listed import by_name, write_list
from harness.verilated import verilate_text

SOURCE = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <random>
int main(int argc, char** argv) {
  const unsigned boots = BOOT;
  tine_branch();
  const std::string how = argv[1];
  const unsigned own = how == "own" ? atoi(argv[2]) : 0;
  unsigned long drawn = 0;
  char state[64];
  if (how == "srand") srand(boots), drawn = rand();
  if (how == "initstate") initstate(boots, state, sizeof state), drawn = random();
  if (how == "srand48") srand48(boots), drawn = lrand48();
  if (how == "engine") rand(), drawn = std::mt19937(boots)();
  if (std::seed_seq sequence{boots}; how == "sequence") rand(), drawn = std::mt19937_64(sequence)();
  if (how == "child") drawn = tine::fork([] { return tine::fork(rand).join(); }, {.keep = tine::only()}).join();
  if (how == "literal") srand(1), srand48(1), drawn = rand(), lrand48();
  if (unsigned short words[3] = {1, 2, 3}; how == "seed48") seed48(words), drawn = lrand48();
  if (how == "own") srand(own), drawn = rand();
  std::printf("%lu", drawn);
}"""
FIRST_RAND_OF_SEED_1 = b"1804289383"

BENCH = {
    "tb.sv": 'module tb(input clk); always @(posedge clk) $display("%x", $urandom); endmodule',
    "main.cpp": r"""
#include <tine/tine.h>
#include "Vtb.h"
int main(int argc, char** argv) {
  Verilated::commandArgs(argc, argv);
  Vtb top;
  const auto draw = [&] { top.clk = 0, top.eval(), top.clk = 1, top.eval(); };
  draw(), tine_branch();
  tine::parallel_for(2, [&](size_t i) { Verilated::randSeed(1 + i), draw(); }, {.keep = tine::only()});
}""",
}


def run(tine, folder, program, *args):
    listed = write_list(folder, {"t": {"seeds": [1, 2, 3]}}, args=list(args), branch_at="call")
    outcome = tine.run("--slots", 2, "--no-backtrace", "--tests", listed, program)
    return outcome, [outcome.files[f"t-{seed}/stdout.log"] for seed in (1, 2, 3)]


def reasons(tine, outcome):
    return [test["reason"] or "" for test in by_name(tine, outcome.result["run"]).values()]


@pytest.fixture
def program(compile_program):
    return compile_program(SOURCE.replace("BOOT", "rand()"))


@pytest.mark.parametrize("how", ["srand", "initstate", "srand48", "engine", "sequence", "child"])
def test_each_seed_draws_its_own_number(tine, tmp_path, program, how):
    outcome, logs = run(tine, tmp_path, program, how)
    assert outcome.code == 0 and len(set(logs)) == 3, outcome


def test_the_tests_own_seed_gives_the_numbers_of_a_plain_build(tine, tmp_path, program):
    outcome, logs = run(tine, tmp_path, program, "own", "{seed}")
    assert outcome.code == 0 and logs[0] == FIRST_RAND_OF_SEED_1, outcome


@pytest.mark.parametrize("how", ["literal", "seed48"])
def test_draws_from_a_fixed_state_do_not_count(tine, tmp_path, program, how):
    outcome, logs = run(tine, tmp_path, program, how)
    assert all("ran alike" in reason for reason in reasons(tine, outcome)), outcome
    assert how != "literal" or set(logs) == {FIRST_RAND_OF_SEED_1}


def test_children_that_seed_verilator_differ_from_test_to_test(tine, tmp_path):
    outcome, logs = run(tine, tmp_path, verilate_text(BENCH, "-CFLAGS", "-std=c++20"), "+verilator+seed+9")
    assert len({number for log in logs for number in log.split()[1:]}) == 6, logs
    assert outcome.code == 0, outcome


def test_seeds_never_share_the_boots_entropy(tine, tmp_path, compile_program):
    sections = "".join(f'[[test]]\nname = "t"\nseeds = {some}\n' for some in [[1], [2]])
    (tmp_path / "tests.toml").write_text('branch_at = "call"\nargs = ["engine"]\n' + sections)
    program = compile_program(SOURCE.replace("BOOT", "std::random_device()()"))
    outcome = tine.run("--no-backtrace", "--tests", tmp_path / "tests.toml", program)
    assert all("would share a number" in reason for reason in reasons(tine, outcome)), outcome


def test_a_boot_that_forks_is_refused_by_name(tine, tmp_path, compile_program):
    listed = write_list(tmp_path, {"t": ["srand"]}, branch_at="call")
    outcome = tine.run("--no-backtrace", "--tests", listed, compile_program(SOURCE.replace("BOOT", "tine::fork(rand).join()")))
    assert outcome.code == 1 and "tine::fork was called before branch_at" in outcome.stderr, outcome
