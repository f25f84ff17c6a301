"""Times every command and page at the usual size and at ten times it, along one axis at a time, and checks each answer.

    make bench-interfaces ARGS="tests waivers --nodes 0 3"

It prints seconds of processor time, as `usual / tenfold`. See docs/interface-times.md.
"""

import argparse
import dataclasses
import json
import shutil
import sys
import tempfile
import traceback
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import of_commands
import of_forks
import of_nights
import of_signals
from harness.cluster import Cluster
from harness.command import Tine
from nights import Size
from stopwatch import Stopwatch, Time


class Axis(NamedTuple):
    measure: Callable[[Stopwatch, Any, Path], None]
    usual: Any
    growing: tuple[str, ...]

    def size(self, factor: int) -> Any:
        return dataclasses.replace(self.usual, **{field: factor * getattr(self.usual, field) for field in self.growing})


AXES = {
    "tests": Axis(of_nights.measure, Size(tests=500), ("tests", "failures")),
    "runs": Axis(of_nights.measure, Size(runs=20), ("runs",)),
    "nights": Axis(of_nights.measure, Size(nights=21, runs=2), ("nights",)),
    "kept": Axis(of_nights.measure, Size(nights=14, runs=20, tests=25, failures=5, waivers=0), ("runs",)),
    "errors": Axis(of_nights.measure, Size(tests=2500, failures=200, errors=40), ("failures", "errors")),
    "waivers": Axis(of_nights.measure, Size(waivers=50), ("waivers",)),
    "outputs": Axis(of_nights.measure, Size(files=20), ("files",)),
    "inputs": Axis(of_nights.measure, Size(inputs=1000), ("inputs",)),
    "log": Axis(of_nights.measure, Size(tests=20, failures=5, waivers=0, log_bytes=3_000_000), ("log_bytes",)),
    "points": Axis(of_nights.measure, Size(tests=100, points=10_000), ("points",)),
    "commands": Axis(of_commands.measure, of_commands.Size(), ("tests",)),
    "packed": Axis(of_commands.measure, of_commands.Size(packed_files=3000), ("packed_files",)),
    "made": Axis(of_commands.measure, of_commands.Size(tests=10, files=300), ("files",)),
    "forks": Axis(of_forks.measure, of_forks.Size(), ("children",)),
    "signals": Axis(of_signals.measure, of_signals.Size(), ("signals",)),
    "cycles": Axis(of_signals.measure, of_signals.Size(cycles=20_000), ("cycles",)),
}
FACTORS = 1, 10


class Case(NamedTuple):
    nodes: int
    axis: str
    factor: int

    def __str__(self) -> str:
        return f"{self.axis}-x{self.factor}-on-{self.nodes}"


def measure(case: Case, keep: Path | None) -> tuple[dict[str, Time], bool]:
    """The times, and whether every answer was right."""
    folder = Path(tempfile.mkdtemp(prefix=f"{case}-", dir=keep))
    with (Cluster if case.nodes else Tine)(folder / "tine") as tine:
        if isinstance(tine, Cluster):
            tine.up(case.nodes, "--slots", 1, "--memory", "4G")
        watch, is_right = Stopwatch(tine), True
        try:
            AXES[case.axis].measure(watch, AXES[case.axis].size(case.factor), folder)
        except Exception:
            print(f"{case} went wrong:\n{traceback.format_exc()}", file=sys.stderr, flush=True)
            is_right = False
    if keep:
        (keep / f"{case}.json").write_text(json.dumps(watch.times))
    else:
        shutil.rmtree(folder)
    return watch.times, is_right


def print_table(nodes: int, axes: list[str], times: dict[Case, dict[str, Time]], unit: str) -> None:
    def cell(label: str, axis: str) -> str:
        found = [times[Case(nodes, axis, factor)].get(label) for factor in FACTORS]
        return " / ".join(f"{getattr(time, unit):.2f}" if time else "-" for time in found)

    print(f"\n| {f'On {nodes} nodes' if nodes else 'Alone'} | {' | '.join(axes)} |\n|{'---|' * (1 + len(axes))}")
    for label in dict.fromkeys(label for axis in axes for label in times[Case(nodes, axis, 1)]):
        print(f"| {label} | {' | '.join(cell(label, axis) for axis in axes)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("axes", nargs="*", default=list(AXES), help=f"by default all: {', '.join(AXES)}")
    parser.add_argument("--nodes", type=int, nargs="+", default=[0, 3], help="0 is without a cluster")
    parser.add_argument("--jobs", type=int, default=2, help="how many cases are measured at once")
    parser.add_argument("--wall", action="store_true", help="print wall time too")
    parser.add_argument("--keep", type=Path, help="leave each case's files and times in this folder, as for profiling")
    flags = parser.parse_args()
    if unknown := set(flags.axes) - set(AXES):
        parser.error(f"there is no axis {min(unknown)}")
    cases = [Case(nodes, axis, factor) for nodes in flags.nodes for axis in flags.axes for factor in FACTORS]
    with ProcessPoolExecutor(flags.jobs) as pool:
        outcomes = list(pool.map(measure, cases, [flags.keep] * len(cases)))
    times = {case: its_times for case, (its_times, _) in zip(cases, outcomes)}
    for unit in ["processor_s", "wall_s"] if flags.wall else ["processor_s"]:
        for nodes in flags.nodes:
            for kind in dict.fromkeys(AXES[axis].measure for axis in flags.axes):
                print_table(nodes, [axis for axis in flags.axes if AXES[axis].measure == kind], times, unit)
    sys.exit(0 if all(is_right for _, is_right in outcomes) else 1)


if __name__ == "__main__":
    main()
