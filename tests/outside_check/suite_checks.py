"""The checks of suites, against what Linux gave. As in judge.py, each yields (event, complaint), and no complaint means that it held."""

import collections
import json
import math
from collections.abc import Callable, Iterator
from typing import Any

from history import History, answer, differences, is_answer, json_lines, status, unless

Event = dict[str, Any]
Trials = Iterator[tuple[Event, Any]]
COMMANDS, FORKING = ("threads", "files", "processes", "pipeline"), ("trees", "table")
MODELS = "lanes", "forked_lanes"
CHECKS: dict[int, Callable[[History], Trials]] = {}
LATE = {144, 145, 146, 155}


def promise(number: int) -> Callable[[Callable[[History], Trials]], Callable[[History], Trials]]:
    return lambda check: CHECKS.setdefault(number, check)


class Runs:
    """The runs of suites in a record: what made each, how it first ended, and what Linux gave."""

    def __init__(self, h: History) -> None:
        self.h, self.native = h, {e["suite"]: e for e in h.of_kind("native")}
        self.made = {e["stdout"].strip(): e for e in h.by_verb["suite submit"] if e["code"] == 0}
        self.fetches = [e for e in h.by_verb["suite wait"] if status(e) and not e["hung"] and "cases" in e]
        self.ends = {e["about"]: e for e in reversed(self.fetches)}

    def tests(self, run: str) -> dict[str, Event]:
        return self.native[self.made[run]["suite"]]["tests"]

    def having(self, run: str, *verdicts: str) -> set[str]:
        return {name for name, test in self.tests(run).items() if test["verdict"] in verdicts}

    def asked(self, verb: str, run: str | None = None) -> list[Event]:
        return [e for e in self.h.by_verb[f"suite {verb}"] if run in (None, e["about"])]

    def stopped(self, run: str) -> set[str]:
        """The tests that its first fetch calls unfinished."""
        return {name for name, case in self.ends[run]["cases"].items() if case == "error" and name in self.tests(run)}

    def is_whole(self, *runs: str) -> bool:
        return all(run in self.ends and is_answer(self.ends[run]) and not self.stopped(run) for run in runs)

    def may_go_back(self, run: str) -> bool:
        return bool(self.h.etcd_may_go_back(self.made[run]["start"], self.ends[run]["end"] if run in self.ends else math.inf))


def wrong_files(e: Event, name: str, native: Event) -> list[str]:
    """Of one test. Only another run can say what its `race` should have."""
    files = {path.removeprefix(f"{name}/"): sha for path, sha in e["files"].items() if path.startswith(f"{name}/")}
    paths = {*files, *native["files"]}
    return [f"{name}/{p}" for p in sorted(paths) if (p not in files if p == "race" else files.get(p) != native["files"].get(p))]


def as_on_linux(h: History, ways: tuple[str, ...], chosen: Callable[[str, int], bool] = lambda *_: True) -> Trials:
    """Each test that a fetch does not call unfinished. `chosen` is asked about its run and its place in the list."""
    runs = Runs(h)
    for e in runs.fetches:
        for index, (name, native) in enumerate(runs.tests(e["about"]).items()):
            if native["way"] in ways and e["cases"].get(name) != "error" and chosen(e["about"], index):
                case = "failure" if native["verdict"] == "failed" else "passed"
                yield e, wrong_files(e, name, native) or unless(e["cases"].get(name) == case, f"{name} is {e['cases'].get(name)}")


def same_bits_on_every_run(h: History) -> Trials:
    """The order of threads, the clock and entropy too, with a cluster or without."""
    runs, firsts = Runs(h), dict[tuple[str, str], Event]()
    for e in runs.fetches + [e for e in h.by_verb["suite alone"] if is_answer(e)]:
        suite = e.get("suite") or runs.made[e["about"]]["suite"]
        for path in e["files"]:
            if path.endswith("/race") and e["cases"][path.partition("/")[0]] != "error":
                first = firsts.setdefault((suite, path), e)
                yield e, unless(e["files"][path] == first["files"][path], f"{path} differs from line {first['line']}")
        if is_answer(e) and "error" not in e["cases"].values():
            first = firsts.setdefault((suite, ""), e)
            yield e, (wrong := differences(answer(e), answer(first))) and f"differs from line {first['line']} in {wrong}"


def suites_replay(h: History) -> Trials:
    for e in Runs(h).asked("replay") + h.by_verb["suite import"]:
        if e["code"] != 4 or e["local"]:
            yield e, unless(e["code"] == 0, "it does not match")


@promise(140)
def commands_do_what_linux_does(h: History) -> Trials:
    yield from as_on_linux(h, COMMANDS)
    yield from same_bits_on_every_run(h)
    yield from suites_replay(h)


@promise(141)
def resumed_commands_are_right(h: History) -> Trials:
    """Only those of which a node's log says that they went on from a checkpoint."""
    resumed = {(e["run"], e["task"]) for e in h.of_kind("resumed")}
    return as_on_linux(h, (*COMMANDS, "steps"), lambda run, index: (run, f"0.{index}") in resumed)


@promise(142)
def steps_do_what_linux_does(h: History) -> Trials:
    return as_on_linux(h, ("steps",))


def transients_hold_nothing(h: History) -> Trials:
    for e in h.commands:
        if h.setup.get("transient") and is_answer(e) and not e["local"]:
            yield e, [node for node in e["result"]["replicas"] + e["result"]["input_replicas"] if int(node[1:]) >= 10**6]


@promise(143)
def transients_change_no_answer(h: History) -> Trials:
    runs = Runs(h)
    met = {run for run, e in runs.ends.items() if any(f.get("transients") for f in h.faults_during(runs.made[run]["start"], e["end"]))}
    yield from as_on_linux(h, (*COMMANDS, *FORKING, *MODELS, "steps"), lambda run, _: run in met)
    yield from transients_hold_nothing(h)


@promise(144)
def large_clusters_go_on(h: History) -> Trials:
    return ((e, unless(not any(e["codes"]), f"without {e['without']}, jobs gave {e['codes']}")) for e in h.of_kind("went on"))


@promise(145)
def seats_move(h: History) -> Trials:
    return ((e, unless(e["met"], f"{e['node']} kept its seat")) for e in h.of_kind("seat moved"))


def finish(h: History, is_in_crowd: bool) -> Trials:
    runs = Runs(h)
    for run, made in runs.made.items():
        if ("in_crowd" in made) == is_in_crowd and not runs.asked("abort", run) and not runs.may_go_back(run):
            e = runs.ends.get(run, made)
            reason = e["result"]["reason"] if e is not made else "it never ended"
            yield e, unless(not reason or "most_failures" in made and "--max-failures" in reason, reason)


@promise(146)
def queued_lists_finish(h: History) -> Trials:
    return finish(h, is_in_crowd=True)


@promise(155)
def suites_finish(h: History) -> Trials:
    yield from finish(h, is_in_crowd=False)
    for verb in "rerun why history gate coverage logs tests cancel replay export".split():
        for e in Runs(h).asked(verb):
            if not h.faults_during(e["start"], e["end"]) and "still queued" not in e["stderr"]:
                yield e, unless(e["code"] != 4 or status(e), "it gave up")
    for e in Runs(h).asked("wait") + Runs(h).asked("export"):
        if e["start"] >= h.phases.get("calm", math.inf):
            yield e, unless(status(e) or e["code"] == 0, "the audit could not fetch it")


@promise(147)
def reruns_do_what_linux_does(h: History) -> Trials:
    runs = Runs(h)
    for e in runs.asked("rerun"):
        if e["code"] != 4:
            native = e.get("native") or runs.tests(e["like"])[e["test"]]
            is_right = e["stdout"] == native["text"] and e["code"] == (native["verdict"] == "failed")
            yield e, wrong_files(e, e["test"], native) or unless(is_right, "other text, or another verdict")


@promise(148)
def why_names_the_run(h: History) -> Trials:
    """Amid faults it may fail to tell, but it never names another run, or another cause."""
    runs = Runs(h)
    for e in runs.asked("why"):
        if e["code"] != 4 and runs.is_whole(*e["nights"]):
            found = json.loads(e["stdout"] or "{}")
            bad = next(night for night, run in enumerate(e["nights"]) if runs.made[run]["suite"].endswith("1"))
            seen = [found.get(key) for key in ("cause", "last_good", "first_bad")]
            is_unclear = seen[0] == "unknown" and any(trial["verdict"] == "unclear" for trial in found["trials"])
            is_right = seen == ["program", e["nights"][bad - 1], e["nights"][bad]]
            yield e, unless(is_right or is_unclear and h.faults_during(e["start"], e["end"]), f"it says {seen}")


@promise(149)
def history_is_true(h: History) -> Trials:
    runs = Runs(h)
    for e in runs.asked("history"):
        if e["code"] != 4 and runs.is_whole(*e["nights"]):
            table = (json.loads(e["stdout"] or "[]") or [{"runs": [], "failing": []}])[0]
            counts = {run: collections.Counter(test["verdict"] for test in runs.tests(run).values()) for run in e["nights"]}
            rows = [(run, str(night), *(counts[run][v] for v in ("passed", "failed", "waived"))) for night, run in enumerate(e["nights"])]
            seen = [(r["run"], r["labels"]["commit"], r["passed"], r["failed"], r["waived"]) for r in table["runs"]]
            since = {name.partition("-")[0]: run for run in reversed(e["nights"]) for name in runs.having(run, "failed", "waived")}
            told = {f["test"].partition("-")[0]: f["since"]["run"] for f in table["failing"]}
            yield e, unless(seen == rows, f"it has {seen}") or unless(told == since, f"it says {told}")


def gates_go_by_the_baseline(h: History) -> Trials:
    runs = Runs(h)
    for e in runs.asked("tests") + runs.asked("gate"):
        if "baseline" in e and e["code"] != 4 and runs.is_whole(e["about"], e["baseline"]):
            new = runs.having(e["about"], "failed") - runs.having(e["baseline"], "failed")
            if e["probe"] == "suite gate":
                yield e, unless(e["code"] == bool(new), f"{len(new)} failures are new")
            else:
                yield e, unless({row["name"] for row in json_lines(e) if row["new"]} == new, f"the new failures are {new}")


def verdicts_are_true_and_stay(h: History) -> Trials:
    runs, shown = Runs(h), dict[tuple[str, str], Event]()
    for e in runs.asked("tests"):
        run, wrong = e["about"], []
        if e["code"] == 4:
            continue
        rows = {row["name"]: row for row in json_lines(e)}
        for name, native in runs.tests(run).items():
            verdict, earlier = rows.get(name, {}).get("verdict"), shown.get((run, name))
            is_final = verdict not in ("running", "waiting")
            has_ended = run in runs.ends and runs.ends[run]["end"] < e["start"]
            right = "unfinished" if run in runs.ends and name in runs.stopped(run) else native["verdict"]
            may_differ = (runs.may_go_back(run) and not has_ended or run not in runs.ends) and verdict in ("unfinished", native["verdict"])
            if is_final and verdict != right and not may_differ or verdict == "failed" and native["error"] not in rows[name]["reason"]:
                wrong.append(f"{name} is {verdict}, and not {right}")
            if not is_final and (has_ended or earlier and earlier["end"] < e["start"] and not runs.may_go_back(run)):
                wrong.append(f"{name} is {verdict} again")
            if is_final:
                shown.setdefault((run, name), e)
        yield e, wrong


def suites_have_one_answer(h: History) -> Trials:
    runs = Runs(h)
    for e in runs.asked("wait"):
        if e["code"] == 2:
            yield e, "it was denied"
    for e in runs.fetches:
        first, right = runs.ends[e["about"]], "failed" if runs.stopped(e["about"]) or runs.having(e["about"], "failed") else "ok"
        yield e, unless(not is_answer(e) or status(e) == right and e["result"]["acknowledged"], f"it is {status(e)}")
        if is_answer(first) or not runs.may_go_back(e["about"]):
            yield e, (wrong := differences(answer(e), answer(first))) and f"differs from line {first['line']} in {wrong}"


@promise(150)
def waivers_and_baselines(h: History) -> Trials:
    yield from gates_go_by_the_baseline(h)
    yield from verdicts_are_true_and_stay(h)
    yield from suites_have_one_answer(h)


def forks_with_no_list(h: History) -> Trials:
    for e in h.by_verb["forks"]:
        if e["code"] != 4 and not e["hung"]:
            yield e, unless(status(e) == "ok" and e["stdout"] == e["native"], "not what the plain build prints")


@promise(151)
def forks_give_what_plain_loops_do(h: History) -> Trials:
    yield from as_on_linux(h, FORKING)
    yield from forks_with_no_list(h)


@promise(160)
def skipping_changes_no_signal(h: History) -> Trials:
    """P140's check compares the cycles in which they skipped."""
    return as_on_linux(h, MODELS)


@promise(152)
def running_tests_are_read_truly(h: History) -> Trials:
    """What is read is a start of the true log. It is all of that if a test that nobody stopped had ended, or was followed."""
    runs = Runs(h)
    for e in runs.asked("logs"):
        run, true = e["about"], runs.tests(e["about"])[e["test"]]["log" if "--file" in e["args"] else "text"]
        has_ended = run in runs.ends and ("--follow" in e["args"] or runs.ends[run]["end"] < e["start"])
        is_whole = e["code"] == 0 and has_ended and e["test"] not in runs.stopped(run)
        is_right = e["stdout"] == true if is_whole else true.startswith(e["stdout"])
        is_stopped = run not in runs.ends or e["test"] in runs.stopped(run)
        has_none = "has no file" in e["stderr"] and "--file" in e["args"] or "with no text of test" in e["stderr"] and is_stopped
        yield e, unless(is_right, "not the true log, or its start") or unless(e["code"] != 2 or has_none, "it was refused")


@promise(157)
def shown_text_is_kept(h: History) -> Trials:
    """By a test that is cancelled, or whose run is aborted."""
    runs = Runs(h)
    for e in runs.asked("logs"):
        if (run := e["about"]) in runs.ends and e["test"] in runs.stopped(run) and "--file" not in e["args"] and not runs.may_go_back(run):
            kept = runs.ends[run]["texts"].get(e["test"], "")
            yield e, unless(kept.startswith(e["stdout"]), f"it showed {len(e['stdout'])} bytes, and {len(kept)} are kept")


def stopped_tests_leave_a_true_start(h: History) -> Trials:
    runs = Runs(h)
    for run, e in runs.ends.items():
        for name in sorted(runs.stopped(run)):
            yield e, unless(runs.tests(run)[name]["text"].startswith(e["texts"].get(name, "")), f"{name} has false text")


@promise(153)
def cancels_hold(h: History) -> Trials:
    runs = Runs(h)
    yield from stopped_tests_leave_a_true_start(h)
    for e in runs.asked("cancel"):
        if e["code"] == 0 and e["about"] in runs.ends and not runs.may_go_back(e["about"]):
            is_cancelled = json.loads(e["stdout"])["cancelled"]
            was_asked_before = any(c is not e and c["test"] == e["test"] for c in runs.asked("cancel", e["about"]))
            is_stopped = e["test"] in runs.stopped(e["about"])
            yield e, unless(is_cancelled == is_stopped or is_stopped and was_asked_before, f"it said {is_cancelled} of {e['test']}")
    for run, e in runs.ends.items():
        if is_answer(e):
            yield e, runs.stopped(run) - {c["test"] for c in runs.asked("cancel", run)}


@promise(154)
def runs_stop_only_after_their_failures(h: History) -> Trials:
    runs = Runs(h)
    for run, e in runs.ends.items():
        if "--max-failures" in (e["result"]["reason"] or ""):
            failures = sum(case == "failure" for case in e["cases"].values())
            yield e, unless(failures >= runs.made[run].get("most_failures", math.inf), f"it keeps only {failures} failures")


def sums_are_verilators(h: History) -> Trials:
    runs = Runs(h)
    for e in runs.fetches:
        if runs.is_whole(e["about"]) and (summed := runs.native[runs.made[e["about"]]["suite"]]["summed"]):
            yield e, unless(e["files"].get("coverage.dat") == summed, "another coverage.dat")


@promise(156)
def coverage_counts_the_tests_that_passed(h: History) -> Trials:
    runs = Runs(h)
    yield from sums_are_verilators(h)
    for e in runs.asked("coverage"):
        if e["code"] != 4 and e["about"] in runs.ends:
            passed = [t for name, t in runs.tests(e["about"]).items() if t["verdict"] == "passed" and name not in runs.stopped(e["about"])]
            points = [(line, count) for test in passed for line, count in test["points"].items()]
            true = [len({line for line, _ in points}), len({line for line, count in points if int(count)})]
            seen = [json.loads(e["stdout"])[key] for key in ("points", "covered")] if e["code"] == 0 else [0, 0]
            yield e, unless(seen == true, f"{seen}, and not {true}")


def tally(h: History) -> None:
    if (runs := Runs(h)).made:
        resumed = [e for e in h.of_kind("resumed") if e["run"] in runs.made and e["task"].count(".") == 1]
        ways = collections.Counter(t["way"] for e in resumed for i, t in enumerate(runs.tests(e["run"]).values()) if e["task"] == f"0.{i}")
        scouts = sum(json.loads(e["stdout"])["counts"]["scouts"] for e in h.by_verb["forks profile"] if e["code"] == 0)
        print(f"In {len(runs.made)} suites, tests resumed {len(resumed)} times: {dict(ways)}; {scouts} children were scouted")
