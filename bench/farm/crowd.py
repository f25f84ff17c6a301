"""Many jobs and many people on a running cluster of any size. Its tests sleep in a tool, so nodes may share machines.

It measures the cluster while idle, submits the jobs, and measures it while full. Then people poll, and an urgent job is
submitted every two seconds, until all the jobs have ended: cause any faults meanwhile. Every answer is compared with one node's.
With --burst they do so from the first submission on, and nothing else is measured. recovery.py reads the record.
The cluster needs the users user0 to user19, in one group.
"""

import argparse
import collections
import concurrent.futures
import dataclasses
import itertools
import json
import random
import resource
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from http.client import HTTPException
from pathlib import Path
from typing import TextIO

import gauges
import jobs
from harness import build
from harness.cluster import ClusterClient
from harness.command import Outcome, Tine
from harness.listed import write_list
from harness.users import get_page

NAPS = """
#include <cstdio>
#include <cstdlib>
#include <string>
int main(int, char** argv) {
  unsigned long state = std::strtoul(argv[1], nullptr, 10);
  for (int nap = 0; nap < std::atoi(argv[2]); ++nap) {
    if (std::system((std::string("sleep ") + argv[3]).c_str()) != 0) return 1;
    std::printf("%lx\\n", state = state * 6364136223846793005 + 1);
  }
  std::printf("%lx\\n", state);
}
"""
NAPS_PER_TEST, VARIANTS = 4, 20
WINDOW_S, POLL_PERIOD_S, URGENT_PERIOD_S, PATIENCE_S = 20, 10, 2, 120


@dataclasses.dataclass
class Request:
    kind: str
    began: float  # By time.time().
    seconds: float
    error: str


def say(text: str) -> None:
    print(f"{time.time():.0f} {text}", flush=True)


def describe(requests: list[Request]) -> str:
    parts = []
    for kind in sorted({request.kind for request in requests}):
        waits = sorted(request.seconds for request in requests if request.kind == kind)
        failed = sum(bool(request.error) for request in requests if request.kind == kind)
        parts.append(f"{len(waits)} {kind} {waits[len(waits) // 2]:.2f}/{waits[len(waits) * 99 // 100]:.2f} s, {failed} failed")
    return "; ".join(parts)


class Crowd:
    def __init__(self, cluster: ClusterClient, record: TextIO) -> None:
        self._record = record
        self.requests: list[Request] = []  # In the order in which they ended.
        self.runs: dict[str, int] = {}  # With each one's variant.
        self._cluster, self._program = cluster, build.compile_program(NAPS)
        self._addresses = [node["address"] for node in cluster.nodes()]
        self._users = [ClusterClient(cluster.new_folder(), cluster.dir / "users" / name) for name in jobs.USERS]

    def timed(self, kind: str, act: Callable[[], object]) -> None:
        began, error = time.time(), ""
        try:
            act()
        except (OSError, HTTPException, RuntimeError, subprocess.TimeoutExpired) as failure:
            error = str(failure) or repr(failure)
        request = Request(kind, began, time.time() - began, error)
        self.requests.append(request)
        self._record.write(json.dumps(dataclasses.asdict(request)) + "\n")

    def tine(self, number: int, *words: object) -> str:
        command, env = [str(word) for word in (build.TINE, *words)], self._users[number % len(self._users)].env
        done = subprocess.run(command, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=PATIENCE_S)
        if done.returncode != 0:
            raise RuntimeError(f"exit {done.returncode}: {done.stderr.strip()}")
        return done.stdout

    def _job(self, variant: int, tests: int, nap_s: float) -> list[object]:
        naps = [str(NAPS_PER_TEST), f"{nap_s:g}"]
        listed = write_list(self._cluster.new_folder(), {f"test{k}": [str(variant * tests + k), *naps] for k in range(tests)})
        return ["--seed", variant + 1, "--tests", listed, self._program]

    def submit(self, count: int, tests: int, test_s: float, at_once: int) -> None:
        variants = [self._job(variant, tests, test_s / NAPS_PER_TEST * (0.5 + variant / VARIANTS)) for variant in range(VARIANTS)]

        def one(number: int) -> None:
            variant = random.randrange(VARIANTS)
            self.runs[self.tine(number, "submit", "--name", f"job{number}", *variants[variant]).strip()] = variant

        with concurrent.futures.ThreadPoolExecutor(at_once) as pool:
            list(pool.map(lambda number: self.timed("submit", lambda: one(number)), range(count)))

    def _page(self, number: int) -> None:
        if (status := get_page(self._users[number % len(self._users)], random.choice(self._addresses), "/api/night/1d")[0]) != 200:
            raise RuntimeError(f"status {status}")

    def _list(self, number: int) -> None:
        if unread := self.tine(number, "ls").count("could not be read"):
            raise RuntimeError(f"partial: {unread} runs could not be read")

    def poll(self, number: int, done: threading.Event) -> None:
        """A third each use `ls`, `tests` and the page, which they ask of any node, up or down."""
        acts: dict[str, Callable[[], object]] = {
            "ls": lambda: self._list(number),
            "tests": lambda: self.tine(number, "tests", random.choice(list(self.runs))),
            "page": lambda: self._page(number),
        }
        kind, pause_s = list(acts)[number % 3], random.uniform(0, POLL_PERIOD_S)
        while not done.wait(pause_s):
            start = time.monotonic()
            if self.runs:
                self.timed(kind, acts[kind])
            pause_s = max(0, start + POLL_PERIOD_S - time.monotonic())

    def tiny_job(self, number: int) -> list[object]:
        return [self._program, "--", number, 0, 0]

    def check_tiny_job(self, number: int, text: str) -> None:
        if text != f"{number:x}\n":
            sys.exit(f"tiny job {number} gave the wrong answer {text!r}")

    def run_urgent_job(self, number: int) -> None:
        self.check_tiny_job(number, self.tine(number, "run", "--priority", 999, *self.tiny_job(number)))

    def run_urgent_jobs(self, done: threading.Event) -> None:
        with concurrent.futures.ThreadPoolExecutor(PATIENCE_S) as pool:
            numbers = itertools.takewhile(lambda _: not done.wait(URGENT_PERIOD_S), itertools.count())
            list(pool.map(lambda number: self.timed("urgent", lambda: self.run_urgent_job(number)), numbers))

    def watch(self) -> None:
        """Until every job has ended. Waits are the median and the 99th percentile of the requests that ended since the last line."""
        while True:
            shown = len(self.requests)
            time.sleep(POLL_PERIOD_S)
            listing = self._cluster("ls", "--json")
            states = collections.Counter(run["status"] for run in json.loads(listing.stdout or "[]") if run["run"] in self.runs)
            say(f"{dict(states)}; {describe(self.requests[shown:])}")
            if states.total() == len(self.runs) and not states.keys() & {"queued", "running"}:
                return

    def check(self, tests: int) -> None:
        def answer(outcome: Outcome) -> object:
            return outcome.code, outcome.files, outcome.result and outcome.result["output_hash"]

        with Tine(self._cluster.new_folder()) as alone:
            expected = [answer(alone.run(*self._job(variant, tests, 0), env={"TINE_TOOLS": "sleep"})) for variant in range(VARIANTS)]
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            got = dict(zip(self.runs, pool.map(self._cluster.wait, self.runs)))
        right = [run for run, outcome in got.items() if answer(outcome) == expected[self.runs[run]] and outcome.result["acknowledged"]]
        if wrong := sorted(got.keys() - right):
            sys.exit(f"{len(wrong)} jobs gave wrong answers or none: {wrong}\n{got[wrong[0]]}")
        say(f"all {len(got)} jobs are acknowledged, and wrote what one node does")


def show_costs(name: str, cluster: ClusterClient) -> None:
    """For the nodes' processor time, see what watch.py has printed on their machines."""
    cost = gauges.measure(cluster, lambda: time.sleep(WINDOW_S))
    say(f"{name}, in {WINDOW_S} s: " + ", ".join(f"{key} {value:.4g}" for key, value in cost.items() if value))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="the administrator's folder")
    parser.add_argument("--jobs", type=int, default=2000)
    parser.add_argument("--tests", type=int, default=4, help="of each job")
    parser.add_argument("--test-seconds", type=float, default=120, help="on average")
    parser.add_argument("--at-once", type=int, default=200, help="submissions")
    parser.add_argument("--people", type=int, default=200, help="who each poll every ten seconds")
    parser.add_argument("--burst", action="store_true", help="people poll while the jobs are submitted")
    parser.add_argument("--record", type=Path, required=True, help="gets a line of JSON for each request")
    options = parser.parse_args()
    socket.setdefaulttimeout(PATIENCE_S)  # A host that loses its power closes no connection.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with (
        tempfile.TemporaryDirectory(prefix="tine-crowd-") as folder,
        ClusterClient(folder, options.cluster) as cluster,
        options.record.open("w", buffering=1) as record,
    ):
        cluster.check("cluster", "tools", "--set", "sleep")
        crowd, done = Crowd(cluster, record), threading.Event()

        def submit() -> None:
            crowd.submit(options.jobs, options.tests, options.test_seconds, options.at_once)
            say(describe(crowd.requests))

        if not options.burst:
            show_costs("idle", cluster)
            submit()
            time.sleep(WINDOW_S)
            show_costs("full", cluster)
        with concurrent.futures.ThreadPoolExecutor(options.people + 1) as pool:
            going = [pool.submit(crowd.run_urgent_jobs, done), *(pool.submit(crowd.poll, each, done) for each in range(options.people))]
            try:
                if options.burst:
                    submit()
                crowd.watch()
            finally:
                done.set()
        for each in going:
            each.result()
        say(describe(crowd.requests))
        crowd.check(options.tests)


if __name__ == "__main__":
    main()
