"""Members of etcd that are gone are replaced with no administrator."""

import tomllib

from harness.build import BUILD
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
