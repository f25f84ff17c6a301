"""One holder serves an acknowledged run without etcd, however far down the ranking it is."""

import os
import signal

import pytest

from harness.half_working import HalfWorkingCluster, can_cut
from harness.processes import wait_until
from test_bin import new_job
from one_answer.test_histories import HELLO, SMALL


def test_the_last_holder_serves_a_run_that_was_placed_while_most_nodes_were_down(start_cluster, new_job):
    cluster = start_cluster(48, *SMALL)
    *others, last = cluster.nodes()
    wait_until(lambda: cluster("ls").code == 0, "every node has been heard", timeout_s=90)
    quorum = sum(node["etcd"] for node in others) // 2 + 1
    for node in others[quorum:]:
        os.killpg(node["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.run(HELLO).code == 0, "the few that are left take jobs", timeout_s=90)
    # For one run in 21, the last node is a holder and is not among the 32 best ranked.
    jobs = [cluster.run(*new_job(f"job{i}")) for i in range(72)]
    assert [job.stderr for job in jobs if not (job.result and job.result["acknowledged"])] == []
    kept = [job.result["run"] for job in jobs if last["id"] in job.result["replicas"]]
    assert kept
    for node in others[:quorum]:
        os.killpg(node["pid"], signal.SIGKILL)
    waits = [cluster.start("wait", run) for run in kept]
    assert [outcome.stderr for outcome in (wait.wait(90) for wait in waits) if outcome.code != 0] == []


def test_a_job_is_taken_before_anyone_has_noticed_that_most_nodes_are_dead(start_cluster, new_job):
    job = new_job("job0")
    cluster = start_cluster(48, *SMALL)
    wait_until(lambda: cluster("ls").code == 0, "every node has been heard", timeout_s=90)
    for node in cluster.nodes()[5:]:
        os.killpg(node["pid"], signal.SIGKILL)
    outcome = cluster.run(*job)
    assert outcome.code == 0 and outcome.result["acknowledged"], outcome


@pytest.mark.skipif(not can_cut(), reason="needs root, and nftables")
def test_a_client_finds_the_last_holder_among_hosts_that_say_nothing(tmp_path):
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(16, *SMALL)
        result = cluster.run(HELLO).result
        for node in cluster.nodes():
            if node["id"] != result["replicas"][0]:
                os.killpg(node["pid"], signal.SIGKILL)
                cluster.close_port(node["id"])
        waits = [cluster.start("wait", result["run"]) for _ in range(8)]
        try:
            assert [outcome.stderr for outcome in (wait.wait() for wait in waits) if outcome.code != 0] == []
        finally:
            cluster.mend_network()


@pytest.mark.parametrize("nodes", [5, 16])
def test_a_client_finds_the_last_holder_among_nodes_that_hang(start_cluster, nodes):
    """Their kernels still accept connections."""
    cluster = start_cluster(nodes, *SMALL)
    result = cluster.run(HELLO).result
    for node in cluster.nodes():
        if node["id"] != result["replicas"][0]:
            os.killpg(node["pid"], signal.SIGSTOP)
    waits = [cluster.start("wait", result["run"]) for _ in range(12)]
    assert [outcome.stderr for outcome in (wait.wait() for wait in waits) if outcome.code != 0] == []
