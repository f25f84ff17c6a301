"""Tests that each write logs: how soon they are acknowledged, what passes through the lead, and what fetching costs."""

import argparse
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import rig
from harness import build
from harness.cluster import Cluster

# Tests, files for each, and bytes in each file. The large case takes 6 GB of disk for its three copies.
# "list" is "small" with --tests. Its root logs no time, so there the clock starts when the last test ends.
CASES = {"small": (60000, 2, 8192), "list": (60000, 2, 8192), "large": (4000, 1, 1000000)}


def seconds(cluster: Cluster, *words: object) -> float:
    """Not cluster.check, which polls for the exit."""
    start = time.monotonic()
    done = subprocess.run([str(word) for word in (build.TINE, *words)], env=cluster.env, stdin=subprocess.DEVNULL, capture_output=True)
    assert done.returncode == 0, done
    return time.monotonic() - start


def plain_write_s(folder: Path, tests: int, files: int, size: int, empty: tuple[str, ...] = ()) -> float:
    data = os.urandom(size)
    start = time.monotonic()
    for test in range(tests):
        os.makedirs(f"{folder}/test{test}")
        for number in range(files):
            descriptor = os.open(f"{folder}/test{test}/{number}.log", os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, data)
            os.close(descriptor)
        for name in empty:
            os.close(os.open(f"{folder}/test{test}/{name}", os.O_WRONLY | os.O_CREAT))
    subprocess.run(["sync", "-f", folder], check=True)
    return time.monotonic() - start


def show_saving(cluster: Cluster, tests: int, files: int, size: int, as_list: bool) -> str:
    """Returns the run."""
    program = build.compile_program(rig.HERE / "many_logs.cc")
    result_file, out = cluster.folder / "result.json", cluster.folder / "ended"
    listed = cluster.folder / "list.toml"
    listed.write_text("".join(f'[[test]]\nname = "test{number}"\nargs = ["{number}"]\n' for number in range(tests)))
    flags = ["--tests", listed] if as_list else []
    took_s = seconds(cluster, "run", "--result", result_file, *flags, program, "--", tests, files, size)
    acknowledged_at = time.time()
    result = json.loads(result_file.read_text())
    assert result["status"] == "ok" and result["acknowledged"], result
    others = {node["id"]: node for node in cluster.nodes()}
    lead = others.pop(cluster.lead_of(result["run"]))
    stored = sum(path.stat().st_size for path in cluster.dir.glob("nodes/*/data/vault/**/*") if path.is_file())
    seconds(cluster, "wait", result["run"], "--out", out, "--only", f"test{tests - 1}" if as_list else "ended")
    ended_at = int(next(out.rglob("ended")).read_text()) / 1e9
    print(f"  in all: {took_s:.2f} s; from the last join to the acknowledgement: {acknowledged_at - ended_at:.2f} s")
    print(f"  MB of files: {tests * files * size / rig.MB:.0f}; in the vaults: {stored / rig.MB:.0f}")
    # Like any worker, the lead sends three copies of its own tasks' files. Whatever passes through it, it first receives.
    for way in ("received", "sent"):
        own, rest = lead[f"bytes_{way}"], sorted(node[f"bytes_{way}"] / rig.MB for node in others.values())
        print(f"  MB {way} by the lead: {own / rig.MB:.1f}, or {own / (tests * files * size):.2%} of the files;", end=" ")
        print(f"by the others: {rest[len(rest) // 2]:.0f} ({rest[0]:.0f} to {rest[-1]:.0f})")
    return str(result["run"])


def show_fetching(cluster: Cluster, run: str, tests: int, files: int, size: int) -> None:
    out = cluster.folder / "out"
    one_s = sorted(seconds(cluster, "wait", run, "--out", out, "--only", f"test{tests * i // 5}") for i in range(5))
    print(f"  one test's files: {one_s[2]:.3f} s ({one_s[0]:.3f} to {one_s[-1]:.3f})")
    shutil.rmtree(out)
    os.sync()
    plain_s = plain_write_s(cluster.folder / "plain", tests, files, size)
    all_s = seconds(cluster, "wait", run, "--out", out)
    assert sum(name[0].isdigit() for _, _, names in os.walk(out) for name in names) == tests * files
    print(f"  all files: {all_s:.2f} s; a plain write and one sync: {plain_s:.2f} s; ratio {all_s / plain_s:.2f}")
    if (out / "test0/stdout.log").exists():
        same_s = plain_write_s(cluster.folder / "same", tests, files, size, empty=("stdout.log", "stderr.log"))
        print(f"  a plain write that also makes each test's empty stdout.log and stderr.log: {same_s:.2f} s; ratio {all_s / same_s:.2f}")


def main() -> None:
    options: argparse.Namespace = rig.parse_arguments(__doc__, nodes=8, cases=CASES)
    for name in options.cases:
        tests, files, size = CASES[name]
        tests = max(5, round(tests * options.scale))
        print(f"{tests} tests with {files} file(s) of {size} bytes each, on {options.nodes} nodes", flush=True)
        with rig.local_cluster(options.nodes, options.slots, "--memory", "2G") as cluster:
            show_fetching(cluster, show_saving(cluster, tests, files, size, as_list=name == "list"), tests, files, size)


if __name__ == "__main__":
    main()
