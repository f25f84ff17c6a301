"""A node that is started again becomes ready by itself, once its disk works."""

from harness.build import REPO, compile_tool
from harness.processes import wait_until


def test_one_failed_read_at_its_start_does_not_end_a_node(start_cluster):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    cluster.kill("n0")
    preload = compile_tool(REPO / "tests/faults/one_failed_read.cc", "-shared", "-fPIC")
    cluster.check("cluster", "restart", "--node", "n0", env={"LD_PRELOAD": str(preload), "FAILS_ONCE": "index.db"})
    wait_until(lambda: cluster.node("n0")["ready"] and cluster.node("n0")["health"] != "failed", "n0 is back", timeout_s=60)


def test_a_node_that_starts_while_its_disk_gives_errors_joins_once_it_is_mended(start_cluster):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    folder = cluster.kill("n0").parent
    logged = len((folder / "log").read_text())
    (folder / "disk-errors").symlink_to("r 100")
    preload = compile_tool(REPO / "tests/outside_check/failing_disk.cc", "-shared", "-fPIC")
    restart = cluster.start("cluster", "restart", "--node", "n0", env={"LD_PRELOAD": str(preload), "BAD_DISK": str(folder)})
    complaints = "Input/output error", "I/O error", "malformed"
    wait_until(lambda: any(words in (folder / "log").read_text()[logged:] for words in complaints), "n0 names the error")
    (folder / "disk-errors").unlink()
    assert restart.wait().code == 0
    wait_until(lambda: cluster.node("n0")["ready"] and cluster.node("n0")["health"] != "failed", "n0 is back", timeout_s=60)
