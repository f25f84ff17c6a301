"""The administrator's commands may be interrupted, and may overlap."""

import concurrent.futures
import threading
import tomllib

import pytest

from harness.build import BUILD
from harness.forgetting import assert_kept, restart_together
from harness.grown import Growing
from harness.processes import wait_until

HELLO = BUILD / "examples/hello"
SMALL = "--slots", 1, "--memory", "256M"


def read(file):
    return tomllib.loads(file.read_text())


def free_addresses(cluster, count):
    host = cluster.node("n0")["address"].split(":")[0]
    return [f"{host}:{31000 + 10 * i}" for i in range(count)]


def interrupt_add(cluster, count):
    """Once it has named the nodes, which do not run."""
    adding = cluster.start("cluster", "add", "--hosts", ",".join(free_addresses(cluster, count)), *SMALL)
    wait_until(lambda: "waiting" in adding.text_so_far("stderr"), "it waits for the new hosts")
    adding.kill()


def test_adds_at_once_each_get_a_node_of_their_own(start_cluster):
    cluster = start_cluster(5, *SMALL)
    adding = {address: cluster.start("cluster", "add", "--hosts", address) for address in free_addresses(cluster, 8)}
    for address, running in adding.items():
        outcome = running.wait()
        assert outcome.code == 0, outcome
        assert read(cluster.dir / "nodes" / outcome.stdout.strip() / "node.toml")["listen"] == address
    assert set(read(cluster.dir / "cluster.toml")["nodes"][5:]) == set(adding)


def test_status_does_not_make_a_change_fail(start_cluster):
    cluster = start_cluster(1, *SMALL)
    cluster.check("cluster", "add-user", "--user", ",".join(f"user{i}" for i in range(30)))
    ended = threading.Event()

    def watch():
        while not ended.is_set():
            cluster.check("cluster", "status")

    with concurrent.futures.ThreadPoolExecutor() as pool:
        watchers = [pool.submit(watch) for _ in range(3)]
        try:
            for days in range(1, 41):
                cluster.check("cluster", "retain", "--bin-days", days)
        finally:
            ended.set()
        for watcher in watchers:
            watcher.result()
    assert {read(file)["generation"] for file in cluster.dir.glob("users/*/cluster.toml")} == {40}


def test_up_starts_a_cluster_whose_add_was_interrupted(start_cluster):
    cluster = start_cluster(3, *SMALL)
    before = cluster.run(HELLO)
    interrupt_add(cluster, 1)
    cluster.down()
    assert_kept(cluster.up(4), before)


def test_up_starts_the_nodes_that_an_interrupted_add_did_not_note_in_the_folder(start_cluster):
    cluster = start_cluster(3, *SMALL)
    before, original = cluster.run(HELLO), (cluster.dir / "cluster.toml").read_text()
    interrupt_add(cluster, 1)
    cluster.down()
    (cluster.dir / "cluster.toml").write_text(original)
    assert_kept(cluster.up(3), before)
    assert [node["state"] for node in cluster.nodes()] == ["up"] * 4


def test_a_node_that_dies_as_it_is_given_the_second_seat_is_removed(start_cluster):
    growing = Growing(start_cluster, 1, 3, *SMALL)
    cluster = growing.cluster
    growing.name_the_rest()
    cluster.check("cluster", "restart", "--node", "n1", env={"PATH": "/nowhere"})  # So it never joins etcd.
    assert "etcd" in cluster("cluster", "add", "--hosts", cluster.node("n1")["address"]).stderr
    assert [node["id"] for node in cluster.nodes() if node["etcd"]] == ["n0", "n1"]
    restart_together(cluster, "n2", "n3")
    cluster.kill("n1")
    cluster.check("cluster", "remove", "--force", "--node", "n1", timeout_s=90)
    assert [node["id"] for node in cluster.nodes() if node["etcd"]] == ["n0", "n2", "n3"]
    assert cluster.run(HELLO).result["acknowledged"]


def test_a_waiting_removal_ends_when_its_node_is_resumed(start_cluster):
    cluster = start_cluster(4, *SMALL)
    cluster.kill("n1")  # So n3's seat cannot be spared.
    waiting = [cluster.start("cluster", *verb, "--node", "n3") for verb in (["drain"], ["remove", "--force"])]
    wait_until(lambda: all("members are ready" in one.text_so_far("stderr") for one in waiting), "both wait")
    cluster.check("cluster", "resume", "--node", "n3")
    for outcome in [one.wait(60) for one in waiting]:
        assert outcome.code == 2 and "resumed n3" in outcome.stderr, outcome
    assert cluster.node("n3")["state"] == "up"


def test_replace_after_recover_ends_and_names_a_way_on_that_works(start_cluster):
    cluster = start_cluster(5, *SMALL)
    before = cluster.run(HELLO)
    cluster.destroy("n4")
    cluster.down()
    restart_together(cluster, "n0", "n1", "n2", "n3")
    cluster.check("cluster", "recover")
    replaced = cluster("cluster", "replace", "--node", "n4")
    assert replaced.code == 4 and "remove --force" in replaced.stderr.splitlines()[-1], replaced
    assert len(cluster.nodes()) == 5
    cluster.check("cluster", "remove", "--force", "--node", "n4")
    assert cluster.check("cluster", "add") == "n5\n"
    wait_until(lambda: before.result["run"] in cluster("ls").stdout, "the runs are listed")
    assert_kept(cluster, before)


@pytest.mark.xfail(reason="H19: it takes `remove --force`, since the node may be the last holder of a run", strict=True)
def test_a_node_that_is_gone_is_replaced_after_recover(start_cluster):
    cluster = start_cluster(5, *SMALL)
    before = cluster.run(HELLO)
    cluster.destroy("n4")
    cluster.down()
    restart_together(cluster, "n0", "n1", "n2", "n3")
    cluster.check("cluster", "recover")
    cluster.check("cluster", "replace", "--node", "n4", timeout_s=90)
    wait_until(lambda: before.result["run"] in cluster("ls").stdout, "the runs are listed")
    assert_kept(cluster, before)
