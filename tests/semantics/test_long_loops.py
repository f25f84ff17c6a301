"""A timeout reaches into a long counted loop, and a task that overran where nothing counts does not pass (NQA2)."""

import subprocess

import pytest

from harness.build import compile_tool
from harness.listed import by_name, write_list
from harness.open_bugs import BrokenPromise, promise

LOOPS = r"""
#include <cstdio>
#include <cstdlib>
#include <vector>
using Hash = unsigned long;
volatile Hash sink;
template <class Counter, int kStep>
[[gnu::noinline]] Hash Walk(Counter from, Counter to) {
  Hash hash = 1;
  for (Counter i = from; kStep > 0 ? i < to : i > to; i += kStep) hash = hash * 31 + i;
  return hash;
}
[[gnu::noinline]] Hash Sweep(unsigned* begin, unsigned* end) {
  Hash sum = 0;
  for (unsigned* at = begin; at != end; ++at) sum += *at += at - begin;
  return sum;
}
[[gnu::noinline]] Hash Nest(long rows, long columns) {
  Hash hash = 1;
  for (long row = 0; row < rows; ++row)
    for (long column = 0; column < columns; ++column) hash = hash * 31 + (row ^ column);
  return hash;
}
[[gnu::noinline]] Hash LeaveInTheMiddle(long turns) {
  Hash hash = 1;
  for (long i = 0;; ++i) {
    asm volatile(".rept 40; nop; .endr");
    sink = hash, sink = i, hash = hash * 31 + i;
    if (i == turns) return hash;
    sink = hash = hash * 7;
  }
}
int main(int, char** argv) {
  if (*argv[1] == 'n') return sink = Nest(1L << 40, atol(argv[2])), 0;
  if (*argv[1] == 'm') return sink = LeaveInTheMiddle(1L << 40), 0;
  if (*argv[1] == 'd') return sink = Walk<long, -3>(1L << 40, atol(argv[2])), 0;
  srand(1);
  for (const long pieces : {0, 1, 2, 8}) {
    for (const long extra : {0, 1, 2, 3, 8, 9, 16, 17, rand() % 100'000}) {
      const long n = (pieces << 20) + extra;
      std::vector<unsigned> numbers(n, 3);
      printf("%lx %lx ", Walk<int, 1>(-5, n - 5), Walk<unsigned, 1>(~0U - n, ~0U));
      printf("%lx %lx ", Walk<long, -3>(3 * n, 0), Walk<int, 200>(-900'000'000, 200 * n - 900'000'000));
      printf("%lx %lx %lx %lx\n", Sweep(numbers.data(), numbers.data() + n), Nest(2, n), Nest(n, 2), LeaveInTheMiddle(n));
    }
  }
}"""
LEVELS = [("-O2",), ("-O1",), ("-Oz",)]


@pytest.mark.parametrize("flags", LEVELS)
def test_a_loop_in_pieces_gives_what_a_plain_build_gives(tine, compile_program, tmp_path, flags):
    (source := tmp_path / "loops.cc").write_text(LOOPS)
    plain = subprocess.check_output([compile_tool(source), "all"], text=True)
    outcome = tine.run(compile_program(LOOPS, *flags), "--", "all")
    assert (outcome.code, outcome.stdout) == (0, plain), outcome


@pytest.mark.parametrize("flags", LEVELS)
def test_a_timeout_stops_each_kind_of_loop_where_its_replay_does(tine, compile_program, tmp_path, flags):
    tests = {"nest": ["nest", "3"], "middle": ["middle"], "down": ["down", "0"]}
    outcome = tine.run("--tests", write_list(tmp_path, tests, timeout=0.01), compile_program(LOOPS, *flags))
    run = outcome.result["run"]
    assert {test["verdict"] for test in by_name(tine, run).values()} == {"timeout"}
    assert tine("replay", run).code == 0


PREBUILT = r"""
void Spin(unsigned long turns) { for (unsigned long i = 0; i < turns; ++i) asm volatile(""); }
"""


@pytest.fixture
def spinner(compile_program, tmp_path):
    """Spins in prebuilt code, for as many turns as its argument says."""
    subprocess.run(["g++", "-O2", "-xc++", "-c", "-", "-o", tmp_path / "spin.o"], input=PREBUILT, text=True, check=True)
    source = "#include <cstdlib>\nvoid Spin(unsigned long); int main(int, char** argv) { Spin(std::atol(argv[1])); }"
    return compile_program(source, str(tmp_path / "spin.o"))


def test_a_test_that_overran_in_prebuilt_code_alone_does_not_pass(tine, spinner, tmp_path):
    run = tine.run("--tests", write_list(tmp_path, {"t": ["1000000000"]}, timeout=0.01), spinner).result["run"]
    assert by_name(tine, run)["t"]["verdict"] == "timeout"
    assert tine("replay", run).code == 0


def test_only_the_jobs_timeout_ends_an_endless_prebuilt_loop(tine, spinner, tmp_path):
    outcome = tine.run("--timeout", 2, "--tests", write_list(tmp_path, {"t": ["-1"]}, timeout=0.01), spinner)
    assert outcome.code == 4, outcome


def test_a_short_child_that_overran_stops_its_test(tine, spinner, compile_program, tmp_path):
    source = """#include <tine/tine.h>
    void Spin(unsigned long);
    int main() { tine::parallel_for(2, [](int i) { tine::fork([=] { Spin(i * 2'000'000'000UL); }).join(); }); }"""
    program = compile_program(source, str(tmp_path / "spin.o"))
    tests = write_list(tmp_path, {"t": []}, timeout=0.1)
    run = tine.run("--tests", tests, program).result["run"]
    assert by_name(tine, run)["t"]["verdict"] == "timeout"
    assert tine("replay", run).code == 0


OVERRUNS = r"""
#include <tine/tine.h>
#include <cstdio>
void Spin(unsigned long);
void Overrun() {
  for (int i = 0; i < 12; ++i) tine::fork([] { std::puts("began"), Spin(1'500'000'000); }).join();
}
int main(int, char** argv) {
  if (argv[1][0] == 't') Overrun();
  if (argv[1][0] == 's') tine::fork([] { tine::fork([] { Spin(8'000'000'000); }).join(); }).join();
  if (argv[1][0] != 'f' && argv[1][0] != 'b') return 0;
  tine::fork([&] {
    for (volatile int left = argv[1][0] == 'b' ? 20'000 : 0; left > 0;) left = left - 1;
    Overrun();
  }).join();
}
"""


def test_a_loop_of_short_children_that_overrun_is_stopped_early(tine, spinner, compile_program, tmp_path):
    tests = write_list(tmp_path, {name: [name] for name in ("test", "busy", "fresh")}, timeout=0.15)
    outcome = tine.run("--tests", tests, compile_program(OVERRUNS, str(tmp_path / "spin.o")))
    verdicts = by_name(tine, outcome.result["run"])
    assert all("timeout" in test["reason"] for test in verdicts.values()), verdicts
    began = {name: outcome.files[f"{name}/stdout.log"].count(b"began") for name in verdicts}
    assert began == {"test": 1, "busy": 1, "fresh": 8}
    assert tine("replay", outcome.result["run"]).code == 0


def test_a_long_heartbeat_hides_no_overrun(tine, spinner, compile_program, tmp_path):
    program, tests = compile_program(OVERRUNS, str(tmp_path / "spin.o")), write_list(tmp_path, {"t": ["slow"]}, timeout=1)
    run = tine.run("--tests", tests, program, env={"TINE_HEARTBEAT_US": "100000000"}).result["run"]
    assert by_name(tine, run)["t"]["verdict"] == "timeout"


def test_a_timeout_adds_nothing_to_the_record_for_each_empty_child(tine, compile_program, tmp_path):
    program = compile_program("#include <tine/tine.h>\nint main() { tine::parallel_for(1000, [](int) {}); }")

    def size_of_record(**keys):
        run = tine.run("--tests", write_list(tmp_path, {"t": []}, **keys), program).result["run"]
        tine.check("export", run, tmp_path / run)
        return (tmp_path / run).stat().st_size

    assert size_of_record(timeout=100) - size_of_record() < 8000


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H430: a short child logs no stop of its own")
def test_a_short_child_that_overran_is_not_joined_as_a_success(tine, spinner, compile_program, tmp_path):
    program = compile_program(OVERRUNS, str(tmp_path / "spin.o"))
    run = tine.run("--tests", write_list(tmp_path, {"t": ["s"]}, timeout=0.1), program).result["run"]
    assert by_name(tine, run)["t"]["verdict"] == "timeout"
    steps = [step for step in tine.steps(run) if step["task"] == "0.0.0.0"]
    promise(all("failure" in step for step in steps), steps)
