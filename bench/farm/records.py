"""The files that the steps of farm_night.py pass between machines."""

import dataclasses
import pickle
from pathlib import Path
from typing import Any

import real_jobs
import real_peer
import real_tine
import yardstick


def load(file: Path) -> Any:
    return pickle.loads(file.read_bytes())


@dataclasses.dataclass
class Plan:
    machines: int
    slots: int
    before: real_jobs.Night
    night: real_jobs.Night

    def share(self, machine: int, is_first: bool) -> tuple[list[tuple[real_jobs.TestList, real_jobs.Test]], list[int]]:
        """An equal part of the night's work: some tests, the longest first, and the numbers of some jobs that fork."""

        def falls_here(work_s: float) -> bool:
            lightest = loads_s.index(min(loads_s))
            loads_s[lightest] += work_s
            return lightest == machine

        tests = sorted((self.before if is_first else self.night).tests(), key=lambda pair: -pair[1].length_s)
        loads_s = [test_list.boot_s + test.length_s for test_list, test in tests[: self.machines]]  # So that each has one at least.
        forking = [number for number, job in enumerate(self.night.forking) if falls_here(job.work_s)]
        more = [(test_list, test) for test_list, test in tests[self.machines:] if falls_here(test_list.boot_s + test.length_s)]
        return [tests[machine], *more], forking


@dataclasses.dataclass
class NativeShare:
    began: float  # Its tests did, by time.time().
    ended: float
    speed: float  # The Verilated tests' nominal seconds for each processor second, with every slot busy.
    tests: dict[str, real_peer.Native]
    forking: dict[int, yardstick.Plain]


@dataclasses.dataclass
class TineNight:
    is_first: bool
    began: float
    jobs: list[real_tine.Finished]
    tests_s: list[float]  # Each list's, of the processor, with each test counted once.
    nodes: list[dict[str, Any]]  # From `cluster status`, at the end.

    @property
    def seconds(self) -> float:
        return max(job.after_s for job in self.jobs)
