"""etcd may go back to before a run was purged, when its files are gone."""

import contextlib
import json

from harness.build import REPO
from harness.etcd import SiteEtcd, key_of
from harness.forgetting import assert_kept, data_of, listed
from harness.processes import wait_until


def test_a_purge_that_etcd_forgets_leaves_no_run_short_of_copies(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        (tmp_path / "data").write_bytes(bytes(range(256)) * 1000)
        run = cluster.run("--input", f"data={tmp_path / 'data'}", compile_program(REPO / "tests/faults/checksum.cc")).result["run"]
        site.back_up()
        cluster.check("rm", run)
        cluster.check("bin", "purge", run)
        wait_until(lambda: not list(cluster.dir.glob("nodes/*/data/vault/packs/*")), "its files are freed")
        site.restore()

        wait_until(lambda: "has gone back" in cluster.node_logs() and cluster("ls").code == 0, "the cluster has recovered")
        wait_until(lambda: cluster.wait(run).code == 2, "the run is gone again", timeout_s=30)
        short = lambda: json.loads(cluster.check("cluster", "status", "--json"))["runs_short_of_copies"]
        wait_until(lambda: short() == 0, "no run is short of copies")


def test_a_tombstone_that_is_put_back_spares_a_run_that_was_imported_since(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run(compile_program(REPO / "tests/faults/stamped.cc"), "--", 0)
        run = before.result["run"]
        cluster.check("export", run, tmp_path / "exported")
        cluster.check("rm", run)
        cluster.check("bin", "purge", run)
        wait_until(lambda: len(list(cluster.dir.glob(f"nodes/*/data/tombstones/{run}"))) == 3, "the holders have its tombstone")
        # One that still had its copy would put the damaged key right, and the id would not seem free.
        wait_until(lambda: not list(cluster.dir.glob("nodes/*/data/vault/packs/*")), "the holders have let go")
        site.compact()
        site.damage(0, key_of(run))  # So that its id seems free.
        site.kill(0)
        site.start()
        assert wait_until(lambda: cluster("import", tmp_path / "exported").stdout, "it is imported").strip() == run
        assert_kept(cluster, before)
        site.back_up()
        cluster.check("cluster", "weights", "--user", "bob", "--weight", 3)
        site.restore()
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        assert_kept(cluster, before)


def test_a_tombstone_that_cannot_be_read_holds_up_nothing_while_etcd_has_it(start_cluster, compile_program, tmp_path):
    job = compile_program(REPO / "tests/faults/stamped.cc"), "--", 0
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        kept, run = cluster.run(*job), cluster.run(*job).result["run"]
        cluster.check("rm", run)
        cluster.check("bin", "purge", run)
        file = data_of(cluster, "n0") / "tombstones" / run
        wait_until(file.exists, "n0 has saved the tombstone")
        while not file.is_dir():  # The purge and the node's own review each write it.
            file.unlink()
            with contextlib.suppress(FileExistsError):
                file.mkdir()  # Reading it gives an error, as from a bad sector.
        site.back_up()
        site.kill(0)
        site.start()
        wait_until(lambda: cluster("ls").code == 0, "the nodes have their proof", timeout_s=90)
        later = cluster.run(*job)
        site.restore()
        wait_until(lambda: cluster("ls").code == 0, "the census is over", timeout_s=90)
        assert_kept(cluster, kept, later)
        assert run not in listed(cluster)


def test_a_purge_outlasts_the_replacing_of_its_holders_and_a_restore_of_etcd(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(6, "--slots", 1, *site.flags)
        result = cluster.run(compile_program("int main() {}")).result
        cluster.check("rm", result["run"])
        site.back_up()
        cluster.check("bin", "purge", result["run"])
        wait_until(lambda: len(list(cluster.dir.glob("nodes/*/data/tombstones/*"))) >= 3, "its holders have let go")
        cluster.check("cluster", "remove", "--node", ",".join(result["replicas"]))
        site.restore()
        wait_until(lambda: "has gone back" in cluster.node_logs() and cluster("ls").code == 0, "the cluster has recovered")
        assert json.loads(cluster.check("bin", "list", "--json")) == []
