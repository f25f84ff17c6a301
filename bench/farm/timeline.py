"""When the machines finished each phase of a night, and what their cores did before and after 90% of them had finished.

It reads the record of `farm_night.py run`, and what `watch.py --node` printed on each machine. Their clocks must agree.
"""

import argparse
import collections
import dataclasses
import itertools
import json
import math
from collections.abc import Iterable
from pathlib import Path

from records import TineNight, load
from verdict import Looks, between

WORKING_CORES = 0.5  # A machine whose tasks use less has only bystanders' tiny jobs.


@dataclasses.dataclass
class Interval:
    """Between two looks at one machine."""

    ended_s: float  # Since the night began.
    is_full: bool  # Every slot had a task at both looks.
    is_working: bool
    ticks: collections.Counter[str]


def intervals(looks: Looks, began: float) -> list[Interval]:
    found = []
    for before, after in itertools.pairwise(look for look in looks if look["metrics"]):
        sandboxes = [name for name in after["processes"] if name.endswith(" tine-sandbox")]
        tasks_s = sum(after["processes"][name] - before["processes"].get(name, 0) for name in sandboxes)
        is_full = all(look["metrics"]["busy_slots"] >= look["metrics"]["slots"] for look in (before, after))
        ticks = collections.Counter({kind: after[kind] - before[kind] for kind in ("all", "user", "idle", "on_disk", "stolen")})
        found.append(Interval(after["at"] - began, is_full, tasks_s >= WORKING_CORES * (after["at"] - before["at"]), ticks))
    return found


def show_phase(name: str, seconds: Iterable[float]) -> float:
    """Returns the time by which 90% had finished."""
    ordered = sorted(seconds)
    half_s, most_s = (ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9))
    print(f"{half_s:6.1f} {most_s:6.1f} {ordered[-1]:6.1f}  {name}")
    return most_s


def last_full_s(machine: list[Interval]) -> float:
    return max((interval.ended_s for interval in machine if interval.is_full), default=0)


def show_shares(machines: list[list[Interval]], from_s: float, to_s: float) -> None:
    shares = collections.Counter[str]()
    for machine in machines:
        drains_s = last_full_s(machine)
        for interval in (each for each in machine if from_s < each.ended_s <= to_s):
            ticks = interval.ticks
            for_how_long = "for now" if interval.ended_s < drains_s else "for good"
            why = "every slot has a task" if interval.is_full else f"a slot is empty {for_how_long}"
            shares.update({"user code": ticks["user"], "the kernel": ticks["all"] - ticks["user"] - ticks["idle"] - ticks["stolen"]})
            shares.update({"taken by the host": ticks["stolen"]})
            shares.update({"idle: on disk": ticks["on_disk"], f"idle: {why}": ticks["idle"] - ticks["on_disk"]})
    print(f"\nall cores, from {from_s:.0f} to {to_s:.0f} s")
    print(*(f"{ticks / shares.total():6.1%}  {name}" for name, ticks in shares.most_common()), sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--night", type=Path, required=True)
    parser.add_argument("--watches", type=Path, nargs="+", required=True)
    options = parser.parse_args()
    night: TineNight = load(options.night)
    watches = [list(map(json.loads, file.read_text().splitlines())) for file in options.watches]
    machines = [intervals(looks, night.began) for looks in between(watches, night.began, night.began + night.seconds)]
    print("  half    90%   last")
    show_phase("machines first full", (min((each.ended_s for each in machine if each.is_full), default=math.inf) for machine in machines))
    show_phase("machines last full", map(last_full_s, machines))
    finished_s = [max((each.ended_s for each in machine if each.is_working), default=0) for machine in machines]
    most_s = show_phase("machines finished", finished_s)
    show_phase("jobs acknowledged", (job.after_s for job in night.jobs))
    show_shares(machines, 0, most_s)
    show_shares(machines, most_s, night.seconds)


if __name__ == "__main__":
    main()
