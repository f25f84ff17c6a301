"""Every folder and process says which cluster, node and incarnation it is of, and is not taken for another."""

import contextlib
import os
import random
import re
import shutil
import ssl
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wire
from harness.build import BUILD, REPO, TINE
from harness.cluster import Cluster, ClusterClient
from harness.disks import can_mount
from harness.etcd import SiteEtcd
from harness.forgetting import all_ready, assert_kept, back_up, data_of
from harness.grown import Growing
from harness.processes import wait_until

HELLO = BUILD / "examples/hello"
SMALL = "--slots", 1, "--memory", "256M"


def new_hosts(count):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    return [f"{network}.{i + 1}" for i in range(count)]


def contents(folder):
    return {path: (path.stat().st_mtime_ns, path.stat().st_size) for path in folder.rglob("*")}


def assert_refused_untouched(cluster, node_id, why):
    before = contents(data_of(cluster, node_id))
    refused = cluster("cluster", "restart", "--node", node_id)
    assert refused.code == 2 and why in refused.stderr, refused
    assert contents(data_of(cluster, node_id)) == before


def test_another_clusters_data_folder_is_refused_and_spreads_nothing(start_cluster):
    trial = start_cluster(3, *SMALL)
    trial.check("cluster", "retain", "--days", 1)
    wait_until((data_of(trial, "n2") / "cluster.toml").exists, "n2 has saved the change")
    trial.down()
    cluster = start_cluster(3, *SMALL)
    before = cluster.run(HELLO)
    cluster.destroy("n2")
    data_of(trial, "n2").rename(data_of(cluster, "n2"))
    assert_refused_untouched(cluster, "n2", "belongs to another cluster")

    # Nor is its configuration believed by itself.
    for path in data_of(cluster, "n2").iterdir():
        if path.name != "cluster.toml":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.restart("n2")
    assert "ok runs are kept for ever" in cluster.check("cluster", "retain")
    assert_kept(cluster, before)


@pytest.mark.parametrize("part", ["", "vault"])
def test_disks_that_are_passed_round_are_refused_until_they_are_put_back(start_cluster, part):
    cluster = start_cluster(3, *SMALL)
    before = cluster.run(HELLO)
    cluster.down()
    swap(data_of(cluster, "n0") / part, data_of(cluster, "n1") / part)
    assert_refused_untouched(cluster, "n0", "belongs to n1")
    assert_refused_untouched(cluster, "n1", "belongs to n0")
    swap(data_of(cluster, "n0") / part, data_of(cluster, "n1") / part)
    assert_kept(cluster.up(3), before)


def swap(one, other):
    aside = one.rename(one.with_name("aside"))
    other.rename(one)
    aside.rename(other)


def test_folders_of_the_format_without_an_identity_are_refused(start_cluster):
    cluster = start_cluster(1, *SMALL)
    cluster.down()
    for mark in list(data_of(cluster, "n0").rglob("cluster-*")):
        mark.rmdir()
    assert_refused_untouched(cluster, "n0", "earlier format")
    file = cluster.dir / "cluster.toml"
    file.write_text(re.sub("cluster_id = .*", "", file.read_text()))
    assert "earlier format" in cluster("cluster", "up").stderr


def test_a_data_folder_that_vanished_under_its_node_is_still_its_own(start_cluster):
    cluster = start_cluster(3, *SMALL)
    data_of(cluster, "n2").rename(cluster.new_folder() / "gone")
    wait_until(lambda: "started a fresh vault, and" in cluster.node_logs(), "n2 has a new vault")
    cluster.restart("n2")


def test_a_cluster_whose_own_file_is_lost_is_not_made_anew_over_its_data(start_cluster):
    cluster = start_cluster(1, *SMALL)
    before = cluster.run(HELLO)
    cluster.down()
    (cluster.dir / "cluster.toml").unlink()
    refused = cluster("cluster", "up", "--nodes", 1)
    assert refused.code == 2 and "has lost its cluster.toml" in refused.stderr, refused
    shutil.copy(cluster.dir / "nodes/n0/cluster.toml", cluster.dir)
    assert cluster.up(1).wait(before.result["run"]).answer == before.answer


def test_new_credentials_do_not_split_a_cluster(tmp_path):
    hosts = new_hosts(4)
    with SiteEtcd(tmp_path / "etcd") as site, Cluster(tmp_path / "old") as old, Cluster(tmp_path / "new") as new:
        for folder in old, new:
            folder.check("cluster", "init", "--hosts", ",".join(hosts[:3]), *site.flags)
        before = old.up(3, *SMALL).run(HELLO)
        old.down()
        for part in "authority", "credentials", *(f"nodes/n{i}/credentials" for i in range(3)):
            shutil.copytree(new.dir / part, old.dir / part, dirs_exist_ok=True)
        old.up(3)

        refused = new("cluster", "add", "--hosts", hosts[3])
        assert refused.code == 2 and "another cluster" in refused.stderr, refused
        assert old.check("cluster", "add", "--hosts", hosts[3], *SMALL) == "n3\n"
        old.restart("n3")

        # A host is set up again from the wrong folder.
        old.kill("n2")
        stranger = new.start("node", "--config", new.dir / "nodes/n2/node.toml")
        wait_until(lambda: "belongs to another cluster" in stranger.text_so_far("stderr"), "the others hang up on it")
        stranger.kill()
        old.restart("n2")
        assert_kept(old, before, old.run(HELLO))


def test_a_client_passes_over_a_host_that_now_serves_another_cluster(tmp_path):
    hosts = new_hosts(4)
    with Cluster(tmp_path / "ours") as ours, Cluster(tmp_path / "other") as other:
        ours.check("cluster", "init", "--hosts", ",".join(hosts))
        other.check("cluster", "init", "--hosts", hosts[3])
        before = ours.up(4, *SMALL).run(HELLO)
        ours.kill("n3")
        other.up(1, *SMALL)
        for _ in range(16):
            assert ours.wait(before.result["run"]).answer == before.answer
        for node in "n0", "n1", "n2":
            ours.kill(node)
        down = ours("ls")
        assert down.code == 4 and "different clusters" in down.stderr, down


def test_an_emptied_first_node_does_not_found_a_cluster_of_its_own(start_cluster, tmp_path):
    growing = Growing(start_cluster, 1, 2, *SMALL)
    cluster = growing.cluster
    first_days = shutil.copytree(cluster.dir, tmp_path / "first", ignore=shutil.ignore_patterns("data"))
    growing.grow()
    before = cluster.run(HELLO)
    cluster.down()
    shutil.rmtree(data_of(cluster, "n0"))
    shutil.copy(first_days / "cluster.toml", cluster.dir / "nodes/n0")
    refused = cluster("cluster", "restart", "--node", "n0")
    assert refused.code == 2 and "cannot tell whether its cluster has grown" in refused.stderr, refused
    with ClusterClient(tmp_path / "user", first_days) as user:
        assert user("ls").code == user("wait", before.result["run"][:6]).code == 4
    shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "nodes/n0")
    assert_kept(cluster.up(3), before)


def test_a_first_node_with_its_image_from_before_the_growth_lists_no_later_run(start_cluster, tmp_path):
    """L10, a limit: such a host has just the bytes with which it once had to answer."""
    growing = Growing(start_cluster, 1, 2, *SMALL)
    cluster = growing.cluster
    cluster.down()
    first_days = shutil.copytree(cluster.dir, tmp_path / "first")
    cluster.up(1)
    growing.grow()
    before = cluster.run(HELLO)
    cluster.down()
    shutil.rmtree(cluster.dir / "nodes/n0")
    shutil.copytree(first_days / "nodes/n0", cluster.dir / "nodes/n0")
    cluster.start("node", "--config", cluster.dir / "nodes/n0/node.toml")
    with ClusterClient(tmp_path / "user", first_days) as user:
        wait_until(lambda: user.nodes()[0]["state"] == "up", "it has started")
        assert user.check("ls", "--json") == "[]\n"
        assert (user("wait", before.result["run"][:6]).code, user("wait", before.result["run"]).code) == (2, 4)


def test_a_cluster_of_one_host_is_founded_once(tmp_path):
    with ClusterClient(tmp_path / "client", tmp_path / "farm") as client:
        assert "--found" in client("cluster", "init", "--hosts", *new_hosts(1), *SMALL).stderr
        node = "node", "--config", client.dir / "nodes/n0/node.toml"
        assert "--found" in client(*node).stderr
        client.check(*node, "--found")
        for _ in range(2):
            running = client.start(*node)
            wait_until(lambda: all_ready(client), "it is ready")
            running.kill()


def test_the_systemd_unit_lets_a_node_rewrite_its_configuration():
    unit = (REPO / "packaging/tine-node@.service").read_text()
    folder = re.search(r"^ExecStart=.* --config (.*)/node.toml$", unit, re.M)[1]
    assert f"\nReadWritePaths={folder}\n" in unit


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_a_cluster_of_three_does_not_grow_while_a_node_could_not_remember_that(start_cluster):
    cluster = start_cluster(3, *SMALL)
    given = cluster.new_folder()
    shutil.copy(cluster.dir / "cluster.toml", given)
    with open(cluster.dir / "nodes/n0/node.toml", "a") as file:
        file.write(f"cluster = '{given}/cluster.toml'\n")
    script = 'mount --bind -o ro "$1" "$1" && exec "$0" cluster restart --node n0'
    subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, given], env=cluster.env, check=True)
    refused = cluster("cluster", "add", "--nodes", 2)
    assert refused.code == 2 and "n0 may not rewrite its cluster.toml" in refused.stderr, refused
    cluster.restart("n0")
    assert cluster.check("cluster", "add", "--nodes", 2).split() == ["n3", "n4"]


def test_a_second_process_of_a_node_is_not_given_copies_that_are_credited_to_the_first(tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site, Cluster(tmp_path / "c") as cluster:
        cluster.check("cluster", "init", "--hosts", ",".join(new_hosts(3)), *site.flags)
        for file in cluster.dir.glob("**/cluster.toml"):
            file.write_text(file.read_text().replace("lease_seconds = 5", "lease_seconds = 600"))
        cluster.up(3, *SMALL)
        # The first keeps its registration. The second gets the requests, and cannot reach etcd to take that over.
        cluster.kill("n2")
        twin = shutil.copytree(cluster.dir / "nodes/n2", tmp_path / "twin", ignore=shutil.ignore_patterns("data"))
        (twin / "cluster.toml").write_text((twin / "cluster.toml").read_text().replace(site.urls[0], "http://127.0.0.1:1"))
        running = cluster.start("node", "--config", twin / "node.toml")
        wait_until(lambda: cluster.node("n2")["state"] == "up", "the second answers")
        refused = cluster("submit", HELLO)
        assert refused.code == 4, refused
        running.kill()
        cluster.restart("n2")
        assert cluster.run(HELLO).result["acknowledged"]


def test_a_wrong_byte_in_the_administrators_first_file_is_not_spread(start_cluster):
    cluster = start_cluster(3, *SMALL)
    right, address = (file := cluster.dir / "cluster.toml").read_text(), cluster.node("n1")["address"]
    file.write_text(right.replace(address, address[:-3] + chr(ord(address[-3]) ^ 1) + address[-2:]))
    refused = cluster("cluster", "retain", "--days", 30)
    assert refused.code == 2 and "differs from the one that" in refused.stderr, refused
    assert {copy.read_text() for copy in cluster.dir.glob("nodes/**/cluster.toml")} == {right}
    file.write_text(right)
    cluster.check("cluster", "retain", "--days", 30)


def etcd_ports(cluster):
    return [seat[port] for seat in tomllib.loads((cluster.dir / "cluster.toml").read_text())["etcd"] for port in ("client", "peer")]


def is_served(connection):
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        connection.sendall(b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n")
        return b" 200 " in connection.recv(1 << 16)
    return False


def ports_open_to(cluster, node_id):
    def is_open(address):
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            with wire.dial(address, wire.identity_in(cluster.dir / "nodes" / node_id)) as connection:
                return is_served(connection)

    return list(filter(is_open, etcd_ports(cluster)))


def test_etcd_refuses_a_node_that_has_been_removed(start_cluster):
    cluster = start_cluster(4, *SMALL)
    assert ports_open_to(cluster, "n3") == etcd_ports(cluster)
    cluster.check("cluster", "remove", "--node", "n3")
    wait_until(lambda: not ports_open_to(cluster, "n3"), "every member has heard", timeout_s=30)
    cluster.down()
    cluster.up(3)
    assert not ports_open_to(cluster, "n3") and ports_open_to(cluster, "n2") == etcd_ports(cluster)


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_etcd_serves_a_node_whose_descriptors_it_may_not_open(tmp_path):
    """A program that its user may not read runs as a process that nobody may look into, as one with a capability does."""
    with ClusterClient(tmp_path / "client", tmp_path / "farm") as client:
        client.check("cluster", "init", "--hosts", *new_hosts(1), *SMALL)
        node = "node", "--config", client.dir / "nodes/n0/node.toml"
        client.check(*node, "--found")
        (tmp_path / "bin").mkdir()
        (tmp_path / "lib").symlink_to(BUILD / "lib")
        os.chmod(shutil.copy(TINE, tmp_path / "bin"), 0o111)
        powerless = "unshare", "-r", "setpriv", "--bounding-set=-all", "env"
        with subprocess.Popen([*powerless, tmp_path / "bin/tine", *node], env=client.env) as running:
            try:
                wait_until(lambda: all_ready(client), "it is ready")
            finally:
                running.kill()


def test_etcd_hangs_up_on_a_node_that_has_been_removed(start_cluster):
    cluster = start_cluster(4, *SMALL)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as administrator:
        kept = [stack.enter_context(wire.dial(port, wire.identity_in(cluster.dir / "nodes/n3"))) for port in etcd_ports(cluster)]
        assert all(map(is_served, kept))
        removal = administrator.submit(cluster.check, "cluster", "remove", "--node", "n3")

        def is_any_served():  # All are asked each time, since etcd itself closes an idle connection to its peers' port.
            return any([is_served(one) for one in kept])

        wait_until(lambda: not is_any_served() or not ports_open_to(cluster, "n3"), "every member has heard")
        wait_until(lambda: not is_any_served(), "every member has hung up", timeout_s=10)
        removal.result()
    assert not ports_open_to(cluster, "n3")
    assert cluster.run(HELLO).code == 0


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_cluster_of_fewer_than_three_nodes_does_not_grow_and_its_runs_can_be_moved(start_cluster, tmp_path, nodes):
    """So an old image of its first host can never be taken for a larger cluster, and deny that one's runs."""
    small = start_cluster(nodes, *SMALL)
    before = small.run(HELLO)
    for command in ("add", "--nodes", 2), ("add",), ("replace", "--node", "n0"):
        refused = small("cluster", *command)
        assert refused.code == 2 and "does not grow" in refused.stderr and "tine export" in refused.stderr, refused
    assert len(small.nodes()) == len(list(small.dir.glob("nodes/*"))) == nodes
    small.check("export", before.result["run"], tmp_path / "run")
    large = start_cluster(3, *SMALL)
    large.check("import", tmp_path / "run")
    assert_kept(large, before)
