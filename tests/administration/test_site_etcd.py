"""A cluster can use an etcd that the site already runs, and share it with another."""

import contextlib
import json
import os
import re
import shutil
import sqlite3
import tempfile

import pytest

from harness.build import REPO
from harness.etcd import SiteEtcd
from harness.forgetting import add_bystander, restart_together, restore_without
from harness.processes import descendants, wait_until


@pytest.fixture
def job(compile_program, tmp_path):
    (tmp_path / "data").write_bytes(bytes(range(256)) * 1000)
    return "--input", f"data={tmp_path / 'data'}", compile_program(REPO / "tests/faults/checksum.cc")


def runs(cluster):
    return {entry["run"] for entry in json.loads(cluster.check("ls", "--json"))}


def holds(data_dir, run):
    """By a copy of the index, since the node would take another process in the original for damage."""
    with tempfile.TemporaryDirectory() as copy:
        for name in "index.db", "index.db-wal":
            shutil.copy(f"{data_dir}/vault/{name}", copy)
        with contextlib.closing(sqlite3.connect(f"{copy}/index.db")) as index:
            return bool(index.execute("SELECT 1 FROM manifests WHERE run = ?", [int(run, 16)]).fetchall())


def doctor(tine, cluster_dir):
    findings = json.loads(tine("doctor", "--json", "--config", cluster_dir / "nodes/n0/node.toml").stdout)
    (finding,) = (finding for finding in findings if finding["check"].startswith("etcd"))
    return "{verdict}: {found}".format(**finding)


def test_two_clusters_share_one_and_see_nothing_of_each_other(start_cluster, job, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        ours, theirs = (start_cluster(3, "--slots", 1, *site.flags, "--etcd-prefix", "/farm") for _ in range(2))
        first, second = ours.run(*job), theirs.run(*job)
        assert first.result["acknowledged"] and second.result["acknowledged"]
        assert (runs(ours), runs(theirs)) == ({first.result["run"]}, {second.result["run"]})
        assert all(key.startswith("/farm/") for key in site.keys())
        for node in ours.nodes():
            assert not node["etcd"] and not any("etcd" in open(f"/proc/{pid}/comm").read() for pid in descendants(node["pid"]))

        theirs.down()
        site.kill(0)
        assert ours.wait(first.result["run"]).answer == first.answer
        assert re.search(rf"{site.urls[0]}: from here, .*refused", ours.check("cluster", "status"))
        assert theirs("cluster", "up").code == 4
        site.start()
        assert ours.run(*job).result["acknowledged"]
        assert runs(theirs.up(3)) == {second.result["run"]}


def test_nodes_come_and_go_and_a_member_dies_under_mutual_tls(start_cluster, job, tine, tmp_path):
    with SiteEtcd(tmp_path / "etcd", members=3, tls=True) as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run(*job)
        assert doctor(tine, cluster.dir).startswith("ok")
        site.kill(0)
        assert doctor(tine, cluster.dir).startswith(f"warning: {site.urls[0]}")
        status = json.loads(cluster.check("cluster", "status", "--json"))["site_etcd"]
        assert [endpoint["problem"] is None for endpoint in status["endpoints"]] == [False, True, True]

        assert cluster.check("cluster", "add", "--nodes", 3).split() == ["n3", "n4", "n5"]
        cluster.check("cluster", "drain", "--node", "n0")
        cluster.check("cluster", "remove", "--node", "n0,n1,n2")
        assert [(node["id"], node["etcd"]) for node in cluster.nodes()] == [("n3", False), ("n4", False), ("n5", False)]
        assert cluster.run(*job).result["acknowledged"]

        # The site retires that member. Each file says where etcd is, whatever etcd itself has.
        cluster.down()
        for file in cluster.dir.glob("**/cluster.toml"):
            if file.parent.name != "data":
                file.write_text(re.sub(rf"['\"]{site.urls[0]}['\"],", "", file.read_text()))
        cluster.up(3)
        cluster.check("cluster", "retain", "--bin-days", 1)
        wait_until(lambda: site.urls[0] not in (cluster.dir / "nodes/n3/data/cluster.toml").read_text(), "n3 has saved it")
        after = cluster.wait(before.result["run"])
        assert after.answer == before.answer and after.result["acknowledged"]


def test_a_backup_from_when_a_run_was_in_the_bin_does_not_purge_it(start_cluster, job, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        restored, removed = cluster.run(*job), cluster.run(*job)
        cluster.check("rm", restored.result["run"])
        site.back_up()
        cluster.check("bin", "restore", restored.result["run"])
        later = cluster.run(*job)
        cluster.check("cluster", "retain", "--bin-days", 1 / 86400)
        site.restore()

        wait_until(lambda: cluster("rm", removed.result["run"]).code == 0, "the cluster has recovered")
        wait_until(lambda: f"run {removed.result['run']}: purged" in cluster.node_logs(), "the bin is swept")
        assert runs(cluster) == {restored.result["run"], later.result["run"]}
        for before in restored, later:
            assert cluster.wait(before.result["run"]).answer == before.answer


@pytest.mark.parametrize("fate", ["emptied", "damaged"])
def test_a_holder_that_missed_a_restore_does_not_send_the_run_back_to_the_bin(start_cluster, job, tmp_path, fate):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run("--name", "needle-in-etcd", *job)
        run = before.result["run"]

        def let_holders_hear():
            """They review runs in rounds, so they have heard of `run` once they have let go of a later one."""
            cluster.check("rm", later := spares.pop())
            cluster.check("bin", "purge", later)
            wait_until(lambda: not any(holds(node["data_dir"], later) for node in cluster.nodes() if node["state"] == "up"), "they hear")

        spares = [cluster.run(*job).result["run"] for _ in range(2)]
        if fate == "damaged":
            add_bystander(cluster)
        cluster.check("rm", run)
        let_holders_hear()
        cluster.kill("n0")
        restore_without(cluster, run, "n0")
        let_holders_hear()
        for node_id in ("n1", "n2"):
            cluster.kill(node_id)

        if fate == "emptied":
            site.kill(0)
            shutil.rmtree(site.data_dir(0))
            site.start()
        else:
            with open(site.data_dir(0) / "member/snap/db", "r+b", buffering=0) as database:
                for found in re.finditer(b"needle-in-etcd", database.read()):
                    os.pwrite(database.fileno(), b"m", found.start())
        cluster.restart("n0")
        wait_until(lambda: re.search("put back [1-9]|putting back the copy", cluster.node_logs()), "n0 is first")
        restart_together(cluster, "n1", "n2")
        wait_until(lambda: cluster.wait(run).code == before.code, "the run is back", timeout_s=40)
        assert cluster.wait(run).answer == before.answer and run not in cluster.check("bin", "list")


def test_a_wrong_setting_is_named(tine, tmp_path):
    with SiteEtcd(tmp_path / "etcd", tls=True) as site:
        endpoints, (cacert, cert, key) = site.flags[:2], site.flags[2:]
        for number, (flags, words) in enumerate(
            [
                ([*endpoints, cert, key], "its certificate is not trusted"),
                ([*endpoints, cacert], "TLS failed|closed"),
                ([*endpoints, cacert, cert, "--etcd-key=/nowhere"], "cannot use /nowhere"),
                (["--etcd", site.urls[0].replace("https", "http")], ""),
            ]
        ):
            farm = tmp_path / f"farm{number}"
            refused = tine("cluster", "up", "--cluster", farm, "--nodes", 1, *flags)
            assert refused.code == 4 and re.search(f"cannot use etcd at .*({words})", refused.stderr), refused
        tine.check("cluster", "init", "--cluster", tmp_path / "farm", "--hosts", "127.0.0.1", *endpoints, cert, key)
        assert re.match("failed: .*not trusted", doctor(tine, tmp_path / "farm"))
        for flags in ["--etcd", "h0:2379"], [*endpoints, cert], ["--etcd", "http://h0", cacert], [cacert]:
            assert tine("cluster", "init", "--cluster", tmp_path / "other", "--hosts", "h0", *flags).code == 2


def test_another_client_of_a_sites_etcd_can_read_a_runs_arguments(start_cluster, compile_program, tmp_path):
    """A33, a limit: whoever can use that etcd is trusted as the administrator."""
    with SiteEtcd(tmp_path / "etcd") as site:
        start_cluster(1, "--slots", 1, *site.flags).run(compile_program("int main() {}"), "--", "+secret_feature")
        site.back_up()
        assert b"+secret_feature" in (tmp_path / "etcd/backup").read_bytes()
