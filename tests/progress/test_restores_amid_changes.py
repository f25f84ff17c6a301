"""Jobs end, whatever a restore of etcd falls among."""

import os
import subprocess

import pytest

from harness.build import BUILD


@pytest.mark.xfail(reason="H221: untraced. A change to the nodes may give this seed other faults", strict=False)
def test_jobs_end_after_a_cut_changes_and_two_restores():
    subprocess.run(
        [BUILD / "src/cluster/node/node_test", "--gtest_filter=WholeNodes.KeepThemUnderUncleanFaults"],
        env=os.environ | {"TINE_FIRST_SEED": "6109290", "TINE_SEEDS": "1"},
        capture_output=True,
        check=True,
    )
