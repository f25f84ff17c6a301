"""A short run of the promise checker; and the proof that it can fail, by doctoring the record of that run."""

import copy
import json
import os
import shutil
import subprocess
import sys

import pytest

from harness.build import REPO
from promises import check, record
from promises.jobs import SELF_CHECKING

FAULTS = "kill,kill_lead,kill_lead_as_it_acknowledges,pause_lead,destroy_two_replicas_once_acknowledged,cut_off_lead"


def first(events, purpose, **fields):
    """A command that gave an `ok` result or needed none, about a job that was not removed."""
    removed = {event["job"] for event in events if event.get("purpose") == "remove"}
    wanted = {"purpose": purpose, "code": 0, **fields}
    return next(event for event in events if wanted.items() <= event.items() and event["job"] not in removed)


def change_a_hash(events):
    first(events, "one node")["result"]["output_hash"] = "0" * 64


def leave_out_the_one_node_runs(events):
    events[:] = [event for event in events if event.get("purpose") != "one node"]


def merge_a_child_twice(events):
    command = first(events, "audit", kind="data")
    command["stdout"] = "merged 25 of 24, 0x1p+0\n"


def get_a_value_wrong_everywhere(events):
    for event in events:
        if event.get("kind") in SELF_CHECKING:
            event["stdout"] = event["stdout"].replace(" 0 wrong", " 1 wrong")


def acknowledge_at_two_copies(events):
    first(events, "audit")["result"]["replicas"] = ["n1", "n2", "n2"]


def lose_a_run(events):
    first(events, "audit").update(code=2, result=None, stdout="", files={})


def lose_an_input(events):
    first(events, "audit export")["code"] = 4


def change_a_saved_file(events):
    first(events, "audit", kind="data")["files"]["row"] = "0" * 64


def change_a_step(events):
    first(events, "rerun steps")["stdout"] = "0" * 64


def fail_a_rerun(events):
    first(events, "rerun").update(code=4, result=None)


def fail_a_replay(events):
    first(events, "rerun steps").update(purpose="replay", code=1)


def show_false_text_and_abort(events):
    first(events, "audit").update(code=4, result={"status": "aborted"}, stdout="not what the job wrote")


def abort_everything(events):
    for event in events:
        if event.get("purpose") in check.ON_THE_RUN:
            event.update(code=4, result={"status": "aborted"}, stdout="", files={})


def make_two_runs_of_one_submit(events):
    listing = first(events, "list")
    listing["stdout"] = json.dumps(2 * json.loads(listing["stdout"]))


def hang(events):
    first(events, "audit")["hung"] = True


def crash_a_node(events):
    events.append({"event": "mishap", "end": 1, "node": "n0", "what": "ended by itself", "code": -6, "log": ""})


DOCTORINGS = {
    check.same_answer_as_on_one_node: [change_a_hash, leave_out_the_one_node_runs],
    check.merged_exactly_once: [merge_a_child_twice],
    check.same_values_as_with_no_fork: [get_a_value_wrong_everywhere],
    check.answers_are_acknowledged_on_three_nodes: [acknowledge_at_two_copies],
    check.acknowledged_runs_are_kept: [lose_a_run, lose_an_input, change_a_saved_file],
    check.a_replay_or_rerun_gives_every_step_again: [change_a_step, fail_a_rerun, fail_a_replay],
    check.an_unanswered_job_says_nothing_false: [show_false_text_and_abort],
    check.jobs_finish_while_at_most_two_nodes_are_down: [abort_everything],
    check.an_accepted_job_is_one_run_until_it_is_removed: [make_two_runs_of_one_submit],
    check.nothing_hangs_or_crashes: [hang, crash_a_node],
}


def test_the_promises_hold_and_a_doctored_record_breaks_each(tmp_path):
    flags = ["--nodes", "8", "--clients", "3", "--jobs", "24", "--faults", "10", "--only", FAULTS, "--folder", tmp_path]
    env = os.environ | {"PYTHONPATH": str(REPO / "tests")}
    done = subprocess.run([sys.executable, "-m", "promises", *flags], env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr

    events = record.load(tmp_path / "record.jsonl")
    for promise in check.PROMISES:
        for doctor in DOCTORINGS[promise]:
            doctored = copy.deepcopy(events)
            doctor(doctored)
            assert promise.__name__ in check.breaches(check.History(doctored)), doctor.__name__


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
def test_every_bug_can_still_be_planted():
    for patch in (REPO / "tests/planted").glob("*.patch"):
        subprocess.run(["git", "apply", "--check", patch], cwd=REPO, check=True)
