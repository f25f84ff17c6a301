"""What operations.md tells an administrator to run, and to watch, does what it says."""

import json
import os
import re
import tomllib

import pytest

from harness.build import REPO
from harness.processes import wait_until

SMALL = "--slots", 1, "--memory", "256M"


def finding(tine, config, check):
    outcome = tine("doctor", "--json", "--config", config)
    return next("{verdict}: {found}".format(**each) for each in json.loads(outcome.stdout) if each["check"] == check)


def test_an_added_node_keeps_its_data_where_the_last_did_and_a_removed_one_is_not_restarted(start_cluster, tmp_path):
    cluster = start_cluster(3, *SMALL)
    cluster.check("cluster", "add", "--data-dir", tmp_path / "big-disk")
    cluster.check("cluster", "replace", "--node", "n3")
    assert tomllib.loads((cluster.dir / "nodes/n4/node.toml").read_text())["data_dir"] == str(tmp_path / "big-disk/n4")

    config, unit = cluster.dir / "nodes/n3/node.toml", (REPO / "packaging/tine-node@.service").read_text().splitlines()
    again = cluster("node", "--config", config)
    assert "removed" in again.stderr and {"Restart=on-failure", f"RestartPreventExitStatus={again.code}"} <= set(unit), again
    assert cluster("node", "--config", cluster.dir / "nodes/n0/node.toml").code not in (0, again.code), "a busy port may come free"
    assert finding(cluster, config, "node") == "failed: n3 has been removed"


def test_doctor_fails_a_data_folder_that_the_node_refuses(tine, tmp_path):
    for name in "old", "new":
        tine.check("cluster", "init", "--cluster", tmp_path / name, "--hosts", "127.0.0.1", "--data-dir", tmp_path / "disk")
    old, new = tmp_path / "old/nodes/n0/node.toml", tmp_path / "new/nodes/n0/node.toml"
    tine.check("node", "--config", old, "--found")
    assert finding(tine, old, "node").startswith("ok")
    assert re.match("failed: .* belongs to another cluster", finding(tine, new, "node"))


@pytest.mark.parametrize("version", ["3.6.4", "3.7.0"])
def test_an_etcd_that_a_node_cannot_run_is_refused_by_name(version, tine, tmp_path):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (tmp_path / "etcd").chmod(0o755)
    tine.env["PATH"] = f"{tmp_path}:{os.environ['PATH']}"
    refused = tine("cluster", "up", "--cluster", tmp_path / "farm", "--nodes", 1)
    tine("cluster", "down", "--cluster", tmp_path / "farm")
    assert refused.code != 0 and f"is etcd {version}" in refused.stderr and "3.4 or 3.5" in refused.stderr, refused
    assert re.match(f"failed: .* is etcd {version}", finding(tine, tmp_path / "farm/nodes/n0/node.toml", "etcd"))


def test_the_manuals_formula_shows_a_busy_node_and_status_fails_once_all_are_down(start_cluster, compile_program):
    cluster, manual = start_cluster(1, *SMALL), (REPO / "docs/operations.md").read_text()
    busy, slots = re.search(r"`avg_over_time\((\w+)\[5m\]\) / (\w+)` is how busy", manual).groups()
    assert cluster.metric("n0", busy) == 0
    cluster.submit(compile_program("int main() { for (volatile int i;;) i = 0; }"))
    wait_until(lambda: cluster.metric("n0", busy) / cluster.metric("n0", slots) == 1, "it reads as busy")

    cluster.check("cluster", "status")
    cluster.down()
    status = cluster("cluster", "status")
    assert status.code == 4 and "down" in status.stdout and "no node is up" in status.stderr, status
    assert cluster.node("n0")["state"] == "down"
