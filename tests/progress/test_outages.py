"""What goes on after a power cut, and while etcd has no quorum."""

import contextlib
import os
import signal
import subprocess

import pytest

from harness.examples import EXAMPLES
from harness.gated import GATED_TESTS, GatedJob
from harness.half_working import HalfWorkingCluster, can_cut
from harness.processes import wait_until
from test_torn_etcd_log import tear_last_record

ECHO = "#include <cstdio>\nint main() { for (char line[99]; fgets(line, 99, stdin); fflush(stdout)) fputs(line, stdout); }"


@pytest.mark.xfail(reason="H108: five restarted members of etcd vote only once all are up", strict=True, raises=AssertionError)
def test_four_nodes_of_five_take_jobs_after_a_power_cut(start_cluster):
    cluster = start_cluster(5, "--slots", 1)
    cluster.check("run", EXAMPLES / "hello")
    cluster.down()
    for starting in [cluster.start("cluster", "restart", "--node", f"n{number}") for number in range(4)]:
        starting.wait()
    wait_until(lambda: cluster("run", EXAMPLES / "hello").code == 0, "a job is taken", timeout_s=30)


def test_twelve_nodes_go_on_without_a_member_that_has_a_log_after_a_power_cut(start_cluster, compile_program):
    cluster = start_cluster(12, "--slots", 1, "--memory", "256M")
    job = GatedJob(cluster, compile_program(GATED_TESTS), tests=1)

    def replicas():
        return {copy.parents[2].name for copy in cluster.dir.glob(f"nodes/*/data/input-logs/{job.run}-*")}

    wait_until(lambda: len(replicas()) >= 4 and list(cluster.dir.glob(f"nodes/*/data/checkpoints/{job.run}.0.0")), "it has logged values")
    members = [node["id"] for node in cluster.nodes() if node["etcd"]]
    assert len(members) == 7
    absent = max(members, key=replicas().__contains__)
    cluster.down()
    tear_last_record(cluster.dir / f"nodes/{min(set(members) - {absent})}/data")
    for starting in [cluster.start("cluster", "restart", "--node", f"n{number}") for number in range(12) if f"n{number}" != absent]:
        starting.wait()
    wait_until(lambda: cluster("run", EXAMPLES / "hello").code == 0, "a job is taken")
    job.finish()
    assert job.run in cluster.check("ls", "--json")
    cluster.restart(absent)
    wait_until(lambda: all(node["ready"] for node in cluster.nodes()), "the absent node is back")
    assert "giving up this node's log" not in cluster.node_logs()


def test_many_listings_fail_together_without_a_quorum(start_cluster):
    cluster = start_cluster(5, "--slots", 1)
    cluster.check("run", EXAMPLES / "hello")
    for node in cluster.nodes()[2:]:
        os.killpg(node["pid"], signal.SIGKILL)
    wait_until(lambda: cluster("ls").code == 4, "one listing fails")
    listings = [cluster.start("ls").process for _ in range(80)]
    wait_until(lambda: all(listing.poll() == 4 for listing in listings), "all listings have failed", timeout_s=35)


def test_a_finished_run_is_served_to_many_together_without_a_quorum(start_cluster):
    cluster = start_cluster(3, "--slots", 1)
    finished = cluster.run(EXAMPLES / "hello").result["run"]
    for node in cluster.nodes()[1:]:
        os.killpg(node["pid"], signal.SIGKILL)
    lookups = [cluster.start("wait", finished).process for _ in range(300)]
    wait_until(lambda: all(lookup.poll() == 0 for lookup in lookups), "all have the run", timeout_s=50)


@pytest.mark.cluster
@pytest.mark.skipif(not can_cut(), reason="it needs root and nftables")
def test_a_job_that_reads_stdin_outlasts_a_split(compile_program, tmp_path):
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(5, "--slots", 1)
        running = cluster.start_run(compile_program(ECHO), stdin=subprocess.PIPE)
        os.write(running.process.stdin.fileno(), b"before\n")
        wait_until(running.text_so_far, "the job has read a line")
        for number in range(4):
            cluster.isolate(f"n{number}")
        with contextlib.suppress(subprocess.TimeoutExpired):
            running.process.wait(90)
        assert running.process.poll() is None, running.wait()
        cluster.mend_network()
        os.write(running.process.stdin.fileno(), b"after\n")
        running.process.stdin.close()
        outcome = running.wait()
        assert (outcome.code, outcome.stdout) == (0, "before\nafter\n"), outcome
