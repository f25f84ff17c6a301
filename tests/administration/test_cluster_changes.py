"""Adding, draining, removing and replacing nodes, members of etcd included, while jobs run; and retention."""

import concurrent.futures
import contextlib
import json
import random
import shutil
import threading

import pytest

from harness.build import REPO
from harness.cluster import ClusterClient
from harness.grown import Growing
from harness.processes import wait_until

# Its children read the clock, so that its input log is on the nodes too.
JOB = r"""
#include <tine/tine.h>
#include <cstdio>
#include <random>
int main(int argc, char**) {
  std::vector<std::uint64_t> words(8);
  tine::parallel_for(words.size(), [&](std::size_t i) {
    std::mt19937_64 random(tine::io::now().time_since_epoch().count());
    random.discard(3'000'000);
    words[i] = random();
  });
  tine::output("words", std::as_bytes(std::span(words)));
  return argc - 1;
}
"""


@pytest.fixture
def load(compile_program):
    """`with load(client) as outcomes` keeps jobs running. All must be ok, and still be there when the block ends."""

    @contextlib.contextmanager
    def keep_busy(client):
        program, outcomes, stop = compile_program(JOB), [], threading.Event()

        def work():
            while not stop.wait(0.1):
                outcomes.append(client.run(program))

        with concurrent.futures.ThreadPoolExecutor() as pool:
            workers = [pool.submit(work) for _ in range(2)]
            try:
                wait_until(lambda: len(outcomes) >= 6, "some runs are saved")
                yield outcomes
            finally:
                stop.set()
            for worker in workers:
                worker.result()
        assert [outcome for outcome in outcomes if outcome.code != 0] == []
        assert_kept(client, outcomes)

    return keep_busy


def assert_kept(client, outcomes):
    for outcome in outcomes:
        assert client.wait(outcome.result["run"]).answer == outcome.answer


def members_of(client):
    return [node["id"] for node in client.nodes() if node["etcd"]]


def test_a_cluster_that_has_grown_from_one_node_outlasts_that_one(start_cluster, load):
    growing = Growing(start_cluster, 1, 4, "--slots", 1)
    cluster = growing.cluster
    with load(cluster) as outcomes:
        growing.grow()
        assert len(members_of(cluster)) == 5
        runs = lambda: json.loads(cluster.check("ls", "--json"))
        wait_until(lambda: all(run["acknowledged"] for run in runs() if run["status"] == "ok"), "all are copied")
    cluster.destroy("n0")
    cluster.destroy("n1")
    with load(cluster):
        assert_kept(cluster, outcomes)


def test_drained_nodes_are_not_missed_and_can_come_back(start_cluster, load):
    cluster = start_cluster(5, "--slots", 1)
    with load(cluster) as outcomes:
        cluster.check("cluster", "drain", "--node", "n0,n3")
        assert [node["draining"] for node in cluster.nodes()] == [True, False, False, True, False]
        assert members_of(cluster) == ["n1", "n2", "n4"]
        for outcome in list(outcomes):
            assert cluster.wait(outcome.result["run"]).result["replicas"] == ["n1", "n2", "n4"]
        refused = cluster("cluster", "drain", "--node", "n1")
        assert refused.code == 2 and "fewer than 3" in refused.stderr, refused
        for node_id in ("n0", "n3"):
            cluster.kill(node_id)
    cluster.restart("n1")  # Two of three are a quorum, where two of five would not be.
    cluster.up(5)
    with load(cluster):
        cluster.check("cluster", "resume", "--node", "n0,n3")
        assert len(members_of(cluster)) == 5


def test_every_node_is_replaced_in_turn_living_or_dead(start_cluster, load):
    cluster = start_cluster(3, "--slots", 1)
    with load(cluster) as outcomes:
        cluster.check("cluster", "replace", "--node", "n0")
        cluster.check("cluster", "replace", "--node", "n1")
    cluster.destroy("n2")
    cluster.check("cluster", "replace", "--node", "n2")
    assert [node["id"] for node in cluster.nodes()] == members_of(cluster) == ["n3", "n4", "n5"]
    cluster.down()
    cluster.up(3)
    with load(cluster):
        assert_kept(cluster, outcomes)
    for node_id in ("n3", "n4"):
        cluster.destroy(node_id)
    assert_kept(cluster, outcomes[:1])


def test_hosts_are_replaced_with_no_file_changed_on_the_others(tine, load, tmp_path):
    network, admin = f"127.{random.randrange(1, 255)}.{random.randrange(256)}", tmp_path / "admin"
    hosts = ",".join(f"{network}.{i}" for i in (1, 2, 3, 4))
    tine.check("cluster", "init", "--cluster", admin, "--hosts", hosts, "--slots", 1, "--user", "alice")

    def start(name):
        if not (tmp_path / name).exists():
            shutil.copytree(admin / "nodes" / name, tmp_path / name)
        return tine.start("node", "--config", tmp_path / name / "node.toml")

    nodes = {name: start(name) for name in ("n0", "n1", "n2", "n3")}
    with ClusterClient(tmp_path / "client", shutil.move(admin / "users/alice", tmp_path)) as alice:
        wait_until(lambda: all(node["ready"] for node in alice.nodes()), "the nodes are ready")
        refused = alice("cluster", "drain", "--node", "n0")
        assert refused.code == 2 and "administrator" in refused.stderr, refused
        with load(alice):
            nodes["n1"].kill()
            replacing = tine.start("cluster", "replace", "--cluster", admin, "--node", "n1", "--hosts", f"{network}.5")
            wait_until(lambda: replacing.text_so_far() == "n4\n", "the new node's folder is written")
            start("n4")
            assert replacing.wait().code == 0
            tine.check("cluster", "remove", "--cluster", admin, "--node", "n0")
            assert nodes["n0"].wait().code == 0 and "removed" in start("n1").wait().stderr
            nodes["n2"].kill()
            start("n2")
        wait_until(lambda: all(node["ready"] for node in alice.nodes()), "the nodes are ready")
        assert members_of(alice) == ["n2", "n3", "n4"]


def test_copies_that_came_to_share_a_host_are_spread_again(tine, compile_program, tmp_path):
    network, admin = f"127.{random.randrange(1, 255)}.{random.randrange(256)}", tmp_path / "admin"
    hosts = f"{network}.1:7420,{network}.1:7430,{network}.2:7420,{network}.2:7430,{network}.3:7420"
    tine.check("cluster", "init", "--cluster", admin, "--hosts", hosts, "--slots", 1)
    for index in range(5):
        tine.start("node", "--config", admin / f"nodes/n{index}/node.toml")
    with ClusterClient(tmp_path / "client", admin) as client:
        wait_until(lambda: all(node["ready"] for node in client.nodes()), "the nodes are ready")
        client.check("cluster", "drain", "--node", "n4")
        before = client.run(compile_program(JOB))
        client.check("cluster", "resume", "--node", "n4")

        def hosts_of(key):
            return {int(node[1:]) // 2 for node in client.wait(before.result["run"]).result[key]}

        wait_until(lambda: len(hosts_of("replicas")) == 3 and len(hosts_of("input_replicas")) == 3, "each host has a copy")
        assert_kept(client, [before])


def test_replace_refuses_hosts_with_which_the_cluster_would_shrink(start_cluster):
    cluster = start_cluster(5, "--slots", 1)
    own = cluster.node("n1")["address"]
    spare = own.split(":")[0] + ":7"
    for nodes, hosts in ("n1", own), ("n1,n2", spare), ("n1,n2", f"{spare},{spare}"):
        refused = cluster("cluster", "replace", "--node", nodes, "--hosts", hosts)
        assert refused.code == 2 and "`remove`" in refused.stderr, refused
    assert [node["draining"] for node in cluster.nodes()] == [False] * 5


def test_replace_takes_the_address_of_another_node_only_if_it_added_that_one_itself(start_cluster):
    cluster = start_cluster(4, "--slots", 1)
    refused = cluster("cluster", "replace", "--node", "n1", "--hosts", cluster.node("n2")["address"])
    assert refused.code == 2 and "n2, which is in the cluster already" in refused.stderr, refused
    assert [node["draining"] for node in cluster.nodes()] == [False] * 4

    host = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
    interrupted = cluster.start("cluster", "replace", "--node", "n1", "--hosts", host, "--slots", 1)
    wait_until(lambda: interrupted.text_so_far() == "n4\n", "the new node's folder is written")
    interrupted.kill()
    assert cluster("cluster", "replace", "--node", "n2", "--hosts", host).code == 2
    cluster.start("node", "--config", cluster.dir / "nodes/n4/node.toml")
    cluster.check("cluster", "replace", "--node", "n1", "--hosts", host)
    assert [node["id"] for node in cluster.nodes()] == ["n0", "n2", "n3", "n4"]


def test_runs_expire_by_their_status_and_their_space_is_freed(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    (tmp_path / "data").write_bytes(random.randbytes(2 << 20))
    ok = cluster.run("--input", f"data={tmp_path / 'data'}", compile_program(REPO / "tests/faults/checksum.cc"))
    failed = cluster.run(compile_program(JOB), "--", "fail")
    cluster.check("cluster", "retain", "--days", 2 / 86400, "--not-ok-days", 30)
    wait_until(lambda: cluster.wait(ok.result["run"]).code == 2, "the ok run has expired")
    assert_kept(cluster, [failed])

    # The policy, like the runs, outlasts etcd.
    folders = [node["data_dir"] for node in cluster.nodes()]
    cluster.down()
    for folder in folders:
        shutil.rmtree(f"{folder}/etcd")
    cluster.up(3)
    assert json.loads(cluster.check("cluster", "retain", "--json"))["not_ok_days"] == 30
    cluster.check("cluster", "retain", "--days", 2 / 86400, "--not-ok-days", 2 / 86400, "--bin-days", 2 / 86400)
    wait_until(lambda: not list(cluster.dir.rglob("vault/packs/*")), "the space is freed")
