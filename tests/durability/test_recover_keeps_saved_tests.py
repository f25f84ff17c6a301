"""A job that is aborted because etcd has gone back keeps what any aborted run does."""

import re
import shutil

import pytest

from harness.forgetting import back_up, data_of
from harness.listed import SUBJECT, verdicts, write_list
from harness.processes import wait_until

pytestmark = pytest.mark.cluster
NODES = [f"n{number}" for number in range(5)]
ENDED = {"good": "passed", "bad": "failed", "late": "passed"}


@pytest.mark.parametrize("how", ["recover", "backup", "emptied"])
def test_the_tests_that_had_been_saved_are_kept(how, start_cluster, compile_program, tmp_path):
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    tests = {
        "good": ["clock", "write=sim.log,good"],
        "bad": ["clock", "write=sim.log,bad", "exit=1"],
        "hung": [f"spin={10**18}"],
        "late": ["spin=2000000000", "clock", "write=sim.log,late"],
    }
    run = cluster.submit("--tests", write_list(tmp_path, tests), compile_program(SUBJECT))
    restore = back_up(cluster, NODES, "etcd")
    assert cluster.run(compile_program(SUBJECT)).code == 0  # By this the nodes notice a restore, however recent the backup.
    wait_until(lambda: "is saved, with 3 tasks" in cluster.node_logs(), "three tests are saved")
    # That count includes a test that was packed twice.
    wait_until(lambda: re.search('"late".*"passed"', cluster("tests", run, "--json").stdout), "the last is one of them")
    steps = wait_until(lambda: len(shown := cluster.steps(run)) == 2 and shown, "two tests are joined")

    cluster.down()
    if how == "recover":
        for starting in [cluster.start("cluster", "restart", "--node", node) for node in NODES[:4]]:
            starting.wait()
        cluster.check("cluster", "recover")
        cluster.restart("n4")
    else:
        restore()
        for node in NODES if how == "emptied" else []:
            shutil.rmtree(data_of(cluster, node) / "etcd")
        cluster.up(5)
    wait_until(lambda: "aborted" in cluster("ls").stdout, "the run is aborted")

    outcome = cluster.wait(run)
    assert "cannot tell" in outcome.result["reason"], outcome
    assert {name: outcome.files.get(f"{name}/sim.log") for name in ENDED} == {name: name.encode() for name in ENDED}, outcome
    assert verdicts(cluster, run) == ENDED | {"hung": "unfinished"}
    assert cluster.steps(run) == steps
    for name in "good", "bad":
        cluster.check("replay", run, "--task", name)
