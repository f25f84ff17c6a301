"""A57: a run's processor time includes that of a node which was killed."""

import json

import pytest

from harness.listed import by_name, write_list
from harness.processes import wait_until

BENCH = "int main(int argc, char**) { for (volatile long i = 0; argc > 1 || i < 1'000'000'000;) i = i + 1; }"


@pytest.mark.cluster
def test_usage_counts_the_tests_of_a_lead_that_was_killed(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(4, "--slots", 1, "--memory", "256M")
    listed = write_list(tmp_path, {f"t{i}": [] for i in range(24)} | {"hung": ["hang"]})
    run = cluster.submit("--tests", listed, compile_program(BENCH))
    wait_until(lambda: cluster("tests", run, "--json").stdout.count('"passed"') == 24, "they have passed")
    cluster.kill(cluster.lead_of(run))
    wait_until(lambda: cluster("cancel", run).code == 0, "the run is cancelled")
    cluster.wait(run)
    wait_until(lambda: cluster("cluster", "usage").code == 0, "the runs are indexed")
    used = sum(row["cpu_seconds"] for row in json.loads(cluster.check("cluster", "usage", "--json")))
    assert used >= 0.95 * sum(test.get("cpu_seconds") or 0 for test in by_name(cluster, run).values())
