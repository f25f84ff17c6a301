"""Those who come first take slots from long tests, which lose no work and keep their answers."""

import re

import pytest

from harness import listed
from harness.gated import GATED_TESTS, GatedJob
from harness.processes import wait_until

SAVED = r"is saved after (\S+) s of work, since another has its slot"
RESUMED = r"goes on from its checkpoint on \w+, after (\S+) s of work"


def moments(cluster, run, event):
    """Pairs of a task and the work that it had done."""
    return set(re.findall(rf"run {run}: task (\S+) {event}", cluster.node_logs()))


def await_checkpoints(cluster, run, tests):
    def saved():
        return {file.name for file in cluster.dir.glob(f"nodes/*/data/checkpoints/{run}.0.?")}

    wait_until(lambda: len(saved()) >= tests, "the tests have run for a while")


def ended_attempts(cluster):
    return sum(cluster.metric(node["id"], "tine_attempts_total") for node in cluster.nodes())


def await_resumed_where_they_stopped(cluster, run):
    wait_until(lambda: moments(cluster, run, SAVED) & moments(cluster, run, RESUMED), "a test goes on where it was stopped")


@pytest.mark.parametrize("nodes", [1, 3])
@pytest.mark.parametrize("newcomer", ["priority", "user"])
def test_a_test_gives_up_its_slot_and_goes_on_later_where_it_was(start_cluster, compile_program, nodes, newcomer):
    cluster = start_cluster(nodes, "--slots", 3 // nodes, "--memory", "512M")
    cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", "bob")
    program = compile_program(GATED_TESTS)
    first = GatedJob(cluster, program, tests=3)
    await_checkpoints(cluster, first.run, 3)
    ended = ended_attempts(cluster)
    flags = ("--priority", 1) if newcomer == "priority" else ("--cluster", cluster.dir / "users/bob")
    second = GatedJob(cluster, program, tests=1, flags=flags)
    wait_until(lambda: moments(cluster, first.run, SAVED), "a test has given up its slot")
    wait_until(lambda: ended_attempts(cluster) > ended, "it has left")
    second.finish()
    await_resumed_where_they_stopped(cluster, first.run)
    first.finish()


def test_a_replay_takes_the_slot_of_a_test_whose_timeout_does_not_count_the_wait(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 1)
    program = compile_program(listed.SUBJECT)

    def submit(timeout):
        return cluster.submit("--tests", listed.write_list(tmp_path, {"hung": ["hang"]}, timeout=timeout), program)

    earlier = submit(timeout=4)
    assert cluster.wait(earlier).code == 1
    run = submit(timeout=20)  # It must outlast the submitting of the replay, however slow the disk is.
    wait_until(lambda: listed.verdicts(cluster, run) == {"hung": "running"}, "the test has started")
    cluster.check("replay", earlier)
    assert moments(cluster, run, SAVED), cluster.node_logs()
    outcome = cluster.wait(run)
    test = listed.by_name(cluster, run)["hung"]
    assert test["verdict"] == "timeout" and test["cpu_seconds"] >= 20, (test, outcome)
