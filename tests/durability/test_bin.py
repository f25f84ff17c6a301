"""Removed and expired runs wait in the bin, whole, until the administrator or their time purges them."""

import json
import random
import shutil

import pytest

from harness.build import REPO
from harness.processes import wait_until

SECOND = 1 / 86400


@pytest.fixture
def new_job(compile_program, tmp_path):
    def make(name):
        (tmp_path / name).write_bytes(random.Random(name).randbytes(1 << 20))
        return "--name", name, "--input", f"data={tmp_path / name}", compile_program(REPO / "tests/faults/checksum.cc")

    return make


def in_bin(cluster):
    return {entry["run"]: entry for entry in json.loads(cluster.check("bin", "list", "--json"))}


def holders(cluster, outcome):
    """The nodes that have the first block of the run's output on their disks."""
    found = set()
    for pack in cluster.dir.glob("nodes/*/data/vault/packs/*"):
        try:
            if outcome.files["head"][: 64 << 10] in pack.read_bytes():
                found.add(pack.parents[3].name)
        except FileNotFoundError:
            pass
    return found


def test_a_removed_run_is_repaired_in_the_bin_and_comes_back_whole(start_cluster, new_job, tmp_path):
    cluster = start_cluster(5, "--slots", 1)
    before = cluster.run(*new_job("nightly"))
    run, (*lost, last) = before.result["run"], before.result["replicas"]
    cluster.check("rm", run)
    assert cluster.wait(run).code == 2 and run not in cluster.check("ls")
    assert {"name": "nightly", "reason": "removed", "acknowledged": True}.items() <= in_bin(cluster)[run].items()
    assert run in cluster.check("bin", "list")

    for node_id in lost:
        cluster.destroy(node_id)
        cluster.restart(node_id)
    wait_until(lambda: len(holders(cluster, before)) >= 3, "it is repaired")
    assert json.loads(cluster.check("bin", "restore", run[:6], "--json")) == {"restored": [run]}
    wait_until(lambda: set(cluster.wait(run).result["replicas"]) <= holders(cluster, before), "its entry says so")
    cluster.destroy(last)
    after = cluster.wait(run)
    assert after.answer == before.answer and after.result["acknowledged"] and not in_bin(cluster)
    cluster.check("replay", run)
    cluster.check("export", run, tmp_path / "exported")


def test_no_replay_of_a_run_outlasts_its_purge(start_cluster, new_job):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.run(*new_job("secret")).result["run"]
    cluster.check("replay", run)
    cluster.check("replay", run, "--to-step", 1)
    cluster.check("rm", run)
    cluster.check("bin", "purge", run)
    assert in_bin(cluster) == {} and json.loads(cluster.check("ls", "--json")) == []
    wait_until(lambda: not list(cluster.dir.glob("nodes/*/data/vault/packs/*")), "its program and its input are freed")


def test_only_the_administrator_purges_and_only_what_is_in_the_bin(start_cluster, new_job, tine):
    cluster = start_cluster(3, "--slots", 1)
    kept, binned, purged = outcomes = [cluster.run(*new_job(name)) for name in ("kept", "binned", "purged")]
    kept_run, binned_run, purged_run = (outcome.result["run"] for outcome in outcomes)
    cluster.check("rm", binned_run)
    cluster.check("rm", purged_run)
    cluster.check("cluster", "add-user", "--user", "alice")
    for words in ("list",), ("restore", binned_run), ("purge", "--all"):
        refused = cluster("bin", *words, "--cluster", cluster.dir / "users/alice")
        assert refused.code == 2 and "only the administrator" in refused.stderr, refused
    for words in ("purge",), ("purge", binned_run, "--all"), ("purge", binned_run, kept_run):
        assert cluster("bin", *words).code == 2
    assert "only a cluster has a bin" in tine("bin", "list").stderr

    cluster.check("bin", "purge", purged_run)
    wait_until(lambda: not holders(cluster, purged), "its space is freed")
    assert cluster("bin", "restore", purged_run).code == 2
    assert list(in_bin(cluster)) == [binned_run] and len(holders(cluster, binned)) == 3
    assert json.loads(cluster.check("bin", "purge", "--all", "--json")) == {"purged": [binned_run]}
    wait_until(lambda: not holders(cluster, binned), "its space is freed")
    assert cluster.wait(kept_run).answer == kept.answer


def test_an_expired_run_waits_in_the_bin_even_if_etcd_is_lost_and_then_goes(start_cluster, new_job):
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run(*new_job("old"))
    run = before.result["run"]
    cluster.check("cluster", "retain", "--days", SECOND, "--bin-days", 0)
    entry = wait_until(lambda: in_bin(cluster).get(run), "it has expired")
    assert (entry["reason"], entry["purge_at"]) == ("expired", None)

    folders = [node["data_dir"] for node in cluster.nodes()]
    cluster.down()
    for folder in folders:
        shutil.rmtree(f"{folder}/etcd")
    cluster.up(3)
    wait_until(lambda: in_bin(cluster).get(run, {}).get("acknowledged"), "its holders have put it back")
    assert json.loads(cluster.check("cluster", "retain", "--days", 1, "--json"))["bin_days"] == 0
    cluster.check("bin", "restore", "--all")
    assert cluster.wait(run).answer == before.answer

    cluster.check("cluster", "retain", "--bin-days", SECOND)
    cluster.check("rm", run)
    wait_until(lambda: not in_bin(cluster) and not holders(cluster, before), "it is purged")


def test_a_wrong_digit_in_one_nodes_configuration_expires_and_purges_nothing(start_cluster, new_job):
    cluster = start_cluster(3, "--slots", 1)
    kept, binned = (cluster.run(*new_job(name)) for name in ("kept", "binned"))
    runs = [kept.result["run"], *(cluster.run(*new_job("kept")).result["run"] for _ in range(11))]
    cluster.check("rm", binned.result["run"])
    cluster.down()
    for node_id in "n0", "n1":  # One of the two looks after most of the runs.
        file = cluster.dir / f"nodes/{node_id}/cluster.toml"
        file.write_text("keep_ok_seconds = 1\nkeep_bin_seconds = 1\n" + file.read_text())
    cluster.up(3)
    wait_until(lambda: "but not by the clock or the configuration" in cluster.node_logs(), "a node is outvoted", timeout_s=20)
    assert {entry["run"] for entry in json.loads(cluster.check("ls", "--json"))} == set(runs)
    assert list(in_bin(cluster)) == [binned.result["run"]]
