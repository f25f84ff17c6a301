"""Shuffles and skewed tables, each beside its limit and beside one machine. It means most on separate machines.

A limit is the largest of the work over the cores, the critical path, and the bytes that a machine needs over its wire;
or the first two on one machine, if that is less. A plain build measures all three, and gives the answer to expect.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import rig
from harness import build
from harness.cluster import ClusterClient
from harness.command import Tine

TUNED = ("buckets", "sorted", "chase", "lookups")
UNTUNED = ("slots", "regroup", "walks", "probes")
OUTSIDE = ("coherence_check", "fault_grade")  # Of bench/shapes/outside. They have no limit, and ignore --scale.
FAMILIES = {"tuned": TUNED, "untuned": UNTUNED, "outside": OUTSIDE}
WIRE_BYTES_PER_S = 300e6


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["tuned", "untuned"], help=f"or of: {', '.join(FAMILIES)}")
    parser.add_argument("--scale", type=float, default=1, help="1 needs 8 GiB on each node")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=1, help="for each node")
    parser.add_argument("--cluster", type=Path, help="use this running one, instead of --nodes on this host")
    parser.add_argument("--alone", action="store_true", help="run on this machine, with no cluster")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--timeout", type=int, default=150, help="seconds, after which a run is given up")
    parser.add_argument("--limits", type=Path, help="a file that keeps the plain build's figures for the next time")
    return parser.parse_args()


def measure_plain(case: str, scale: float, machines: int, kept: Path | None) -> dict[str, Any]:
    known = json.loads(kept.read_text()) if kept and kept.exists() else {}
    key = f"{case} {scale:g} {machines}"
    if key not in known:
        tool = build.compile_tool(rig.HERE / "shuffles.cc", "-DYARDSTICK", "-pthread")
        environment = os.environ | {"MACHINES": str(machines)}
        done = subprocess.run([tool, case, str(scale)], env=environment, check=True, capture_output=True, text=True)
        known[key] = json.loads(done.stderr) | {"output": done.stdout}
        if kept:
            kept.write_text(json.dumps(known, indent=1))
    return known[key]


def describe_limit(plain: dict[str, Any], seconds: float, machines: int, slots: int) -> str:
    wire_s = plain["needed_bytes"] * (machines - 1) / machines / WIRE_BYTES_PER_S
    spread_s = max(plain["work_s"] / (machines * slots), plain["path_s"], wire_s)
    limit_s = min(spread_s, max(plain["work_s"] / slots, plain["path_s"]))
    parts = f"work {plain['work_s']:.0f} core-s, path {plain['path_s']:.2f} s, wire {wire_s:.2f} s"
    return f"; {seconds / limit_s:.1f} times its limit of {limit_s:.2f} s ({parts})"


def run_case(tine: Tine, case: str, options: argparse.Namespace) -> str:
    machines = len(tine.nodes()) if isinstance(tine, ClusterClient) else 1
    if case in OUTSIDE:
        program, arguments = build.compile_program(rig.HERE.parent / f"shapes/outside/{case}.cc"), []
    else:
        program, arguments = build.compile_program(rig.HERE / "shuffles.cc"), [case, options.scale]
    began = time.monotonic()
    outcome = tine.run("--timeout", options.timeout, program, "--", *arguments, timeout_s=options.timeout + 60)
    seconds = time.monotonic() - began
    if outcome.result is None or outcome.result["status"] == "aborted":
        return f"did not finish in {seconds:.0f} s"
    if outcome.code != 0:
        sys.exit(f"{case} failed: {outcome}")
    counts = json.loads(tine.check("profile", outcome.result["run"], "--json"))["counts"]
    line = f"{seconds:6.2f} s, {counts['moved_bytes'] / 1e9:.2f} GB moved, run {outcome.result['run']}"
    if case in OUTSIDE:
        return f"{line}; {outcome.stdout.splitlines()[-1]}"
    if options.alone:
        return f"{line}; {outcome.stdout.strip()}"
    plain = measure_plain(case, options.scale, machines, options.limits)
    if outcome.stdout != plain["output"]:
        sys.exit(f"{case} should have printed {plain['output']}{outcome}")
    return line + describe_limit(plain, seconds, machines, options.slots)


def main() -> None:
    options = parse_arguments()
    cases = [case for name in options.cases for case in FAMILIES.get(name, (name,))]
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        tine = stack.enter_context(Tine(folder)) if options.alone else stack.enter_context(rig.chosen_cluster(options))
        for case in cases * options.repeats:
            print(f"{case:16}{run_case(tine, case, options)}", flush=True)


if __name__ == "__main__":
    main()
