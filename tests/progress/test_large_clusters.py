"""Open bugs that showed on a thousand nodes."""

import os
import signal
import statistics
import subprocess

import pytest

from harness.build import BUILD


@pytest.mark.xfail(reason="H2500: all nodes contend for the one key of the census", strict=True, raises=AssertionError)
def test_a_first_start_costs_etcd_little_for_each_node():
    command = [BUILD / "src/cluster/node/node_test", "--gtest_also_run_disabled_tests", "--gtest_filter=FirstStart.*ManyNodes"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert "transactions a node" not in done.stdout
    done.check_returncode()  # Any other failure is not the one that is expected.


@pytest.mark.xfail(reason="H2501: a silent rack holds up listings", strict=False)
@pytest.mark.skipif(
    not os.environ.get("TINE_TEST_THOUSAND_NODES") or os.cpu_count() < 32, reason="it takes the whole of a large host"
)
def test_runs_are_listed_while_a_rack_is_silent(start_cluster):
    count, people = 1000, 64
    cluster = start_cluster(count, "--slots", 1, "--memory", "128M", "--racks", ",".join("abcde"[i % 5] for i in range(count)))
    run = cluster.run(BUILD / "examples/hello").result["run"]
    nodes = cluster.nodes()
    rack = statistics.mode(node["rack"] for node in nodes if node["etcd"])
    for node in nodes:
        if node["rack"] == rack:
            os.killpg(node["pid"], signal.SIGSTOP)
    for listing in [cluster.start("ls", "--json") for _ in range(people)]:
        outcome = listing.wait(timeout_s=60)
        assert outcome.code == 0 and run in outcome.stdout, outcome
