"""The night without Tine: each native test is one process, under GNU parallel with retries.

Its slots are grouped into nodes, which fail as Tine's do. A killed node loses its tests, which are queued again at once. A paused
node stops them. One that is cut off lets them run, but starts and reports none. Logs stay on one disk, and are never synced.
"""

import contextlib
import dataclasses
import fcntl
import hashlib
import os
import re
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
class Answer:
    """What both builds must agree on."""

    verdict: str
    files: dict[str, bytes]  # The hash of each that the test wrote, its text too.


@dataclasses.dataclass
class Native:
    answer: Answer
    cpu_s: float  # Of the attempt that finished.


@dataclasses.dataclass
class Morning:
    seconds: float
    tests: dict[str, Native]
    forking_s: float

    @property
    def tests_s(self) -> float:
        return sum(test.cpu_s for test in self.tests.values())


def answer(folder: Path, verdict: str) -> Answer:
    return Answer(verdict, {file.name: hashlib.sha256(file.read_bytes()).digest() for file in folder.iterdir()})


def native_answer(folder: Path, test_list: real_jobs.TestList) -> Answer:
    text = (folder / "stdout.log").read_text()
    has_failed = not re.search("^TEST PASSED", text, re.MULTILINE) or (test_list.fail and re.search(test_list.fail, text))
    return answer(folder, "failed" if has_failed else "passed")


def _commands(night: real_jobs.Night, history: real_jobs.Night | None, bench: Path) -> list[str]:
    commands = {test.name: test_list.native_command(test, bench) for test_list, test in night.tests()}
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


def run(night: real_jobs.Night, history: real_jobs.Night | None, farm: real_faults.Farm, bench: Path) -> Morning:
    """With a history, its longest tests start first."""
    with tempfile.TemporaryDirectory(prefix="tine-peer-") as folder:
        for name in "seconds", *(f"nodes/{node}" for node in range(farm.nodes)):
            Path(folder, name).mkdir(parents=True)
        command = ["parallel", "--jobs", str(farm.cores), "--retries", "50", "--halt", "now,fail=1", "--colsep", " "]
        command += [str(IN_SLOT), "{%}", str(farm.slots), "{}"]
        with real_faults.injected(farm, lambda node, kind: _failed(Path(folder, f"nodes/{node}"), kind)):
            start = time.monotonic()
            subprocess.run(command, input="\n".join(_commands(night, history, bench)), text=True, cwd=folder, check=True)
            seconds = time.monotonic() - start
        cpu_s = {file.name: sum(map(float, file.read_text().split())) for file in Path(folder, "seconds").iterdir()}
        tests = {test.name: Native(native_answer(Path(folder, "tests", test.name), test_list), cpu_s.pop(test.name))
                 for test_list, test in night.tests()}
    return Morning(seconds, tests, sum(cpu_s.values()))
