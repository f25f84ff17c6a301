"""A scout runs a child's first moments once more, to see where its data is. Nobody can tell, but for the traffic."""

import contextlib
import json
import os
import signal
from pathlib import Path

import pytest

from harness.processes import descendants, send_signal, wait_until

FIRST_SEED = int(os.environ.get("TINE_TEST_FIRST_SEED", 0))


@pytest.fixture
def job(compile_program, tmp_path):
    (tmp_path / "bytes").write_bytes(bytes(range(256)))
    files = ["--live", f"live={tmp_path}/bytes", "--input", f"given={tmp_path}/bytes"]
    return lambda seed: ["--seed", 1, *files, compile_program(Path(__file__).with_name("scouted.cc")), "--", FIRST_SEED + seed]


def counts_of(tine, outcome):
    return json.loads(tine.check("profile", outcome.result["run"], "--json"))["counts"]


def unscouted(tine, job):
    """A node that is alone sends no scouts for so little data."""
    outcome = tine.run("--slots", 2, *job)
    assert outcome.result["status"] in ("ok", "conflict") and counts_of(tine, outcome)["scouts"] == 0, outcome
    return outcome.answer


def kill_sandboxes(node_pid):
    for pid in descendants(node_pid):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text().strip() == "tine-sandbox":
                send_signal(pid, signal.SIGKILL)


def test_generated_programs_give_the_answers_of_one_node(tine, start_cluster, job):
    cluster = start_cluster(4, "--slots", 2)
    scouts = 0
    for seed in range(4):
        outcome = cluster.run(*job(seed))
        assert outcome.answer == unscouted(tine, job(seed)), (seed, outcome)
        scouts += counts_of(cluster, outcome)["scouts"]
        cluster.check("replay", outcome.result["run"])  # The log has just the values that the tasks read.
    assert scouts > 0


@pytest.mark.parametrize("fault", ["sandboxes", "worker", "lead"])
def test_the_same_holds_under_faults(fault, tine, start_cluster, job):
    cluster = start_cluster(5, "--slots", 1)
    seed = 100 + len(fault)
    running = cluster.start_run(*job(seed))
    lead = cluster.lead_of(wait_until(running.run_id, "the run has an id"))
    pid = cluster.node(lead)["pid"]
    for lines in range(3):
        wait_until(lambda: running.text_so_far().count("round") > lines or running.process.poll() is not None, "a round")
        if fault == "sandboxes":
            kill_sandboxes(pid)
        elif lines == 0:
            cluster.kill(lead if fault == "lead" else next(node["id"] for node in cluster.nodes() if node["id"] != lead))
    outcome = running.wait()
    assert outcome.answer == unscouted(tine, job(seed)), outcome
