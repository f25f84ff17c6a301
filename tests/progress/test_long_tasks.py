"""Losing a node, the lead too, costs a long task only the work since its last checkpoint."""

import os
import re
import signal
import time

import pytest

from harness.gated import GATED_TESTS, GatedJob
from harness.processes import is_running, signalling, wait_until
from test_waits import busy_sandbox

FLAGS = ("--slots", 1, "--memory", "256M")


@pytest.fixture
def start_job(compile_program):
    return lambda cluster, **options: GatedJob(cluster, compile_program(GATED_TESTS), **options)


def busy_nodes(cluster):
    return {node["id"] for node in cluster.nodes() if node["state"] == "up" and cluster.metric(node["id"], "tine_busy_slots") > 0}


def await_logging(cluster, run, times=3):
    """Until the run's input log has grown so often. A task commits its values after 0.5 s, 1.5 s, 3.5 s and so on."""

    def sizes():
        return {copy.stat().st_size for copy in cluster.dir.glob(f"nodes/*/data/input-logs/{run}-*")}

    seen = {0}

    def has_grown():
        try:
            fresh = sizes() - seen
        except FileNotFoundError:
            return False
        seen.update(fresh)
        return fresh

    for _ in range(times):
        wait_until(has_grown, "the input log grows")


def test_tests_that_log_values_outlive_one_lead_after_another(start_cluster, start_job):
    cluster = start_cluster(5, *FLAGS)
    job = start_job(cluster, tests=8)
    wait_until(lambda: len(busy_nodes(cluster)) >= 2, "the tests have spread")
    dead = []
    for _ in range(2):
        dead.append(job.await_lead_other_than(dead))
        await_logging(cluster, job.run)
        cluster.kill(dead[-1])
    job.finish()
    assert re.findall(r"an attempt at task .*lead.*", cluster.node_logs()) == []


def holders(job, task):
    return {file.parents[2].name for file in job.cluster.dir.glob(f"nodes/*/data/checkpoints/{job.run}.{task}")}


def await_copy(job, task, dead=()):
    wait_until(lambda: len(holders(job, task) - set(dead)) >= 2, f"two nodes have a checkpoint of {task}")
    return holders(job, task) - set(dead)


def await_resumed(job, task, times=1):
    wait_until(lambda: job.cluster.node_logs().count(f"task {task} goes on from its checkpoint") >= times, f"{task} resumes")


def test_a_boot_goes_on_from_its_checkpoint_after_its_holder_and_then_its_lead_are_lost(start_cluster, start_job):
    cluster = start_cluster(5, *FLAGS)
    job = start_job(cluster, tests=2, gate=0)
    lead = cluster.lead_of(job.run)
    holder = min(await_copy(job, "0") - {lead})
    cluster.destroy(holder)
    await_copy(job, "0")
    cluster.destroy(lead)
    await_resumed(job, "0")
    job.finish()
    wait_until(lambda: not holders(job, "*"), "the checkpoints are dropped")


def test_a_lost_test_goes_on_from_its_checkpoint_in_another_rack(start_cluster, start_job):
    cluster = start_cluster(4, *FLAGS, "--racks", "a,a,b,b")
    job = start_job(cluster, tests=1)
    nodes = await_copy(job, "0.0")
    assert {cluster.node(node)["rack"] for node in nodes} == {"a", "b"}
    cluster.destroy(min(wait_until(lambda: busy_nodes(cluster), "the test is seen running")))
    await_resumed(job, "0.0")
    job.finish()


def test_a_job_goes_on_after_down_and_up_without_those_checkpoints_that_are_damaged(start_cluster, start_job):
    cluster = start_cluster(3, *FLAGS)
    job = start_job(cluster, tests=2)
    await_copy(job, "0.0")
    await_copy(job, "0.1")
    cluster.down()
    for file in cluster.dir.glob(f"nodes/*/data/checkpoints/{job.run}.0.1"):
        contents = bytearray(file.read_bytes())
        for at in range(1000, len(contents) - 20_000, 1000):  # Its blobs, and not the list of them.
            contents[at] ^= 1
        file.write_bytes(contents)
    cluster.check("cluster", "up")
    await_resumed(job, "0.0")
    wait_until(lambda: "task 0.1 does without its checkpoint" in cluster.node_logs(), "the damage is found")
    job.finish()


@pytest.mark.parametrize("how", ["drain", "sigterm"])
def test_a_node_that_is_leaving_saves_its_test_first(start_cluster, start_job, how):
    """The test is so large that it would take its first checkpoint only after half a minute."""
    cluster = start_cluster(4, "--slots", 1, "--memory", "1G")
    job = start_job(cluster, tests=1, mebibytes=64)
    await_logging(cluster, job.run, times=4)
    node = min(wait_until(lambda: busy_nodes(cluster), "the test is seen running"))
    if how == "drain":
        cluster.check("cluster", "drain", "--node", node)
    else:
        os.kill(cluster.node(node)["pid"], signal.SIGTERM)
    await_resumed(job, "0.0")
    wait_until(lambda: busy_nodes(cluster) - {node}, "another node runs it")
    job.finish()


@pytest.mark.parametrize("how", ["down", "sigterm"])
def test_a_cluster_that_is_stopped_all_at_once_saves_its_tests_first(start_cluster, start_job, how):
    """They are as large as the last. They log values too, so saving them needs the nodes that have nothing to save."""
    cluster = start_cluster(5, "--slots", 1, "--memory", "1G")
    job = start_job(cluster, tests=2, mebibytes=64)
    wait_until(lambda: len(busy_nodes(cluster)) >= 2, "the tests have spread")
    time.sleep(2)  # A task of under a second is not worth saving.
    await_logging(cluster, job.run, times=4)
    if how == "sigterm":
        pids = [node["pid"] for node in cluster.nodes()]
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not any(map(is_running, pids)), "the nodes have stopped")
    cluster.check("cluster", "down")
    saved = set(re.findall(r"task (\S+) is saved after", cluster.node_logs()))
    assert saved == {"0.0", "0.1"}, cluster.node_logs()
    earlier = cluster.node_logs()
    cluster.check("cluster", "up")
    for task in saved:
        await_resumed(job, task, times=earlier.count(f"task {task} goes on from") + 1)
    job.finish()


@pytest.mark.xfail(reason="NRK1: the nodes that hold the input log stay for only 2 s", strict=False)
def test_a_test_that_is_slow_to_stop_is_saved_though_all_nodes_are_stopping(start_cluster, start_job):
    cluster = start_cluster(3, "--slots", 1, "--memory", "1G")
    job = start_job(cluster, tests=1, mebibytes=64)
    await_logging(cluster, job.run, times=4)
    pids = [node["pid"] for node in cluster.nodes()]
    sandbox = wait_until(lambda: next(filter(None, map(busy_sandbox, pids)), None), "it is seen running")
    time.sleep(1)  # It has then logged more than it has committed.
    os.kill(sandbox, signal.SIGSTOP)
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    time.sleep(2.6)
    os.kill(sandbox, signal.SIGCONT)
    wait_until(lambda: not any(map(is_running, pids)), "the nodes have stopped")
    assert "task 0.0 is saved after" in cluster.node_logs(), cluster.node_logs()


def test_a_node_can_be_destroyed_as_soon_as_it_is_drained_though_no_slot_is_free(start_cluster, start_job):
    cluster = start_cluster(4, "--slots", 1, "--memory", "1G")
    job = start_job(cluster, tests=4, mebibytes=32)
    wait_until(lambda: len(busy_nodes(cluster)) == 4, "the tests have spread")
    time.sleep(2)  # Likewise.
    await_logging(cluster, job.run, times=4)
    node = min(busy_nodes(cluster) - {cluster.lead_of(job.run)})
    cluster.check("cluster", "drain", "--node", node)
    cluster.destroy(node)
    saved = re.findall(rf"\[{node}\].* task (\S+) is saved after", cluster.node_logs())
    assert saved and all(holders(job, task) for task in saved), cluster.node_logs()
    job.finish()
    assert all(f"task {task} goes on from" in cluster.node_logs() for task in saved), cluster.node_logs()


def test_a_test_that_gets_a_third_of_a_processor_goes_on_at_an_idle_node(start_cluster, start_job):
    cluster = start_cluster(3, *FLAGS)
    job = start_job(cluster, tests=1)
    await_copy(job, "0.0")
    sandbox = wait_until(lambda: next(filter(None, (busy_sandbox(node["pid"]) for node in cluster.nodes())), None), "it is seen running")

    def has_moved():
        for number, seconds in ((signal.SIGSTOP, 0.2), (signal.SIGCONT, 0.1)):
            send(number)
            time.sleep(seconds)
        return "task 0.0 goes on from its checkpoint" in cluster.node_logs()

    with signalling(sandbox) as send:
        wait_until(has_moved, "another node has it")
    job.finish()
