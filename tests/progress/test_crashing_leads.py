"""A run under which nodes crash is given up, and the cluster goes on. One whose leads are only killed finishes."""

import os
import re
import signal
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.processes import is_running, wait_until

ENDLESS = "int main() { for (volatile int i;;) i = 0; }"
PRINTS = '#include <cstdio>\nint main() { puts("shown"), fflush(stdout); for (volatile int i;;) i = 0; }'


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as cluster:
        yield cluster.up(1, "--slots", 2, "--memory", "256M")


def await_epoch(cluster, run, epoch):
    wait_until(lambda: re.search(rf"run {run}: leading it in epoch {epoch}\n", cluster.node_logs()), f"epoch {epoch}")


def end_and_restart(cluster, signal_number):
    pid = cluster.node("n0")["pid"]
    os.kill(pid, signal_number)
    wait_until(lambda: not is_running(pid), "the node has ended")
    cluster.restart("n0")


def test_a_run_is_aborted_once_three_of_its_leads_have_crashed(cluster, compile_program):
    run = cluster.submit(compile_program(ENDLESS))
    for epoch, signal_number in enumerate([signal.SIGSEGV, signal.SIGABRT, signal.SIGSEGV], 1):
        await_epoch(cluster, run, epoch)
        end_and_restart(cluster, signal_number)
    result = cluster.wait(run, timeout_s=30).result
    assert result["status"] == "aborted" and "keeps ending its leads" in result["reason"], result
    assert cluster.run(compile_program("int main() {}")).code == 0
    wait_until(lambda: not Path(cluster.node("n0")["data_dir"], "crashes").exists(), "it will not be counted again")


def test_crashes_that_are_reported_later_cost_nothing_that_was_shown(cluster, compile_program):
    """L340. Each crash that a node has noted is reported when it is back."""
    run = cluster.submit(compile_program(PRINTS))
    shown = wait_until(lambda: cluster("logs", run).stdout, "its text is shown")
    pid, crashes = cluster.node("n0")["pid"], Path(cluster.node("n0")["data_dir"], "crashes")
    os.kill(pid, signal.SIGSEGV)
    wait_until(lambda: not is_running(pid), "the node has ended")
    crashes.write_bytes(crashes.read_bytes() * 5)
    cluster.restart("n0")
    outcome = cluster.wait(run, timeout_s=60)
    assert "keeps ending its leads" in outcome.result["reason"] and outcome.stdout == shown, outcome


def test_leads_that_are_killed_do_not_count_against_a_run(cluster, compile_program):
    run = cluster.submit(compile_program(ENDLESS))
    for epoch in range(1, 5):
        await_epoch(cluster, run, epoch)
        end_and_restart(cluster, signal.SIGKILL)
    await_epoch(cluster, run, 5)
    cluster.check("cancel", run)
    assert cluster.wait(run).result["reason"] == "cancelled"
