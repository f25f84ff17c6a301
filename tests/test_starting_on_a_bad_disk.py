"""A node that is started again becomes ready by itself, once its disk works."""

from harness.build import REPO, compile_tool
from harness.processes import wait_until


def test_one_failed_read_at_its_start_does_not_end_a_node(start_cluster):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    cluster.kill("n0")
    preload = compile_tool(REPO / "tests/faults/one_failed_read.cc", "-shared", "-fPIC")
    cluster.check("cluster", "restart", "--node", "n0", env={"LD_PRELOAD": str(preload), "FAILS_ONCE": "index.db"})
    wait_until(lambda: cluster.node("n0")["ready"] and cluster.node("n0")["health"] != "failed", "n0 is back", timeout_s=60)
