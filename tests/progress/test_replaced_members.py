"""Members of etcd that are gone are replaced with no administrator."""

import os
import signal
import tomllib

from harness.build import BUILD
from harness.forgetting import assert_kept, back_up, restart_together
from harness.processes import wait_until

HELLO = BUILD / "examples/hello"


def members_by(cluster, node_id):
    """As the node's own file has them. `cluster status` would bring the administrator's folder up to date."""
    return {member["node"] for member in tomllib.loads((cluster.dir / "nodes" / node_id / "cluster.toml").read_text())["etcd"]}


def test_two_dead_members_are_replaced_and_recover_finds_their_heirs(start_cluster):
    cluster = start_cluster(7, "--slots", 1, "--memory", "256M")
    first = cluster.run(HELLO).result["run"]
    original = (cluster.dir / "cluster.toml").read_text()
    for node_id in "n3", "n4":
        cluster.kill(node_id)
    wait_until(lambda: members_by(cluster, "n0") == {"n0", "n1", "n2", "n5", "n6"}, "both seats are moved")
    wait_until(lambda: sum(node["etcd"] and node["ready"] for node in cluster.nodes()) == 5, "five members vote")

    # Four of the first five are now down.
    for node_id in "n1", "n2":
        cluster.kill(node_id)
    second = cluster.run(HELLO).result["run"]

    # Only the heirs are left, of which the administrator's folder knows nothing.
    cluster.kill("n0")
    (cluster.dir / "cluster.toml").write_text(original)
    cluster.check("cluster", "recover", "--cluster", cluster.dir)

    cluster.check("cluster", "up", "--cluster", cluster.dir)
    listed = cluster.check("ls", "--json")
    assert first in listed and second in listed
    assert not any((cluster.dir / "nodes" / node_id / "data/etcd").exists() for node_id in ("n3", "n4"))


def test_one_members_wrong_file_does_not_become_the_clusters(start_cluster):
    """Before the first change, cluster.toml has no checksum."""
    cluster = start_cluster(6, "--slots", 1, "--memory", "256M")
    right = (cluster.dir / "cluster.toml").read_text()

    def restart_with_lease(node_id, seconds):
        (cluster.dir / "nodes" / node_id / "cluster.toml").write_text(right.replace("lease_seconds = 5", f"lease_seconds = {seconds}"))
        cluster.restart(node_id)

    restart_with_lease("n0", 6)
    restart_with_lease("n1", 7)
    cluster.kill("n4")
    wait_until(lambda: "most members do not confirm" in cluster.node_logs() or "n5" in members_by(cluster, "n5"), "the seat is due")
    assert (cluster.dir / "nodes/n5/cluster.toml").read_text() == right

    restart_with_lease("n0", 5)
    wait_until(lambda: "n5" in members_by(cluster, "n1"), "three of the four agree, and move the seat")
    assert "lease_seconds = 5" in (cluster.dir / "nodes/n1/cluster.toml").read_text()


def test_a_drain_keeps_clear_of_the_ports_of_a_hung_member_that_was_replaced(start_cluster):
    cluster = start_cluster(7, "--slots", 1, "--memory", "256M")
    hung = cluster.node("n1")["pid"]
    os.killpg(hung, signal.SIGSTOP)
    wait_until(lambda: "n1" not in members_by(cluster, "n0"), "its seat is moved")
    cluster.check("cluster", "drain", "--node", "n2")
    assert members_by(cluster, "n0") == {"n0", "n3", "n4", "n5", "n6"}

    os.killpg(hung, signal.SIGCONT)
    wait_until(lambda: not (cluster.dir / "nodes/n1/data/etcd").exists(), "it deletes its log")


def test_seats_return_to_a_rack_that_was_down_so_that_any_rack_can_still_be_lost(start_cluster):
    racks = {"a": {"n0", "n1", "n2"}, "b": {"n3", "n4"}, "c": {"n5", "n6"}}
    cluster = start_cluster(7, "--slots", 1, "--memory", "256M", "--racks", "a,a,a,b,b,c,c")

    def seats_in(rack):
        return len(members_by(cluster, "n0") & racks[rack])

    for node_id in racks["b"]:
        cluster.kill(node_id)
    wait_until(lambda: seats_in("a") == 3 and seats_in("b") == 0, "its seats have moved")
    cluster.check("cluster", "up")
    wait_until(lambda: seats_in("a") == 2, "one has come back")
    wait_until(lambda: sum(node["etcd"] and node["ready"] for node in cluster.nodes()) == 5, "five members vote")

    for node_id in racks["a"]:
        cluster.kill(node_id)
    assert cluster.run(HELLO).result["acknowledged"]


def test_up_does_not_call_for_recover_on_the_word_of_nodes_that_go_by_old_seats(start_cluster):
    cluster = start_cluster(7, "--slots", 1, "--memory", "256M")
    original = (cluster.dir / "cluster.toml").read_text()
    restore = back_up(cluster, ["n1", "n2"])
    cluster.kill("n3")
    cluster.destroy("n4")
    wait_until(lambda: members_by(cluster, "n0") == {"n0", "n1", "n2", "n5", "n6"}, "both seats are moved")
    wait_until(lambda: sum(node["etcd"] and node["ready"] for node in cluster.nodes()) == 5, "five members vote")
    saved = cluster.run(HELLO)
    cluster.down()

    restore()
    behind = "n1", "n2", "n3", "n4"
    for folder in cluster.dir, *(cluster.dir / "nodes" / node_id for node_id in behind):
        (folder / "cluster.toml").write_text(original)
    restart_together(cluster, *behind)
    wait_until(lambda: cluster.check("cluster", "status").count("waits for n0;") == 4, "they wait for the fifth of the old members")
    cluster.check("cluster", "up")
    assert_kept(cluster, saved)
