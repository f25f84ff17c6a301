"""After a shared boot, a seed is judged by what it was computed from, at every level of optimisation."""

import pytest

from harness.listed import by_name, write_list
from harness.verilated import verilate_text

SEEDS = [1, 2, 1000003]

# Each makes `out` from the test's seed, from constants, or from `boots`, which the boot had.
OWN = {
    "sum": "srand(own + 1), out = rand();",
    "local": "unsigned s = own * 31; for (int i = 0; i < 3; ++i) s ^= s << 5; out = std::mt19937(s)();",
    "parameter": "out = Pattern(own ^ 0xdead);",
    "member": "Config config; config.seed = own + 77; out = Driver(config).engine();",
    "getter": "Config config; config.seed = own; out = Pattern(config.For(77));",
    "global": "shared.seed = own + 77; out = Driver(shared).engine();",
    "reference": "out = (*std::make_unique<std::mt19937>(own + 77))();",
    "capture": "unsigned s = own + 77; out = [&] { return std::mt19937_64(s)(); }();",
    "hash": "out = std::mt19937_64(Hash(own) + 5)();",
    "mixed": "out = std::mt19937(boots * 100 + own)();",
    "earlier": "const int first = rand(), second = rand(); out = std::mt19937(first % 100000)() + second % 1;",
    "engine": "std::mt19937 master(own); std::mt19937 next(master()); out = next();",
    "distribution": "std::mt19937 master(own); out = Pattern(std::uniform_int_distribution<int>()(master));",
    "sequence": "std::seed_seq sequence{own + 77, 5U}; out = std::mt19937(sequence)();",
    "choice": "std::string alive(99, 'a'); srand48(alive.empty() ? Pattern(3) : own + 77); out = lrand48();",
    "child": "out = tine::fork([&] { return Pattern(own + 77); }, {.keep = tine::only()}).join();",
}
CONSTANT = {
    "local": "unsigned s = 42; srand(s), out = rand();",
    "parameter": "out = Pattern(42);",
    "member": "Config config; out = Driver(config).engine();",
    "booted": "out = Driver(booted).engine();",
    "getter": "out = Pattern(booted.For(77));",
    "global": "out = Pattern(variable);",
    "loop": "for (unsigned i = 0; i < 3; ++i) out += std::minstd_rand(Hash(i))();",
    "table": "static const unsigned kTable[] = {5, 6}; for (int i = 0; i < 2; ++i) out += Pattern(kTable[i]);",
    "sequence": "std::seed_seq sequence{4, 5, 6}; out = std::mt19937(sequence)();",
}
BOOTS = {
    "sum": "srand(boots + 77), out = rand();",
    "parameter": "Pattern(42), out = Pattern(boots * 77);",
    "member": "Config config; config.seed = boots + 77; out = Driver(config).engine();",
    "reference": "out = (*std::make_unique<std::mt19937>(boots + 77))();",
    "getter": "Config config; config.seed = boots; out = Pattern(config.For(77));",
    "overwritten": "unsigned s = own + 77; s = boots + 77; out = std::mt19937(s)();",
    "unseen": "Config config; config.seed = 9; Copy(&config.seed, &boots); out = Driver(config).engine();",
    "hash": "out = std::mt19937_64(Hash(boots))();",
    "sequence": "std::seed_seq sequence{boots + 77, 5U}; out = std::mt19937(sequence)();",
    "engine": "std::mt19937 master(own); master.seed(boots); out = Pattern(master());",
    "child": "out = tine::fork([&] { return Pattern(boots + 77); }, {.keep = tine::only()}).join();",
}
NOT_FOLLOWED = {"array": "std::vector<unsigned> seeds = {own + 77}; out = Pattern(seeds[0]);"}
KINDS = {"own": OWN, "constant": CONSTANT, "boots": BOOTS, "lost": NOT_FOLLOWED}
CASES = {f"{kind}_{name}": code for kind, cases in KINDS.items() for name, code in cases.items()}

SOURCE = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstring>
#include <memory>
#include <random>
#if __has_include("Vtb.h")
#include "Vtb.h"
#define BOOT Verilated::commandArgs(argc, argv); Vtb top; top.eval(); const unsigned boots = top.contextp()->randSeed();
#else
#define BOOT const unsigned boots = rand();
#endif
struct Config { int other = 0; unsigned seed = 42; unsigned For(int id) const { return seed + id; } };
struct Driver { explicit Driver(const Config& config) : engine(config.seed) {} std::mt19937 engine; };
Config shared;
unsigned variable = 42;
int Pattern(unsigned seed) { return srand(seed), rand(); }
unsigned long Hash(unsigned long x) { return x *= 0xbf58476d1ce4e5b9, x ^ x >> 31; }
void Copy(unsigned* to, const unsigned* from) { std::memcpy(to, from, sizeof *to); }
int main(int argc, char** argv) {
  BOOT
  Config booted;
  tine_branch();
  const std::string how = argv[2];
  const unsigned own = atoi(argv[3]);
  if (argc > 4) rand();
  unsigned long out = 0;
  CASES
  std::printf("%lu", out);
}""".replace("CASES", "\n".join(f'if (how == "{name}") {{ {code} }}' for name, code in CASES.items()))
DESIGN = "module tb; int drawn; initial begin drawn = $urandom; if (drawn == 0) $display(drawn); end endmodule"


@pytest.fixture
def bench():
    return verilate_text({"tb.sv": DESIGN, "main.cpp": SOURCE}, "-CFLAGS", "-std=c++20")


def run(tine, folder, program, kind, *stray_draw):
    """Maps each case to the reasons and the logs of its seeds."""
    names = [f"{kind}_{name}" for name in KINDS[kind]]
    tests = {name: {"seeds": SEEDS, "args": [name, "{seed}", *stray_draw]} for name in names}
    listed = write_list(folder, tests, args=["+verilator+seed+9"], branch_at="call")
    outcome = tine.run("--slots", 2, "--no-backtrace", "--tests", listed, program)
    ended = by_name(tine, outcome.result["run"])
    return {
        name: (
            {ended[f"{name}-{seed}"]["reason"] or "" for seed in SEEDS},
            {outcome.files[f"{name}-{seed}/stdout.log"] for seed in SEEDS},
        )
        for name in names
    }


def not_accepted(results, different_logs):
    return {name: seen for name, seen in results.items() if seen[0] != {""} or len(seen[1]) != different_logs}


def not_refused(results, words):
    return {name: seen for name, seen in results.items() if not all(words in reason for reason in seen[0])}


def test_a_seed_that_is_computed_from_the_tests_own_counts(tine, tmp_path, bench):
    assert not not_accepted(run(tine, tmp_path, bench, "own"), len(SEEDS))


def test_a_seed_that_is_made_of_constants_is_accepted_and_does_not_count(tine, tmp_path, bench):
    assert not not_accepted(run(tine, tmp_path, bench, "constant", "draw"), 1)
    assert not not_refused(run(tine, tmp_path, bench, "constant"), "ran alike")


def test_a_seed_that_is_computed_from_the_boots_is_refused(tine, tmp_path, bench):
    assert not not_refused(run(tine, tmp_path, bench, "boots", "draw"), "may be the boot's")


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_after_a_boot_that_drew_only_from_rand(tine, tmp_path, compile_program, level):
    program = compile_program(SOURCE, level, "-fverify-intermediate-code")
    assert not not_refused(run(tine, tmp_path, program, "boots", "draw"), "a seed that the boot drew")
    assert not not_accepted(run(tine, tmp_path, program, "own"), len(SEEDS))
    assert not not_accepted(run(tine, tmp_path, program, "lost"), len(SEEDS))
    assert not not_accepted(run(tine, tmp_path, program, "constant", "draw"), 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W192: an origin is not followed through an array")
def test_a_seed_of_the_tests_own_is_accepted_wherever_it_was_kept(tine, tmp_path, bench):
    assert not not_accepted(run(tine, tmp_path, bench, "lost"), len(SEEDS))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W192: an origin is not followed through an array")
def test_the_boots_draw_is_refused_wherever_it_was_kept(tine, tmp_path, compile_program):
    program = compile_program(SOURCE.replace("seeds = {own + 77}", "seeds = {boots + 77}"))
    assert not not_refused(run(tine, tmp_path, program, "lost", "draw"), "refused")
