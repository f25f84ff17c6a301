"""The record: one JSON object a line, for each thing that happened. Its "event" is one of these.

command   A client ran `tine`: its purpose, job, run and arguments, when, and all that came back.
fault     Its name, its nodes, from when until they were ready again, and whether it is `mild`: one of those that
          together keep at most two nodes down, and leave the rest connected.
          A lasting one says for when it `lasted`.
mishap    A node ended by itself, or did not come back after a fault.
demand    A fault was aimed at this job, which must finish all the same.
survivors While etcd waited, these nodes were up and had their disks.
count     The disks were read. It lists the runs that were acknowledged since the last count, and are short of copies.
repair    After a fault, or at the end, all runs were counted until they were whole or it was too late.
status    How many runs the cluster said were short of copies.
left out  Faults that were wanted, and that cannot be had here.
"""

import json
import threading
import time


class Recorder:
    def __init__(self, path):
        self.events = []
        self._path = path
        self._lock = threading.Lock()
        self._began = time.monotonic()

    def now(self):
        return round(time.monotonic() - self._began, 3)

    def from_unix_time(self, seconds):
        return round(seconds - time.time() + self.now(), 3)

    def add(self, event, **fields):
        """Notes the time as the event's `end`, unless it has one, and returns the event."""
        entry = {"event": event, "end": self.now(), **fields}
        with self._lock, open(self._path, "a") as file:
            self.events.append(entry)
            print(json.dumps(entry, default=str), file=file)
        return entry


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]
