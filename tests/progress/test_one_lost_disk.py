"""One lost disk stops neither the cluster nor a job, whenever it falls."""

import subprocess

import pytest

from harness.build import BUILD


@pytest.mark.xfail(reason="K45: while one of three seats moves, etcd has two voters", strict=True)
def test_a_disk_that_is_lost_while_a_seat_moves_leaves_a_quorum():
    subprocess.run(
        [BUILD / "src/cluster/node/node_test", "--gtest_also_run_disabled_tests", "--gtest_filter=*WhileOneOfThreeSeatsMoves*"],
        check=True,
    )
