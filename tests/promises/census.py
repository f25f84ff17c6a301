"""Keeps counting copies while the faults fall: of each run as it is acknowledged, and of all runs after each loss."""

import concurrent.futures
import multiprocessing
import threading
import time

from promises.copies import COPIES, Counter

PAUSE_S = 1.5  # Between two counts, and between two questions to the cluster.

_counter = Counter()  # That of the counting process. In a thread, it would hold up the clients.


def _short_runs(*arguments):
    return _counter.short_runs(*arguments)


class Shortage:
    """The runs that have not been seen with all their copies since some loss."""

    def __init__(self, runs):
        self.runs = runs  # At first all, with no holders. Then {run: {file: holders}}.
        self.counted_at = None  # When the latest count that found any short began.
        self.is_over = threading.Event()


class Census:
    def __init__(self, hosts, recorder):
        self._hosts = hosts
        self._recorder = recorder
        self._lock = threading.Lock()
        self._runs = {}  # By id, each AcknowledgedRun that has not been purged.
        self._uncounted = set()
        self._shortages = []

    def add(self, run):
        with self._lock:
            if run.id not in self._runs:
                self._runs[run.id] = run
                self._uncounted.add(run.id)

    def forget(self, run_id):
        """Before it is purged."""
        with self._lock:
            self._runs.pop(run_id, None)

    def runs(self):
        with self._lock:
            return list(self._runs.values())

    def await_something_to_lose(self):
        """Only the first faults have to."""
        deadline = time.monotonic() + 20
        while len(self._runs) < 40 and time.monotonic() < deadline:
            time.sleep(0.1)

    def follow(self):
        """Starts to count every run that there is now, again and again, until each has been seen whole."""
        with self._lock:
            self._shortages.append(Shortage(dict.fromkeys(self._runs, {})))
            return self._shortages[-1]

    def give_up(self, shortage):
        with self._lock:
            self._shortages = [other for other in self._shortages if other is not shortage]

    def keep_counting(self, stop):
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            while not stop.wait(PAUSE_S):
                self._count(lambda *arguments: process.submit(_short_runs, *arguments).result())

    def keep_asking(self, stop):
        while not stop.wait(PAUSE_S):
            self.ask()

    def ask(self):
        """Records how many runs the cluster itself says are short of copies, and returns that."""
        start = self._recorder.now()
        short = self._hosts.runs_short_of_copies()
        self._recorder.add("status", start=start, short=short)
        return short

    def _count(self, short_runs):
        start = self._recorder.now()
        with self._lock:
            new, self._uncounted, shortages = self._uncounted, set(), list(self._shortages)
            wanted = new.union(*(shortage.runs for shortage in shortages))
            runs = [run for run in self._runs.values() if run.id in wanted]
        hosts = list(self._hosts)
        unreadable = [host.name for host in hosts if host.is_unreadable]
        short = short_runs({host.name: host.disk for host in hosts}, runs, unreadable)
        with self._lock:
            short = {run: files for run, files in short.items() if run in self._runs}
        too_few = {run: short[run] for run in new & short.keys() if min(map(len, short[run].values())) < COPIES}
        self._recorder.add("count", start=start, counted=len(runs), new=len(new), new_and_short=too_few)
        for shortage in shortages:
            shortage.runs = {run: short[run] for run in shortage.runs if run in short}
            if shortage.runs:
                shortage.counted_at = start
            else:
                self.give_up(shortage)
                shortage.is_over.set()
