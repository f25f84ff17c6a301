"""What a cluster has accepted or acknowledged outlasts lost nodes, lost replies and full disks."""

import itertools
import json
import os
import random
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness.build import REPO, TINE
from harness.cluster import Cluster
from harness.disks import can_mount, fill
from harness.processes import wait_until
from harness.relay import Relay


@pytest.fixture
def new_job(compile_program, tmp_path):
    """new_job() -> the arguments of a job with an input and an output that no other job has."""
    numbers = itertools.count()

    def make(input_bytes=2 << 20):
        data = tmp_path / f"data{next(numbers)}"
        data.write_bytes(random.Random(data.name).randbytes(input_bytes))
        return "--input", f"data={data}", compile_program(REPO / "tests/faults/checksum.cc")

    return make


def assert_kept(cluster, before):
    after = cluster.wait(before.result["run"])
    assert after.answer == before.answer and after.result["acknowledged"], after


@pytest.mark.parametrize("nodes", [3, 5, 8])
def test_every_run_outlasts_the_loss_of_two_nodes_that_hold_one(start_cluster, new_job, nodes):
    cluster = start_cluster(nodes, "--slots", 1)
    jobs = [new_job() for _ in range(nodes)]
    outcomes = [cluster.run(*job) for job in jobs]
    assert all(outcome.result["acknowledged"] for outcome in outcomes)
    for node_id in outcomes[-1].result["replicas"][:2]:
        cluster.destroy(node_id)
    for outcome in outcomes:
        assert_kept(cluster, outcome)


@pytest.mark.parametrize("nodes", [3, 8])
def test_repair_makes_three_whole_copies_again(start_cluster, new_job, nodes):
    cluster, job = start_cluster(nodes, "--slots", 1), new_job()
    before = cluster.run(*job)
    run, (*lost, last) = before.result["run"], before.result["replicas"]
    for node_id in lost:
        cluster.destroy(node_id)
    for node_id in lost:
        cluster.restart(node_id)
    if nodes == 3:  # Two of etcd's three logs are gone too.
        cluster.check("cluster", "recover")

    def holders():
        """The nodes that have the first block of the output on their disks."""
        block = before.files["head"][: 64 << 10]
        packs = cluster.dir.glob("nodes/*/data/vault/packs/*")
        return {pack.parents[3].name for pack in packs if pack.exists() and block in pack.read_bytes()}

    wait_until(lambda: len(holders()) >= 3 and set(cluster.wait(run).result["replicas"]) <= holders(), "it is repaired")
    cluster.destroy(last)
    cluster.destroy(next(node_id for node_id in sorted(holders()) if node_id != last))
    assert_kept(cluster, before)


def test_wait_gives_a_runs_only_copy_time_to_come_back(start_cluster, new_job):
    cluster = start_cluster(8, "--slots", 1)
    without_etcd = {node["id"] for node in cluster.nodes() if not node["etcd"]}
    outcomes = iter(lambda: cluster.run(*new_job(input_bytes=1 << 20)), None)
    before = next(outcome for outcome in outcomes if without_etcd & set(outcome.result["replicas"]))
    for node_id in before.result["replicas"]:
        cluster.kill(node_id)
    client = cluster.start("wait", before.result["run"], collect=True)
    with pytest.raises(subprocess.TimeoutExpired):
        client.process.wait(2)
    cluster.restart(before.result["replicas"][0])
    assert client.wait().answer == before.answer


def test_a_job_is_accepted_only_once_three_nodes_have_its_files(start_cluster, new_job):
    """Meanwhile the two that had them lose them, as they might to a restart or a collection. They are sent again."""
    cluster = start_cluster(3, "--slots", 1)
    cluster.kill("n2")
    client = cluster.start("submit", *new_job(input_bytes=9 << 20))
    packs = [cluster.dir / f"nodes/{node_id}/data/vault/packs" for node_id in ("n0", "n1")]
    wait_until(lambda: all(any(folder.iterdir()) for folder in packs), "two nodes have the input")
    with pytest.raises(subprocess.TimeoutExpired):
        client.process.wait(2)
    for node_id in ("n0", "n1"):
        shutil.rmtree(cluster.kill(node_id) / "vault")
    cluster.up(3)
    submitted = client.wait()
    assert submitted.code == 0, submitted
    assert cluster.wait(submitted.stdout.strip()).result["acknowledged"]


def test_one_node_answers_but_never_acknowledges(start_cluster, new_job):
    outcome = start_cluster(1, "--slots", 1).run(*new_job())
    assert outcome.code == 0 and not outcome.result["acknowledged"] and "not acknowledged" in outcome.stderr, outcome


def test_a_submit_makes_one_run_whichever_reply_is_lost(start_cluster, new_job):
    cluster = start_cluster(3, "--slots", 1)
    runs = []
    with Relay(cluster) as relay:
        while not runs or relay.has_lost_reply:
            relay.lose_reply(len(runs) + 1)
            runs.append(cluster.submit("--cluster", relay.folder, *new_job(input_bytes=1 << 20)))
    assert sorted(entry["run"] for entry in json.loads(cluster.check("ls", "--json"))) == sorted(runs)
    assert all(cluster.wait(run).code == 0 for run in runs)


def test_no_result_is_written_unless_the_outputs_were(tine, new_job, tmp_path):
    (tmp_path / "out/head").mkdir(parents=True)
    outcome = tine("run", "--out", tmp_path / "out", "--result", tmp_path / "result.json", *new_job())
    assert outcome.code != 0 and "head" in outcome.stderr and not (tmp_path / "result.json").exists(), outcome


def assert_every_command_says(pattern, tine, folder, run, job):
    commands = [("run", *job), ("submit", *job), ("ls",), *((verb, run) for verb in ("wait", "logs", "cancel", "rm"))]
    for verb, *arguments in commands:
        outcome = tine(verb, "--cluster", folder, *arguments)
        assert outcome.code in (2, 4) and outcome.stderr.count("\n") == 1, outcome
        assert re.search(pattern, outcome.stderr), outcome


def test_a_cluster_that_cannot_be_used_says_why_and_loses_nothing(start_cluster, new_job, tine, tmp_path):
    cluster, job = start_cluster(3, "--slots", 1), new_job()
    before = cluster.run(*job)
    run = before.result["run"]

    stranger = tmp_path / "stranger"
    tine.check("cluster", "init", "--cluster", stranger, "--hosts", "127.0.0.1")
    shutil.copy(cluster.dir / "cluster.toml", stranger)
    assert_every_command_says("credential", tine, stranger, run, job)

    (stranger / "cluster.toml").write_text("nodes = [oops")
    assert_every_command_says("cluster.toml", tine, stranger, run, job)

    cluster.down()
    assert_every_command_says("cannot reach the cluster", tine, cluster.dir, run, job)
    cluster.up(3)
    assert_kept(cluster, before)


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_a_full_disk_is_named_and_loses_nothing(new_job, tmp_path):
    with Cluster(tmp_path / "c") as cluster:
        # Only n0, which is restarted in a mount namespace, sees the small disk.
        cluster.up(3, "--slots", 1)
        data_dir = cluster.kill("n0")
        script = 'mount -t tmpfs -o size=256m disk "$1" && exec "$0" cluster restart --node n0'
        subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, data_dir], env=cluster.env, check=True)
        before = cluster.run(*new_job())

        filler = fill(Path(f"/proc/{cluster.node('n0')['pid']}/root{data_dir}"))
        job = new_job()
        client = cluster.start_run(*job)
        wait_until(lambda: re.search("(?i)disk is full|no space", client.text_so_far("stderr")), "the client is told")
        assert_kept(cluster, before)

        filler.unlink()
        assert cluster.run(*job).result["acknowledged"]
        client.wait()
        cluster.destroy("n1")
        cluster.destroy("n2")
        assert_kept(cluster, before)


def test_no_job_is_refused_because_its_client_talks_to_a_node_that_is_cut_off(tmp_path):
    command = [sys.executable, REPO / "tests/faults/submit_past_cut_nodes.py", tmp_path]
    done = subprocess.run(command, env=os.environ | {"PYTHONPATH": REPO / "tests"}, capture_output=True, text=True)
    if done.returncode == 77:
        pytest.skip("needs user namespaces, iproute2 and nftables")
    assert done.returncode == 0, done.stderr
