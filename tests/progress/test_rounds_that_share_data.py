"""A cluster does not slow a job down by spreading tasks that mostly read each other's data."""

import json

import pytest

from harness.build import REPO

ROUNDS, TASKS, ROW_KIB = 20, 8, 1024


@pytest.mark.xfail(reason="A39: each round is spread over the nodes, unless they are late", strict=False, raises=AssertionError)
def test_rounds_of_little_work_do_not_send_their_data_again_and_again(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    outcome = cluster.run(compile_program(REPO / "tests/faults/neighbours.cc"), "--", ROUNDS, TASKS, ROW_KIB)
    if outcome.code != 0:
        pytest.fail(str(outcome))  # That would be another bug.
    moved_bytes = json.loads(cluster.check("profile", outcome.result["run"], "--json"))["counts"]["moved_bytes"]
    data_bytes = 2 * TASKS * ROW_KIB * 1024
    assert moved_bytes <= 2 * data_bytes, "it is enough for each of the other two nodes to get all the data once"
