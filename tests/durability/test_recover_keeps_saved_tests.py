"""A job that `cluster recover` aborts keeps what any aborted run does."""

import time

import pytest

from harness.listed import SUBJECT, verdicts, write_list
from harness.processes import wait_until


@pytest.mark.xfail(reason="L115: the census ends such a run without salvaging its results", strict=True, raises=AssertionError)
def test_recover_keeps_the_tests_that_had_been_saved(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    tests = {"good": ["clock", "write=sim.log,good"], "bad": ["clock", "write=sim.log,bad", "exit=1"], "hung": [f"spin={10**18}"]}
    ended = {"good": "passed", "bad": "failed"}
    run = cluster.submit("--tests", write_list(tmp_path, tests), compile_program(SUBJECT))
    wait_until(lambda: verdicts(cluster, run).items() >= ended.items(), "two tests have ended")
    time.sleep(10)  # They are saved within about two seconds.
    steps = cluster.steps(run)

    cluster.down()
    for starting in [cluster.start("cluster", "restart", "--node", f"n{number}") for number in range(4)]:
        starting.wait()
    cluster.check("cluster", "recover")
    cluster.restart("n4")
    wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
    wait_until(lambda: cluster("cancel", run).code != 4, "the run has ended")

    outcome = cluster.wait(run)
    assert {name: outcome.files.get(f"{name}/sim.log") for name in ended} == {"good": b"good", "bad": b"bad"}, outcome
    assert verdicts(cluster, run).items() >= ended.items()
    assert cluster.steps(run) == steps
