"""What a record shows, besides whether the promises held."""

import collections
import statistics

from promises.history import describe


def _spread(seconds):
    seconds = sorted(seconds) or [0]
    percentile = seconds[len(seconds) * 99 // 100]
    return f"median {statistics.median(seconds):.1f}, 99th percentile {percentile:.1f}, most {seconds[-1]:.1f}"


def summary(history):
    def finished(jobs):
        return f"{sum(bool(job.answered) for job in jobs)} of {len(jobs)}"

    faults = collections.Counter(fault["name"] for fault in history.faults)
    yield f"{len(history.faults)} faults: " + ", ".join(f"{count} {name}" for name, count in faults.most_common())
    yield (
        f"{len(history.jobs)} jobs, {len(history.commands)} commands; "
        f"{finished(history.accepted)} accepted jobs finished"
    )
    yield (
        f"with at most two nodes down: {finished(history.in_mild_times())} finished; seconds from submit to result: "
        f"{_spread(job.end - job.start for job in history.in_mild_times())}"
    )
    for job in [job for job in history.accepted if not job.answered][:20]:
        yield f"no answer for {job}: {describe(job.having('run', 'submit', 'wait')[-1])}"
    refused = [job for job in history.jobs if not job.run and history.was_mild(job.start, job.end)]
    yield f"{len(refused)} jobs were not accepted with at most two nodes down"
    yield from (f"not accepted: {job}: {describe(job.commands[0])}" for job in refused[:20])
    aims = collections.Counter(note for fault in history.faults for note in fault["notes"])
    yield f"{aims['aimed']} aims were found and {aims['missed']} missed; {aims['turned aside']} nodes had to be spared"
    if stalled := aims["stalled, not filled"]:
        yield f"{stalled} disks were stalled in place of being filled"
    for fault in history.lasting:
        start, end = fault["lasted"]
        jobs = [job for job in history.jobs if start < job.start < end]
        seconds = _spread(job.end - job.start for job in jobs)
        yield f"in {end - start:.0f} s of {fault['name']} {fault['notes']}: {finished(jobs)} finished; {seconds}"
    if history.counts:
        silent = {fault["number"] for fault in history.faults if fault["silent"]}
        yield f"the copies of {sum(count['new'] for count in history.counts)} runs were counted on the disks"
        for is_silent, kind in ((False, "other losses"), (True, "silent damage")):
            repairs = [repair for repair in history.repairs if (repair["fault"] in silent) == is_silent]
            seconds = _spread(repair["end"] - repair["start"] for repair in repairs)
            yield f"seconds until all were seen whole after {kind}, {len(repairs)} times: {seconds}"
        said = [status["short"] for status in history.statuses]
        yield f"of {len(said)} statuses, {sum(map(bool, said))} called runs short and {said.count(None)} did not know"
    purposes = collections.Counter(command["purpose"] for command in history.commands)
    yield ", ".join(f"{purposes[name]} {name}" for name in ("remove", "restore", "purge", "glance", "administer"))
    if history.left_out:
        yield f"LEFT OUT, since this host or this release cannot have them: {', '.join(history.left_out)}"
