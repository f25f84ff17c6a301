"""`tine cluster revoke` shuts out one user, at once and for good, and troubles nobody else."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wire
from harness.cluster import ClusterClient
from harness.forgetting import all_ready, data_of, listed
from harness.processes import wait_until
from harness.users import add_user, get_page

SMALL = "--slots", 1, "--memory", "256M"


@pytest.fixture
def program(compile_program):
    return compile_program("int main(int count, char**) { for (volatile int i; count > 1;) i = 0; }")


def assert_shut_out(user, *command):
    refused = user(*command)
    assert refused.code != 0 and "revoked" in refused.stderr and not refused.stdout, refused


def test_a_revoked_user_loses_open_connections_and_gets_no_new_one(start_cluster, program, tmp_path):
    cluster = start_cluster(3, *SMALL)
    alice, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "cpu")
    nodes = cluster.nodes()
    run = alice.run(program).result["run"]
    waiting = alice.start_run(program, "--", "stay")
    wait_until(waiting.run_id, "it has been accepted")
    for user, name, why in (bob, "alice", "only the administrator"), (cluster, "admin", "cannot be revoked"):
        refused = user("cluster", "revoke", "--user", name)
        assert refused.code == 2 and why in refused.stderr, refused

    with wire.dial(nodes[0]["address"], wire.identity_in(alice.dir)) as connection:
        cluster.check("cluster", "revoke", "--user", "alice")
        assert wire.ask(connection, wire.request(wire.LIST_RUNS)) is None
    cut_off = waiting.wait()
    assert cut_off.code != 0 and "revoked" in cut_off.stderr, cut_off
    cluster.check("cancel", waiting.run_id())
    for command in ("ls",), ("wait", run), ("submit", program), ("cluster", "status"):
        assert_shut_out(alice, *command)
    for path in "/metrics", f"/api/run/{run}":
        status, text = get_page(alice, nodes[0]["address"], path)
        assert status != 200 and "revoked" in text
    assert bob.wait(run).code == bob.run(program).code == 0
    assert [node["pid"] for node in cluster.nodes()] == [node["pid"] for node in nodes]

    thief = ClusterClient(tmp_path / "thief", shutil.copytree(alice.dir, tmp_path / "stolen"))
    assert add_user(cluster, "alice").wait(run).code == 0
    assert_shut_out(thief, "wait", run)
    cluster.check("cluster", "revoke", "--user", "alice")
    assert_shut_out(alice, "wait", run)


def test_a_revoked_users_jobs_are_cancelled_unless_they_are_to_be_kept(start_cluster, program):
    cluster = start_cluster(3, *SMALL)
    for name, jobs in ("alice", 2), ("bob", 1), ("carol", 1):
        user = add_user(cluster, name)
        for _ in range(jobs):
            user.check("submit", program, "--", "stay")
    cluster.check("cluster", "revoke", "--user", "bob", "--keep-jobs")
    cluster.check("cluster", "revoke", "--user", "alice")
    assert [run["user"] for run in json.loads(cluster.check("ls", "--json")) if run["status"] == "aborted"] == ["alice"] * 2


def test_no_job_that_is_being_submitted_outlasts_a_revocation(start_cluster, program):
    cluster = start_cluster(3, *SMALL)
    alice = add_user(cluster, "alice")
    with ThreadPoolExecutor(6) as pool:
        for _ in range(6):
            pool.submit(all, (alice("submit", program, "--", "stay").code == 0 for _ in range(8)))
        wait_until(lambda: listed(cluster), "she has begun")
        cluster.check("cluster", "revoke", "--user", "alice")
    assert {run["status"] for run in json.loads(cluster.check("ls", "--json"))} == {"aborted"}


def test_a_revocation_outlasts_a_node_that_was_down_and_an_etcd_that_went_back(start_cluster, program):
    cluster = start_cluster(3, *SMALL)
    alice = add_user(cluster, "alice")
    run = alice.run(program).result["run"]
    assert run in listed(cluster)
    # On real hosts, the command cannot write these.
    files = {file: file.read_text() for file in cluster.dir.glob("**/cluster.toml") if file.parent.name != "data"}

    def put_files_back():
        for file, text in files.items():
            file.write_text(text)

    def is_served_by(address):
        try:
            with wire.dial(address, wire.identity_in(alice.dir)) as connection:
                reply = wire.ask(connection, wire.request(wire.FIND_RUN, wire.number(int(run, 16)) + b"\0"))
        except ConnectionRefusedError:
            return None
        return [reply is not None and b"revoked" not in reply]

    address = cluster.node("n2")["address"]
    assert is_served_by(address) == [True]
    cluster.kill("n2")
    cluster.check("cluster", "revoke", "--user", "alice")
    put_files_back()
    restart = cluster.start("cluster", "restart", "--node", "n2")
    assert wait_until(lambda: is_served_by(address), "n2 listens") == [False]
    assert restart.wait().code == 0

    cluster.down()
    put_files_back()
    for node in "n0", "n1", "n2":
        shutil.rmtree(data_of(cluster, node) / "etcd")
    cluster.up(3)
    wait_until(lambda: all_ready(cluster), "the nodes are ready")
    assert_shut_out(alice, "wait", run)
    assert cluster.wait(run).code == 0
