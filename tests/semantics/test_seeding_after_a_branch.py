"""After a boot that drew, a later seed is never changed, and a test whose seeds may have run alike is refused."""

import pytest

from harness.listed import by_name, write_list
from harness.verilated import verilate_text

SOURCE = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <random>
int Pattern(unsigned seed) { return srand(seed), rand(); }
int main(int argc, char** argv) {
  const unsigned boots = BOOT;
  const int pattern = Pattern(42);
  static char first[128], second[128];
  initstate(boots, first, sizeof first), initstate(boots, second, sizeof second);
  tine_branch();
  const std::string how = argv[1];
  const unsigned own = how == "own" ? atoi(argv[2]) : 0;
  unsigned long drawn = 0;
  char state[64];
  if (how == "srand") srand(boots), drawn = rand();
  if (how == "initstate") initstate(boots, state, sizeof state), drawn = random();
  if (how == "srand48") srand48(boots), drawn = lrand48();
  if (how == "engine") drawn = std::mt19937(boots)();
  if (std::seed_seq sequence{boots}; how == "sequence") drawn = std::mt19937_64(sequence)();
  if (how == "child") drawn = tine::fork([] { return tine::fork(rand).join(); }, {.keep = tine::only()}).join();
  if (how == "literal") srand(1), srand48(1), drawn = rand(), lrand48();
  if (unsigned short words[3] = {1, 2, 3}; how == "seed48") seed48(words), drawn = lrand48();
  if (unsigned short words[7] = {1, 2, 3, 4, 5, 6, 7}; how == "lcong48") lcong48(words), drawn = lrand48();
  if (how == "setstate") setstate(first), drawn = random();
  if (how == "restored") setstate(setstate(first)), drawn = random();
  if (how == "chained") srand(rand()), drawn = std::mt19937(rand())();
  if (how == "pattern" && (drawn = rand(), Pattern(42) != pattern)) return 3;
  if (how == "pattern" && (*std::make_unique<std::mt19937>(1))() != std::mt19937(1)()) return 4;
  if (how == "own") srand(own), drawn = rand();
  std::printf("%lu", drawn);
}"""
FIRST_RAND_OF_SEED_1 = b"1804289383"

BENCH = {
    "tb.sv": 'module tb(input clk); always @(posedge clk) $display("%x", $urandom); endmodule',
    "main.cpp": r"""
#include <tine/tine.h>
#include <random>
#include "Vtb.h"
int main(int argc, char** argv) {
  Verilated::commandArgs(argc, argv);
  Vtb top;
  const auto draw = [&] { top.clk = 0, top.eval(), top.clk = 1, top.eval(); };
  const auto has = [](const char* name) { return *Verilated::commandArgsPlusMatch(name) != 0; };
  has("quiet") ? top.eval() : draw();
  const unsigned kept = Verilated::threadContextp()->randSeed();
  static char first[128], second[128];
  initstate(kept, first, sizeof first), initstate(kept, second, sizeof second);
  unsigned short words[7] = {static_cast<unsigned short>(kept), 2, 3, 4, 5, 6, 7};
  tine_branch();
  if (has("setstate")) return setstate(first), random(), draw(), 0;
  if (has("lcong48")) return lcong48(words), lrand48(), draw(), 0;
  if (has("srand")) return srand(kept), rand(), draw(), 0;
  if (has("rand48")) return srand48(kept), lrand48(), draw(), 0;
  if (has("engine")) return std::mt19937{kept}(), draw(), 0;
  if (std::seed_seq sequence{kept}; has("sequence")) return std::mt19937{sequence}(), draw(), 0;
  if (has("child")) return tine::fork([&] { srand(kept); }, {.keep = tine::only()}).join(), draw(), 0;
  if (has("fixed")) return (*std::make_unique<std::mt19937>(42))(), draw(), 0;
  if (has("chained")) return srand(VL_RANDOM_I()), printf("%lu", std::mt19937(rand())()), 0;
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


@pytest.mark.parametrize("how", ["child", "chained", "restored", "pattern"])
def test_each_seed_draws_its_own_number(tine, tmp_path, program, how):
    outcome, logs = run(tine, tmp_path, program, how)
    assert outcome.code == 0 and len(set(logs)) == 3, outcome


def test_the_tests_own_seed_gives_the_numbers_of_a_plain_build(tine, tmp_path, program):
    outcome, logs = run(tine, tmp_path, program, "own", "{seed}")
    assert outcome.code == 0 and logs[0] == FIRST_RAND_OF_SEED_1, outcome


@pytest.mark.parametrize(
    "how", ["literal", "seed48", "lcong48", "setstate", "srand", "initstate", "srand48", "engine", "sequence"]
)
def test_draws_from_a_fixed_state_do_not_count(tine, tmp_path, program, how):
    outcome, logs = run(tine, tmp_path, program, how)
    assert all("ran alike" in reason for reason in reasons(tine, outcome)), outcome
    assert how != "literal" or set(logs) == {FIRST_RAND_OF_SEED_1}


def test_children_that_seed_verilator_differ_from_test_to_test(tine, tmp_path):
    outcome, logs = run(tine, tmp_path, verilate_text(BENCH, "-CFLAGS", "-std=c++20"), "+verilator+seed+9")
    assert len({number for log in logs for number in log.split()[1:]}) == 6, logs
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("boot", ["+draws", "+quiet"])
@pytest.mark.parametrize("how", ["+srand", "+rand48", "+engine", "+sequence", "+child", "+setstate", "+lcong48"])
def test_a_seed_that_may_be_the_boots_is_refused(tine, tmp_path, boot, how):
    outcome, _ = run(tine, tmp_path, verilate_text(BENCH, "-CFLAGS", "-std=c++20"), "+verilator+seed+9", boot, how)
    assert all("may be the boot's" in reason for reason in reasons(tine, outcome)), outcome


def test_a_number_just_drawn_is_a_seed_of_the_tests_own(tine, tmp_path):
    outcome, logs = run(tine, tmp_path, verilate_text(BENCH, "-CFLAGS", "-std=c++20"), "+verilator+seed+9", "+chained")
    assert outcome.code == 0 and len(set(logs)) == 3, outcome


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B390")
def test_a_fixed_seed_in_a_variable_is_accepted_after_verilator_drew(tine, tmp_path):
    outcome, _ = run(tine, tmp_path, verilate_text(BENCH, "-CFLAGS", "-std=c++20"), "+verilator+seed+9", "+fixed")
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("how", ["engine", "sequence"])
def test_branching_makes_tests_no_more_alike_than_lone_runs(tine, tmp_path, compile_program, how):
    """W192, a limit: the program seeds its engine with a number that does not depend on the test's seed."""
    program = compile_program(SOURCE.replace("BOOT", "rand()").replace("tine_branch();", "tine_branch(), rand();"))
    outcome, logs = run(tine, tmp_path, program, how)
    assert outcome.code == 0 and set(logs) == {tine.run("--seed", seed, program, "--", how).stdout.encode() for seed in (1, 2, 3)}, outcome


@pytest.mark.parametrize(
    "key", ['pass = "1804"', 'fail = "bad"', "max_ticks = 1_000_000_000", 'expect = { "stdout.log" = "golden" }']
)
def test_sections_with_different_verdicts_are_different_tests(tine, tmp_path, program, key):
    (tmp_path / "golden").write_bytes(FIRST_RAND_OF_SEED_1)
    sections = f'[[test]]\nname = "a"\n[[test]]\nname = "b"\n{key}\n'
    (tmp_path / "tests.toml").write_text('branch_at = "call"\nseeds = 1\nargs = ["literal"]\n' + sections)
    outcome = tine.run("--no-backtrace", "--tests", tmp_path / "tests.toml", program)
    assert outcome.code == 0, outcome


def test_sections_with_different_patterns_are_different_tests(tine, tmp_path, program):
    sections = "".join(f'[[test]]\nname = "t{text}"\npass = "{text}"\n' for text in ["1804", "9383"])
    (tmp_path / "tests.toml").write_text('branch_at = "call"\nseeds = 1\nargs = ["literal"]\n' + sections)
    outcome = tine.run("--no-backtrace", "--tests", tmp_path / "tests.toml", program)
    assert outcome.code == 0, outcome


def test_seeds_never_share_the_boots_entropy(tine, tmp_path, compile_program):
    sections = "".join(f'[[test]]\nname = "t"\nseeds = [{seed}]\ntimeout = {seed}00\n' for seed in [1, 2])
    (tmp_path / "tests.toml").write_text('branch_at = "call"\nargs = ["engine"]\n' + sections)
    program = compile_program(SOURCE.replace("BOOT", "std::random_device()()"))
    outcome = tine.run("--no-backtrace", "--tests", tmp_path / "tests.toml", program)
    assert all("would share a number" in reason for reason in reasons(tine, outcome)), outcome


def test_a_boot_that_forks_is_refused_by_name(tine, tmp_path, compile_program):
    listed = write_list(tmp_path, {"t": ["srand"]}, branch_at="call")
    outcome = tine.run("--no-backtrace", "--tests", listed, compile_program(SOURCE.replace("BOOT", "tine::fork(rand).join()")))
    assert outcome.code == 1 and "tine::fork was called before branch_at" in outcome.stderr, outcome
