"""For doctor.py: by each check of suite_checks.py, or part of one, its promise and a lie that it must catch."""

import json
from collections.abc import Callable
from typing import Any

import suite_checks as checks

Lie = Callable[[checks.Event], None]


def fields(**values: Any) -> Lie:
    return lambda e: e.update(values)


def text(old: str, new: str) -> Lie:
    return lambda e: e.update(stdout=e["stdout"].replace(old, new, 1))


def files(end: str) -> Lie:
    return lambda e: e["files"].update({path: "0" for path in e["files"] if path.endswith(end)})


def result(**values: Any) -> Lie:
    return lambda e: e["result"].update(values)


def reply(**values: Any) -> Lie:
    return lambda e: e.update(stdout=json.dumps(json.loads(e["stdout"]) | values))


def other_reply_to_a_cancel(e: checks.Event) -> None:
    reply(cancelled=not json.loads(e["stdout"])["cancelled"])(e)


LIES: dict[Any, tuple[int, Lie]] = {
    checks.commands_do_what_linux_does: (140, files("/sim.log")),
    checks.same_bits_on_every_run: (140, files("/race")),
    checks.suites_replay: (140, fields(code=1)),
    checks.resumed_commands_are_right: (141, files("/stdout.log")),
    checks.steps_do_what_linux_does: (142, files("/made/mapped")),
    checks.transients_change_no_answer: (143, files("/stdout.log")),
    checks.transients_hold_nothing: (143, result(replicas=["n0", "n1", "n1000000"])),
    checks.large_clusters_go_on: (144, fields(codes=[0, 4])),
    checks.seats_move: (145, fields(met=False)),
    checks.queued_lists_finish: (146, result(reason="a node was lost")),
    checks.reruns_do_what_linux_does: (147, text("block 0", "block 1")),
    checks.why_names_the_run: (148, reply(first_bad="0")),
    checks.history_is_true: (149, text('"waived": ', '"waived": 1')),
    checks.waivers_and_baselines: (150, text('"waived"', '"passed"')),
    checks.gates_go_by_the_baseline: (150, lambda e: e.update(code=1 - e["code"]) if e["probe"] == "suite gate" else None),
    checks.verdicts_are_true_and_stay: (150, text('"passed"', '"running"')),
    checks.suites_have_one_answer: (150, result(output_hash="0")),
    checks.forks_give_what_plain_loops_do: (151, files("/sim.log")),
    checks.forks_with_no_list: (151, text("block 1 ", "block 1 1")),
    checks.skipping_changes_no_signal: (160, files("/sim.log")),
    checks.running_tests_are_read_truly: (152, text("block 0", "block 0 0\nblock 0")),
    checks.shown_text_is_kept: (157, lambda e: e.update(stdout=e["stdout"] + "more")),
    checks.cancels_hold: (153, other_reply_to_a_cancel),
    checks.stopped_tests_leave_a_true_start: (153, lambda e: e["texts"].update(dict.fromkeys(e["cases"], "false"))),
    checks.runs_stop_only_after_their_failures: (154, lambda e: e["cases"].update(dict.fromkeys(e["cases"], "error"))),
    checks.suites_finish: (155, result(reason="a node was lost")),
    checks.coverage_counts_the_tests_that_passed: (156, reply(covered=1)),
    checks.sums_are_verilators: (156, files("coverage.dat")),
}
