"""`cluster recover` goes on from the best log that it can find, though that may be on an old disk."""

from harness.build import BUILD
from harness.forgetting import all_ready, assert_kept, back_up, data_of
from harness.processes import wait_until

HELLO = BUILD / "examples/hello"


def test_members_that_return_after_recover_do_not_depose_one_whose_disk_was_old(start_cluster):
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    restore = back_up(cluster, ["n0", "n1"])
    before, charters = cluster.run(HELLO), set()
    charter = data_of(cluster, "n0") / "etcd/charter"
    wait_until(lambda: charters.add(charter.read_bytes()) or len(charters) > 15, "the copies are 15 stamps old")
    cluster.down()
    restore()
    restarts = [cluster.start("cluster", "restart", "--node", node_id) for node_id in ("n0", "n1")]
    wait_until(lambda: "waits for n2, n3, n4" in cluster("ls").stderr, "the two wait for the others")
    cluster.check("cluster", "recover")
    for restart in restarts:
        restart.wait()
    wait_until(lambda: cluster.node("n0")["ready"] and cluster.node("n1")["ready"], "the two have gone on")

    for node_id in "n2", "n3", "n4":
        cluster.start("cluster", "restart", "--node", node_id)
    wait_until(lambda: all_ready(cluster) or "have lost their logs" in cluster.node_logs(), "the others have been heard")
    assert "have lost their logs" not in cluster.node_logs()
    assert_kept(cluster, before, cluster.run(HELLO))
