"""What an operator does about disks that are filling works on such disks."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

import pytest

from harness.build import TINE
from harness.disks import can_mount, fill
from harness.listed import write_list
from harness.open_bugs import BrokenPromise, promise
from harness.processes import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.skipif(not can_mount(), reason="needs user namespaces")]

NOISE = r"""#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  unsigned long word = std::atol(argv[1]) * 2654435761 + 1;
  FILE* file = std::fopen("waves", "w");
  for (int left = 4 << 17; left > 0; --left) word ^= word << 13, word ^= word >> 7, word ^= word << 17, std::fwrite(&word, 8, 1, file);
}
"""

FILLS_THE_CLUSTERS_DISK = r"""
tine=$0 program=$1
mount -t tmpfs -o size=600m disk disk || exit 99
export TINE_CLUSTER=$PWD/disk/farm
trap '"$tine" cluster down --kill' EXIT
"$tine" cluster up --nodes 3 --slots 1 --memory 256M && run=$("$tine" submit "$program") && "$tine" wait "$run" || exit 99
for node in disk/farm/nodes/*; do kill -9 "-$(head -1 "$node/pid")"; done  # As at a reboot.
for node in disk/farm/nodes/*; do while pgrep -r R,S,D -g "$(head -1 "$node/pid")" > /dev/null; do sleep 0.1; done; done
cat /dev/zero > disk/filler 2> /dev/null
"$tine" cluster up && "$tine" rm "$run" && "$tine" bin purge --all
"""


def run_and_expire(cluster, program, folder, tests):
    """Each test passes, and leaves 4 MiB."""
    cluster.check("run", "--tests", write_list(folder, {"t": {"args": ["{seed}"], "seeds": tests}}), program)
    cluster.check("cluster", "retain", "--files-days", 1 / 86400)
    wait_until(lambda: "have been let go" in cluster.node_logs(), "its files have expired")


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="B3523: files that were saved with the answer never expire")
def test_passing_tests_files_expire(cluster_on_disks, compile_program, tmp_path):
    cluster = cluster_on_disks(["330m"] * 3)
    run_and_expire(cluster, compile_program(NOISE), tmp_path, 30)
    left = sum(row["bytes"] for row in json.loads(cluster.check("cluster", "usage", "--json")))
    promise(left < 10 << 20, f"{left >> 20} of 120 MiB are left")


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3522: a node's pid file needs a new block")
def test_a_cluster_on_this_host_starts_on_its_full_disk(compile_program, tmp_path):
    (tmp_path / "disk").mkdir()
    command = ["unshare", "-rm" if os.geteuid() else "-m", "bash", "-c", FILLS_THE_CLUSTERS_DISK, TINE, compile_program("int main() {}")]
    done = subprocess.run(command, cwd=tmp_path, env=os.environ | {"TINE_HOME": str(tmp_path / "home")}, capture_output=True, text=True)
    promise(done.returncode in (0, 99) or "No space left" not in done.stderr, done.stderr)
    assert done.returncode == 0, done.stderr


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3524: files that were made again are imported as one group")
def test_a_backup_from_after_an_expiry_is_spread_over_the_disks(start_cluster, cluster_on_disks, compile_program, tmp_path):
    old = start_cluster(11, "--slots", 1, "--memory", "256M")
    run_and_expire(old, compile_program(NOISE), tmp_path, 60)
    old.check("export", "--all", tmp_path / "backup")
    old.down()
    new = cluster_on_disks(["230m"] * 11)  # About 1,850 MiB are free, for three copies of 240 MiB.
    imported = new("import", tmp_path / "backup")
    promise(imported.code == 0 or "the disk is full" not in imported.stderr, imported)
    assert [each["acknowledged"] for each in json.loads(new.check("ls", "--json"))] == [True], imported


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3527: `drain` gives a seat to a node that has no room for it")
def test_two_nodes_can_be_lost_after_a_drain_beside_a_full_node(cluster_on_disks):
    cluster = cluster_on_disks(["200m"] * 6)
    (spare,) = (node for node in cluster.nodes() if not node["etcd"])
    fill(Path(f"/proc/{spare['pid']}/root{spare['data_dir']}"))
    with contextlib.suppress(AssertionError):  # It may refuse, or wait for room.
        cluster("cluster", "drain", "--node", "n0", timeout_s=20)
    cluster.check("cluster", "resume", "--node", "n0")
    cluster.kill("n1")
    cluster.kill("n2")
    listed = cluster("ls")
    promise(listed.code == 0, listed)
