"""Disks that runs have filled can be freed, and a command that they failed leaves nothing behind."""

import json
import os
import signal
from pathlib import Path

import pytest

from harness.build import BUILD
from harness.disks import can_mount, fill
from harness.etcd import Member
from harness.processes import descendants, is_running, wait_until

pytestmark = pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
HELLO = BUILD / "examples/hello"


def disk_of(node):
    return Path(f"/proc/{node['pid']}/root{node['data_dir']}")


def test_etcd_has_room_to_purge_runs_on_full_disks(small_disks):
    cluster, member = small_disks, Member(small_disks, "n0")
    run = cluster.run(HELLO).result["run"]
    disks = [disk_of(node) for node in cluster.nodes()]
    for disk in disks:
        fill(disk)
    for number in range(20):  # As the entries of a night's runs would.
        member.put(b"padding %d" % number, os.urandom(100_000))
    wait_until(lambda: cluster("rm", run).code in (0, 2), "the run is removed")
    wait_until(lambda: cluster("bin", "purge", "--all").code == 0, "it is purged")
    assert "no space left on device" not in cluster.node_logs()


@pytest.mark.parametrize("is_freed", [False, pytest.param(True, marks=pytest.mark.xfail(reason="H188: others take it", strict=True))])
def test_a_member_that_got_sigterm_has_room_for_its_next_log_file(small_disks, is_freed):
    node = small_disks.node("n0")
    folder = disk_of(node) / "etcd"

    def has_next_log():
        return any(file.stat().st_blocks * 512 > 60_000_000 for file in folder.glob("*/member/wal/*.tmp"))

    small_disks.run(HELLO)
    wait_until(lambda: has_next_log() and (folder / "ballast").exists(), "the member has set room aside")
    (etcd,) = (pid for pid in descendants(node["pid"]) if os.path.realpath(f"/proc/{pid}/exe").endswith("/etcd"))
    os.kill(node["pid"], signal.SIGSTOP)
    os.kill(etcd, signal.SIGTERM)
    wait_until(lambda: not is_running(etcd), "etcd has ended")
    if is_freed:  # As it is just before etcd starts, and by `cluster down`.
        (folder / "next-log").unlink()
    fill(disk_of(node))
    os.kill(node["pid"], signal.SIGCONT)
    wait_until(has_next_log, "etcd has allocated its next log file", timeout_s=40)


def test_etcd_can_start_over_on_full_disks(small_disks):
    cluster, nodes = small_disks, small_disks.nodes()
    run = cluster.run(HELLO).result["run"]
    for node in nodes:
        fill(disk_of(node))
    for node in nodes[1:]:
        os.killpg(node["pid"], signal.SIGSTOP)
    wait_until(lambda: "has started over" in cluster("cluster", "recover").stderr, "etcd has started over")
    for node in nodes[1:]:
        os.killpg(node["pid"], signal.SIGCONT)
    wait_until(lambda: all(node["ready"] for node in cluster.nodes()), "the others have rejoined", timeout_s=120)
    wait_until(lambda: cluster("rm", run).code in (0, 2), "the run is removed")
    wait_until(lambda: cluster("bin", "purge", "--all").code == 0, "it is purged")


@pytest.mark.parametrize("small_disks", [7], indirect=True)
def test_a_seat_goes_to_a_node_that_has_room_for_it(small_disks):
    cluster = small_disks
    os.truncate(filler := fill(disk_of(cluster.node("n5"))), filler.stat().st_size - (30 << 20))
    cluster.check("cluster", "drain", "--node", "n0")
    assert [node["id"] for node in cluster.nodes() if node["etcd"]] == ["n1", "n2", "n3", "n4", "n6"]


def test_an_import_that_failed_does_not_undo_a_later_purge(small_disks, tmp_path):
    cluster = small_disks
    run = cluster.run(HELLO).result["run"]
    cluster.check("export", run, tmp_path / "exported")
    disk = disk_of(cluster.node("n2"))
    # The first few may fit in pages that the index already has.
    wait_until(lambda: fill(disk) and cluster("import", tmp_path / "exported").code == 4, "an import fails", timeout_s=120)
    fill(disk).unlink()
    wait_until(lambda: cluster("rm", run).code in (0, 2), "the run is removed")
    wait_until(lambda: cluster("bin", "purge", "--all").code == 0, "it is purged")

    def has_been_reviewed():
        assert json.loads(cluster("ls", "--json").stdout or "[]") == []
        vaults = (disk_of(node) / "vault" for node in cluster.nodes())
        return all(sum(pack.stat().st_size for pack in vault.glob("packs/*")) < HELLO.stat().st_size / 2 for vault in vaults)

    wait_until(has_been_reviewed, "its space is freed", timeout_s=90)
