"""When the machines finished each phase of a job that forks, and what their cores did until 90% of them had.

It reads what a benchmark of bench/scale printed, and what `watch.py --node` printed on each machine. Their clocks must agree.
"""

import argparse
import collections
import itertools
import json
import re
import statistics
from pathlib import Path
from typing import Any

from timeline import show_phase
from watch import TICKS_PER_S

Look = dict[str, Any]
Step = tuple[Look, Look]

SHORTEST_PHASE_S = 3
WORKING_CORES = 0.05  # A machine whose tasks use less has only bystanders' tiny jobs.
MB = 1e6


def seconds_of(step: Step, ending: str) -> float:
    before, after = (look["processes"] for look in step)
    return sum(seconds - before.get(name, 0) for name, seconds in after.items() if name.endswith(ending))


def sent_mb(step: Step) -> float:
    """On its busiest device, since a tunnel's bytes pass two."""
    before, after = (look["sent"] for look in step)
    return max(size - before.get(device, 0) for device, size in after.items() if device != "lo") / MB


def show_shares(steps: list[Step]) -> None:
    shares = collections.Counter[str]()
    for step in steps:
        ticks = {kind: step[1][kind] - step[0][kind] for kind in ("all", "idle", "on_disk", "stolen")}
        tasks, nodes = (round(seconds_of(step, ending) * TICKS_PER_S) for ending in (" tine-sandbox", " node"))
        shares.update({"tasks": tasks, "nodes": nodes, "the rest": ticks["all"] - ticks["idle"] - ticks["stolen"] - tasks - nodes})
        shares.update({"on disk": ticks["on_disk"], "idle": ticks["idle"] - ticks["on_disk"], "withheld": ticks["stolen"]})
    print("  cores:", ", ".join(f"{name} {ticks / shares.total():.0%}" for name, ticks in shares.items()))


def show(name: str, began: float, seconds: float, watches: list[list[Look]]) -> None:
    def is_within(step: Step) -> bool:
        return bool(began <= (step[0]["at"] + step[1]["at"]) / 2 <= began + seconds)

    machines = [list(filter(is_within, itertools.pairwise(looks))) for looks in watches]
    ends_s = [max((step[1]["at"] - began for step in steps if seconds_of(step, " tine-sandbox") >= WORKING_CORES), default=0)
              for steps in machines]
    most_s = show_phase(f"{name}: half, 90% and the last, of {seconds:.1f} s", ends_s)
    steps = list(itertools.chain(*machines))
    show_shares([step for step in steps if step[0]["at"] - began < most_s] or steps)
    print("  MB/s that each sent:", *(f"{sum(map(sent_mb, own)) / seconds:.0f}" for own in machines))
    stolen, whole = ([sum(after[kind] - before[kind] for before, after in own) for own in machines] for kind in ("stolen", "all"))
    print("  % withheld from each:", *(f"{100 * part / max(1, ticks):.0f}" for part, ticks in zip(stolen, whole, strict=True)))
    written = sum(after["disks"]["written_bytes"] - before["disks"]["written_bytes"] for before, after in steps)
    print(f"  GB written to disks: {written / 1e9:.1f}")
    rates = collections.defaultdict[int, list[float]](list)
    for step in steps:
        rates[int(step[1]["at"] - began) // 2].append(sent_mb(step) / (step[1]["at"] - step[0]["at"]))
    print("  MB/s, the mean, every 2 s:", *(f"{statistics.mean(rates[at]):.0f}" for at in sorted(rates)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--report", type=Path, required=True)
    parser.add_argument("--watches", type=Path, nargs="+", required=True)
    options = parser.parse_args()
    watches = [list(map(json.loads, file.read_text().splitlines())) for file in options.watches]
    for name, seconds, began in re.findall(r"^  (\w+): ([\d.]+) s, from ([\d.]+)$", options.report.read_text(), re.MULTILINE):
        if float(seconds) >= SHORTEST_PHASE_S:
            show(name, float(began), float(seconds), watches)


if __name__ == "__main__":
    main()
