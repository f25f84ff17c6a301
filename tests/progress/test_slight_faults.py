"""A node is found out even if its fault is slight."""

import subprocess
import time

import pytest

from harness.build import BUILD, REPO
from harness.half_working import HalfWorkingCluster, can_cut


@pytest.mark.skipif(not can_cut(), reason="needs root, and nftables")
@pytest.mark.xfail(reason="K47: most probes pass a link that loses only some packets", strict=False)
def test_a_link_that_loses_some_packets_is_found_out(tmp_path, compile_program):
    program = compile_program(REPO / "tests/faults/neighbours.cc")
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(5, "--slots", 1, "--memory", "256M")
        cluster.lose_packets("n2", percent=2)
        deadline = time.monotonic() + 20
        while cluster.health()["n2"] == "ok":
            assert cluster.run(program, "--", 1, 2, 1, timeout_s=60).code == 0
            assert time.monotonic() < deadline, "n2 counts as healthy"


@pytest.mark.xfail(reason="K47: what the node has just written excuses a wait of up to 30 s", strict=False)
def test_a_disk_that_hangs_just_after_gigabytes_were_written_is_found_out_as_soon():
    subprocess.run(
        [BUILD / "src/cluster/health/health_test", "--gtest_also_run_disabled_tests", "--gtest_filter=*JustAfterGigabytes*"],
        check=True,
    )
