"""Those who are awake during the night. Some look at their jobs again and again, and some submit urgent ones."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import json
import random
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

import jobs
import probes
from harness import build
from harness.cluster import ClusterClient

POLL_PERIOD_S = 30  # Of each person.
URGENT_PERIOD_S = 4


@dataclasses.dataclass
class People:
    pollers: int
    has_urgent_jobs: bool


def _tine(cluster: ClusterClient, user: str, verb: str, *arguments: str) -> str:
    command = [str(build.TINE), verb, "--cluster", f"{cluster.dir}/users/{user}", *arguments]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"tine {verb} exited with {done.returncode}: {done.stderr.strip()}")
    return done.stdout


def _poll(cluster: ClusterClient, user: str) -> None:
    runs = json.loads(_tine(cluster, user, "ls", "--json"))
    if lists := [run["run"] for run in runs if run["name"].startswith("chip")]:
        _tine(cluster, user, "tests", "--json", random.choice(lists))


def _run_urgent_job(cluster: ClusterClient, user: str, program: str) -> None:
    first, last = map(float, _tine(cluster, user, "run", "--priority", "999", program).split())
    if not 0 < first <= last:
        raise SystemExit(f"wrong answer from an urgent job: {first} {last}")


def _repeat(name: str, act: Callable[[str], None], period_s: float, done: threading.Event) -> str:
    """A slow one does not hold back the next. One that fails counts as endless."""

    def timed(user: str) -> float:
        start = time.monotonic()
        try:
            act(user)
        except RuntimeError as error:
            print(error)
            return float("inf")
        return time.monotonic() - start

    users = itertools.cycle(jobs.USERS)
    with concurrent.futures.ThreadPoolExecutor(100) as pool:
        sent = [pool.submit(timed, next(users))]
        while not done.wait(period_s):
            sent.append(pool.submit(timed, next(users)))
    waits = sorted(each.result() for each in sent)
    return f"{len(waits)} {name}: median {statistics.median(waits):.2f} s, 99th percentile {waits[len(waits) * 99 // 100]:.2f} s"


@contextlib.contextmanager
def awake(cluster: ClusterClient, people: People, program: str) -> Iterator[None]:
    """They go on while it is entered, and then it says how long they waited. `program` is from urgent_program."""
    done = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        going = []
        if people.pollers:
            going.append(pool.submit(_repeat, "polls", lambda user: _poll(cluster, user), POLL_PERIOD_S / people.pollers, done))
        if people.has_urgent_jobs:
            going.append(pool.submit(_repeat, "urgent jobs", lambda user: _run_urgent_job(cluster, user, program), URGENT_PERIOD_S, done))
        try:
            yield
        finally:
            done.set()
    for each in going:
        print(each.result())


def urgent_program() -> str:
    return str(build.compile_program(probes.SOURCE))
