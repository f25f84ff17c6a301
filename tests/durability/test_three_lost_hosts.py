"""A drill: three hosts are lost and removed, and every run comes back from their disks, or from a backup.

TINE_DRILL_SEEDS=FIRST:END loses other hosts.
"""

import itertools
import json
import os
import random
import shutil
import subprocess

import pytest

from harness.build import TINE
from harness.examples import EXAMPLES
from harness.forgetting import data_of, listed
from harness.listed import SUBJECT, write_list
from harness.processes import wait_until

pytestmark = pytest.mark.cluster
SEEDS = range(*map(int, os.environ.get("TINE_DRILL_SEEDS", "0:1").split(":")))
SMALL = "--slots", 1, "--memory", "256M"


def fill(cluster, program, folder, dice):
    """Returns some runs, and three nodes that have all the copies of one of them, without which etcd keeps its quorum."""
    members = {node["id"] for node in cluster.nodes() if node["etcd"]}
    runs = []
    for number in itertools.count():
        tests = {"passes": [f"write=kept,{dice.random()}"], "other": [f"exit={number % 2}"]}
        runs.append(cluster.run("--tests", write_list(folder, tests), program))
        fit = [run for run in runs if len(members & set(run.result["replicas"][:3])) < 3]
        if fit and number >= 3:
            return runs, dice.choice(fit).result


def lose(cluster, nodes, disks):
    disks.mkdir()
    for node in nodes:
        shutil.move(cluster.kill(node), disks / node)


def assert_whole(cluster, runs):
    assert [cluster.wait(run.result["run"]).answer for run in runs] == [run.answer for run in runs]
    assert sorted(listed(cluster)) == sorted(run.result["run"] for run in runs)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("source", ["disks", "backup"])
def test_every_run_comes_back_after_its_holders_are_removed(start_cluster, compile_program, tmp_path, source, seed):
    cluster = start_cluster(7, *SMALL)
    runs, victim = fill(cluster, compile_program(SUBJECT), tmp_path, random.Random(seed))
    cluster.check("export", "--all", tmp_path / "backup")
    lost = victim["replicas"][:3]
    lose(cluster, lost, tmp_path / "disks")
    cluster.check("cluster", "remove", "--force", "--node", ",".join(lost))
    wait_until(lambda: f"run {victim['run']}: one of its files is lost" in cluster.node_logs(), "the loss is named")
    assert not next(run for run in json.loads(cluster.check("ls", "--json")) if run["run"] == victim["run"])["acknowledged"]
    healthy = next(node["id"] for node in cluster.nodes() if node["state"] == "up")
    cluster.check("cluster", "drain", "--node", healthy)
    cluster.check("cluster", "resume", "--node", healthy)
    cluster.check("import", tmp_path / source)
    assert_whole(cluster, runs)


def test_a_run_that_was_in_the_bin_is_mended_from_its_disks(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(7, *SMALL)
    runs, victim = fill(cluster, compile_program(SUBJECT), tmp_path, random.Random(0))
    cluster.check("rm", victim["run"])
    lose(cluster, victim["replicas"][:3], tmp_path / "disks")
    cluster.check("cluster", "up")
    assert "left out as removed: 1 run" in cluster("import", tmp_path / "disks").stderr
    cluster("bin", "restore", victim["run"])  # It cannot be saved on three disks.
    cluster.check("import", tmp_path / "disks")
    assert_whole(cluster, runs)


def test_a_backups_other_runs_are_imported_while_one_runs_holders_are_away(start_cluster, compile_program, tine, tmp_path):
    cluster = start_cluster(7, *SMALL)
    _, victim = fill(cluster, compile_program(SUBJECT), tmp_path, random.Random(0))
    (tmp_path / "backup").mkdir()
    cluster.check("export", victim["run"], tmp_path / f"backup/{victim['run']}.tine")
    later = next(run for run in (tine.run(EXAMPLES / "hello").result["run"] for _ in itertools.count()) if run > victim["run"])
    tine.check("export", later, tmp_path / f"backup/{later}.tine")
    for node in victim["replicas"][:3]:
        cluster.kill(node)
    imported = cluster("import", tmp_path / "backup")
    assert (imported.code, imported.stdout.split()) == (4, [later]) and victim["run"] in imported.stderr, imported


def test_a_read_only_disk_is_imported(start_cluster, tine):
    cluster = start_cluster(3, *SMALL)
    before = cluster.run(EXAMPLES / "hello")
    cluster.down()
    script = 'mount --bind "$1" "$1" && mount -o remount,bind,ro "$1" && exec "$0" import "$1"'
    done = subprocess.run(["unshare", "-rm" if os.geteuid() else "-m", "sh", "-c", script, TINE, data_of(cluster, "n0")],
                          env=tine.env, capture_output=True, text=True)
    assert done.returncode == 0 and tine.wait(done.stdout.strip()).answer == before.answer, done
