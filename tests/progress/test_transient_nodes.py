"""Transient nodes join and leave by themselves, and nothing is lost with them."""

import contextlib
import json
import os
import re
import signal
import socket
import ssl
import tomllib

import pytest

from harness.examples import EXAMPLES
from harness.gated import GATED_TESTS, GatedJob
from harness.half_working import HalfWorkingCluster, can_cut
from harness.processes import wait_until

FLAGS = ("--slots", 1, "--memory", "256M")
FIRST_PORT = 15000


class Pool:
    def __init__(self, cluster, size=8):
        cluster.check("cluster", "add-pool", "--pool", "spot", "--size", size)
        self.cluster, self.folder, self.scratch = cluster, cluster.dir / "users/spot", cluster.new_folder()
        self.config = tomllib.loads((cluster.dir / "cluster.toml").read_text())
        self.host = self.config["nodes"][0].rpartition(":")[0]  # No other cluster uses it.
        self.ports = iter(range(FIRST_PORT, FIRST_PORT + 100))

    def start(self, slots=1, **options):
        flags = ("--address", self.host, "--port", next(self.ports), "--data-dir", self.scratch, "--slots", slots, "--memory", "256M")
        return self.cluster.start("node", "--transient", self.folder, *flags, **options)

    def listed(self):
        return json.loads(self.cluster.check("cluster", "status", "--json"))["transient_nodes"]

    def await_count(self, count):
        wait_until(lambda: (nodes := self.listed()) is not None and len(nodes) == count, f"{count} transient nodes are listed")


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL], ids=["warned", "killed"])
def test_all_leave_at_once_and_their_tests_go_on_from_checkpoints(start_cluster, compile_program, end):
    cluster = start_cluster(3, *FLAGS)
    pool = Pool(cluster)
    nodes = [pool.start(), pool.start()]
    pool.await_count(2)
    job = GatedJob(cluster, compile_program(GATED_TESTS), tests=5)

    first_written = {}

    def copied():
        """A copy's file appears as it is begun. It is whole, and known to the lead, by the time that the next one comes."""
        theirs = {file.name for file in pool.scratch.glob(f"*/checkpoints/{job.run}.0.*")}
        renewed = set()
        for file in cluster.dir.glob(f"nodes/*/data/checkpoints/{job.run}.0.*"):
            with contextlib.suppress(FileNotFoundError):
                written = file.stat().st_mtime
                if written > first_written.setdefault(file, written) + 2:
                    renewed.add(file.name)
        return len(theirs) >= 2 and theirs <= renewed and {name.removeprefix(f"{job.run}.") for name in theirs}

    tasks = wait_until(copied, "standing nodes have the checkpoints of the transient nodes' tests")
    for node in nodes:
        node.process.send_signal(end)
    assert [node.wait().code for node in nodes] == [0 if end == signal.SIGTERM else -end] * 2
    assert end == signal.SIGKILL or not list(pool.scratch.iterdir())
    pool.await_count(0)
    job.finish()
    assert all(f"task {task} goes on from its checkpoint" in cluster.node_logs() for task in tasks)
    assert tomllib.loads((cluster.dir / "cluster.toml").read_text()) == pool.config


def test_a_pool_is_bounded_and_its_key_opens_nothing_else(start_cluster):
    cluster = start_cluster(3, *FLAGS)
    pool = Pool(cluster, size=1)
    first = pool.start()
    pool.await_count(1)
    second = pool.start(slots=2)
    wait_until(lambda: "no id is free" in second.text_so_far("stderr"), "the second says why it waits")
    first.process.terminate()
    wait_until(lambda: [node["slots"] for node in pool.listed() or []] == [2], "the second has the id")

    for command in (("ls",), ("run", EXAMPLES / "hello"), ("cluster", "weights")):
        outcome = cluster(*command, env={"TINE_CLUSTER": str(pool.folder)})
        assert outcome.code == 2 and "is a pool's" in outcome.stderr, outcome
    assert "not a pool's folder" in cluster("node", "--transient", cluster.dir).stderr
    assert cluster("cluster", "add-user", "--user", "spot").code == 2

    def ask_etcd(identity):
        context = ssl.create_default_context(cafile=pool.folder / "credentials/node-authority.pem")
        context.load_cert_chain(identity)
        host, _, port = pool.config["etcd"][0]["client"].rpartition(":")
        with context.wrap_socket(socket.create_connection((host, int(port))), server_hostname=host) as stream:
            stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return stream.recv(100)

    assert b"200 OK" in ask_etcd(cluster.dir / "nodes/n0/credentials/identity.pem")
    for key in ("identity.pem", "n1000000.pem"):
        assert os.stat(pool.folder / "credentials" / key).st_mode & 0o077 == 0
        with pytest.raises((ssl.SSLError, ConnectionError)):
            ask_etcd(pool.folder / "credentials" / key)

    cluster.check("cluster", "revoke", "--user", "spot")
    outcome = second.wait()
    assert outcome.code == 2 and "revoked" in outcome.stderr, outcome
    pool.await_count(0)
    renewed = Pool(cluster, size=1)
    renewed.start()
    wait_until(lambda: [node["id"] for node in renewed.listed() or []] == ["n1000001"], "a new credential has new ids")


@pytest.mark.skipif(not can_cut(), reason="needs root, and nftables")
def test_one_that_nobody_can_dial_says_so(tmp_path):
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(3, *FLAGS).close_port_number(FIRST_PORT)
        node = Pool(cluster).start()
        wait_until(lambda: re.search(rf"warning.*:{FIRST_PORT}", node.text_so_far("stderr")), "it says so", timeout_s=15)
