"""Making a cluster forget, and asking what it still knows."""

import json
import os
import shutil
import signal
import subprocess


def data_of(cluster, node_id):
    return cluster.dir / "nodes" / node_id / "data"


def back_up(cluster, node_ids, part=""):
    """Copies the nodes' disks, or one folder of each, as they are at one moment. Returns what puts them back."""
    pids = [node["pid"] for node in cluster.nodes() if node["id"] in node_ids]
    copies = {data_of(cluster, node_id) / part: cluster.new_folder() / "copy" for node_id in node_ids}
    for pid in pids:
        os.killpg(pid, signal.SIGSTOP)
    for folder, copy in copies.items():
        subprocess.run(["cp", "-a", folder, copy], check=True)
    for pid in pids:
        os.killpg(pid, signal.SIGCONT)

    def restore():
        for folder, copy in copies.items():
            shutil.rmtree(folder)
            copy.rename(folder)

    return restore


def restart_together(cluster, *node_ids):
    for running in [cluster.start("cluster", "restart", "--node", node_id) for node_id in node_ids]:
        assert running.wait().code == 0


def add_bystander(cluster):
    """Adds a node that is given no copies. While it stays up, it vouches for a site's etcd to nodes that restart."""
    cluster.check("cluster", "drain", "--node", cluster.check("cluster", "add").strip())


def restore_without(cluster, run, holder):
    """The run leaves the bin, but with no third disk to save that, the command must not succeed."""
    outcome = cluster("bin", "restore", run)
    assert outcome.code == 4 and f"is out of the bin, but {holder} could not save" in outcome.stderr, outcome


def all_ready(cluster):
    return all(node["ready"] for node in cluster.nodes())


def assert_cannot_tell(cluster, commands, naming):
    for running in [cluster.start(*command) for command in commands]:
        outcome = running.wait()
        assert outcome.code == 4 and not outcome.stdout, outcome
        assert "cannot tell" in outcome.stderr and naming in outcome.stderr, outcome


def assert_kept(cluster, *outcomes):
    for before in outcomes:
        after = cluster.wait(before.result["run"])
        assert after.answer == before.answer and after.result["acknowledged"], after


def listed(cluster):
    return {run["run"]: (run["status"], run["acknowledged"]) for run in json.loads(cluster.check("ls", "--json"))}
