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


@pytest.mark.xfail(reason="NX7: if every node is up and too few can take a copy, its holder writes it to etcd all the same", strict=False)
def test_a_job_outlasts_the_only_disk_with_a_result_that_no_other_node_could_take():
    subprocess.run(
        [BUILD / "src/cluster/node/node_test", "--gtest_also_run_disabled_tests", "--gtest_filter=*ProposalWhichCouldNotBeCopied*"],
        check=True,
    )


@pytest.mark.xfail(reason="NOA2: a spare copy is freed while the listed holders seem well", strict=True)
def test_a_spare_copy_outlasts_three_losses_that_nobody_has_noticed():
    subprocess.run(
        [BUILD / "src/cluster/node/node_test", "--gtest_also_run_disabled_tests", "--gtest_filter=*ReviewedJustAfterThreeLosses"],
        check=True,
    )
