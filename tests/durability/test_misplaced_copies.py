"""What becomes of a run whose copies are not where etcd says."""

import json
import shutil

import pytest

from harness.build import REPO
from harness.etcd import SiteEtcd
from harness.forgetting import assert_kept, data_of, restart_together
from harness.processes import wait_until


@pytest.fixture
def stamped(compile_program):
    return compile_program(REPO / "tests/faults/stamped.cc")


def test_disks_that_end_up_in_other_nodes_keep_their_runs_until_repair_finds_them(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run(stamped, "--", 0)
        cluster.check("cluster", "add", "--nodes", 4)  # n6 stays in touch with etcd, and so vouches for it.
        others = ("n3", "n4", "n5")
        for other in others:
            shutil.rmtree(cluster.kill(other) / "vault")
        # They start while the holders still have their leases, so well before repair does.
        for holder, other in zip(("n0", "n1", "n2"), others):
            vault = (cluster.kill(holder) / "vault").rename(data_of(cluster, other) / "vault")
            next(vault.glob("cluster-*")).rmdir()  # Or the node would refuse it.
        restart_together(cluster, *others)
        wait_until(lambda: cluster.wait(before.result["run"]).code == 0, "repair has found the copies", timeout_s=30)
        assert_kept(cluster, before)


def test_a_vault_whose_log_is_dropped_for_a_wrong_byte_is_given_its_copies_again(start_cluster, stamped):
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run(stamped, "--", 0)
    with open(cluster.kill("n0") / "vault/index.db-wal", "r+b") as log:
        log.write(b"?")
    cluster.restart("n0")
    wait_until(lambda: json.loads(cluster.check("cluster", "status", "--json"))["runs_short_of_copies"] == 0, "its copy counts")
    for node_id in ("n1", "n2"):
        cluster.destroy(node_id)
    assert_kept(cluster, before)


def test_a_run_whose_copies_are_all_lost_is_not_taken_for_a_wrong_id(start_cluster, stamped):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.run(stamped, "--", 0).result["run"]
    cluster.down()
    for node_id in ("n0", "n1", "n2"):
        shutil.rmtree(data_of(cluster, node_id) / "vault")
    cluster.up(3)
    outcome = cluster.wait(run)
    assert outcome.code == 4 and "lost" in outcome.stderr, outcome
