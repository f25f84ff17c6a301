"""Where each core-second of Tine's night went. It means little unless the night has the host to itself."""

import collections
import concurrent.futures
import contextlib
import dataclasses
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster

PERIOD_S = 0.5  # A process loses what it does after the last look at it. That shows as "unaccounted".
COUNTERS = "checkpoint_cpu_seconds", "sent_bytes", "sent_checkpoint_bytes", "sent_blob_bytes", "scrubbed_bytes"
KERNEL_THREADS_PARENT = 2
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


@dataclasses.dataclass
class _Process:
    kind: str
    parent: int = 0
    own_s: float = 0
    reaped_s: float = 0  # Of its children that have ended.
    sandboxes_s: float = 0  # Of a node's, ended or not.


def _unused_s() -> tuple[float, float]:
    """How long our processors have been idle, and how long their host has withheld them."""
    ours = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in ours]
    return sum(int(row[4]) + int(row[5]) for row in rows) / TICKS_PER_S, sum(int(row[8]) for row in rows) / TICKS_PER_S


class Accounts:
    def __init__(self, cluster: Cluster, slots: int) -> None:
        self._cluster, self._slots = cluster, slots
        self._processes: dict[tuple[int, str, str], _Process] = {}  # By id, start time and name.
        self._spans: list[tuple[float, float, int]] = []  # Seconds, idle core-seconds, and how many nodes were down.
        self._down: list[None] = []  # One for each.
        self._withheld_s = 0.0
        self._counts = dict.fromkeys(COUNTERS, 0.0)

    @contextlib.contextmanager
    def kept(self) -> Iterator[None]:
        done = threading.Event()
        self._look()
        self._before = self._sums()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            watching = pool.submit(self._watch, done)
            try:
                yield
            finally:
                done.set()
        watching.result()

    @contextlib.contextmanager
    def node_down(self, to_be_killed: str | None) -> Iterator[None]:
        if to_be_killed:
            self._read_metrics(to_be_killed)
        self._down.append(None)
        yield
        self._down.pop()

    def describe(self, tests_s: float, forking_s: float) -> str:
        """For when all nodes are up again, and only once. Transient nodes have no metrics, so their traffic is left out."""
        for node in self._cluster.nodes():
            self._read_metrics(node["id"])
        used = {kind: spent_s - self._before[kind] for kind, spent_s in self._sums().items()}
        last_full = max((at for at, (span_s, idle_s, _) in enumerate(self._spans) if idle_s / span_s < 2 * self._slots), default=-1)
        busy_part, tail = self._spans[: last_full + 1], self._spans[last_full + 1:]
        down_s = sum(min(idle_s, span_s * self._slots * down) for span_s, idle_s, down in busy_part)
        checkpoints_s = self._counts["checkpoint_cpu_seconds"]
        rows = {
            "tests' code, each once": tests_s,
            "the code of jobs that fork": forking_s,
            "lost work, shared boots, and the rest of sandboxes": used["sandboxes"] - tests_s - forking_s,
            "checkpoints, without the network": checkpoints_s,
            "nodes' other work": used["node"] - checkpoints_s,
            "etcd": used["etcd"],
            "clients": used["client"],
            "the benchmark": used["benchmark"],
            "the kernel's threads": used["kernel"],
            "withheld by the host": self._withheld_s,
            "idle, on a node that is down": down_s,
            "idle, at the end": sum(idle_s for _, idle_s, _ in tail),
            "idle otherwise": sum(idle_s for _, idle_s, _ in busy_part) - down_s,
        }
        all_s = sum(span_s for span_s, _, _ in self._spans) * len(os.sched_getaffinity(0))
        rows["unaccounted"] = all_s - sum(rows.values())
        sent, checkpoints, blobs, scrubbed = (self._counts[name] / 1e9 for name in COUNTERS[1:])
        traffic = f"{sent:.1f} GB sent: {checkpoints:.1f} of checkpoints and {blobs:.1f} of tasks' data; {scrubbed:.1f} GB scrubbed"
        return "\n".join([traffic, *(f"{spent_s:6.0f} {spent_s / all_s:5.1%} {name}" for name, spent_s in rows.items())])

    def _read_metrics(self, node_id: str) -> None:
        for name in COUNTERS:
            self._counts[name] += self._cluster.metric(node_id, f"tine_{name}_total")

    def _watch(self, done: threading.Event) -> None:
        then, (idle_then_s, withheld_s) = time.monotonic(), _unused_s()
        while not done.wait(PERIOD_S):
            self._look()
            now, (idle_s, withheld_now_s) = time.monotonic(), _unused_s()
            self._spans.append((now - then, idle_s - idle_then_s, len(self._down)))
            then, idle_then_s, self._withheld_s = now, idle_s, withheld_now_s - withheld_s

    def _kind_of(self, pid: int, parent: int) -> str:
        words = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0")
        if pid == os.getpid():
            return "benchmark"
        if parent == KERNEL_THREADS_PARENT:
            return "kernel"
        if not any(str(self._cluster.dir) in word for word in words):
            return "other"
        return "etcd" if "etcd" in words[0] else "node" if words[1] == "node" else "other"

    def _look(self) -> None:
        living = {}
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                name, _, rest = Path(f"/proc/{pid}/stat").read_text().rpartition(")")
                fields = rest.split()
                key = pid, fields[19], "" if int(fields[1]) == KERNEL_THREADS_PARENT else name  # Those keep changing theirs.
                process = living[pid] = self._processes[key] = self._processes.get(key) or _Process(self._kind_of(pid, int(fields[1])))
                user, system, reaped_user, reaped_system = (int(ticks) / TICKS_PER_S for ticks in fields[11:15])
                process.parent, process.own_s, process.reaped_s = int(fields[1]), user + system, reaped_user + reaped_system
        below_s: dict[int, float] = collections.defaultdict(float)
        for process in living.values():
            below_s[process.parent] += process.own_s * (process.kind == "other")  # A sandbox has no command line.
        for pid, process in living.items():
            process.sandboxes_s = max(process.sandboxes_s, process.reaped_s + below_s[pid])

    def _sums(self) -> dict[str, float]:
        sums = dict.fromkeys(("node", "sandboxes", "etcd", "client", "benchmark", "kernel", "other"), 0.0)
        for process in self._processes.values():
            sums[process.kind] += process.own_s
            sums["client"] += process.reaped_s * (process.kind == "benchmark")
            sums["sandboxes"] += process.sandboxes_s * (process.kind == "node")
        return sums
