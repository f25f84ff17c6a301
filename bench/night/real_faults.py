"""Which node fails in the night, when and how. One seed gives Tine and its peer the same faults."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator

import faults
import processors

# Given a node's number and a kind of fault, it keeps that node down while it is entered.
Fail = Callable[[int, str], contextlib.AbstractContextManager[None]]
Fault = tuple[float, Iterable[int], str]  # When, which nodes, and the kind.


@dataclasses.dataclass
class Farm:
    nodes: int
    slots: int
    transient: int  # So many of the nodes, the last ones. They are all killed after `once_at_s`, and others come in their stead.
    faults: str  # "none"; "one", a node killed after `once_at_s`; or "steady", those of faults.py.
    once_at_s: float
    seed: int

    @property
    def cores(self) -> int:
        return self.nodes * self.slots

    @property
    def standing(self) -> int:
        return self.nodes - self.transient


def _plan(farm: Farm) -> Iterator[Fault]:
    draw = random.Random(farm.seed)
    if farm.faults == "one":
        yield farm.once_at_s, [draw.randrange(farm.standing)], "killed"
    if farm.faults == "steady":
        for at_s in itertools.count(faults.PERIOD_S - faults.LENGTH_S, faults.PERIOD_S):
            yield at_s, [draw.randrange(farm.standing)], draw.choice(list(faults.KINDS))


def _inject(plan: Iterable[Fault], fail: Fail, done: threading.Event) -> int:
    start, count = time.monotonic(), 0
    for at_s, nodes, kind in plan:
        if done.wait(start + at_s - time.monotonic()):
            break
        with contextlib.ExitStack() as down:
            for node in nodes:
                count += 1
                down.enter_context(fail(node, kind))
            done.wait(faults.LENGTH_S)
    return count


@contextlib.contextmanager
def injected(farm: Farm, fail: Fail) -> Iterator[None]:
    """Makes nodes fail while it is entered, and then says what the processors did."""
    done = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        count, used = pool.submit(_inject, _plan(farm), fail, done), pool.submit(processors.watch, done)
        left = pool.submit(_inject, [(farm.once_at_s, range(farm.standing, farm.nodes), "killed")], fail, done)
        try:
            yield
        finally:
            done.set()
    print(f"{count.result()} faults, {left.result()} transient nodes left;", processors.describe(used.result()))
