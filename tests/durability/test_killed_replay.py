"""B124: no replay of a run outlasts its purge, even if `tine replay` was killed."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.listed import SUBJECT
from harness.processes import send_signal, wait_until


@pytest.mark.cluster
def test_a_killed_replay_leaves_no_run(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    run = cluster.submit(compile_program(SUBJECT), "--", "spin=1500000000", "say=secret")
    assert cluster.wait(run).code == 0
    replay = cluster.start("replay", run)
    wait_until(lambda: "replay of" in cluster("ls").stdout, "the replay runs")
    send_signal(replay.pid, signal.SIGKILL)
    replay.wait()
    cluster.check("rm", run)
    cluster.check("bin", "purge", run)
    wait_until(lambda: "replay of" not in cluster.check("ls"), "the replay has gone", timeout_s=75)


@pytest.mark.cluster
def test_a_replay_that_was_kept_goes_to_the_bin(start_cluster, compile_program):
    cluster = start_cluster(1, "--slots", 1)
    run = cluster.run(compile_program(SUBJECT), "--", "say=hello").result["run"]
    kept = cluster.check("replay", run, "--trail", "64M").strip()
    cluster.check("rm", kept)
    cluster.check("bin", "restore", kept)
    assert cluster.check("logs", kept) == "hello\n"


@pytest.mark.cluster
def test_no_run_of_a_users_own_is_taken_for_a_replay(start_cluster, compile_program):
    """L191"""
    cluster = start_cluster(1, "--slots", 1)
    job = compile_program(SUBJECT), "--", "say=hello"
    run = cluster.run(*job).result["run"]
    name, log, no_trail = ("--name", f"replay of {run}"), ("--input-log", run), ("--trail", 0)
    refused = cluster("run", *name, *log, *no_trail, *job)
    assert refused.code == 2 and "give another --name" in refused.stderr, refused

    nearest = [
        (*name, *log),
        (*name, *no_trail),
        (*name, *log, "--trail", "64M"),
        ("--name", f"replay of {run} again", *log, *no_trail),
        ("--name", "replay of last night", *log, *no_trail),
    ]
    kept = [cluster.run(*flags, *job).result["run"] for flags in nearest]
    kept.append(cluster.submit(*name, *log, *no_trail, *job))
    assert cluster.wait(kept[-1]).code == cluster("replay", run).code == 0
    cluster.check("rm", run)
    cluster.check("bin", "purge", run)
    assert [cluster.wait(one).stdout for one in kept] == ["hello\n"] * 6


@pytest.mark.cluster
def test_a_replay_that_ends_meanwhile_does_not_spoil_a_list_of_failures(start_cluster, compile_program):
    """B200"""
    cluster = start_cluster(1, "--slots", 4)
    run = cluster.run(compile_program(SUBJECT), "--", "say=hello").result["run"]
    with ThreadPoolExecutor(4) as pool:
        loops = [pool.submit(all, (cluster("replay", run).code == 0 for _ in range(25))) for _ in range(4)]
        errors = []
        while not all(loop.done() for loop in loops):
            errors.append(cluster("ls", "--failed").stderr)
    assert all(loop.result() for loop in loops)
    assert not [error for error in errors if "there is no run" in error]
