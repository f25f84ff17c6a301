"""Rule 21: a run with --verify is acknowledged only after a replay on other nodes has matched it."""

import contextlib
import os
import re
import signal
from pathlib import Path

import pytest

from harness.build import REPO
from harness.memory_faults import flip, sandboxes
from harness.processes import wait_until

SMALL = "--slots", 1, "--memory", "256M"
COMPUTED = b"A VALUE FROM THE WORLD"
# One task computes a value and waits at a gate: a child, or the root before or after its children. No fork comes in
# between, so the value is in no snapshot yet. The sums take a while, in a replay too.
PROGRAM = r"""
#include <cctype>
#include <cstdio>
#include <string>
#include "gate.h"
char computed[22];
int Sum(int rounds) {
  int sum = 0;
  for (int round = 0; round < rounds; ++round) {
    sum = 0;
    for (const volatile char& letter : computed) sum += letter;
  }
  return sum;
}
void Compute() {
  const auto logged = tine::io::read("value", 0, sizeof computed);
  for (std::size_t i = 0; i < sizeof computed; ++i) computed[i] = std::toupper(std::to_integer<int>(logged.at(i)));
}
int sums[8];
int main(int, char** argv) {
  const std::string where = argv[1];
  const int rounds = std::stoi(argv[2]);
  tine::parallel_for(1, [](std::size_t) { std::puts("begun"); });
  if (where == "first") Compute(), WaitAtGate(1);
  tine::parallel_for(8, [&](std::size_t i) {
    if (where == "child" && i == 5) Compute(), WaitAtGate(1);
    sums[i] = Sum(rounds);
  });
  if (where == "last") Compute(), WaitAtGate(1);
  std::printf("%d\n", where == "last" ? Sum(1) : sums[5]);
  return argv[3] != nullptr;
}
"""
RIGHT = f"begun\n{sum(COMPUTED)}\n"
SLOW = 30_000_000
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root may write to a node's memory")


def leads_of(cluster, run, which):
    return re.findall(rf"\[(n\d+)\] \[info\] run {run}: {which} pass", cluster.node_logs())


class Job:
    def __init__(self, cluster, program, *arguments, flags=("--verify",)):
        self.cluster, self.gate = cluster, cluster.new_folder() / "gate"
        self.gate.write_text("0")
        (value := self.gate.with_name("value")).write_bytes(COMPUTED.lower())
        self.running = cluster.start_run(*flags, "--live", f"gate={self.gate}", "--live", f"value={value}", program, "--", *arguments)
        wait_until(lambda: "begun" in self.running.text_so_far(), "the job has begun")

    def open_gate(self):
        with open(self.gate, "r+") as file:
            file.write("1")

    def finish(self):
        self.open_gate()
        return self.running.wait()

    def leads(self, which):
        return leads_of(self.cluster, self.running.run_id(), which)

    def flip_in_a_task(self):
        pids = [node["pid"] for node in self.cluster.nodes()]
        wait_until(lambda: sum(flip(pid, COMPUTED, "rw-[ps]") for node in pids for pid in sandboxes(node)), "a bit has been flipped")


@pytest.fixture
def program(compile_program):
    return compile_program(PROGRAM, "-I", REPO / "tests/faults")


def cpu_ticks(pid):
    """Of the node's sandboxes."""
    ticks = 0
    for sandbox in sandboxes(pid):
        with contextlib.suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{sandbox}/stat").read_text().rpartition(")")[2].split()[11:13]))
    return ticks


@pytest.mark.parametrize("fails", [False, True])
def test_a_verified_run_has_the_answer_of_any_other_and_replays(start_cluster, program, fails):
    cluster = start_cluster(3, *SMALL)
    arguments = "child", 1, *["fail"] * fails
    job = Job(cluster, program, *arguments)
    verified = job.finish()
    assert verified.code == fails and verified.stdout == RIGHT, verified
    assert verified.result["acknowledged"] and verified.result["verified"]
    assert len({*job.leads("first"), *job.leads("second")}) == 2
    again = cluster.run("--input-log", verified.result["run"], program, "--", *arguments)
    assert again.answer == verified.answer and not again.result["verified"]
    assert cluster.run("--verify", "--input-log", verified.result["run"], program, "--", *arguments).answer == verified.answer
    cluster.check("replay", verified.result["run"])


@needs_root
def test_a_flipped_bit_gives_a_wrong_answer_without_it(start_cluster, program):
    """K15, a limit. So the flips below are known to matter."""
    job = Job(start_cluster(1, *SMALL), program, "child", 1, flags=())
    job.flip_in_a_task()
    outcome = job.finish()
    assert outcome.code == 0 and outcome.stdout != RIGHT, outcome


@needs_root
@pytest.mark.parametrize("where, said", [("child", "step 7 (task 0.6) differed"), ("last", "every step matched, but its stdout")])
def test_a_bit_that_flips_in_a_running_task_aborts_the_run(start_cluster, program, where, said):
    cluster = start_cluster(2, *SMALL)  # With one node to a pass, no backup of the task can win.
    job = Job(cluster, program, where, 1)
    job.flip_in_a_task()
    outcome = job.finish()
    assert outcome.code == 4 and "did not match" in outcome.stderr and said in outcome.stderr, outcome
    assert outcome.result["status"] == "aborted" and not outcome.result["verified"] and not outcome.result.get("output_hash")


@needs_root
def test_a_wrong_first_answer_is_found_out_though_the_leads_of_both_passes_die(start_cluster, program):
    cluster = start_cluster(6, *SMALL)
    job = Job(cluster, program, "first", SLOW)
    job.flip_in_a_task()
    job.open_gate()
    (second,) = wait_until(lambda: job.leads("second"), "the second pass has begun")
    cluster.kill(second)
    cluster.kill(job.leads("first")[0])
    outcome = job.running.wait()
    assert outcome.code == 4 and "step 2 (task 0.1) differed" in outcome.stderr, outcome


@needs_root
def test_a_wrong_result_that_outlives_its_lead_is_not_reused(start_cluster, program):
    """The root is sound, so its second lead makes the very fork that the wrong result is of."""
    cluster = start_cluster(2, *SMALL)  # With one node to a pass, no backup of the task can win.
    job = Job(cluster, program, "child", 4 * SLOW)
    job.flip_in_a_task()
    job.open_gate()
    (second,) = wait_until(lambda: job.leads("second"), "the second pass has begun")
    cluster.kill(second)
    cluster.restart(second)
    outcome = job.running.wait()
    assert outcome.code == 4 and "step 7 (task 0.6) differed" in outcome.stderr, outcome
    assert len(job.leads("second")) >= 2


def test_the_passes_keep_to_different_nodes_and_outlast_a_lead_each(start_cluster, program):
    cluster = start_cluster(6, *SMALL)
    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    job = Job(cluster, program, "child", SLOW)
    os.killpg(pids[job.leads("first")[0]], signal.SIGKILL)
    wait_until(lambda: len(job.leads("first")) == 2, "another node leads the first pass")
    first = {node_id for node_id, pid in pids.items() if sandboxes(pid)} | set(job.leads("first"))
    job.open_gate()
    (second,) = wait_until(lambda: job.leads("second"), "the second pass has begun")
    spent = {node_id: cpu_ticks(pids[node_id]) for node_id in first}
    os.killpg(pids[second], signal.SIGKILL)
    outcome = job.running.wait()
    assert outcome.stdout == RIGHT and outcome.result["acknowledged"] and outcome.result["verified"], outcome
    assert len(job.leads("second")) >= 2 and not first & set(job.leads("second"))
    assert all(cpu_ticks(pids[node_id]) <= ticks + 5 for node_id, ticks in spent.items())


def test_a_pass_waits_for_its_own_nodes(start_cluster, compile_program):
    cluster, program = start_cluster(2, *SMALL), compile_program(REPO / "tests/faults/neighbours.cc")
    other = cluster.node("n1")["pid"]
    for _ in range(40):  # Until n0, which runs etcd, has the first pass.
        run = cluster.submit("--verify", program, "--", 200, 4, 1)
        if wait_until(lambda: leads_of(cluster, run, "first"), "it has begun") == ["n0"]:
            break
        cluster.check("cancel", run)
    os.killpg(other, signal.SIGKILL)
    wait_until(lambda: "waits for one of n1, since --verify" in cluster.node_logs(), "it says what it waits for")
    cluster.restart("n1")
    assert cluster.wait(run).result["verified"] and set(leads_of(cluster, run, "second")) == {"n1"}


def test_one_node_refuses_to_verify(tine, start_cluster, compile_program):
    program = compile_program("int main() {}")
    for refused in tine.run("--verify", program), tine("submit", "--verify", program):
        assert refused.code == 2 and "--nodes 2" in refused.stderr, refused
    refused = start_cluster(1, *SMALL).run("--verify", program)
    assert refused.code == 4 and refused.result["status"] == "refused" and "needs a second node" in refused.stderr, refused
    assert tine.run("--verify", "--nodes", 2, *SMALL, program).result["verified"]
