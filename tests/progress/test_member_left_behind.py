"""H191: a node does not wait for ever for an etcd that runs and never votes."""

import os
import signal
from pathlib import Path

from harness.processes import descendants, wait_until


def test_an_etcd_that_is_stuck_beside_a_quorum_is_restarted(start_cluster):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    (etcd,) = (pid for pid in descendants(cluster.node("n2")["pid"]) if Path(f"/proc/{pid}/comm").read_text() == "etcd\n")
    os.kill(etcd, signal.SIGSTOP)
    wait_until(lambda: not Path(f"/proc/{etcd}").exists(), "its node has ended it", timeout_s=60)
    wait_until(lambda: cluster.node("n2")["ready"], "its member votes again")
