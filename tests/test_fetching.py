"""An acknowledged run can be fetched at the very moment that two of its holders fail."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.half_working import HalfWorkingCluster, can_cut


@pytest.mark.xfail(reason="H25: once, such a fetch gave up after 6 s", strict=False)
@pytest.mark.skipif(not can_cut(), reason="it takes root and nftables")
def test_a_fetch_outlasts_the_loss_of_two_holders(compile_program, tmp_path):
    with HalfWorkingCluster(tmp_path, own_network=True) as cluster, ThreadPoolExecutor(4) as pool:
        cluster.up(5, "--slots", 1, "--memory", "128M")
        first = cluster.run(compile_program('#include <cstdio>\nint main() { puts("x"); }'))
        cut_off, killed, _ = first.result["replicas"]
        pid = cluster.node(killed)["pid"]
        fetches = pool.map(lambda _: cluster.wait(first.result["run"]), range(24))
        cluster.isolate(cut_off)
        os.killpg(pid, signal.SIGKILL)
        for fetch in fetches:
            assert fetch.code == 0 and fetch.answer == first.answer, fetch
        cluster.mend_network()
