"""Times commands and pages. Processor time is that of the command, the dashboard and all the cluster's processes together."""

import contextlib
import json
import os
import resource
import select
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from harness.cluster import Cluster
from harness.processes import descendants, wait_until

PATIENCE_S = 900


class Time(NamedTuple):
    processor_s: float
    wall_s: float


def used_by(pid: int) -> float:
    """With its children that have ended."""
    with contextlib.suppress(OSError):
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15])) / os.sysconf("SC_CLK_TCK")
    return 0


class Stopwatch:
    def __init__(self, tine: Any) -> None:
        self.tine = tine
        self.times: dict[str, Time] = {}
        self._servers: list[int] = [node["pid"] for node in tine.nodes()] if isinstance(tine, Cluster) else []
        self._address = ""
        self.slots = () if self._servers else ("--slots", 2)  # For a command that runs a job.

    def _used(self) -> float:
        served = sum(used_by(pid) for server in self._servers for pid in [server, *descendants(server)])
        return served + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    @contextlib.contextmanager
    def timing(self, label: str) -> Iterator[None]:
        used, began = self._used(), time.monotonic()
        yield
        wall_s = time.monotonic() - began
        self.times[label] = Time(max(0, self._used() - used), wall_s)

    def text(self, label: str, *words: object, code: int = 0) -> str:
        """What the command printed, on stdout and then on stderr."""
        done = self._call(label, words, code)
        return str(done.stdout + done.stderr)

    def stdout(self, label: str, *words: object, code: int = 0) -> str:
        return str(self._call(label, words, code).stdout)

    def json(self, label: str, *words: object, code: int = 0) -> Any:
        return json.loads(self.stdout(f"{label} --json", *words, "--json", code=code))

    def json_lines(self, label: str, *words: object) -> list[Any]:
        return [json.loads(line) for line in self.stdout(f"{label} --json", *words, "--json").splitlines()]

    def _call(self, label: str, words: tuple[object, ...], code: int) -> Any:
        with self.timing(label):
            running = self.tine.start(*words)
            with open(os.pidfd_open(running.pid)) as end:  # The harness polls, which would round the time up.
                select.select([end], [], [], PATIENCE_S)
            done = running.wait(timeout_s=1)
        assert done.code == code, done
        return done

    @contextlib.contextmanager
    def dashboard(self) -> Iterator[None]:
        server = self.tine.start("dashboard", "--no-browser")
        self._address = wait_until(server.text_so_far, "the dashboard has an address").strip()
        self._servers.append(server.pid)
        yield
        self._servers.pop()
        server.process.terminate()
        server.wait()

    def page(self, label: str, path: str) -> Any:
        """What the page loads from `path`. As the page does, it asks again while that is being made."""
        with self.timing(f"page: {label}"):
            while True:
                with urllib.request.urlopen(f"{self._address}api/{path}", timeout=PATIENCE_S) as answer:
                    if answer.status != 202:
                        return json.load(answer)
