"""The real night without Tine: each native test is one process, under GNU parallel with retries.

Its slots are grouped into nodes, which fail as Tine's do. A killed node loses its tests, which are queued again at once. A paused
node stops them. One that is cut off lets them run, but starts and reports none. Logs stay on one disk, and are never synced.
"""

import contextlib
import dataclasses
import fcntl
import hashlib
import os
import shlex
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import real_faults
import real_jobs
from harness.build import BUILD

IN_SLOT = Path(__file__).with_name("real") / "in-slot"


@dataclasses.dataclass
class Native:
    answer: str
    cpu_s: float  # Of the attempt that finished.


def answer(folder: Path) -> str:
    """What both builds must agree on: all that a test wrote."""
    files = [(name, (folder / name).read_bytes()) for name in ("stdout.log", "stderr.log", "sim.log")]
    return hashlib.sha256(repr([(name, hashlib.sha256(text).digest()) for name, text in files]).encode()).hexdigest()


def _commands(night: real_jobs.Night, history: real_jobs.Night | None) -> list[str]:
    commands = {test.name: [str(test_list.command or real_jobs.PLAIN_BENCH), *test_list.arguments, *test.arguments]
                for test_list, test in night.tests()}
    expected_s = {test.name: test_list.boot_s + test.length_s for test_list, test in (history or night).tests()}
    for number, job in enumerate(night.forking):
        shards = real_jobs.shards(job)
        program = ["env", f"TINE_PLAIN_JOBS={int(job.program == 'regression')}", str(BUILD / "plain" / job.program)]  # As in yardstick.py.
        for index, arguments in enumerate(shards):
            commands[f"{job.kind}{number}-{index}"] = [*program, *arguments]
            expected_s[f"{job.kind}{number}-{index}"] = job.work_s / len(shards)
    names = sorted(commands, key=lambda name: -expected_s[name]) if history else commands
    return [shlex.join([name, *commands[name]]) for name in names]


def _signal_tests(node: Path, number: int) -> None:
    for running in node.glob("*.pid"):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(int(running.stem), number)


@contextlib.contextmanager
def _failed(node: Path, kind: str) -> Iterator[None]:
    with open(node / "up", "w") as up:
        fcntl.flock(up, fcntl.LOCK_EX)
        _signal_tests(node, {"killed": signal.SIGKILL, "paused": signal.SIGSTOP, "cut off": 0}[kind])
        yield
        _signal_tests(node, signal.SIGCONT)


def run(night: real_jobs.Night, history: real_jobs.Night | None, farm: real_faults.Farm) -> tuple[float, float, dict[str, Native]]:
    """With a history, its longest tests start first. Returns the night's seconds, the host's speed, and each test's result."""
    with tempfile.TemporaryDirectory(prefix="tine-peer-") as folder:
        for node in range(farm.nodes):
            Path(folder, f"nodes/{node}").mkdir(parents=True)
        command = ["parallel", "--jobs", str(farm.cores), "--retries", "50", "--colsep", " ", str(IN_SLOT), "{%}", str(farm.slots), "{}"]
        with real_faults.injected(farm, lambda node, kind: _failed(Path(folder, f"nodes/{node}"), kind)) as speed:
            start = time.monotonic()
            subprocess.run(command, input="\n".join(_commands(night, history)), text=True, cwd=folder, check=True)
            after_s = time.monotonic() - start
        folders = [Path(folder, "tests", test.name) for _, test in night.tests()]
        results = {test.name: Native(answer(test), sum(map(float, (test / "seconds").read_text().split()))) for test in folders}
    return after_s, speed.result(), results
