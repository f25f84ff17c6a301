"""The record: one JSON object a line, for each thing that happened. Its "event" is one of these.

command   A client ran `tine`: its purpose, job, run and arguments, when, and all that came back.
fault     Its name, its nodes, from when until they were ready again, and whether it is `mild`: one of those that
          together keep at most two nodes down, and leave the rest connected.
mishap    A node ended by itself, or did not come back after a fault.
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
