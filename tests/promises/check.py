"""Judges a record. Each promise is a function of the History that yields what breaks it."""

import collections
import itertools
import json
import re
import signal

from promises.history import ON_THE_RUN, answer, describe, differences, overlap_s
from promises.jobs import SELF_CHECKING

EXIT_CODES = {"ok": 0, "failed": 1, "conflict": 3, "aborted": 4, "refused": 4}
CANNOT_TELL = 4
LEAST_FINISHED = 0.99
STALL_S = 60  # The longest that a command may take while a lasting fault is there.
RECENT_S = 20
UNNOTICED_S = 20  # The longest that the cluster may call no run short, after a loss that it has seen.


def same_answer_as_on_one_node(history):
    for job in history.jobs:
        references = [command for command in job.having("one node") if answer(command)]
        if job.answered and not references:
            yield f"{job} has no one-node answer to be compared with"
        for reference in references:
            for command in job.answered:
                if fields := differences(answer(command), answer(reference)):
                    yield f"{job} differs in {fields}: {describe(command)}"


def merged_exactly_once(history):
    for job in history.jobs:
        for command in job.answered + job.having("rerun"):
            if job.kind != "regression" and command["code"] == 0:
                counts = re.search(r"^merged (\d+) of (\d+),", command["stdout"], re.MULTILINE)
                if not counts or counts[1] != counts[2]:
                    yield f"{job} says '{counts and counts[0]}': {describe(command)}"


def same_values_as_with_no_fork(history):
    """This needs no reference, so it also catches a bug that one node shares."""
    for job in filter(lambda job: job.kind in SELF_CHECKING, history.jobs):
        for command in filter(answer, job.answered + job.having("rerun", "one node")):
            if command["code"] != 0 or not command["stdout"].endswith(", 0 wrong\n"):
                yield f"{job} says '{command['stdout'].strip()}': {describe(command)}"


def answers_are_acknowledged_on_three_nodes(history):
    for job in history.jobs:
        for command in job.answered:
            if not command["result"]["acknowledged"] or len(set(command["result"]["replicas"])) < 3:
                yield f"{job} is on {command['result']['replicas']}: {describe(command)}"


def acknowledged_runs_are_kept(history):
    for job in filter(lambda job: job.acknowledged, history.jobs):
        if not job.having("audit"):
            yield f"{job} was not fetched at the end"
        for export in job.having("audit export"):
            if export["code"] != 0:
                yield f"{job} lacks something that a replay needs: {describe(export)}"
        for command in job.having("fetch", "audit"):
            if command is job.acknowledged or command["start"] < job.acknowledged["end"]:
                continue
            if answer(command):
                if fields := differences(answer(command), answer(job.acknowledged)):
                    yield f"{job} has changed in {fields}: {describe(command)}"
            elif job.is_kept_during(command):
                if command["result"] or history.was_mild(command["start"], command["end"]):
                    yield f"{job} could not be fetched: {describe(command)}"


def a_replay_or_rerun_gives_every_step_again(history):
    for job in filter(lambda job: job.answered, history.jobs):
        reruns = job.having("rerun")
        for rerun in reruns:
            if answer(rerun) and (fields := differences(answer(rerun), answer(job.answered[0]))):
                yield f"{job} differs in {fields}: {describe(rerun)}"
            elif not answer(rerun) and job.is_kept_during(rerun):
                if history.was_mild(rerun["start"], rerun["end"]):
                    yield f"{job} could not be run again: {describe(rerun)}"
        listings = [command for command in job.having("steps", "rerun steps") if command["code"] == 0]
        if len({command["stdout"] for command in listings}) > 1:
            yield f"{job} and its rerun have different steps"
        for replay in job.having("replay"):
            if replay["code"] != 0:
                yield f"{job} does not replay: {describe(replay)}"
        if len({command["purpose"] for command in listings}) < 2 and not job.having("replay", "remove"):
            yield f"{job} was neither replayed nor rerun"


def is_roots(line: str, kind: str) -> bool:
    return not line.startswith("child") if kind == "failures" else line.startswith(("0:", "0 ", "round", "merged", "exposed"))


def by_child(lines: list[str]) -> list[list[str]]:
    """The lines of each child of the root. One that names no task stands alone."""
    named = [(re.match(r"0\.\d+", line), line) for line in lines]
    return [[line for _, line in group] for _, group in itertools.groupby(named, lambda pair: pair[0][0] if pair[0] else object())]


def is_kept_of(truth: str, text: str, kind: str) -> bool:
    """Whether an aborted run may have `text`: a start of the truth, and then all that of some unjoined children, in their order."""
    true_lines, lines = truth.splitlines(keepends=True), text.splitlines(keepends=True)
    joined = sum(1 for _ in itertools.takewhile(lambda pair: pair[0] == pair[1], zip(true_lines, lines)))
    rest = true_lines[joined:]
    if kind == "nested":  # It joins its last child first. Each line begins with its task's name.
        rest.sort(key=lambda line: line.partition(":")[0].split(".")[:2])
    kept = lines[joined:]
    unjoined = iter(by_child(rest))
    return not any(is_roots(line, kind) for line in kept) and all(child in unjoined for child in by_child(kept))


def an_unanswered_job_says_nothing_false(history):
    """Text that was shown before an abort is the start of the true text, and an abort is final."""
    for job in history.jobs:
        truths = [*filter(answer, job.having("one node")), *job.answered]
        for command in job.having(*ON_THE_RUN):
            if not answer(command) and truths and not truths[0]["stdout"].startswith(command["stdout"]):
                is_final = command["result"] and command["result"]["status"] == "aborted"
                if not (is_final and is_kept_of(truths[0]["stdout"], command["stdout"], command["kind"])):
                    yield f"{job} showed other text: {describe(command)}"
            if not answer(command) and command["code"] not in (2, 4) and not command["hung"]:
                yield f"{job} has a misleading exit code: {describe(command)}"
            if command["result"] and command["code"] != EXIT_CODES[command["result"]["status"]]:
                yield f"{job} has an exit code that is not its status's: {describe(command)}"
        statuses = {command["result"]["status"] for command in job.having(*ON_THE_RUN) if command["result"]}
        if len(statuses) > 1:
            yield f"{job} has ended as each of {sorted(statuses)}"


def jobs_finish_while_at_most_two_nodes_are_down(history):
    jobs = history.in_mild_times()
    unfinished = [job for job in jobs if not job.answered]
    if not jobs or len(jobs) - len(unfinished) < LEAST_FINISHED * len(jobs):
        yield f"{len(unfinished)} of {len(jobs)} accepted jobs did not finish"
        yield from (f"{job}: {describe(job.having('run', 'wait')[0])}" for job in unfinished)


def an_accepted_job_is_one_run_until_it_is_removed(history):
    if [listing["code"] for listing in history.listings] != [0]:
        yield "the runs were not listed at the end"
        return
    listed = collections.defaultdict(list)
    for entry in json.loads(history.listings[0]["stdout"]):
        listed[entry["name"]].append(entry["run"])
    for job in history.jobs:
        runs = listed[f"job-{job.number}"]
        is_doubted = history.may_forget(*job.having("remove", "restore"))
        is_kept = job.is_kept_during(history.listings[0]) and not is_doubted
        if not job.acknowledged and history.may_forget(*job.having("run", "submit", "wait")):
            is_kept = False
        if job.is_gone() and not is_doubted:
            if runs or any(map(answer, job.having("audit"))):
                yield f"{job} is still there after `rm`"
        elif len(runs) > 1 or (job.run and is_kept and runs != [job.run]):
            yield f"{job} is listed as {runs}"


def nothing_hangs_or_crashes(history):
    yield from (f"job {c['job']} hung: {describe(c)}" for c in history.commands if c["hung"])
    for command in history.commands:
        is_interrupted = command["purpose"] == "administer" and command["code"] == -signal.SIGTERM
        if command["code"] < 0 and not command["hung"] and not is_interrupted:
            yield f"job {command['job']} crashed: {describe(command)}"
    for mishap in history.mishaps:
        last_line = mishap["log"].strip().rpartition("\n")[2]
        yield f"{mishap['node']} {mishap['what']}, at {mishap['end']} s, exit code {mishap['code']}: {last_line}"


def a_run_has_one_answer(history):
    """Rule 19, for every reply, whatever the faults: the same answer, or "cannot tell"."""
    for job in filter(lambda job: job.acknowledged, history.jobs):
        first = job.acknowledged
        for command in job.answered:
            if fields := differences(answer(command), answer(first)):
                yield f"{job} has two answers, which differ in {fields}: {describe(command)}"
        later = [c for c in job.commands if c["start"] >= first["end"] and job.is_kept_during(c) and not c["hung"]]
        for command in filter(lambda command: command["purpose"] not in ("one node", "import", "rerun steps"), later):
            has_result = command["purpose"] in (*ON_THE_RUN, "rerun")
            if command["code"] not in (first["code"] if has_result else 0, CANNOT_TELL):
                yield f"{job} was denied: {describe(command)}"
            elif command["purpose"] in ON_THE_RUN and command["result"] and not answer(command):
                yield f"{job} is now {command['result']['status']}: {describe(command)}"
            elif command["purpose"] == "logs" and command["code"] == 0 and command["stdout"] != first["stdout"]:
                yield f"{job} has other text: {describe(command)}"
        if len({c["stdout"] for c in later if c["purpose"] in ("steps", "later steps") and c["code"] == 0}) > 1:
            yield f"{job} has had two lists of steps"
    yield from _false_listings(history)


def _false_listings(history):
    acknowledged = [(job, job.acknowledged) for job in history.jobs if job.acknowledged]
    answers = (command for job in history.jobs for command in job.having("rerun") if answer(command))
    reruns = [(None, command) for command in answers if command["result"]["acknowledged"]]
    for glance in history.glances:
        if glance["code"] not in (0, CANNOT_TELL) and not glance["hung"]:
            yield f"the runs were not listed: {describe(glance)}"
        wrong = [
            f"{told['run']} as {glance['stdout'].get(told['run'], 'absent')}"
            for job, told in (acknowledged + reruns if glance["code"] == 0 else [])
            if told["end"] < glance["start"] and (not job or job.is_kept_during(glance))
            if glance["stdout"].get(told["run"]) != told["result"]["status"]
        ]
        if wrong:
            yield f"`ls` at {glance['start']} s shows {len(wrong)} acknowledged runs wrongly: {wrong[:3]}"


def a_cluster_that_waits_still_serves_results(history):
    """Of runs that were acknowledged shortly before, whose copies are therefore where their clients were told.

    And once it has gone on without proof, its wait for the nodes comes to an end.
    """
    for fault in (fault for fault in history.faults if fault.get("forgets")):
        later = [glance for glance in history.glances if glance["start"] > fault["end"]]
        refused = list(itertools.takewhile(lambda glance: glance["code"] != 0, later))
        if refused and not history.was_putting_back(refused[-1]) and history.was_mild(fault["end"], refused[-1]["end"]):
            yield f"it still could not tell, long after fault {fault['number']}: {describe(refused[-1])}"
    for wait in history.survivors:
        for job in filter(lambda job: job.acknowledged, history.jobs):
            told = job.acknowledged
            replicas = told["result"]["replicas"]
            if wait["start"] - RECENT_S < told["end"] < wait["start"] and set(replicas) & set(wait["nodes"]):
                for fetch in filter(job.is_kept_during, job.having("fetch")):
                    if wait["start"] <= fetch["start"] < wait["end"] - 1 and not answer(fetch):
                        yield f"{job}, on {replicas}, was not served: {describe(fetch)}"


def removed_runs_can_be_restored(history):
    """What they then give is judged like any other answer."""
    for job in history.jobs:
        for command in job.having("restore"):
            is_sound = history.was_mild(command["start"], command["end"]) and not history.was_putting_back(command)
            is_excused = command["code"] == CANNOT_TELL and not is_sound
            if command["code"] != 0 and not is_excused and not history.may_forget(command, *job.having("remove")):
                yield f"{job} was not restored: {describe(command)}"


def three_whole_copies_are_on_disk_when_a_run_is_acknowledged(history):
    """They are counted some seconds later, so a run is excused if a disk was damaged between its submit and then."""
    submitted = {command["run"]: command["start"] for command in reversed(history.commands)}
    for count in history.counts:
        for run, files in count["new_and_short"].items():
            if not history.was_a_disk_damaged(submitted[run], count["end"]):
                yield f"run {run}, submitted at {submitted[run]} s and counted by {count['end']} s, has {files}"


def lost_copies_are_made_again(history):
    causes = {fault["number"]: f"fault {fault['number']}, {fault['name']}" for fault in history.faults}
    for repair in filter(lambda repair: repair["short"], history.repairs):
        cause, seconds = causes.get(repair["fault"], "the last fault"), repair["short_at"] - repair["start"]
        example = next(iter(repair["examples"].items()))
        yield f"{repair['short']} runs were short {seconds:.0f} s after {cause}, as is {example}"
    if history.counts and not any(repair["fault"] is None for repair in history.repairs):
        yield "the copies were not counted at the end"


def the_cluster_knows_how_many_runs_are_short(history):
    """It cannot know of silent damage until it has found it, so a shortage that some may have caused is not judged."""
    silent = {fault["number"]: fault["start"] for fault in history.faults if fault.get("silent")}
    unknown = [(silent[repair["fault"]], repair["end"]) for repair in history.repairs if repair["fault"] in silent]
    for repair in history.repairs:
        start, end = repair["start"], repair["short_at"] or repair["start"]
        said = [status["short"] for status in history.statuses if start <= status["start"] and status["end"] <= end]
        is_judged = end - start > UNNOTICED_S and all(overlap_s(start, end, *times) < 0 for times in unknown)
        if is_judged and set(said) == {0}:
            yield f"it said that no run was short from {start} to {end} s, when some were"
        if repair["fault"] is None:
            last = history.statuses[-1]["short"]
            if last is not None and bool(last) != bool(repair["short"]):
                yield f"at the end it said that {last} runs were short, and {repair['short']} were"


def jobs_go_on_past_a_fault_that_never_heals(history):
    for fault in history.lasting:
        start, end = fault["lasted"]
        name = f"fault {fault['number']}, {fault['name']}"
        for command in history.commands:
            if command["purpose"] != "administer" and overlap_s(command["start"], command["end"], start, end) > STALL_S:
                yield f"job {command['job']} stalled in {name}: {describe(command)}"
        if not any(job.answered and start < job.start and job.end < end for job in history.jobs):
            yield f"no job began and finished in {name}"
    # Here a job that is turned away counts too.
    times = [fault["lasted"] for fault in history.lasting if fault["mild"]]
    jobs = [job for job in history.jobs if any(start < job.start < end for start, end in times)]
    unfinished = [job for job in jobs if not job.answered and history.was_mild(job.start, job.end)]
    if len(jobs) - len(unfinished) < LEAST_FINISHED * len(jobs):
        yield f"{len(unfinished)} of {len(jobs)} jobs did not finish"
        yield from (f"{job}: {describe(job.having('run', 'submit', 'wait')[-1])}" for job in unfinished)


def a_job_outlives_one_wrong_byte_or_a_drain(history):
    """Each of these jobs had a fault aimed at it that should cost it only time. They are too few to show in the 99%."""
    for job in history.accepted:
        if job.number in history.demanded and not job.answered and history.was_mild(job.start, job.end):
            yield f"{job} did not finish: {describe(job.having('run', 'wait')[-1])}"


PROMISES = [
    same_answer_as_on_one_node,
    merged_exactly_once,
    same_values_as_with_no_fork,
    answers_are_acknowledged_on_three_nodes,
    acknowledged_runs_are_kept,
    a_replay_or_rerun_gives_every_step_again,
    an_unanswered_job_says_nothing_false,
    jobs_finish_while_at_most_two_nodes_are_down,
    an_accepted_job_is_one_run_until_it_is_removed,
    nothing_hangs_or_crashes,
    a_run_has_one_answer,
    a_cluster_that_waits_still_serves_results,
    removed_runs_can_be_restored,
    three_whole_copies_are_on_disk_when_a_run_is_acknowledged,
    lost_copies_are_made_again,
    the_cluster_knows_how_many_runs_are_short,
    jobs_go_on_past_a_fault_that_never_heals,
    a_job_outlives_one_wrong_byte_or_a_drain,
]


def breaches(history):
    """What breaks each promise that is broken, by that promise's name."""
    found = {promise.__name__: list(promise(history)) for promise in PROMISES}
    return {name: lines for name, lines in found.items() if lines}
