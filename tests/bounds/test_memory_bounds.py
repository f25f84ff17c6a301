"""--memory bounds what lies outside tasks too: evicted text, reports, pipes, given logs and the steps of a replay."""

import json
import os
import subprocess
from xml.etree import ElementTree

import pytest

from harness.processes import memory_bytes, sampling

BUDGET_MIB = 64

PRINTS = """
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int argc, char** argv) {
  if (argc == 1) return 0;
  tine::parallel_for(atoi(argv[1]), [&](size_t i) {
    for (long line = 0; line < atol(argv[2]); ++line) printf("%990lx%9zu\\n", line, i);
  });
}"""

READS_STDIN = """
#include <unistd.h>
int main() {
  static char buffer[1 << 16];
  while (read(0, buffer, sizeof buffer) > 0) continue;
  for (volatile long i = 0; i < 300'000'000;) i = i + 1;
}"""


def within_budget(tine, command, *arguments, **options):
    running = tine.start(command, "--slots", 2, "--memory", f"{BUDGET_MIB}M", *arguments, keep_stdout=False, **options)
    with sampling(lambda: memory_bytes(running.pid)) as samples:
        outcome = running.wait()
    assert max(samples) < 1.25 * (BUDGET_MIB << 20), outcome
    return outcome


def test_text_that_has_been_spilled_leaves_no_holes_in_the_heap(tine, compile_program):
    outcome = tine.run("--slots", 1, "--memory", "128M", compile_program(PRINTS), "--", 1, 300_000, keep_stdout=False)
    assert outcome.code == 0, outcome


def test_a_junit_report_may_be_larger_than_memory(tine, compile_program, tmp_path):
    flags = "--junit", tmp_path / "junit.xml", "--result", tmp_path / "result.json"
    outcome = within_budget(tine, "run", *flags, compile_program(PRINTS), "--", 50, 1000)
    assert outcome.code == 0, outcome
    texts = [case.findtext("system-out") for case in ElementTree.parse(tmp_path / "junit.xml").iter("testcase")]
    assert [(int(text[990:1000]), int(text[-1000:-10], 16), int(text[-10:])) for text in texts] == [(i, 999, i) for i in range(50)]
    assert 27_000_000 < sum(map(len, texts)) < (tmp_path / "junit.xml").stat().st_size < 30_000_000

    # A report of that size would fit beside the run. So it is written again, to a pipe that holds up its writer.
    run = json.loads((tmp_path / "result.json").read_text())["run"]
    reader, writer = os.pipe()
    with open(reader, "rb") as pipe:
        running = tine.start("wait", run, "--junit", f"/dev/fd/{writer}", pass_fds=[writer], keep_stdout=False)
        os.close(writer)
        pieces = [(piece, memory_bytes(running.pid)) for piece in iter(lambda: pipe.read(1 << 20), b"")]
    assert running.wait().code == 0 and b"".join(piece for piece, _ in pieces) == (tmp_path / "junit.xml").read_bytes()
    assert 0 < max(held for _, held in pieces) < sum(map(len, texts)) / 2


def test_a_junit_report_keeps_characters_that_lie_across_chunks(tine, compile_program, tmp_path):
    program = compile_program("""
#include <tine/tine.h>
#include <cstdio>
int main() { tine::fork([] { for (int i = 0; i < 50'000; ++i) fputs("<\\u20ac&\\U0001F600", stdout); }).join(); }""")
    tine.check("run", "--junit", tmp_path / "junit.xml", program)
    assert ElementTree.parse(tmp_path / "junit.xml").findtext(".//system-out") == "<\u20ac&\U0001f600" * 50_000


def test_an_input_from_a_pipe_may_be_larger_than_memory(tine, compile_program, tmp_path):
    (tmp_path / "input").write_bytes(os.urandom((100 << 20) + 5))
    program = compile_program('#include <tine/tine.h>\nint main() { tine::output("a", tine::input("a")); }')
    with subprocess.Popen(["cat", tmp_path / "input"], stdout=subprocess.PIPE) as source:
        pipe = source.stdout.fileno()
        outcome = within_budget(tine, "run", "--input", f"a=/dev/fd/{pipe}", program, pass_fds=[pipe], collect=True)
    assert outcome.code == 0 and outcome.files["a"] == (tmp_path / "input").read_bytes(), outcome


def test_a_replay_does_not_hold_the_steps_that_it_compares(tine, compile_program):
    run = tine.run("--slots", 2, "--memory", "2G", compile_program(PRINTS), "--", 500_000, 0).result["run"]
    for flags in [], ["--task", "0.5"]:
        outcome = within_budget(tine, "replay", run, *flags)
        assert outcome.code == 0 or (outcome.code == 4 and "raise --memory" in outcome.stderr), outcome


def test_a_given_log_is_charged_to_its_run(start_cluster, compile_program):
    cluster, program = start_cluster(1, "--slots", 2, "--memory", "256M"), compile_program(READS_STDIN)
    first = cluster.run(program, stdin=os.urandom(40 << 20))
    assert first.code == 0, first
    node = cluster.node("n0")["pid"]
    with sampling(lambda: memory_bytes(node)) as samples:
        reruns = [cluster.start_run("--input-log", first.result["run"], "--timeout", 60, program) for _ in range(8)]
        outcomes = [rerun.wait() for rerun in reruns]
    assert all(outcome.code == 0 or "memory" in outcome.result["reason"] for outcome in outcomes), outcomes
    assert max(samples) < 1.25 * (256 << 20)
    assert cluster.run("--input-log", first.result["run"], program).answer == first.answer


SMALL_TASKS = """
#include <tine/tine.h>
int main(int argc, char**) {
  std::vector<unsigned long> cells(60'000);
  tine::parallel_for(cells.size(), [&](std::size_t i) {
    unsigned long x = i + 1;
    for (long turn = i == 0 && argc > 1 ? 2'000'000'000 : 20'000; turn > 0; --turn) x = (x ^ (x >> 29)) * 0x9e3779b97f4a7c15 + 1;
    cells[i] = x;
  });
}"""


@pytest.mark.xfail(reason="H670: the lead often passes this bound on a quiet host", strict=False)
def test_small_results_do_not_pile_up_behind_a_late_child(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "128M")
    outcome = cluster.run(compile_program(SMALL_TASKS), "--", "late")
    assert outcome.code == 0, outcome
    assert cluster.node(cluster.lead_of(outcome.result["run"]))["peak_memory_bytes"] < 80 << 20


@pytest.mark.xfail(reason="H28: a lead's connections, and what it has lent, grow with the cluster", strict=False)
@pytest.mark.skipif(
    not os.environ.get("TINE_TEST_THOUSAND_NODES") or os.cpu_count() < 32, reason="it takes the whole of a large host"
)
def test_a_job_that_fits_on_one_small_node_fits_on_a_thousand(start_cluster, compile_program):
    outcome = start_cluster(1000, "--slots", 1, "--memory", "128M").run(compile_program(SMALL_TASKS, "-O0"))
    assert outcome.code == 0, outcome
