"""The members that `recover` went on with restart before the others have rejoined."""

from harness.forgetting import all_ready, restart_together
from harness.processes import wait_until


def test_a_power_cut_after_recover_needs_no_second_recover(start_cluster):
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    for node in "n0", "n1", "n2":
        cluster.kill(node)
    cluster.check("cluster", "recover")
    wait_until(lambda: all(cluster.node(node)["ready"] for node in ("n3", "n4")), "the two are ready", timeout_s=60)
    for node in "n3", "n4":
        cluster.kill(node)
    restart_together(cluster, "n0", "n1", "n2", "n3", "n4")
    wait_until(lambda: all_ready(cluster), "all are ready again", timeout_s=25)
