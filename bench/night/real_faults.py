"""Which node fails in the real night, when and how. One seed gives Tine and its peer the same faults."""

import concurrent.futures
import contextlib
import dataclasses
import random
import threading
import time
from collections.abc import Callable, Iterator

import faults
import processors
import real_speed

# Given a node's number and a kind of fault, it keeps that node down while it is entered.
Fail = Callable[[int, str], contextlib.AbstractContextManager[None]]


@dataclasses.dataclass
class Farm:
    nodes: int
    slots: int
    faults: str  # "none"; "one", a node killed after `one_at_s`; or "steady", those of faults.py.
    one_at_s: float
    seed: int

    @property
    def cores(self) -> int:
        return self.nodes * self.slots


def _plan(farm: Farm) -> Iterator[tuple[float, int, str]]:
    draw = random.Random(farm.seed)
    if farm.faults == "one":
        yield farm.one_at_s, draw.randrange(farm.nodes), "killed"
    at_s = faults.PERIOD_S - faults.LENGTH_S
    while farm.faults == "steady":
        yield at_s, draw.randrange(farm.nodes), draw.choice(list(faults.KINDS))
        at_s += faults.PERIOD_S


def _inject(farm: Farm, fail: Fail, done: threading.Event) -> int:
    start, count = time.monotonic(), 0
    for at_s, node, kind in _plan(farm):
        if done.wait(start + at_s - time.monotonic()):
            break
        count += 1
        with fail(node, kind):
            done.wait(faults.LENGTH_S)
    return count


@contextlib.contextmanager
def injected(farm: Farm, fail: Fail) -> Iterator[concurrent.futures.Future[float]]:
    """Makes nodes fail while it is entered, and then says what the processors did. The future gets their speed."""
    done = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        count, used = pool.submit(_inject, farm, fail, done), pool.submit(processors.watch, done)
        try:
            yield pool.submit(real_speed.watch, done)
        finally:
            done.set()
    print(f"{count.result()} faults;", processors.describe(used.result()))
