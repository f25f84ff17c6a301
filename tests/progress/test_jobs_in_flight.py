"""A job that is in flight when a node fails gives the answer that it gives on one node."""

import base64
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import examples
from harness.build import BUILD, REPO, TINE, compile_program
from harness.command import Tine
from harness.etcd import SiteEtcd, key_of
from harness.etcd_proxy import HidingProxy
from harness.grown import Growing
from harness.processes import descendants, wait_until

NODES = 5
PRINTS_THE_TIME_AND_SPINS = r"""
#include <tine/tine.h>
#include <cstdio>
int main() {
  std::printf("%ld\n", tine::io::now().time_since_epoch().count());
  tine::fork([] {}).join();
  for (volatile bool spins = true; spins;) continue;
}
"""
LOGS_AND_WAITS = r"""
#include <cstdio>
#include "gate.h"
int main() {
  const long time = tine::io::now().time_since_epoch().count();
  tine::parallel_for(1, [&](std::size_t) { std::printf("%ld\n", time); });
  std::fflush(stdout);
  WaitAtGate(1);
  std::printf("%ld\n", time);
}
"""


class GatedJob:
    """A run of a program in faults/, which goes no further than its gate allows."""

    def __init__(self, tine, open_to, program="gated_rounds"):
        folder = tine.new_folder()
        self._gate = folder / "gate"
        self._gate.write_text(str(open_to))
        (folder / "salt").write_bytes(bytes(range(256)))
        self._program = compile_program(REPO / f"tests/faults/{program}.cc")
        self._tine = tine
        self.running = tine.start_run(
            "--seed", 1, "--live", f"gate={self._gate}", "--live", f"salt={folder / 'salt'}", self._program
        )
        self.run = wait_until(self.running.run_id, "the run is accepted")

    def open_to(self, round_number):
        with open(self._gate, "r+") as gate:
            gate.write(str(round_number))

    def rerun(self):
        return self._tine.run("--input-log", self.run, self._program)


def sandbox_ticks(pid):
    """The processor time of all the sandboxes that a node has had, ended ones included."""

    def times(process):
        try:
            name, _, rest = Path(f"/proc/{process}/stat").read_text().rpartition(")")
        except OSError:
            return 0, 0
        fields = rest.split()
        return 0 if name.endswith("(etcd") else int(fields[11]), int(fields[13])

    return times(pid)[1] + sum(sum(times(child)) for child in descendants(pid))


def wait_until_all_are_working(cluster):
    before = {node["pid"]: sandbox_ticks(node["pid"]) for node in cluster.nodes()}
    wait_until(lambda: all(sandbox_ticks(pid) > ticks + 2 for pid, ticks in before.items()), "every node has a task")


def hold_in_second_round(cluster):
    """Returns a job of which every node has first-round data, and a second-round task in flight."""
    job = GatedJob(cluster, open_to=0)
    wait_until_all_are_working(cluster)
    job.open_to(1)
    wait_until(lambda: "round 2" in job.running.text_so_far(), "the first round is over")
    wait_until_all_are_working(cluster)
    return job


def others(cluster, node_id):
    return [node for node in cluster.nodes() if node["id"] != node_id]


@pytest.fixture(scope="module")
def one_node_answer(tmp_path_factory):
    with Tine(tmp_path_factory.mktemp("one-node")) as tine:
        outcome = GatedJob(tine, open_to=3).running.wait()
    assert "merged 64 of 64" in outcome.stdout, outcome
    return outcome.answer


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(NODES, "--slots", 1)


def finish(job, one_node_answer):
    job.open_to(3)
    outcome = job.running.wait()
    assert outcome.answer == one_node_answer and outcome.result["acknowledged"], outcome
    return outcome


def kill(cluster, node_id):
    cluster.kill(node_id)


def pause(cluster, node_id):
    os.killpg(cluster.node(node_id)["pid"], signal.SIGSTOP)


def restart_empty(cluster, node_id):
    cluster.destroy(node_id)
    cluster.restart(node_id)


@pytest.mark.parametrize("fault", [kill, pause, restart_empty])
def test_a_lost_workers_tasks_and_data_are_made_again(cluster, one_node_answer, fault):
    job = hold_in_second_round(cluster)
    fault(cluster, others(cluster, cluster.lead_of(job.run))[0]["id"])
    finish(job, one_node_answer)


@pytest.mark.parametrize("fault", [kill, pause, restart_empty])
def test_a_lost_lead_is_replaced_and_the_input_log_is_whole(cluster, one_node_answer, fault):
    job = hold_in_second_round(cluster)
    fault(cluster, cluster.lead_of(job.run))
    finish(job, one_node_answer)
    assert job.rerun().answer == one_node_answer


@pytest.fixture(scope="module")
def one_node_sums(tmp_path_factory):
    with Tine(tmp_path_factory.mktemp("one-node")) as tine:
        outcome = GatedJob(tine, open_to=3, program="gated_bundles").running.wait()
    assert "\n0 wrong" in outcome.stdout, outcome
    return outcome.answer


@pytest.mark.parametrize("fault, on_lead", [(kill, False), (pause, False), (restart_empty, False), (kill, True)])
def test_contributions_on_a_lost_node_count_exactly_once(cluster, one_node_sums, fault, on_lead):
    job = GatedJob(cluster, open_to=0, program="gated_bundles")
    wait_until_all_are_working(cluster)
    job.open_to(1)
    wait_until(lambda: "all have been started" in job.running.text_so_far(), "every node has contributions")
    lead = cluster.lead_of(job.run)
    fault(cluster, lead if on_lead else others(cluster, lead)[0]["id"])
    finish(job, one_node_sums)


def test_a_new_lead_does_not_redo_what_the_survivors_had_finished(cluster, one_node_answer):
    job = GatedJob(cluster, open_to=0)
    wait_until_all_are_working(cluster)
    lead = cluster.node(cluster.lead_of(job.run))
    survivors = others(cluster, lead["id"])

    def ticks():
        return sandbox_ticks(lead["pid"]), sum(sandbox_ticks(node["pid"]) for node in survivors)

    at_start = ticks()
    job.open_to(2)
    wait_until(lambda: "all but done" in job.running.text_so_far(), "both rounds are over")
    at_kill = ticks()
    cluster.kill(lead["id"])
    finish(job, one_node_answer)
    # The lead's share of the work died with it. Starting afresh, the survivors would do all of their own again too.
    # That share includes its wait at the gate, which is in the input log and so is repeated turn for turn.
    lost, kept = at_kill[0], at_kill[1] - at_start[1]
    assert ticks()[1] - at_kill[1] < lost + kept / 2


def test_the_lead_and_a_worker_are_destroyed_at_once(cluster, one_node_answer):
    job = hold_in_second_round(cluster)
    lead = cluster.lead_of(job.run)
    for node_id in (lead, others(cluster, lead)[0]["id"]):
        cluster.destroy(node_id)
    finish(job, one_node_answer)


def test_a_lead_that_wakes_after_it_was_replaced_changes_nothing(cluster, one_node_answer):
    job = hold_in_second_round(cluster)
    first = cluster.node(cluster.lead_of(job.run))
    os.killpg(first["pid"], signal.SIGSTOP)
    wait_until(lambda: cluster.lead_of(job.run) != first["id"], "another node leads")
    os.killpg(first["pid"], signal.SIGCONT)
    finish(job, one_node_answer)
    assert cluster.wait(job.run).answer == one_node_answer


def test_a_job_in_flight_resumes_after_down_and_up(cluster, one_node_answer):
    job = hold_in_second_round(cluster)
    cluster.down()
    cluster.up(NODES)
    finish(job, one_node_answer)


def test_the_regression_outlasts_its_client_and_its_lead(cluster, tine):
    arguments = ["--seed", 1, examples.EXAMPLES / "regression", "--", "--tests", 600, "--length", 20, "--rounds", 4]
    client = cluster.start_run(*arguments)
    wait_until(lambda: "booted" in client.text_so_far(), "the job has started")
    run = client.run_id()
    lead = cluster.node(cluster.lead_of(run))
    os.killpg(lead["pid"], signal.SIGKILL)
    client.kill()
    assert "round 4" not in client.text_so_far()
    outcome = cluster.wait(run)
    assert outcome.answer == tine.run(*arguments).answer and outcome.result["acknowledged"], outcome


def test_on_a_crowded_host_a_silent_lead_is_left_until_its_lease_runs_out(start_cluster, compile_program):
    cluster = start_cluster(65, "--slots", 1, "--memory", "128M")
    client = cluster.start_run(compile_program(REPO / "bench/stall/steady.cc"))
    wait_until(client.text_so_far, "a round has ended")
    os.killpg(cluster.node(cluster.lead_of(client.run_id()))["pid"], signal.SIGSTOP)
    wait_until(lambda: "leading it in epoch 2" in cluster.node_logs(), "it has a new lead")
    assert "which does not answer" not in cluster.node_logs()


def test_a_job_outlasts_stopping_the_drained_replicas_of_its_log_and_losing_its_lead(start_cluster, compile_program):
    cluster = start_cluster(8, "--slots", 1)
    (gate := cluster.new_folder() / "gate").write_text("0")
    running = cluster.start_run("--live", f"gate={gate}", compile_program(LOGS_AND_WAITS, "-I", REPO / "tests/faults"))
    run = wait_until(running.run_id, "the run is accepted")

    def replicas():
        return {log.parents[2].name for log in cluster.dir.glob(f"nodes/*/data/input-logs/{run}-*")}

    wait_until(lambda: running.text_so_far() and len(replicas()) >= 3, "the log is on three nodes")
    lead = cluster.lead_of(run)
    drained = sorted(replicas() - {lead})
    cluster.check("cluster", "drain", "--node", ",".join(drained))
    for node_id in (*drained, lead):
        cluster.destroy(node_id)
    with open(gate, "r+") as file:
        file.write("1")
    outcome = running.wait()
    assert outcome.result["status"] == "ok" and outcome.result["acknowledged"], outcome
    first, second = outcome.stdout.split()
    assert first == second


def test_a_job_that_began_on_one_node_outlasts_that_node_once_the_cluster_has_grown(start_cluster, compile_program):
    growing = Growing(start_cluster, 1, 4, "--slots", 1)
    cluster = growing.cluster
    (gate := cluster.new_folder() / "gate").write_text("0")
    running = cluster.start_run("--live", f"gate={gate}", compile_program(LOGS_AND_WAITS, "-I", REPO / "tests/faults"))
    wait_until(running.text_so_far, "the time is in the log")
    (first_copy,) = cluster.dir.glob(f"nodes/n0/data/input-logs/{running.run_id()}-*")
    growing.grow()
    wait_until(lambda: not first_copy.exists(), "etcd names a later generation of the log")
    restart_empty(cluster, "n0")  # The client, which began before the cluster grew, knows no other node.
    with open(gate, "r+") as file:
        file.write("1")
    outcome = running.wait()
    assert outcome.result["status"] == "ok" and outcome.result["acknowledged"], outcome
    first, second = outcome.stdout.split()
    assert first == second


def test_a_run_is_aborted_if_its_spoilt_log_could_not_repeat_the_text_that_was_shown(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1)
    (gate := cluster.new_folder() / "gate").write_text("0")
    running = cluster.start_run("--live", f"gate={gate}", compile_program(LOGS_AND_WAITS, "-I", REPO / "tests/faults"))
    shown = wait_until(running.text_so_far, "the time is in the log")
    run = running.run_id()
    cluster.down()
    for copy in cluster.dir.glob(f"nodes/*/data/input-logs/{run}-*"):
        copy.write_bytes(b"")
    gate.write_text("1")
    cluster.up(3)
    outcome = running.wait()
    assert outcome.code == 4 and "cut short" in outcome.stderr and outcome.stdout == shown, outcome
    later = cluster.wait(run)
    assert (later.code, later.result["status"], later.stdout) == (4, "aborted", shown), later


def test_logs_never_shows_text_that_the_result_contradicts(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.submit(compile_program(PRINTS_THE_TIME_AND_SPINS))
    wait_until(lambda: cluster("logs", run).stdout, "the time is shown")
    cluster.down()
    for copy in cluster.dir.glob(f"nodes/*/data/input-logs/{run}-*"):
        copy.write_bytes(b"")
    cluster.up(3)
    outcome = cluster.wait(run, timeout_s=60)
    assert outcome.code == 4 and "cut short" in outcome.result["reason"], outcome


def test_logs_says_so_if_etcd_is_too_slow_for_its_text_to_be_shown(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site, HidingProxy(site.urls[0]) as proxy:
        cluster = start_cluster(3, "--slots", 1, "--etcd", proxy.url)
        run = cluster.submit(compile_program(PRINTS_THE_TIME_AND_SPINS))

        def writes_its_entry(request):
            return any(base64.b64decode(key).endswith(key_of(run)) for key in re.findall(rb'"request_put":{"key":"(.*?)"', request))

        def logs_fails():
            proxy.holds_up = writes_its_entry
            outcome = cluster("logs", run)
            proxy.holds_up = lambda request: False
            assert outcome.stdout == "", outcome
            return outcome.code != 0 and outcome

        outcome = wait_until(logs_fails, "there is text to hold back")
        assert outcome.code == 4 and "try again" in outcome.stderr, outcome
        wait_until(lambda: cluster("logs", run).stdout, "the time is shown")
        cluster.down()


def test_logs_outlasts_the_lead_whose_text_it_is_reading(cluster, tmp_path):
    source = r"""
    #include <cstdio>
    #include "gate.h"
    int main() {
      for (int line = 0; line < 800000; ++line) std::printf("line %d of a long simulation's log\n", line);
      std::fflush(stdout);
      tine::fork([] {}).join();
      WaitAtGate(1);
      std::puts("the end");
    }"""
    (tmp_path / "gate").write_text("0")
    running = cluster.start_run("--live", f"gate={tmp_path / 'gate'}", compile_program(source, f"-I{REPO}/tests/faults"))
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: "line 700000 " in cluster("logs", run).stdout, "the text is there")
    earlier = cluster.check("logs", run)
    with subprocess.Popen([TINE, "logs", run], env=cluster.env, stdout=subprocess.PIPE, text=True) as reader:
        start = reader.stdout.read(100)
        cluster.kill(cluster.lead_of(run))
        with open(tmp_path / "gate", "r+") as gate:
            gate.write("1")
        whole = running.wait().stdout
        shown = start + reader.stdout.read()
        is_whole = "line 700000 " in shown and shown.startswith(earlier) and whole.startswith(shown)
    assert reader.returncode == 0 and is_whole and whole.endswith("the end\n")
