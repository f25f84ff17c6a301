"""L3762: what an upgraded lead has shown must be kept by whichever node takes its run over."""

import os
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import Tine
from harness.listed import write_list
from harness.live import TALKER
from harness.processes import wait_until

LAST = os.environ.get("TINE_LAST_RELEASE")
pytestmark = [pytest.mark.cluster, pytest.mark.skipif(not LAST, reason="set TINE_LAST_RELEASE to a build of the last release")]


def shown_and_kept(folder, upgrades_all):
    subprocess.run([Path(LAST, "bin/tine-c++"), "-O2", TALKER.with_name("long_writer.cc"), "-o", folder / "bench"], check=True)
    with Cluster(folder / "c") as cluster, Tine(folder / "last", Path(LAST, "bin/tine")) as earlier:
        earlier.env["TINE_CLUSTER"] = str(cluster.dir)
        earlier.check("cluster", "up", "--nodes", 4, "--slots", 1, "--memory", "512M")
        for node in ["n0", "n1", "n2", "n3"] if upgrades_all else ["n0"]:
            cluster.restart(node)
            wait_until(lambda: all(each["ready"] for each in cluster.nodes()), "every node is ready")
        tests = write_list(folder, {"long": ["300000", "0"]})
        while cluster.lead_of(run := earlier.submit("--tests", tests, folder / "bench")) != "n0":
            cluster.check("cancel", run)
        wait_until(lambda: cluster("logs", run, "--task", "long", "--file", "done.log").stdout == "done\n", "it has written all")
        shown = cluster.check("logs", run, "--task", "long")
        cluster.kill("n0")
        wait_until(lambda: cluster("cancel", run).code == 0, "it is cancelled")
        return len(shown), len(cluster.wait(run).files["long/stdout.log"])


@pytest.mark.xfail(strict=True, reason="L3762: a lead of 0.7.0 cuts the shown text that it loads")
def test_shown_text_outlasts_an_upgraded_lead(tmp_path):
    assert shown_and_kept(tmp_path, upgrades_all=False) == (18_600_000, 18_600_000)


def test_shown_text_is_kept_at_level_ten_once_every_node_is_upgraded(tmp_path):
    assert shown_and_kept(tmp_path, upgrades_all=True) == (18_600_000, 18_600_000)
