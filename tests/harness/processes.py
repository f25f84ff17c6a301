"""Watching processes from outside, through /proc."""

import contextlib
import os
import re
import time
from pathlib import Path


def wait_until(condition, what, timeout_s=120):
    """Returns the first true value of `condition()`. The timeout only turns a hang into a failure."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return value


def descendants(pid):
    """The ids of the processes below `pid`, parents first."""
    children = []
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                children += map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split())
    return children + [below for child in children for below in descendants(child)]


def is_running(pid):
    """False once the process has ended, even if nobody has reaped it."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] not in "ZX"
    except OSError:
        return False


def send_signal(pid, number):
    """Signals a process that may have just ended."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def peak_memory_bytes(pid):
    """The most memory that the process has had resident, or 0 if it has ended."""
    with contextlib.suppress(OSError):
        if peak := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(peak[1]) << 10
    return 0
