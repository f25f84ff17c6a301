"""A record, arranged by job, with the questions that several promises ask of it."""

import collections
import math

FIELDS = ("status", "exit_code", "output_hash", "steps", "steps_hash", "conflict", "failure")
ON_THE_RUN = ("run", "wait", "fetch", "audit")  # The purposes that return a job's own result from the cluster.
PUTTING_BACK_S = 90  # After `cluster recover`, from when every node is ready.


def answer(command):
    """All that must be the same every time, or None if the command got no answer."""
    result = command["result"]
    if not result or not result.get("output_hash"):
        return None
    return {field: result.get(field) for field in FIELDS} | {key: command[key] for key in ("code", "stdout", "files")}


def differences(one, other):
    return [key for key in one if one[key] != other[key]]


def describe(command):
    last_line = command["stderr"].strip().rpartition("\n")[2]
    return f"`{command['purpose']}` at {command['start']}..{command['end']} s, exit code {command['code']}: {last_line}"


def overlap_s(start, end, other_start, other_end):
    return min(end, other_end) - max(start, other_start)


class JobHistory:
    def __init__(self, commands):
        self.commands = sorted(commands, key=lambda command: command["end"])
        first = self.commands[0]
        self.number, self.kind, self.start, self.run = first["job"], first["kind"], first["start"], first["run"]
        self.answered = [command for command in self.having(*ON_THE_RUN) if answer(command)]
        self.acknowledged = next((c for c in self.answered if c["result"]["acknowledged"]), None)
        self.removed_from = min((command["start"] for command in self.having("remove")), default=math.inf)
        self.restored_at = min((c["end"] for c in self.having("restore") if c["code"] == 0), default=math.inf)
        self.end = self.having("run", "submit", "wait")[-1]["end"]

    def __str__(self):
        return f"job {self.number} ({self.kind}, run {self.run})"

    def having(self, *purposes):
        return [command for command in self.commands if command["purpose"] in purposes]

    def is_kept_during(self, command):
        """Whether its run was surely not removed for all of that time. A job is removed once at most."""
        return command["end"] < self.removed_from or command["start"] > self.restored_at

    def is_gone(self):
        """At the end, surely. An `rm` or a `restore` that failed may have been done all the same."""
        return any(command["code"] == 0 for command in self.having("remove")) and not self.having("restore")


class History:
    def __init__(self, events):
        by_event, by_job = collections.defaultdict(list), collections.defaultdict(list)
        for event in events:
            by_event[event["event"]].append(event)
        self.commands, self.faults, self.mishaps = by_event["command"], by_event["fault"], by_event["mishap"]
        self.counts, self.repairs, self.statuses = by_event["count"], by_event["repair"], by_event["status"]
        self.left_out = [name for event in by_event["left out"] for name in event["faults"]]
        self.survivors = by_event["survivors"]
        self.demanded = {event["job"] for event in by_event["demand"]}
        for command in self.commands:
            by_job[command["job"]].append(command)
        others = by_job.pop(None, [])
        self.listings = [command for command in others if command["purpose"] == "list"]
        self.glances = [command for command in others if command["purpose"] == "glance"]
        self.jobs = [JobHistory(commands) for commands in by_job.values()]
        self.accepted = [job for job in self.jobs if job.run]
        self.lasting = [fault for fault in self.faults if fault.get("lasted")]
        self._severe = [fault for fault in self.faults if not fault["mild"]]

    def was_mild(self, start, end):
        """Whether at most two nodes were down, and the rest connected, for all of that time."""
        return not any(fault["start"] < end and start < fault["end"] for fault in self._severe)

    def in_mild_times(self):
        return [job for job in self.accepted if self.was_mild(job.start, job.end)]

    def may_forget(self, *commands):
        """Whether the administrator went on without proof of something that these commands did."""
        faults = [fault for fault in self._severe if fault.get("forgets")]
        return any(overlap_s(c["start"], c["end"], f["start"], f["end"]) > 0 for c in commands for f in faults)

    def was_putting_back(self, command):
        """Whether the nodes may still have been telling etcd what it had forgotten. Till then it cannot tell."""
        faults = (fault for fault in self._severe if fault.get("forgets"))
        return any(fault["start"] < command["start"] < fault["end"] + PUTTING_BACK_S for fault in faults)

    def was_a_disk_damaged(self, start, end):
        """A lasting fault does its damage at once."""
        faults = (fault for fault in self.faults if fault.get("damages"))
        times = ((fault["start"], fault["lasted"][0] if fault["lasted"] else fault["undone"]) for fault in faults)
        return any(overlap_s(start, end, *damage) >= 0 for damage in times)
