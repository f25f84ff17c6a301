"""B124: no replay of a run outlasts its purge, even if `tine replay` was killed."""

import signal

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
