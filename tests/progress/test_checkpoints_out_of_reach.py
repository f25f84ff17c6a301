"""A long test goes on from its checkpoint, even if that cannot be had at once."""

import re
import tomllib
from pathlib import Path

import pytest

from harness.disks import can_mount, fill
from harness.forgetting import restart_together
from harness.listed import SUBJECT, write_list
from harness.processes import cpu_seconds_below, wait_until


@pytest.fixture
def submit_endless(compile_program, tmp_path):
    def submit(cluster, count):
        tests = write_list(tmp_path, {f"t{number}": [f"spin={10**18}"] for number in range(count)})
        return cluster.submit("--tests", tests, compile_program(SUBJECT))

    return submit


def resumed(cluster):
    return set(re.findall(r"task (0\.\d+) goes on from its checkpoint", cluster.node_logs()))


def saved_on(cluster):
    """By task, the nodes that have a checkpoint of it."""
    places = {}
    for file in cluster.dir.glob("nodes/*/data/checkpoints/*.0.*[0-9]"):
        places.setdefault(file.name.partition(".")[2], set()).add(file.parents[2].name)
    return places


def test_checkpoints_on_nodes_that_start_later_are_used(start_cluster, submit_endless):
    count = 14
    cluster = start_cluster(count, "--slots", 1, "--memory", "256M")
    run = submit_endless(cluster, count)
    wait_until(lambda: sum(len(nodes) > 1 for nodes in saved_on(cluster).values()) == count, "each test is saved twice")
    # A fresh attempt rightly goes on if it has passed the checkpoint by the time that the late nodes come.
    pids = [node["pid"] for node in cluster.nodes()]
    wait_until(lambda: min(map(cpu_seconds_below, pids)) > 8, "each has done more work than that", timeout_s=300)
    cluster.check("cluster", "down")
    for log in cluster.dir.glob("nodes/*/log"):
        log.write_text("")

    members = {seat["node"] for seat in tomllib.loads((cluster.dir / "cluster.toml").read_text())["etcd"]}
    late = min(saved_on(cluster).values(), key=lambda nodes: (len(nodes & members), len(nodes)), default=set()) - members
    restart_together(cluster, *{f"n{number}" for number in range(count)} - late)
    wait_until(lambda: '"running"' in cluster("tests", run, "--json").stdout, "the first nodes are at work", timeout_s=30)
    cluster.check("cluster", "up")
    wait_until(lambda: len(resumed(cluster)) == count, "every test goes on from its checkpoint", timeout_s=15)


@pytest.mark.cluster
@pytest.mark.skipif(not can_mount(), reason="it needs mount namespaces")
@pytest.mark.parametrize("small_disks", [5], indirect=True)
def test_a_drained_test_keeps_its_work_beside_a_full_disk(small_disks, submit_endless):
    def workers():
        return {node for node in nodes if cluster.metric(node, "tine_sent_checkpoint_bytes_total") > 0}

    cluster = small_disks
    nodes = {node["id"]: node for node in cluster.nodes()}
    run = submit_endless(cluster, 4)
    busy = wait_until(lambda: len(found := workers()) == 4 and found, "each test is saved twice")
    (idle,) = nodes.keys() - busy
    filler = fill(Path(f"/proc/{nodes[idle]['pid']}/root{nodes[idle]['data_dir']}"))
    wait_until(lambda: cluster.metric(idle, "tine_checkpoint_bytes") == 0, "its copies have gone elsewhere")
    cluster.start("cluster", "drain", "--node", min(busy - {cluster.lead_of(run)}))
    try:
        wait_until(lambda: resumed(cluster), "the test has moved", timeout_s=10)
    except AssertionError:  # It may wait for a node that has room, but must not start over.
        filler.unlink()
    assert resumed(cluster) or not re.findall("does without its checkpoint.*", cluster.node_logs())
    wait_until(lambda: resumed(cluster), "the test goes on from its checkpoint", timeout_s=15)
