"""Ordinary programs on Tine and on plain threads, in turns, with default compiler flags. Their outputs must be equal.

Without --nodes or --cluster, Tine runs standalone on this host's cores, and the ratio is to the threads' time. On a
cluster the ratio is to the computing bound: the threads' CPU time here, over the cluster's slots.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import build
from harness.cluster import Cluster, ClusterClient
from harness.command import Tine
from harness.processes import descendants

HERE = Path(__file__).resolve().parent
THREADS_FLAGS = ("-march=x86-64-v3", "-ffp-contract=off", "-pthread", "-DON_THREADS", "-Ithreads")  # Beside the source.
MB = 1e6


@dataclasses.dataclass(frozen=True)
class Case:
    name: str
    source: str
    arguments: tuple
    place: dict = dataclasses.field(default_factory=dict)  # On a curve.


SHAPES = ("tree", "objects", "sweeps", "scatter", "transpose", "lookup")
KERNELS = ("md5", "matrices", "quicksort", "black-scholes", "fft", "lu-blocks", "lu-rows")
OUTSIDE = ("cache_regress", "coherence_check", "fault_grade")  # Written from the guide alone.
READERS = ("alike", "pieces", "sparse", "scans", "rounds")
WRITES = ("fill", "update", "product", "visit", "count", "prepare")
SHUFFLES = ("cyclic", "tiles", "permute", "frontier", "halves")
STORMS = ("slices", "records", "copies")
READBACKS = ("fields", "traces", "waves", "refine", "chiplets")
HELD_OUT = ("diffs", "lanes", "logs")  # More of those, on which nothing is tuned.
UNEVEN = ("library", "dumps", "mosaic")  # Nothing is tuned on these either.
TABLE_MB = (100, 300, 1000, 3000, 6000, 12000)
DEPTHS = (13, 25, 50, 100, 200, 250)  # Forks nest at most 255 deep.
NESTED = ("sort", "loops", "rounds", "fibonacci", "queens")
TREES = ("bisect", "halves", "containers", "search", "merge", "clocks", "quarters")
SMALL_TREES = ("best", "count", "explore", "fill", "grow", "tally")


def families(scale):
    return {
        "shapes": [Case(name, "shapes.cc", (name, scale)) for name in SHAPES],
        "kernels": [Case(name, "kernels.cc", (name,)) for name in KERNELS],
        "outside": [Case(name, f"outside/{name}.cc", ()) for name in OUTSIDE],
        "readers": [Case(name, "readers.cc", (name, scale)) for name in READERS],
        "writes": [Case(name, "writes.cc", (name,)) for name in WRITES],
        "shuffles": [Case(name, "shuffles.cc", (name,)) for name in SHUFFLES],
        "storms": [Case(name, "storms.cc", (name,)) for name in STORMS],
        "readbacks": [Case(name, "readbacks.cc", (name, scale)) for name in READBACKS],
        "held-out": [Case(name, "readbacks.cc", (name, scale)) for name in HELD_OUT],
        "uneven": [Case(name, "uneven.cc", (name, scale)) for name in UNEVEN],
        "own": [Case(name, "own_state.cc", (name,)) for name in ("corners", "memories")],
        "reducers": [Case("progress", "progress.cc", ())],
        "tables": [Case(f"table-{mb}", "shapes.cc", ("lookup", mb / 6000), {"table_mb": mb}) for mb in TABLE_MB],
        "depths": [Case(f"depth-{depth}", "lopsided.cc", (depth,), {"depth": depth}) for depth in DEPTHS],
        "nested": [Case(name, "nested.cc", (name, scale)) for name in NESTED],
        "trees": [Case(name, "trees.cc", (name, scale)) for name in TREES],
        "small-trees": [Case(f"small-{name}", "small_trees.cc", (name, round(200_000 * scale))) for name in SMALL_TREES],
    }


def choose_cases(names, scale):
    known = families(scale)
    known |= {case.name: [case] for family in list(known.values()) for case in family}
    if unknown := [name for name in names if name not in known]:
        sys.exit(f"no case {', '.join(unknown)}; there are {', '.join(known)}")
    return [case for name in names for case in known[name]]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["shapes"], help=f"cases, or of: {', '.join(families(1))}")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--limit", type=int, default=120, help="seconds, after which Tine's run is given up")
    parser.add_argument("--nodes", type=int, help="start a cluster of this many on this host")
    parser.add_argument("--slots", type=int, default=1, help="that each node has, with --nodes or --cluster")
    parser.add_argument("--cluster", type=Path, help="use this running one")
    parser.add_argument("--memory", help="for `tine run`, standalone")
    parser.add_argument("--record", type=Path, help="append each run to this file, for bench/plots.py")
    parser.add_argument("--commit", default="this", help="what to call the build in the record")
    return parser.parse_args()


@contextlib.contextmanager
def chosen_tine(options):
    with tempfile.TemporaryDirectory(prefix="tine-bench-") as folder:
        if options.nodes:
            with Cluster(Path(folder)) as cluster:
                yield cluster.up(options.nodes, "--slots", options.slots)
        else:
            with ClusterClient(folder, options.cluster) if options.cluster else Tine(folder) as tine:
                yield tine


def children_cpu_s():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def nodes_cpu_s(nodes: list[dict]) -> float:
    """Of nodes on this host, with their sandboxes and etcd, living or not."""
    ticks = 0
    for pid in (pid for node in nodes for pid in (node["pid"], *descendants(node["pid"]))):
        with contextlib.suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def run_on_threads(case):
    """Its output, and its wall and CPU seconds."""
    command = [build.compile_tool(HERE / case.source, *THREADS_FLAGS), *map(str, case.arguments)]
    cpu_s, began = children_cpu_s(), time.monotonic()
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return output, time.monotonic() - began, children_cpu_s() - cpu_s


def measure(tine, case, options):
    """One run on threads, and one on Tine. `seconds` is None if Tine's did not finish."""
    program = build.compile_program(HERE / case.source)
    expected, threads_s, work_s = run_on_threads(case)
    list_nodes = tine.nodes if isinstance(tine, ClusterClient) else list
    memory = ("--memory", options.memory) if options.memory else ()

    before = list_nodes()
    cpu_s = (lambda: nodes_cpu_s(before)) if options.nodes else children_cpu_s
    cpu_before_s, began = cpu_s(), time.monotonic()
    outcome = tine.run("--timeout", options.limit, *memory, program, "--", *case.arguments, timeout_s=options.limit + 60)
    seconds, core_s, after = time.monotonic() - began, cpu_s() - cpu_before_s, list_nodes()
    finished = outcome.result is not None and outcome.result["status"] != "aborted"
    if finished and (outcome.code, outcome.stdout) != (0, expected):
        sys.exit(f"{case.name} should have printed {expected}{outcome}")
    if not finished:
        print(outcome.stderr[-300:], file=sys.stderr)

    cores = len(after) * options.slots or len(os.sched_getaffinity(0))
    yardstick_s = work_s / cores if after else threads_s
    row = {"commit": options.commit, "case": case.name, **case.place, "nodes": len(after) or 1, "cores": cores}
    row |= {"threads_s": round(threads_s, 2), "work_s": round(work_s, 1), "limit_s": options.limit}
    row |= {"seconds": None, "ratio": None}
    if finished:
        row |= {"seconds": round(seconds, 2), "ratio": round(seconds / yardstick_s, 2)}
        row |= json.loads(tine.check("profile", outcome.result["run"], "--json")).get("counts") or {}
    if not options.cluster:
        row["core_s"] = round(core_s, 1)
    if after:
        row["received_mb"] = [round((new["bytes_received"] - old["bytes_received"]) / MB) for old, new in zip(before, after)]
    return row


def show(row):
    tine = f"{row['seconds']:6.2f} s, ratio {row['ratio']:5.2f}" if row["seconds"] else "did not finish"
    traffic = f"; MB received: {' '.join(map(str, row['received_mb']))}" if "received_mb" in row else ""
    tine += f", {row['core_s']} core-s" if "core_s" in row else ""
    tine += f", {row['faults']} faults, {row['fresh_bytes'] / MB:.0f} MB fresh, {row['scouts']} scouts" if "faults" in row else ""
    print(f"{row['case']:14} threads {row['threads_s']:6.2f} s ({row['work_s']:.0f} core-s); Tine {tine}{traffic}", flush=True)


def main():
    options = parse_arguments()
    cases = choose_cases(options.cases, options.scale)
    ratios = []
    with chosen_tine(options) as tine:
        for case in cases * options.repeats:
            row = measure(tine, case, options)
            show(row)
            ratios.append(row["ratio"])
            if options.record:
                with options.record.open("a") as record:
                    print(json.dumps(row), file=record)
    if None in ratios:
        sys.exit(f"{ratios.count(None)} of {len(ratios)} runs did not finish")
    print(f"worst ratio {max(ratios):.2f}, geometric mean {statistics.geometric_mean(ratios):.2f}")


if __name__ == "__main__":
    main()
