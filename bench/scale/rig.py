"""Runs a scale benchmark's program on a cluster, and reports each phase's time and each node's traffic.

The programs check their own answers, byte for byte, and fail if one is wrong.
"""

import argparse
import contextlib
import dataclasses
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import build
from harness.cluster import Cluster, ClusterClient

HERE = Path(__file__).resolve().parent
MB = 1e6


@dataclasses.dataclass
class Phase:
    seconds: float
    sent: list[int]  # Bytes, for each node.
    received: list[int]
    began: float  # By time.monotonic().


@dataclasses.dataclass
class Report:
    wall_s: float
    result: dict
    phases: dict[str, Phase]
    figures: dict[str, float]


def parse_arguments(description, nodes, cases=(), anywhere=False):
    """`anywhere`: the benchmark needs no hand on the nodes' processes, and gets its cluster from chosen_cluster."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--scale", type=float, default=1, help="1 suits 32 cores and 128 GiB")
    parser.add_argument("--nodes", type=int, default=nodes)
    parser.add_argument("--slots", type=int, default=1, help="for each node")
    if anywhere:
        parser.add_argument("--cluster", type=Path, help="use this running one, instead of --nodes on this host")
    if cases:
        parser.add_argument("--cases", default=",".join(cases), type=lambda text: text.split(","))
    return parser.parse_args()


@contextlib.contextmanager
def local_cluster(nodes, slots, *flags):
    with tempfile.TemporaryDirectory(prefix="tine-bench-") as folder, Cluster(Path(folder)) as cluster:
        yield cluster.up(nodes, "--slots", slots, *flags)


@contextlib.contextmanager
def chosen_cluster(options, *flags):
    """The cluster that --cluster names, or else a local one."""
    if not options.cluster:
        with local_cluster(options.nodes, options.slots, *flags) as cluster:
            yield cluster
        return
    with tempfile.TemporaryDirectory(prefix="tine-bench-") as folder, ClusterClient(folder, options.cluster) as cluster:
        yield cluster


def _traffic(cluster):
    nodes = cluster.nodes()
    return [[node[counter] or 0 for node in nodes] for counter in ("bytes_sent", "bytes_received")]


def run(cluster, program, *arguments, expect="ok", on_start=None, after_phase=None, flags=()):
    """Runs PROGRAM.cc of this folder. `on_start` is called as it is submitted, `after_phase(name)` just before it goes on."""
    result_file = cluster.folder / "result.json"
    binary = build.compile_program(HERE / f"{program}.cc")
    command = [str(word) for word in (build.TINE, "run", "--result", result_file, *flags, binary, "--", *arguments)]
    phases, figures = {}, {}
    before = _traffic(cluster)
    start = began = time.monotonic()
    with subprocess.Popen(command, env=cluster.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        if on_start:
            on_start()
        for line in job.stdout:
            kind, name, value = line.split()
            if kind == "figure":
                figures[name] = float(value)
                continue
            after = _traffic(cluster)
            gains = [[max(0, new - old) for old, new in zip(*pair)] for pair in zip(before, after)]
            phases[name], before = Phase(float(value), *gains, began), after
            began = time.monotonic()
            if after_phase:
                after_phase(name)
            job.stdin.write("\n")
            job.stdin.flush()
    report = Report(time.monotonic() - start, json.loads(result_file.read_text()), phases, figures)
    if report.result["status"] != expect:
        sys.exit(f"{program} should have been {expect}: {report.result}")
    return report


def show(title, report):
    stats = report.result["stats"]
    print(f"{title}: {report.wall_s:.2f} s in all, {stats['tasks']} tasks, {stats['attempts']} attempts")
    for name, phase in report.phases.items():
        print(f"  {name}: {phase.seconds:.3f} s, from {time.time() - time.monotonic() + phase.began:.1f}")
        for direction, sizes in (("sent", phase.sent), ("received", phase.received)):
            if len(sizes) > 1:
                each = " ".join(f"{size / MB:.0f}" for size in sizes)
                print(f"    MB {direction}: mean {statistics.mean(sizes) / MB:.1f}, most {max(sizes) / MB:.1f}; {each}")
    for name, value in report.figures.items():
        print(f"  {name}: {value:.3f}")
    sys.stdout.flush()
