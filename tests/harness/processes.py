"""Watching processes from outside, through /proc."""

import contextlib
import os
import re
import threading
import signal
import time
from collections.abc import Callable, Iterator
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
    """False once the process has ended, even if nobody has reaped it. Its ports are taken until its last thread has."""
    try:
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        return len(threads) > 1 or Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] not in "ZX"
    except OSError:
        return False


def cpu_seconds_below(pid):
    """The processor time that the living descendants of `pid` have used."""
    ticks = 0
    for process in descendants(pid):
        with contextlib.suppress(OSError):
            user, system = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[11:13]
            ticks += int(user) + int(system)
    return ticks / os.sysconf("SC_CLK_TCK")


def send_signal(pid, number):
    """Signals a process that may have just ended."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


@contextlib.contextmanager
def signalling(pid: int) -> Iterator[Callable[[int], None]]:
    """Gives a function that signals this process, and never one that has its id after it has ended."""
    handle = None

    def send(number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            if handle is not None:
                signal.pidfd_send_signal(handle, number)

    with contextlib.ExitStack() as stack:
        with contextlib.suppress(ProcessLookupError):
            stack.callback(os.close, handle := os.pidfd_open(pid))
        yield send


def _memory_parts(pid):
    parts = {}
    for process in [pid, *descendants(pid)]:
        with contextlib.suppress(OSError, TypeError):
            # Between clone and exec, a sandbox still shows its node's memory.
            if process == pid or "tine-sandbox" in os.readlink(f"/proc/{process}/exe"):
                parts["process", process] = int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process}/status").read_text())[1]) << 10
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                file = os.stat(path := f"/proc/{pid}/fd/{descriptor}")
                if os.readlink(path).startswith("/memfd:") and os.path.samestat(file, os.stat(path)):
                    parts["file", file.st_ino] = 512 * file.st_blocks
    return parts


def memory_bytes(pid):
    """What --memory bounds: the private memory of a process and its sandboxes, and all pages of their files in memory.

    Left out are etcd, the code of tine and its libraries, and the kernel's own memory. Each part is read twice and the
    less is taken, or memory that moved from one part to another meanwhile would count in both.
    """
    first, second = _memory_parts(pid), _memory_parts(pid)
    return sum(min(size, second.get(part, 0)) for part, size in first.items())


@contextlib.contextmanager
def sampling(measure, period_s=0.02):
    """Yields a list, to which measurements are added until the block ends."""
    samples, ended = [measure()], threading.Event()

    def sample():
        while not ended.wait(period_s):
            samples.append(measure())

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield samples
    finally:
        ended.set()
        sampler.join()


def peak_memory_bytes(pid):
    """The most memory that the process has had resident, or 0 if it has ended."""
    with contextlib.suppress(OSError):
        if peak := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(peak[1]) << 10
    return 0
