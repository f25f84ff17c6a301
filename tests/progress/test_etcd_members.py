"""Members of etcd that are killed, slow or damaged do not stop the cluster."""

import contextlib
import os
import signal
from pathlib import Path

from harness.build import BUILD
from harness.etcd import Member
from harness.forgetting import all_ready, assert_kept, restart_together
from harness.half_working import FOR_EVER_MS, HalfWorkingCluster
from harness.processes import descendants, wait_until

HELLO = BUILD / "examples/hello"
SMALL = "--slots", 1, "--memory", "256M"


def etcds_below(pid):
    for child in descendants(pid):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{child}/comm").read_text() == "etcd\n":
                yield child


def test_etcd_is_started_again_however_often_it_is_killed(start_cluster):
    cluster = start_cluster(3, *SMALL)
    killed = {node["pid"]: set() for node in cluster.nodes()[:2]}

    def kill_each_new_etcd():
        for node, etcds in killed.items():
            for etcd in set(etcds_below(node)) - etcds if len(etcds) < 3 else ():
                os.kill(etcd, signal.SIGKILL)
                etcds.add(etcd)
        return all(len(etcds) >= 3 for etcds in killed.values())

    wait_until(kill_each_new_etcd, "each has been killed three times")
    wait_until(lambda: cluster.run(HELLO).code == 0 and all_ready(cluster), "it takes jobs", timeout_s=60)
    assert "giving up this node's log" not in cluster.node_logs()


def test_two_members_of_three_that_apply_nothing_are_rebuilt(start_cluster):
    cluster = start_cluster(3, *SMALL)
    before = cluster.run(HELLO)
    cluster.down()
    for node_id in "n0", "n1":
        assert Member(cluster, node_id).flip(b"consistent_index", len(b"consistent_index") + 4)
    restart_together(cluster, "n0", "n1", "n2")
    wait_until(lambda: cluster.node_logs().count("rejoining etcd") >= 2 and all_ready(cluster), "both are rebuilt", timeout_s=90)
    assert_kept(cluster, before, cluster.run(HELLO))


def test_an_emptied_member_rejoins_beside_one_whose_disk_hangs(tmp_path):
    with HalfWorkingCluster(tmp_path) as cluster:
        cluster.up(5, *SMALL, bad_disks=["n0"])
        cluster.set_disk("n0", sync_ms=FOR_EVER_MS)
        wait_until(lambda: not cluster.node("n0")["ready"], "its member has fallen behind")
        cluster.destroy("n4")
        cluster("cluster", "restart", "--node", "n4")
        wait_until(lambda: cluster.node("n4")["ready"], "it has rejoined", timeout_s=60)
