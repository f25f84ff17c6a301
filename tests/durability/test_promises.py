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
from promises.history import ON_THE_RUN, History
from promises.jobs import SELF_CHECKING

FAULTS = "kill,kill_lead,kill_lead_as_it_acknowledges,pause_lead,destroy_two_replicas_once_acknowledged,cut_off_lead"


def first(events, purpose, **fields):
    """A command that gave an `ok` result or needed none, about a job that was not removed."""
    removed = {event["job"] for event in events if event.get("purpose") == "remove"}
    wanted = {"purpose": purpose, "code": 0, **fields}
    return next(event for event in events if wanted.items() <= event.items() and event["job"] not in removed)


def fault(name, start, end, **fields):
    return {"event": "fault", "number": -1, "name": name, "start": start, "end": end, "mild": True} | fields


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
        if event.get("purpose") in ON_THE_RUN:
            event.update(code=4, result={"status": "aborted"}, stdout="", files={})


def make_two_runs_of_one_submit(events):
    listing = first(events, "list")
    listing["stdout"] = json.dumps(2 * json.loads(listing["stdout"]))


def hang(events):
    first(events, "audit")["hung"] = True


def crash_a_node(events):
    events.append({"event": "mishap", "end": 1, "node": "n0", "what": "ended by itself", "code": -6, "log": ""})


def acknowledge_another_answer(events):
    first(events, "audit")["result"]["output_hash"] = "0" * 64


def deny_a_run_during_a_split(events):
    command = first(events, "audit")
    command.update(code=2, result=None, stdout="", files={})
    events.append(fault("split_in_two", command["start"], command["end"], mild=False))


def abort_an_acknowledged_run(events):
    first(events, "audit").update(code=4, result={"status": "aborted"}, stdout="", files={})


def list_no_runs(events):
    events.append(first(events, "list") | {"purpose": "glance", "stdout": {}})


def show_other_text(events):
    events.append(first(events, "audit") | {"purpose": "logs", "result": None, "stdout": ""})


def serve_nothing_while_etcd_waits(events):
    wait = first(events, "wait")
    start = wait["end"] + 1
    events.append(wait | {"purpose": "fetch", "start": start, "end": start, "code": 4, "result": None})
    events.append({"event": "survivors", "start": start, "end": start + 5, "nodes": wait["result"]["replicas"][:1]})


def never_put_the_runs_back(events):
    events.append(fault("go_on_without_proof", 1000, 1001, mild=False, forgets=True))
    events.append(first(events, "list") | {"purpose": "glance", "start": 1100, "end": 1101, "code": 4})


def fail_to_restore(events):
    events.append(first(events, "audit") | {"purpose": "restore", "code": 2, "result": None})


def acknowledge_a_copy_that_is_not_there(events):
    audit = first(events, "audit")
    events[:] = [event for event in events if not event.get("damages")]
    events.append({"event": "count", "end": audit["end"], "new_and_short": {audit["run"]: {"its record": ["n1"]}}})


def leave_a_run_short(events):
    repair = next(event for event in events if event["event"] == "repair")
    repair.update(short=1, short_at=repair["start"] + 100, examples={"a12345678901": {"its record": ["n1"]}})


def skip_the_last_count(events):
    events[:] = [event for event in events if not (event["event"] == "repair" and event["fault"] is None)]


def call_no_run_short(events):
    leave_a_run_short(events)
    for event in events:
        if event["event"] == "status":
            event["short"] = 0


def call_a_whole_run_short(events):
    [event for event in events if event["event"] == "status"][-1]["short"] = 1


def stall_beside_a_hung_disk(events):
    first(events, "rerun")["end"] += check.STALL_S
    events.append(fault("hang_disk", 0, 1000, lasted=[0, 1000]))


def turn_jobs_away_beside_a_hung_disk(events):
    refused = {"purpose": "run", "run": None, "code": 4, "result": None}
    events.extend([first(events, "rerun") | refused | {"job": -number} for number in range(1, 10)])
    events.append(fault("hang_disk", 0, 1000, lasted=[0, 1000]))


def abort_a_job_that_had_to_finish(events):
    abort_everything(events)
    events.append({"event": "demand", "job": 0})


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
    check.a_run_has_one_answer: [
        acknowledge_another_answer,
        deny_a_run_during_a_split,
        abort_an_acknowledged_run,
        list_no_runs,
        show_other_text,
    ],
    check.a_cluster_that_waits_still_serves_results: [serve_nothing_while_etcd_waits, never_put_the_runs_back],
    check.removed_runs_can_be_restored: [fail_to_restore],
    check.three_whole_copies_are_on_disk_when_a_run_is_acknowledged: [acknowledge_a_copy_that_is_not_there],
    check.lost_copies_are_made_again: [leave_a_run_short, skip_the_last_count],
    check.the_cluster_knows_how_many_runs_are_short: [call_no_run_short, call_a_whole_run_short],
    check.jobs_go_on_past_a_fault_that_never_heals: [stall_beside_a_hung_disk, turn_jobs_away_beside_a_hung_disk],
    check.a_job_outlives_one_wrong_byte_or_a_drain: [abort_a_job_that_had_to_finish],
}


def record_that_holds(folder, *flags):
    command = [sys.executable, "-m", "promises", "--nodes", "8", "--clients", "3", "--jobs", "24", "--folder", folder]
    env = os.environ | {"PYTHONPATH": str(REPO / "tests")}
    done = subprocess.run([*command, *flags], env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return record.load(folder / "record.jsonl")


def test_damage_under_running_nodes_finds_live_data_and_does_no_harm(tmp_path):
    faults = History(record_that_holds(tmp_path, "--faults", "2", "--seed", "4", "--only", "corruption")).faults
    assert {fault["name"] for fault in faults if "aimed" in fault["notes"]} == {"rot_etcd", "rot_shared_file"}


def test_the_promises_hold_and_a_doctored_record_breaks_each(tmp_path):
    events = record_that_holds(tmp_path, "--faults", "10", "--only", FAULTS)
    for promise in check.PROMISES:
        for doctor in DOCTORINGS[promise]:
            doctored = copy.deepcopy(events)
            doctor(doctored)
            assert promise.__name__ in check.breaches(History(doctored)), doctor.__name__


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
def test_every_bug_can_still_be_planted():
    for patch in (REPO / "tests/planted").rglob("*.patch"):
        subprocess.run(["git", "apply", "--check", patch], cwd=REPO, check=True)


@pytest.mark.parametrize(("kind", "truth", "kept", "is_sound"), [
    ("data", "012", "02", True), ("data", "012", "021", False), ("data", "012", "00", False), ("data", "012", "03", False),
    ("nested", "3210", "301", True), ("nested", "3210", "310", False), ("nested", "3210", "303", False),
])
def test_an_aborted_run_may_only_go_on_with_unjoined_children_in_their_order(kind, truth, kept, is_sound):
    truth, kept = ("".join(f"0.{child}: text\n" for child in children) for children in (truth, kept))
    assert check.is_kept_of(truth, kept, kind) == is_sound


@pytest.mark.parametrize(("kept", "is_sound"), [("0.0.1 0.0", True), ("0.0.1", False), ("0.0", False), ("0.0.1 0.0 0", False)])
def test_it_goes_on_with_whole_children_and_not_with_the_root(kept, is_sound):
    truth, kept = ("".join(f"{task}: text\n" for task in tasks.split()) for tasks in ("0.1 0.0.1 0.0 0", kept))
    assert check.is_kept_of(truth, kept, "nested") == is_sound
