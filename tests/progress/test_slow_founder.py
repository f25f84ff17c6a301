"""A new cluster whose first etcd is slow to start, as on a starved host."""

import os
import shutil

from harness.cluster import Cluster


def test_a_new_cluster_waits_for_its_first_etcd(tmp_path):
    slow = tmp_path / "bin/etcd"
    slow.parent.mkdir()
    delay = f'[ "$1" != --version ] && mkdir {tmp_path}/first 2>/dev/null && sleep 8'
    slow.write_text(f'#!/bin/sh\n{delay}\nexec {shutil.which("etcd")} "$@"\n')
    slow.chmod(0o755)
    with Cluster(tmp_path / "c0") as cluster:
        cluster.env["PATH"] = f"{slow.parent}:{os.environ['PATH']}"
        cluster.up(5, "--slots", 1, "--memory", "128M")
        assert all(node["ready"] for node in cluster.nodes())
