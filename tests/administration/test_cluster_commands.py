"""`tine cluster ...`: the nodes as processes, whatever jobs they run."""

import concurrent.futures
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness.build import TINE
from harness.cluster import Cluster
from harness.processes import descendants, is_running, wait_until


def states(cluster):
    return [node["state"] for node in cluster.nodes()]


def all_ready(cluster):
    return all(node["ready"] for node in cluster.nodes())


def processes_of(node):
    return [node["pid"], *descendants(node["pid"])]


def etcd_of(node):
    return [pid for pid in descendants(node["pid"]) if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]


def assert_one_line_error(outcome, *words):
    assert outcome.code == 2 and outcome.stderr.count("\n") == 1, outcome
    assert all(word in outcome.stderr for word in words), outcome


@pytest.mark.parametrize("count, members", [(1, 1), (4, 4), (6, 5)])
def test_each_node_is_a_process_group_with_a_folder_and_down_ends_them_all(start_cluster, count, members):
    cluster = start_cluster(count, "--slots", 1)
    nodes = cluster.nodes()
    assert [node["id"] for node in nodes] == [f"n{i}" for i in range(count)]
    assert len({node["data_dir"] for node in nodes}) == count
    for node in nodes:
        assert node["state"] == "up" and node["ready"] and node["address"].startswith("127.")
        assert node["bytes_sent"] > 0 and node["bytes_received"] > 0
        assert {os.getpgid(pid) for pid in processes_of(node)} == {node["pid"]}
        assert len(etcd_of(node)) == node["etcd"] == Path(node["data_dir"], "etcd").exists()
    assert sum(node["etcd"] for node in nodes) == members

    processes = [pid for node in nodes for pid in processes_of(node)]
    os.killpg(nodes[0]["pid"], signal.SIGSTOP)
    cluster.check("cluster", "down")
    assert not any(map(is_running, processes))
    assert states(cluster) == ["down"] * count

    cluster.check("cluster", "up")
    assert all_ready(cluster)


def test_restart_brings_back_a_running_a_paused_a_killed_and_a_wiped_node(start_cluster):
    cluster = start_cluster(6, "--slots", 1)
    running, paused, _, _, wiped, killed = before = cluster.nodes()
    os.killpg(paused["pid"], signal.SIGSTOP)
    cluster.kill(killed["id"])
    cluster.destroy(wiped["id"])
    assert states(cluster) == ["up", "unresponsive", "up", "up", "down", "down"]

    for node in (paused, killed, wiped, running):
        cluster.restart(node["id"])
        assert not is_running(node["pid"])
    wait_until(lambda: all_ready(cluster), "all are ready")
    assert [a["pid"] == b["pid"] for a, b in zip(before, cluster.nodes())] == [False, False, True, True, False, False]


def test_a_node_answers_without_a_quorum_and_up_starts_only_what_is_missing(start_cluster):
    cluster = start_cluster(3, "--slots", 1)
    cluster.check("cluster", "down")
    cluster.restart("n1")
    alone = cluster.nodes()[1]
    assert (alone["state"], alone["ready"]) == ("up", False)
    cluster.up(3)
    assert all_ready(cluster) and cluster.nodes()[1]["pid"] == alone["pid"]


def test_etcd_is_restarted_if_it_ends_and_ends_with_its_node(start_cluster):
    cluster = start_cluster(1)
    [node] = cluster.nodes()
    [first] = etcd_of(node)
    os.kill(first, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{first}").exists(), "the node has noticed")
    [second] = wait_until(lambda: etcd_of(node), "etcd runs again")
    os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: not is_running(second), "etcd has ended")


def test_a_node_that_wakes_from_a_long_pause_restarts_its_etcd(start_cluster):
    """Or, if that was the leader, it would have the leases of healthy nodes revoked."""
    cluster = start_cluster(1)
    [node] = cluster.nodes()
    [before] = etcd_of(node)
    os.killpg(node["pid"], signal.SIGSTOP)
    time.sleep(3.5)  # The pause is the fault.
    os.killpg(node["pid"], signal.SIGCONT)
    wait_until(lambda: not Path(f"/proc/{before}").exists() and all_ready(cluster), "etcd has been replaced")


def test_down_spares_a_process_that_has_a_dead_nodes_id(start_cluster):
    cluster = start_cluster(1)
    cluster.check("cluster", "down")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as stranger:
        pid_file = cluster.dir / "nodes/n0/pid"
        pid_file.write_text(f"{stranger.pid}\n" + pid_file.read_text().partition("\n")[2])
        assert cluster.nodes()[0]["pid"] is None
        cluster.check("cluster", "down")
        assert stranger.poll() is None


def test_clusters_start_at_once_and_keep_no_pipe_of_the_caller(tmp_path):
    def up(cluster):
        subprocess.run([TINE, "cluster", "up", "--nodes", "2"], env=cluster.env, capture_output=True, check=True)

    with Cluster(tmp_path / "a") as a, Cluster(tmp_path / "b") as b, concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(up, [a, a, b]))
        assert all_ready(a) and all_ready(b)


@pytest.mark.parametrize("offset", [1, 2], ids=["node", "etcd"])
def test_a_port_in_use_is_named_and_nothing_is_left_running(start_cluster, offset):
    cluster = start_cluster(2)
    cluster.check("cluster", "down")
    host, first_port = cluster.nodes()[0]["address"].split(":")
    port = int(first_port) + offset
    with socket.create_server((host, port)):
        assert_one_line_error(cluster("cluster", "up"), f"{host}:{port}", "in use")
        assert states(cluster) == ["down", "down"]


def test_mistakes_get_one_line(start_cluster, tine, tmp_path):
    for command in (["status"], ["down"], ["up"], ["restart", "--node", "n0"]):
        assert_one_line_error(tine("cluster", *command, "--cluster", tmp_path / "nowhere"), "nowhere")
    assert not (tmp_path / "nowhere").exists()

    cluster = start_cluster(1)
    assert_one_line_error(cluster("cluster", "up", "--nodes", 2), "--nodes 1")
    assert_one_line_error(cluster("cluster", "up", "--nodes", 0), "--nodes")
    assert_one_line_error(cluster("cluster", "restart", "--node", "n1"), "n1")
    assert_one_line_error(cluster("cluster", "init", "--hosts", "a"), "already")

    tine.check("cluster", "init", "--cluster", tmp_path / "other", "--hosts", "a")
    shutil.copy(cluster.dir / "cluster.toml", tmp_path / "other")
    assert_one_line_error(tine("cluster", "status", "--cluster", tmp_path / "other"), "credential")

    with open(cluster.dir / "nodes/n0/node.toml", "a") as config:
        config.write("slotz = 1\n")
    assert_one_line_error(cluster("cluster", "restart", "--node", "n0"), "node.toml", "slotz")


def test_init_writes_folders_that_work_wherever_they_are_copied(tine, tmp_path):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    hosts = ",".join(f"{network}.{i}" for i in (1, 2, 3))
    written = tmp_path / "written"
    tine.check("cluster", "init", "--cluster", written, "--hosts", hosts, "--slots", 1, "--user", "alice")
    for part in ("nodes/n0", "nodes/n1", "nodes/n2", "users/alice"):
        shutil.move(written / part, tmp_path)
    shutil.rmtree(written)

    def nodes():
        return json.loads(tine.check("cluster", "status", "--cluster", tmp_path / "alice", "--json"))["nodes"]

    assert [node["state"] for node in nodes()] == ["down"] * 3
    for name in ("n0", "n1", "n2"):
        tine.start("node", "--config", tmp_path / name / "node.toml")
    wait_until(lambda: all(node["ready"] for node in nodes()), "the nodes are ready")
