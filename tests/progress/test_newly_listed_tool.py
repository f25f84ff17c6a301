"""W117: a tool that was listed before a job began is never a task's failure, even on a node that was briefly cut off."""

import pytest

from harness.half_working import HalfWorkingCluster, can_cut
from harness.listed import by_name, write_list
from harness.processes import wait_until
from harness.tools import CLIENT, write_script


@pytest.mark.skipif(not can_cut(), reason="needs root and nftables")
def test_a_node_that_missed_the_new_list_fails_no_test(compile_program, tmp_path):
    program = compile_program(CLIENT)
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(6, "--slots", 1)
        for number in range(4):  # It depends on which of the node's connections recovers first.
            wait_until(lambda: all(node["ready"] and node["health"] == "ok" for node in cluster.nodes()), "all nodes are well")
            tool = write_script(tmp_path / f"solver{number}", "exec cat")
            listed = write_list(tmp_path, {f"t{i}": [] for i in range(120)}, args=[tool.name, "-in", ">hi", "<", "spin", "spin"])
            cluster.isolate("n5")
            cluster.close_port("n5")
            cluster.check("cluster", "tools", "--set", tool)
            cluster.mend_network()
            outcome = cluster.run("--tests", listed, program)
            assert outcome.code == 0, {test.get("reason") for test in by_name(cluster, outcome.result["run"]).values()}
