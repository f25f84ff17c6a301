"""H3520: an upgraded client's commands run, and can be cancelled, on nodes of which some or all have the last release."""

import os
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import Tine
from harness.images import shell_image
from harness.listed import by_name, write_list
from harness.live import await_text, hung_command
from harness.processes import wait_until

LAST = os.environ.get("TINE_LAST_RELEASE")
pytestmark = [pytest.mark.cluster, pytest.mark.skipif(not LAST, reason="set TINE_LAST_RELEASE to a build of the last release")]


@pytest.mark.parametrize("upgraded", [[], ["n0"], ["n0", "n1"], ["n0", "n1", "n2"]], ids=len)
def test_an_upgraded_clients_commands_run_and_are_cancelled(upgraded, tmp_path):
    (folder := tmp_path / "list").mkdir()
    (folder / "data").write_text("given\n")
    (folder / "link").symlink_to("data")
    with open(folder / "sparse", "wb") as sparse:
        sparse.truncate(1 << 20)
    tests = {"good": {"command": "cat link own > sim.log; test -s sparse", "files": {"own": "data"}}, "bad": {"command": "exit 3"}}
    tests |= dict.fromkeys(["hung0", "hung1", "hung2"], hung_command())
    with Cluster(tmp_path / "c") as cluster, Tine(tmp_path / "last", Path(LAST, "bin/tine")) as earlier:
        earlier.env["TINE_CLUSTER"] = str(cluster.dir)
        earlier.check("cluster", "up", "--nodes", 3, "--slots", 1, "--memory", "512M")
        for node in upgraded:
            cluster.restart(node)
            wait_until(lambda: all(each["ready"] for each in cluster.nodes()), "every node is ready")
        run = cluster.submit("--tests", write_list(folder, tests, image=[str(shell_image())]))
        for name in ["hung0", "hung1", "hung2"]:
            await_text(cluster, run, name)
            cluster.check("cancel", run, "--task", name)
        files = cluster.wait(run).files
        assert [test["verdict"] for test in by_name(cluster, run).values()] == ["passed", "failed", *["unfinished"] * 3]
        assert files["good/sim.log"] == b"given\ngiven\n" and {files[f"hung{i}/sim.log"] for i in range(3)} == {b"logged\n"}
        cluster.check("replay", run)
