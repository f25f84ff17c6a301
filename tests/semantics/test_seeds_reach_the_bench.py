"""Several seeds pass only if they reach the bench: exactly when they give different stimuli."""

import os
import random
import subprocess

import pytest

from harness.listed import by_name, verdicts, write_list
from harness.verilated import verilate_text

DESIGN = """
module tb(input int way, output int stimulus, output logic [31:0] initial_value);
  int state = 5;
  initial begin
    stimulus = 0;
    if (way == 1) stimulus = $urandom;
    if (way == 2) void'($value$plusargs("seed=%d", stimulus));
    if (way == 3) stimulus = $random(state);
    if (way == 4) initial_value = 1;
  end
endmodule
"""

HARNESS = r"""
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <random>
#include <string>
#include "Vtb.h"
#include "verilated.h"
extern "C" [[gnu::weak]] void tine_branch();

int main(int argc, char** argv) {
  if (tine_branch) tine_branch();
  const std::string way = std::getenv("WAY");
  if (way == "other context") Verilated::commandArgs(argc, argv);
  VerilatedContext context;
  if (way != "other context" && way != "no commandArgs") context.commandArgs(argc, argv);
  if (way == "overridden") context.randSeed(42);
  if (way == "initial value") context.randReset(2);
  if (way == "own flags" && argc > 1 && !std::strcmp(argv[1], "--trace")) return 1;
  Vtb top(&context);
  const bool draws = way == "urandom" || way == "other context" || way == "no commandArgs" || way == "overridden";
  top.way = draws || way == "own flags" ? 1 : way == "plusarg" ? 2 : way == "seeded random" ? 3 : 0;
  top.eval();

  long stimulus = way == "initial value" ? top.initial_value : top.stimulus;
  if (way == "rand") stimulus = std::rand();
  if (way == "drand48") stimulus = lrand48();
  if (way == "literal") std::srand(1), stimulus = std::rand();
  if (way == "engine") stimulus = std::mt19937(1)();
  if (way == "asks Verilator") std::srand(context.randSeed()), stimulus = std::rand();
  if (way == "match") stimulus = std::mt19937(std::hash<std::string>()(context.commandArgsPlusMatch("seed=")))();
  if (way == "variable" && std::getenv("SEED")) stimulus = std::atol(std::getenv("SEED"));
  if (way == "random_device") stimulus = std::random_device()();
  if (way == "device") std::ifstream("/dev/urandom").read(reinterpret_cast<char*>(&stimulus), sizeof stimulus);
  for (int i = 1; way == "loop" && i < argc; ++i) {
    if (!std::strncmp(argv[i], "+seed=", 6)) stimulus = std::atol(argv[i] + 6);
  }
  while (way == "getopt" && getopt(argc, argv, "s:") == 's') stimulus = std::atol(optarg);
  std::printf("%ld\n", stimulus + (way == "plusarg" || way == "variable" || way == "loop" || way == "getopt" ? std::rand() : 0));
}
"""
WAYS = ["urandom", "other context", "no commandArgs", "overridden", "initial value", "own flags", "plusarg", "seeded random"]
WAYS += ["rand", "drand48", "literal", "engine", "asks Verilator", "match", "variable", "random_device", "device", "loop", "getopt"]
ARGUMENTS = ["+verilator+seed+{seed}", "+verilator+seed+9", "+seed={seed}", "+seed=1{seed}", "+seed=8", "+SEED={seed}", "-s{seed}"]
VARIABLES = [{}, {}, {"SEED": "{seed}"}, {"SEED": "8"}, {"SEDE": "{seed}"}]
SEEDS = [7, 99, 12345]
REMEDY = 'none reached the bench; put {seed} in an argument or variable that it reads, as in args = ["+verilator+seed+{seed}"]'


def build(**options):
    return verilate_text({"tb.sv": DESIGN, "harness.cpp": HARNESS}, **options)


def generate(seed):
    draw = random.Random(seed)
    return {
        f"{way} {i}": {"args": draw.sample(ARGUMENTS, draw.randrange(4)), "env": {"WAY": way} | draw.choice(VARIABLES)}
        for way in WAYS
        for i in range(6)
    }


def run_plainly(program, test, seed):
    arguments = [argument.replace("{seed}", str(seed)) for argument in test["args"]]
    env = os.environ | {name: value.replace("{seed}", str(seed)) for name, value in test["env"].items()}
    return subprocess.run([program, *arguments], env=env, capture_output=True, check=True).stdout


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("top", [{}, {"branch_at": "call"}], ids=["alone", "branched"])
def test_seeds_pass_just_when_their_stimuli_differ(tine, tmp_path, seed, top):
    tests = generate(seed)
    ran = tine.run("--tests", write_list(tmp_path, tests, seeds=SEEDS, **top), build())
    told = by_name(tine, ran.result["run"])
    plain = build(compiler="clang++-19")
    wrong, outcomes = [], set()
    for name, test in tests.items():
        # A shared boot seeds what a lone run does not, so there the logs are the only witness.
        logs = [ran.files[f"{name}-{each}/stdout.log"] if top else run_plainly(plain, test, each) for each in SEEDS]
        differ = len(set(logs)) > 1
        said = [told[f"{name}-{each}"]["reason"] for each in SEEDS]
        outcomes.add(differ)
        if not all(reason is None if differ else REMEDY in (reason or "") for reason in said):
            wrong.append(f"{test}: {logs}, {said[0]!r:.60}")
    assert not wrong, "\n".join(wrong)
    assert outcomes == {False, True}


# The body of a main, and whether its seeds pass.
OTHER_BENCHES = {
    "first digit": ("return argv[1][0] == '0';", True),
    "compared": ('return !std::strcmp(argv[1], "0");', True),
    "copied": ('return std::vector<std::string>(argv, argv + argc)[1] == "0";', True),
    "environ": ("for (char** each = environ; *each; ++each) std::puts(*each);", True),
    "child": ('tine::fork([] { std::getenv("SEED"); }, {.keep = tine::only()}).join();', True),
    "grandchild": ("tine::fork([] { tine::fork([] { tine::io::random(); }).join(); }).join();", True),
    "at exit": ('std::atexit([] { std::getenv("SEED"); });', True),
    "only flags": ("return argv[1][0] == '-' || !std::strcmp(argv[1], \"help\");", False),
    "clock": ("std::srand(std::time(nullptr)); return std::rand() < 0;", False),
    "quick exit": ("_exit(0);", False),
    "scratch file": ("return std::tmpfile() == nullptr || mkstemp(std::string(\"/tmp/aXXXXXX\").data()) < 0;", False),
}
HEADERS = "".join(f"#include <{name}>\n" for name in ("tine/tine.h", "unistd.h", "cstdio", "cstdlib", "cstring", "ctime", "vector"))


@pytest.mark.parametrize("name", OTHER_BENCHES)
def test_other_benches_pass_if_they_read_their_seed(tine, compile_program, tmp_path, name):
    body, passes = OTHER_BENCHES[name]
    program = compile_program(f"{HEADERS}int main(int argc, char** argv) {{ {body} }}")
    ran = tine.run("--tests", write_list(tmp_path, {"t": ["{seed}"]}, seeds=3, env={"SEED": "{seed}"}), program)
    assert (ran.code, REMEDY in ran.stderr) == (0 if passes else 1, not passes), ran


def test_the_rule_is_for_several_seeds_whichever_of_them_are_chosen(tine, compile_program, tmp_path):
    tests = {"several": {"seeds": 3}, "one": {"seeds": [7], "args": ["other"]}, "none": {}}
    listed = write_list(tmp_path, tests, args=["{seed}"])
    ran = tine.run("--tests", listed, "--only", "*-2", "--only", "*ne*", compile_program("int main(int n, char**) { return n > 5; }"))
    assert verdicts(tine, ran.result["run"]) == {"several-2": "failed", "one-7": "passed", "none": "passed"}


def test_a_bench_with_no_random_numbers_may_take_verilators_seed(tine, tmp_path):
    listed = write_list(tmp_path, {"t": ["+verilator+seed+{seed}"]}, seeds=2, env={"WAY": "directed"})
    assert tine.run("--tests", listed, build()).code == 0


@pytest.mark.parametrize("body, passes", [("return 0;", True), ("return std::rand() < 0;", False)])
def test_seeds_may_only_repeat_a_program_that_simulates_and_draws_nothing(tine, compile_program, tmp_path, body, passes):
    ran = tine.run("--tests", write_list(tmp_path, {"t": []}, seeds=2), compile_program(f"#include <cstdlib>\nint main() {{ {body} }}"))
    assert ran.code == (0 if passes else 1) and ("only repeat one" if passes else REMEDY) in ran.stderr, ran


def test_copies_of_one_run_are_not_counted_as_different_seeds(tine, compile_program, tmp_path):
    listed = write_list(tmp_path, {"copy": {"seeds": 5}, "alone": []})
    ran = tine.run("--tests", listed, compile_program("int main() { unsigned own = 1; return (own = own * 69069 + 1) == 0; }"))
    assert "6 tests: 6 passed (2 different, and 4 only repeated)" in ran.stderr, ran
    copies = [test for name, test in by_name(tine, ran.result["run"]).items() if name != "alone"]
    assert [(test["seed"], test.get("repeat")) for test in copies] == [(None, None)] + 4 * [(None, True)]


def test_seeds_may_not_repeat_a_model(tine, tmp_path):
    ran = tine.run("--tests", write_list(tmp_path, {"t": []}, seeds=2, env={"WAY": "directed"}), build())
    assert ran.code == 1 and REMEDY in ran.stderr, ran
