"""Faults that someone else lets fall, on a cluster of real hosts. They tell of each in a line of text:

    START UNDONE mild|severe NAME [NODE...]

The times are Unix times. See record.py for what is mild. A fault that names no nodes has hit them all.
"""

import bisect
import collections
import concurrent.futures
import threading
import time

from promises.hosts import cluster_status
from promises.nemesis import RECOVERY_S


class OutsideFaults:
    def __init__(self, cluster_folder, recorder):
        self._cluster_folder = cluster_folder
        self._recorder = recorder
        self._ready_at = collections.defaultdict(list)  # By node, in the record's time.

    def wait_until_ready(self):
        deadline = time.monotonic() + RECOVERY_S
        while not self._look():
            assert time.monotonic() < deadline, f"some nodes are not ready after {RECOVERY_S} s"

    def follow(self, lines):
        """Watches the nodes until `lines` end, and then records each fault. A line may come long after its fault."""
        over = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            watcher = pool.submit(self._watch, over)
            try:
                faults = [line.split() for line in lines]
            finally:
                over.set()
            watcher.result()
        self.wait_until_ready()
        for number, fault in enumerate(faults):
            self._record(number, *fault)

    def _watch(self, over):
        while not over.is_set():
            self._look()

    def _look(self):
        """Returns whether every node is ready."""
        time.sleep(0.2)
        asked = self._recorder.now()
        nodes = cluster_status(self._cluster_folder)
        for name, node in nodes.items():
            if node["ready"]:
                self._ready_at[name].append(asked)
        return all(node["ready"] for node in nodes.values())

    def _record(self, number, start, undone, severity, name, *nodes):
        start, undone = (self._recorder.from_unix_time(float(moment)) for moment in (start, undone))
        is_mild = {"mild": True, "severe": False}[severity]
        awaited = nodes or self._ready_at
        back = {node: self._ready_at[node][bisect.bisect(self._ready_at[node], undone)] for node in awaited}
        fields = {"name": name, "nodes": nodes, "mild": is_mild, "notes": []}
        self._recorder.add("fault", start=start, undone=undone, end=max(back.values()), number=number, **fields)
        for node in (node for node, at in back.items() if at > undone + RECOVERY_S):
            self._recorder.add("mishap", node=node, what=f"was not ready after fault {number}, {name}", code=None, log="")
