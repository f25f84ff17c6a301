"""The rules that compare runs which should differ: what digests and hashes cover, seeds, and input logs."""

import signal

import pytest

from harness.processes import descendants, send_signal, wait_until

# One random draw, which only the place that the argument names ever holds.
DRAWS_INTO = """
#include <tine/tine.h>
#include <atomic>
#include <cstdio>
#include <cstdlib>
volatile uint64_t global;
std::atomic<uint64_t> unmarked;
uint64_t total;
int main(int, char** argv) {
  const std::string_view place = argv[1];
  volatile uint64_t local = 0;
  auto* heap = static_cast<volatile uint64_t*>(calloc(1 << 20, 8));
  auto child = tine::fork([&]() -> uint64_t {
    const uint64_t draw = tine::io::random();
    if (place == "global") global = draw;
    if (place == "local") local = draw;
    if (place == "heap") heap[500000] = draw;
    if (place == "unmarked") unmarked += draw;
    if (place == "reducer") total = draw;
    if (place == "grandchild") tine::fork([=] { global = draw; }).join();
    if (place == "reason") throw std::runtime_error(std::to_string(draw));
    if (place == "stdout") printf("%lu", draw);
    if (place == "stderr") fprintf(stderr, "%lu", draw);
    if (place == "file") tine::output("name", std::as_bytes(std::span(&draw, 1)));
    if (place == "file_name") tine::output(std::to_string(draw), {});
    return place == "result" ? draw : 0;
  }, {.reduce = {tine::sum(total)}});
  if (place == "parent") heap[700000] = tine::io::random();
  if (place == "parent_unmarked") unmarked += tine::io::random();
  try {
    child.join();
  } catch (const tine::TaskFailed&) {
  }
  tine::fork([] {}).join();
  if (place == "exit_code") return 1 + tine::io::random() % 250;
}
"""


def two_runs(tine, compile_program, place):
    return [tine.run("--seed", seed, compile_program(DRAWS_INTO), "--", place).result for seed in (1, 2)]


@pytest.mark.parametrize(
    "place", "global local heap unmarked reducer grandchild reason result parent parent_unmarked".split()
)
def test_a_digest_differs_if_memory_does_but_the_output_hash_does_not(place, tine, compile_program):
    a, b = two_runs(tine, compile_program, place)
    assert a["output_hash"] == b["output_hash"] and a["steps_hash"] != b["steps_hash"]
    for step_a, step_b in zip(tine.steps(a["run"]), tine.steps(b["run"]), strict=True):
        assert step_a["digest"] != step_b["digest"], step_a


@pytest.mark.parametrize("place", ["stdout", "stderr", "file", "file_name", "exit_code"])
def test_the_output_hash_covers(place, tine, compile_program):
    a, b = two_runs(tine, compile_program, place)
    assert a["output_hash"] != b["output_hash"]


def test_the_output_hash_does_not_cover_who_made_the_output(tine, compile_program):
    program = compile_program("""
        #include <tine/tine.h>
        #include <cstdio>
        void Make(size_t i) { puts("line"); tine::output(std::to_string(i), {}); }
        int main(int argc, char**) { argc == 1 ? tine::parallel_for(2, Make) : (Make(1), Make(0)); }""")
    assert tine.run(program).result["output_hash"] == tine.run(program, "--", "serial").result["output_hash"]


PRINTS_DRAWS = """
#include <tine/tine.h>
#include <cstdio>
int main(int argc, char**) {
  if (argc > 1) tine::io::random(), tine::io::now();
  tine::parallel_for(2, [=](size_t) {
    if (argc > 1) tine::io::now(), tine::fork([] { tine::io::random(); }).join();
    for (int draw = 0; draw < 2; ++draw) printf("%lu\\n", tine::io::random());
  });
}
"""


def test_random_depends_only_on_seed_task_and_count(tine, compile_program):
    program = compile_program(PRINTS_DRAWS)
    draws = tine.check("run", "--seed", 1, program).split()
    assert tine.check("run", "--seed", 1, program, "--", "with other calls around").split() == draws
    assert len({*draws, *tine.check("run", "--seed", 2, program).split()}) == 8


def test_the_default_seed_is_fresh_and_is_part_of_the_log(tine, compile_program):
    program = compile_program(PRINTS_DRAWS)
    first = tine.run(program)
    assert tine.run(program).stdout != first.stdout
    assert tine.run("--input-log", first.result["run"], program).answer == first.answer


def test_a_rerun_that_needs_a_missing_entry_is_aborted(tine, compile_program):
    program = compile_program(PRINTS_DRAWS)
    rerun = tine.run("--input-log", tine.run(program).result["run"], program, "--", "reads the clock")
    assert (rerun.code, rerun.result["status"]) == (4, "aborted"), rerun
    assert not rerun.result.get("output_hash") and not rerun.result.get("steps_hash") and not rerun.result["failure"]


def test_a_time_limit_is_never_a_tasks_failure(tine, compile_program):
    program = compile_program("""
        #include <tine/tine.h>
        volatile bool forever = true;
        int main() { tine::fork_each(1, [](size_t) { while (forever) {} }).join_all(); }""")
    outcome = tine.run("--timeout", 1, program)
    assert (outcome.code, outcome.result["status"], outcome.result["failure"]) == (4, "aborted", None), outcome


def test_a_killed_sandbox_costs_only_a_retry(tine, compile_program, tmp_path):
    program = compile_program("""
        #include <tine/tine.h>
        #include <cstdio>
        int main() {
          printf("%lu\\n", tine::io::now().time_since_epoch().count());
          fflush(stdout);
          tine::fork([] { while (tine::io::read("gate", 0, 1).empty()) {} }).join();
        }""")
    (tmp_path / "gate").touch()
    running = tine.start_run("--live", f"gate={tmp_path}/gate", program)
    wait_until(lambda: running.text_so_far() and len(descendants(running.pid)) >= 2, "the child is running")
    printed = running.text_so_far()
    for sandbox in descendants(running.pid):
        send_signal(sandbox, signal.SIGKILL)
    (tmp_path / "gate").write_text("open")
    outcome = running.wait()
    assert (outcome.code, outcome.stdout) == (0, printed), outcome
    assert outcome.result["stats"]["attempts"] > outcome.result["stats"]["tasks"]
    assert tine.run("--input-log", outcome.result["run"], program).answer == outcome.answer
