"""A whole rack can be lost: copies and members of etcd are in different ones, and are put right after a change."""

import collections
import json
import os
import shutil
import signal

import pytest

from harness.forgetting import assert_kept
from harness.processes import is_running, wait_until
from progress.test_jobs_in_flight import GatedJob
from test_bin import new_job  # noqa: F401


def racks_of(cluster, outcome):
    racks = {node["id"]: node["rack"] for node in cluster.nodes()}
    return sorted(racks.get(node, "removed") for node in cluster.wait(outcome.result["run"]).result["replicas"])


def seats(cluster):
    return collections.Counter(node["rack"] for node in cluster.nodes() if node["etcd"])


def destroy_rack(cluster, rack):
    nodes = [node for node in cluster.nodes() if node["rack"] == rack]
    for node in nodes:
        os.killpg(node["pid"], signal.SIGKILL)
    for node in nodes:
        wait_until(lambda: not is_running(node["pid"]), "it has ended")
        shutil.rmtree(node["data_dir"], ignore_errors=True)
    return [node["id"] for node in nodes]


def await_all_copies(cluster):
    wait_until(lambda: json.loads(cluster.check("cluster", "status", "--json"))["runs_short_of_copies"] == 0, "it is repaired")


def test_a_rack_is_destroyed_while_jobs_run_and_nothing_is_lost(start_cluster, new_job):  # noqa: F811
    cluster = start_cluster(10, "--slots", 2, "--racks", "a,a,a,a,a,a,b,b,c,c")
    assert max(seats(cluster).values()) == 2
    saved = [cluster.run(*new_job(f"job{i}")) for i in range(12)]
    assert [racks_of(cluster, outcome) for outcome in saved] == [["a", "b", "c"]] * len(saved)
    undisturbed = GatedJob(cluster, open_to=3).running.wait()
    jobs = [GatedJob(cluster, open_to=1) for _ in range(3)]
    for job in jobs:
        wait_until(lambda: "round 2" in job.running.text_so_far(), "the first round is over")

    destroy_rack(cluster, "a")
    assert_kept(cluster, *saved)
    for job in jobs:
        job.open_to(3)
    for outcome in [job.running.wait() for job in jobs]:
        assert outcome.result["acknowledged"] and outcome.result["output_hash"] == undisturbed.result["output_hash"], outcome
    await_all_copies(cluster)
    for outcome in saved:
        cluster.check("replay", outcome.result["run"])


def test_copies_and_members_move_to_racks_that_are_added(start_cluster, new_job):  # noqa: F811
    cluster = start_cluster(5, "--slots", 1, "--racks", "a,a,a,a,a")
    saved = [cluster.run(*new_job(f"job{i}")) for i in range(4)]
    refused = cluster("cluster", "add")
    assert refused.code == 2 and "--racks" in refused.stderr, refused
    cluster.check("cluster", "add", "--racks", "b,b,c,c")
    assert sorted(seats(cluster).values()) == [1, 2, 2]
    for outcome in saved:
        wait_until(lambda: racks_of(cluster, outcome) == ["a", "b", "c"], "its copies are in three racks")
    cluster.check("cluster", "replace", "--node", "n8")
    assert cluster.node("n9")["rack"] == "c"

    destroy_rack(cluster, "a")
    assert_kept(cluster, *saved)
    assert cluster.run(*new_job("later")).result["acknowledged"]


@pytest.mark.parametrize("racks, complaint", [("a,b", "2 for 3 nodes"), ("a,b,c d", "a rack's name")])
def test_racks_that_do_not_fit_the_nodes_are_refused(tine, tmp_path, racks, complaint):
    outcome = tine("cluster", "init", "--cluster", tmp_path / "farm", "--hosts", "h0,h1,h2", "--racks", racks)
    assert outcome.code == 2 and complaint in outcome.stderr and not (tmp_path / "farm/cluster.toml").exists(), outcome
