"""Upsets a standalone run's timing from outside. Its sandboxes are the processes below it."""

import signal
import time

from harness.command import TIMEOUT_S
from harness.processes import descendants, send_signal


def _sandboxes_until_the_end(running, random):
    deadline = time.monotonic() + TIMEOUT_S
    while running.process.poll() is None and time.monotonic() < deadline:
        if sandboxes := descendants(running.pid):
            yield random.choice(sandboxes)
        time.sleep(random.uniform(0, 0.002))


def delay(running, random):
    """Freezes one sandbox after another, for a few milliseconds each, until the run ends."""
    for sandbox in _sandboxes_until_the_end(running, random):
        send_signal(sandbox, signal.SIGSTOP)
        time.sleep(random.expovariate(1 / 0.004))
        send_signal(sandbox, signal.SIGCONT)


def kill_one(running, random):
    """Kills a sandbox early in the run, as a host that is out of memory would, unless the run is over by then."""
    for sandbox in _sandboxes_until_the_end(running, random):
        if random.random() < 0.2:
            send_signal(sandbox, signal.SIGKILL)
            return
