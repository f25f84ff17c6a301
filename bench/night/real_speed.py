"""How fast this host's cores are just now. On a shared host that can change by a third from one night to the next."""

import os
import subprocess
import tempfile
import threading

from harness.build import BUILD

SAMPLE = ["+megabytes=10", "+boot=0", "+seed=1", "+cycles=75000"]  # About 0.2 s.
PERIOD_S = 3


def watch(done: threading.Event) -> float:
    """Runs a short native test now and then, until `done` is set. Returns their mean speed, in tests for each processor second."""
    speeds: list[float] = []
    with tempfile.TemporaryDirectory() as folder:
        while not done.wait(PERIOD_S) or not speeds:
            with subprocess.Popen([str(BUILD / "plain/soc"), *SAMPLE], cwd=folder, stdout=subprocess.DEVNULL) as test:
                _, test.returncode, usage = os.wait4(test.pid, 0)
            speeds.append(1 / (usage.ru_utime + usage.ru_stime))
    return sum(speeds) / len(speeds)
