"""Times single requests to a cluster that is busy with something else: `submit`, `ls` and an urgent job, one of each every second.

A slow request does not hold back the next. It goes on until SIGTERM, and then checks the submitted jobs' answers.
The cluster needs the users user0 to user19.
"""

import argparse
import concurrent.futures
import functools
import itertools
import signal
import tempfile
import threading
from pathlib import Path

from crowd import PATIENCE_S, Crowd, describe, say
from harness.cluster import ClusterClient

PERIOD_S = 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="the administrator's folder")
    parser.add_argument("--record", type=Path, required=True, help="gets a line of JSON for each request")
    options = parser.parse_args()
    done = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: done.set())
    with (
        tempfile.TemporaryDirectory(prefix="tine-bystanders-") as folder,
        ClusterClient(folder, options.cluster) as cluster,
        options.record.open("w", buffering=1) as record,
    ):
        crowd, submitted = Crowd(cluster, record), {}

        def submit(number: int) -> None:
            submitted[number] = crowd.tine(number, "submit", *crowd.tiny_job(number)).strip()

        acts = {"submit": submit, "ls": lambda number: crowd.tine(number, "ls"), "urgent": crowd.run_urgent_job}
        with concurrent.futures.ThreadPoolExecutor(len(acts) * PATIENCE_S) as pool:
            numbers = itertools.takewhile(lambda _: not done.wait(PERIOD_S), itertools.count())
            sent = [pool.submit(crowd.timed, kind, functools.partial(act, number)) for number in numbers for kind, act in acts.items()]
        for each in sent:
            each.result()
        say(describe(crowd.requests))
        for number, run in submitted.items():
            crowd.check_tiny_job(number, crowd.tine(number, "wait", run))
        say(f"all {len(submitted)} submitted jobs, and every urgent job that ended, gave the right answer")


if __name__ == "__main__":
    main()
