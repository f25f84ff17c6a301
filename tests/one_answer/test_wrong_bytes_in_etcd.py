"""No wrong byte in etcd destroys a copy, or hides a run."""

import json
import re
import shutil

import pytest

from harness.build import REPO
from harness.etcd import Member, key_of
from harness.intruder import Fields
from harness.processes import wait_until

SETTLED = b"\2"  # With its lowest bit flipped, this stage says that the run was removed.


@pytest.fixture
def job(compile_program, tmp_path):
    (tmp_path / "data").write_bytes(tmp_path.name.encode() * 10_000)
    return "--input", f"data={tmp_path / 'data'}", compile_program(REPO / "tests/faults/checksum.cc")


def listed(cluster):
    return {entry["run"]: entry["acknowledged"] for entry in json.loads(cluster.check("ls", "--json"))}


def version_and_stage(entry):
    """The version, which is after the format and the id; and the place of the stage, which is next."""
    fields = Fields(entry)
    fields.read(1), fields.skip_added_fields()
    return fields.numbers(2)[1], fields.tell()


def version_of(entry):
    return version_and_stage(entry)[0]


@pytest.mark.parametrize("where", ["stage", "key"])
def test_a_flipped_bit_in_a_running_member_is_outvoted_and_the_member_rebuilt(start_cluster, job, where):
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run(*job)
    run, member = before.result["run"], Member(cluster, "n0")
    cluster.run(*job)  # A member serves its latest writes from memory.
    key, value = sound = member.get(key_of(run))
    _, stage = version_and_stage(value)
    assert value[stage:].startswith(SETTLED)
    wait_until(lambda: member.flip(value, stage) if where == "stage" else member.flip(key, 2), "it is on the disk")
    assert member.get(key) != sound

    def is_rebuilt():
        assert listed(cluster).get(run), "the run is hidden"
        assert cluster.wait(run).answer == before.answer
        cluster.check("cancel", run)  # Each holder then compares its copy with etcd.
        return "votes" in (cluster.dir / "nodes/n0/log").read_text().partition("giving up")[2]

    wait_until(is_rebuilt, "the member is rebuilt", timeout_s=60)
    assert member.get(key) == sound
    cluster.destroy("n1")
    cluster.destroy("n2")
    assert cluster.wait(run).answer == before.answer


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_member_that_restarts_with_a_flipped_key_loses_no_run(start_cluster, job, nodes):
    """It indexes each version of the entry under another key, so that the run seems never to have been."""
    cluster = start_cluster(nodes, "--slots", 1)
    before = cluster.run(*job)
    run, member = before.result["run"], Member(cluster, "n0")
    cluster.run(*job)
    cluster.kill("n0")
    assert member.flip(key_of(run), len(key_of(run)) - 1) > 0
    cluster.restart("n0")

    def is_listed():
        assert cluster.wait(run).answer == before.answer
        return run in listed(cluster)

    wait_until(is_listed, "it is listed", timeout_s=60)
    cluster.check("rm", run)
    cluster.check("bin", "restore", run)
    assert cluster.wait(run).answer == before.answer


@pytest.mark.parametrize("nodes", [1, 4])
def test_an_entry_that_no_member_can_read_is_reported_and_put_back_by_a_holder(start_cluster, job, nodes):
    cluster = start_cluster(nodes, "--slots", 1)
    before = cluster.run(*job)
    run, member = before.result["run"], Member(cluster, "n0")
    key, value = member.get(key_of(run))
    member.put(key, bytes([value[0] ^ 64]) + value[1:])
    wait_until(lambda: run in listed(cluster), "it is listed again", timeout_s=30)
    assert f"run {run}: its entry in etcd is damaged" in cluster.node_logs()
    after = cluster.wait(run)
    assert after.answer == before.answer and after.result["acknowledged"] == before.result["acknowledged"]


@pytest.mark.parametrize("key", ["the run's", "the era's"])
def test_a_lone_member_that_restarts_with_a_flipped_key_costs_no_accepted_job(start_cluster, compile_program, key):
    cluster = start_cluster(1, "--slots", 1)
    run = cluster.submit(compile_program(REPO / "tests/faults/stamped.cc"), "--", 5)
    member, flipped = Member(cluster, "n0"), key_of(run) if key == "the run's" else b"/tine/era"
    cluster.lead_of(run)
    # A write that is only in its log is made again at the restart, and fails if it depends on the key. That is a real loss.
    member.put(b"a marker", b"")
    wait_until(lambda: b"a marker" in (cluster.dir / "nodes/n0/data/etcd/data/member/snap/db").read_bytes(), "all is in the database")
    cluster.kill("n0")
    assert f"run {run}: ok" not in cluster.node_logs()
    assert member.flip(flipped, len(flipped) - 1) > 0
    cluster.restart("n0")
    assert cluster.wait(run).code == 0


def test_a_member_whose_folder_is_removed_under_it_is_rebuilt(start_cluster, job, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run(*job)
    folder = cluster.dir / "nodes/n0/data/etcd"
    folder.rename(tmp_path / "removed")
    shutil.rmtree(tmp_path / "removed")
    after = cluster.run(*job)
    wait_until(lambda: (folder / "data/member/snap/db").exists() and cluster.node("n0")["ready"], "it is rebuilt", timeout_s=60)
    assert "etcd has ended" not in cluster.node_logs(), "it went on voting until etcd itself noticed"
    cluster.kill("n1")
    assert listed(cluster) == {before.result["run"]: True, after.result["run"]: True}


def test_a_member_that_has_stopped_applying_its_log_is_rebuilt(start_cluster, job):
    """Its database says that it has applied millions of entries already. All that it does have is right."""
    cluster = start_cluster(3, "--slots", 1)
    member = Member(cluster, "n0")
    wait_until(lambda: b"consistent_index" in (cluster.dir / "nodes/n0/data/etcd/data/member/snap/db").read_bytes(), "it is on the disk")
    cluster.kill("n0")
    assert member.flip(b"consistent_index", len(b"consistent_index") + 4) > 0
    cluster.restart("n0")
    run = cluster.run(*job).result["run"]
    log = cluster.dir / "nodes/n0/log"
    wait_until(lambda: "votes" in log.read_text().partition("giving up")[2], "the member is rebuilt", timeout_s=60)
    assert member.get(key_of(run)) == Member(cluster, "n1").get(key_of(run))


def test_a_damaged_weight_is_mended(start_cluster):
    cluster = start_cluster(1, "--slots", 1)
    before = cluster.check("cluster", "weights", "--user", "bob", "--weight", 3)
    member = Member(cluster, "n0")
    key, value = member.get(b"/tine/weights/bob")
    member.put(key, bytes([value[0] ^ 1]) + value[1:])
    assert cluster.check("cluster", "weights") == before


def test_a_lone_member_that_restarts_with_a_settled_runs_key_flipped_costs_no_other_job(start_cluster, compile_program, job):
    cluster = start_cluster(1, "--slots", 1)
    key = key_of(cluster.run(*job).result["run"])
    run, member = cluster.submit(compile_program(REPO / "tests/faults/stamped.cc"), "--", 5), Member(cluster, "n0")
    cluster.lead_of(run)
    member.put(b"a marker", b"")
    wait_until(lambda: b"a marker" in (cluster.dir / "nodes/n0/data/etcd/data/member/snap/db").read_bytes(), "all is in the database")
    cluster.kill("n0")
    assert member.flip(key, len(key) - 1) > 0
    cluster.restart("n0")
    assert cluster.wait(run).code == 0


@pytest.mark.parametrize("offset", [-1, 2], ids=["id", "prefix"])
def test_a_lone_member_that_restarts_with_the_key_of_a_removal_flipped_does_not_undo_it(start_cluster, job, offset):
    """Each version of an entry has its own copy of the key. With the last one wrong, etcd shows the one before."""
    cluster = start_cluster(1, "--slots", 1)
    run, member = cluster.run(*job).result["run"], Member(cluster, "n0")
    manifests = cluster.dir / "nodes/n0/data/vault"
    cluster.check("rm", run)
    key, value = member.get(key_of(run))
    wait_until(lambda: any(value[:-16] in file.read_bytes() for file in manifests.glob("index.db*")), "its holder has heard")
    member.put(b"a marker", b"")
    database = cluster.dir / "nodes/n0/data/etcd/data/member/snap/db"
    wait_until(lambda: b"a marker" in database.read_bytes(), "all is in the database")
    cluster.kill("n0")
    for found in set(re.findall(b"(?s)" + re.escape(key) + b".{1,24}?" + re.escape(value), database.read_bytes())):
        assert member.flip(found, offset % len(key)) > 0
    cluster.restart("n0")
    assert listed(cluster) == {}
    # The restart calls for a repair, which may have written a later version since.
    found_key, found = member.get(key)
    assert found_key == key and (found == value or version_of(found) > version_of(value))
    assert [entry["run"] for entry in json.loads(cluster.check("bin", "list", "--json"))] == [run]


def test_a_damaged_tombstone_is_mended(start_cluster, job):
    cluster = start_cluster(3, "--slots", 1)
    run, member = cluster.run(*job).result["run"], Member(cluster, "n0")
    cluster.check("rm", run)
    cluster.check("bin", "purge", run)
    key, value = sound = member.get(key_of(run))
    member.put(key, bytes([value[0] ^ 64]) + value[1:])
    wait_until(lambda: cluster("wait", run).code == 2, "it is known to be gone", timeout_s=30)
    assert member.get(key) == sound and listed(cluster) == {}
