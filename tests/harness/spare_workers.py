"""Workers that start a test only while a core is idle.

They fill the time that other tests spend waiting, and never starve a fault test. See journal/test-time.md.
"""

import fcntl
import os
import re
import time
from pathlib import Path

import pytest

from harness.build import BUILD

LOOKS = 5
SECONDS_BETWEEN_LOOKS = 0.02


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--steady-workers", type=int, metavar="N", help="workers after the first N wait for an idle core")


def runnable_threads() -> int:
    return int(re.findall(r"^procs_running (\d+)", Path("/proc/stat").read_text(), re.MULTILINE)[0])


def await_idle_core() -> None:
    """One worker looks at a time, so that one idle core starts one test."""
    with open(BUILD / "spare-workers.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        idle_looks = 0
        while idle_looks < LOOKS:
            idle_looks = idle_looks + 1 if runnable_threads() <= (os.cpu_count() or 1) else 0
            time.sleep(SECONDS_BETWEEN_LOOKS)


@pytest.hookimpl(tryfirst=True)  # type: ignore[misc]
def pytest_runtest_protocol(item: pytest.Item) -> None:
    steady, worker = item.config.getoption("steady_workers"), getattr(item.config, "workerinput", None)
    if steady is not None and worker and int(worker["workerid"].removeprefix("gw")) >= steady:
        await_idle_core()
