"""With little room, copies still go only where they are safe, and a node can still free space and mend itself."""

import json
import os
import random
import subprocess

import pytest

from harness.build import TINE
from harness.disks import can_mount, fill
from harness.etcd import SiteEtcd
from harness.processes import wait_until
from test_full_disks_and_etcd import disk_of
from test_full_input_logs import begin, small_disk  # noqa: F401

pytestmark = pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
MIB = 1 << 20


@pytest.fixture
def job(compile_program, tmp_path):
    """One with an input of 48 MiB, which goes on until its stdin is closed."""
    (tmp_path / "image").write_bytes(random.randbytes(48 * MIB))
    reader = '#include <cstdio>\nint main() { puts("begun"), fflush(stdout); while (getchar() != EOF) continue; }'
    return "--input", f"image={tmp_path / 'image'}", compile_program(reader)


def leave_room(disk, mib):
    filler = fill(disk)
    os.truncate(filler, filler.stat().st_size - mib * MIB)
    return filler


def stored_mib(disk):
    return int(subprocess.run(["du", "-sm", disk / "vault"], capture_output=True, text=True).stdout.split()[0])


@pytest.mark.parametrize("small_disks", [4], indirect=True)
def test_a_drained_node_gets_no_copy_for_want_of_room_elsewhere(small_disks, job):
    cluster = small_disks
    cluster.check("cluster", "drain", "--node", "n3")
    filler = leave_room(disk_of(cluster.node("n0")), 30)
    refused = cluster("submit", *job)
    assert refused.code == 4 and "disk is full" in refused.stderr, refused
    filler.unlink()
    assert cluster.run(*job).result["replicas"] == ["n0", "n1", "n2"]
    assert stored_mib(disk_of(cluster.node("n3"))) < 48


@pytest.mark.parametrize("small_disks", [4], indirect=True)
def test_a_repair_that_cannot_fit_takes_no_room_and_is_made_once_it_can(small_disks, job):
    cluster = small_disks
    assert cluster.run(*job).result["acknowledged"]
    spare, holder, *_ = sorted(cluster.nodes(), key=lambda node: stored_mib(disk_of(node)))
    disk = disk_of(spare)
    before, filler = stored_mib(disk), leave_room(disk, 40)
    cluster.kill(holder["id"])
    wait_until(lambda: "put off 1" in cluster.node_logs(), "a repair has been tried")
    assert stored_mib(disk) < before + 16
    filler.unlink()
    wait_until(lambda: stored_mib(disk) >= 48, "the copy is made")


def test_a_run_that_changed_its_lead_can_be_purged_from_a_full_disk(small_disk, job):  # noqa: F811
    cluster, disk = small_disk
    client = begin(cluster, ["n1", "n2"], *job)
    lead = cluster.lead_of(client.run_id())
    cluster.kill(lead)
    cluster.restart(lead)
    client.process.stdin.close()
    assert client.wait().result["acknowledged"]
    for run in json.loads(cluster.check("ls", "--json")):  # Any that began under another lead has the same input.
        cluster.check("rm", run["run"])
    wait_until(lambda: not list(disk.glob(f"input-logs/*{client.run_id()}*")), "nothing else is left to free")
    fill(disk)
    cluster.check("bin", "purge", "--all")
    wait_until(lambda: stored_mib(disk) < 48, "its room is freed")
    # And not only once something else had happened to free a little.
    assert (disk / "tombstones" / client.run_id()).exists() and "its copy stays" not in cluster.node_logs()


def test_a_wrong_bit_in_an_index_that_is_larger_than_the_free_room_is_undone(small_disks, job, tmp_path):
    cluster = small_disks
    (vectors := tmp_path / "vectors").mkdir()
    for i in range(800):  # So small that they lie in the index.
        (vectors / str(i)).write_bytes(random.randbytes(50_000))
    run = cluster.run("--input", f"vectors={vectors}", job[-1]).result["run"]
    disk = disk_of(cluster.node("n0"))
    leave_room(disk, 20)
    with open(disk / "vault/index.db", "r+b", buffering=0) as index:
        os.pwrite(index.fileno(), bytes([os.pread(index.fileno(), 1, 1000)[0] ^ 1]), 1000)
        os.pwrite(index.fileno(), bytes([os.pread(index.fileno(), 1, 8 * MIB)[0] ^ 1]), 8 * MIB)
    wait_until(lambda: "a fresh vault" in cluster.node_logs(), "the damage is found")
    wait_until(lambda: cluster.node("n0")["ready"], "it is back", timeout_s=60)
    cluster.kill("n1")
    cluster.kill("n2")
    cluster.check("export", run, tmp_path / "run.tine")


WRITES_80_MIB = r"""
#include <tine/tine.h>
#include <random>
int main() {
  std::vector<std::uint64_t> words(10 << 20);
  std::generate(words.begin(), words.end(), std::mt19937_64());
  tine::output("words", std::as_bytes(std::span(words)));
}
"""


@pytest.mark.parametrize("nodes, racks", [(3, []), (5, ["--racks", "c,a,b,a,b"])], ids=["no racks", "racks"])
def test_results_that_can_never_be_placed_end_the_job(start_cluster, compile_program, tmp_path, nodes, racks):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(nodes, "--slots", 1, *racks, *site.flags)
        script = 'mount -t tmpfs -o size=64m disk "$1" && exec "$0" cluster restart --node n0'
        subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, cluster.kill("n0")], env=cluster.env, check=True)
        outcome = cluster.run(compile_program(WRITES_80_MIB), timeout_s=150)
        assert outcome.code == 4 and "too few nodes have one of that size" in outcome.stderr, outcome
