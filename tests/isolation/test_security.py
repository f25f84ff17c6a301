"""Who may ask a cluster for what, and what a task can see of other jobs. For the host, see test_hostile_programs.py."""

import contextlib
import ssl
import subprocess
import tomllib
from pathlib import Path

import pytest

from harness import wire
from harness.build import REPO
from harness.cluster import Cluster
from harness.processes import peak_memory_bytes, wait_until
from harness.wire import identity_in

TO_N0 = b"\x01\x00"
PUT_BLOBS, REVIEW_RUN, SEAL_LOG = b"\x03", b"\x07", b"\x09"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("security")) as cluster:
        cluster.up(1, "--slots", 2)
        for user in "alice", "bob":
            cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", user, "--group", "team")
        yield cluster


def as_user(cluster, user):
    return {"env": {"TINE_CLUSTER": str(cluster.dir / "users" / user)}}


def ask_as(cluster, user, *frames):
    with wire.dial(cluster.node("n0")["address"], identity_in(cluster.dir / "users" / user)) as connection:
        return wire.ask(connection, *frames)


def open_ports(cluster, **how):
    """Those that answer a request made with this credential."""
    config = tomllib.loads((cluster.dir / "cluster.toml").read_text())
    answered = set()
    with contextlib.suppress(ssl.SSLError, ConnectionError), wire.dial(config["nodes"][0], **how) as connection:
        if wire.ask(connection, wire.request(wire.LIST_RUNS)) is not None:
            answered.add("node")
    for port in "client", "peer":
        with contextlib.suppress(ssl.SSLError, ConnectionError), wire.dial(config["etcd"][0][port], **how) as connection:
            connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            if b" 200 " in connection.recv(100):
                answered.add(f"etcd {port}")
    return answered


def certify(path, name, signer=None):
    """An identity for `name`, signed by itself or with the key of another identity."""
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", "-"]
    signing = ["-CA", signer, "-CAkey", signer] if signer else []
    command = ["openssl", "req", "-x509", "-config", "/dev/null", *key, "-subj", f"/CN={name}", *signing]
    identity = subprocess.check_output(command)
    path.write_bytes(identity + (subprocess.check_output(["openssl", "x509", "-in", signer]) if signer else b""))
    return path


def test_each_port_answers_only_those_whom_it_is_for(cluster, tmp_path):
    alice = identity_in(cluster.dir / "users/alice")
    assert open_ports(cluster, identity=alice) == {"node"}
    assert open_ports(cluster, identity=identity_in(cluster.dir / "nodes/n0")) == {"etcd client", "etcd peer"}

    other = tmp_path / "other"
    cluster.check("cluster", "init", "--cluster", other, "--hosts", "127.0.0.1")
    strangers = [None, identity_in(other), identity_in(other / "nodes/n0")]
    for number, name in enumerate(["node n0", "user bob"]):
        strangers += [certify(tmp_path / f"own{number}", name), certify(tmp_path / f"alices{number}", name, alice)]
    for identity in strangers:
        assert open_ports(cluster, identity=identity) == set(), identity
    assert open_ports(cluster, tls=False) == set()


def test_a_user_cannot_speak_as_a_node(cluster):
    listing = wire.request(wire.LIST_RUNS)
    assert ask_as(cluster, "alice", listing) is not None
    for channel in range(6):
        assert ask_as(cluster, "alice", wire.frame(wire.MESSAGE, b"x", channel), listing) is None
    for request in REVIEW_RUN + b"\x01", SEAL_LOG + b"\x01\x01\x00\x00\x00":
        assert b"may not" in ask_as(cluster, "alice", wire.request(wire.RELAY, TO_N0 + request))


def test_a_request_cannot_swell_in_the_nodes_memory(cluster):
    for empty_blobs, refusal in (60 << 20, b"passes 4 MiB"), (3 << 20, b"malformed"):
        request = TO_N0 + PUT_BLOBS + wire.number(empty_blobs) + bytes(empty_blobs)
        assert refusal in ask_as(cluster, "alice", wire.request(wire.RELAY, request))
    assert peak_memory_bytes(cluster.node("n0")["pid"]) < 1 << 30


def test_a_user_cannot_cancel_or_remove_anothers_run(cluster, compile_program):
    alice, bob = as_user(cluster, "alice"), as_user(cluster, "bob")
    finished = cluster.run(compile_program("int main() {}"), **alice).result["run"]
    running = cluster.submit(compile_program("int main() { for (volatile int i;;) i = 0; }"), **alice)
    for run in finished, running:
        for command in "cancel", "rm":
            refusal = cluster(command, run, **bob)
            assert refusal.code == 2 and "alice's" in refusal.stderr, refusal
    assert cluster.wait(finished, **alice).result["status"] == "ok"
    wait_until(lambda: any(running in line and "running" in line for line in cluster.check("ls").splitlines()), "it runs")

    cluster.check("cancel", running, **alice)
    assert cluster.wait(running).result["status"] == "aborted"
    cluster.check("rm", finished, **alice)
    cluster.check("rm", running)  # The administrator may.
    assert running not in cluster.check("ls")


def test_a_task_that_takes_over_its_monitor_finds_only_its_own_runs_data(cluster, compile_program, tmp_path):
    program = compile_program(Path(__file__).parents[1] / "hostile/search_memory.cc", f"-I{REPO}/src")

    def job(secret, *arguments):
        (tmp_path / secret).write_text(f"secret:{secret}.".ljust(1 << 16))
        return ["--input", f"data={tmp_path / secret}", program, "--", *arguments]

    victim = cluster.start_run(*job("alices", "hold"), **as_user(cluster, "alice"))
    wait_until(victim.text_so_far, "the victim has its data in memory")
    for state in "running", "ended":
        thief = cluster.run(*job("bobs"), **as_user(cluster, "bob"))
        assert set(thief.stdout.split()) == {"bobs"}, (state, thief)
        cluster("cancel", victim.run_id(), **as_user(cluster, "alice"))
        victim.wait()
