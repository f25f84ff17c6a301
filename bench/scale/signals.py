"""How soon `peek`, `wave`, `blame` and `diff` answer, for a test that failed after a long time.

    make bench-signals ARGS="--seconds 600"

The test is the real night's chip, stopped by `max_time` on a cluster of three nodes. Each command has 16 cores, and starts with
nothing but what it fetches from the cluster.
"""

import argparse
import os
import re
import resource
import shutil
import subprocess
import time

import rig
from harness.build import COMPILER, REPO
from harness.cluster import ClusterClient
from harness.listed import by_name, write_list

CORES = 16
TRIAL_TIME = 4_000_000
PATIENCE_S = 7200


def report(cluster: ClusterClient, command: object, run: str, *flags: object) -> None:
    shutil.rmtree(cluster.home / "checkpoints", ignore_errors=True)
    began, used = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    done = cluster(command, run, *flags, "--task", "long", timeout_s=PATIENCE_S)
    seconds, processor_s = time.monotonic() - began, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used
    assert done.code == 0, done
    shown = " ".join(map(str, [command, *flags, "|", (done.stdout + done.stderr).splitlines()[0]])).replace(f"{cluster.folder}/", "")
    print(f"{seconds:6.1f} s {processor_s:6.1f} core-s  {shown}", flush=True)


def fail_at(cluster: ClusterClient, megabytes: int, max_time: int) -> tuple[str, float]:
    """The run, and its test's seconds of processor time."""
    test = {"args": [f"+megabytes={megabytes}", "+boot=1000", "+seed=7", "+cycles=1000000000000"], "max_time": max_time}
    run = cluster.submit("--tests", write_list(cluster.folder, {"long": test}), cluster.folder / "soc")
    cluster("wait", run, "--no-backtrace", timeout_s=PATIENCE_S)
    return run, by_name(cluster, run)["long"]["cpu_seconds"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--megabytes", type=int, default=10, help="of the chip's memory, all of which keeps changing")
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORES:])
    with rig.local_cluster(3, 1) as cluster:
        settings = [f"CXX={COMPILER}", f"LINK={COMPILER}", f"OUT={cluster.folder}"]
        subprocess.run(["make", "-j4", "-C", REPO / "bench/night/real", *settings], check=True, capture_output=True)
        end = int(TRIAL_TIME * options.seconds / fail_at(cluster, options.megabytes, TRIAL_TIME)[1])
        run, seconds = fail_at(cluster, options.megabytes, end)
        cluster.check("export", run, cluster.folder / run, "--no-trail")
        print(f"it failed at time {end}, after {seconds:.0f} core-s; its run has {(cluster.folder / run).stat().st_size / 1e6:.0f} MB")
        kept = cluster("debug", run, "--task", "long", "--", "-nx", "-batch", "-ex", "monitor checkpoints")
        print("checkpoints after", *re.findall(r"checkpoint after ([\d.]+) s", kept.stdout + kept.stderr), "s", flush=True)
        commands: list[list[object]] = [
            ["peek", "--end", "soc.cycle"],
            *(["wave", "-o", cluster.folder / name] for name in ("last.fst", "last.vcd")),
            ["blame", "--end", "soc.cycle"],
            ["blame", "--end", "soc.seed"],
            *(["peek", "--time", end * percent // 100, "soc.cycle"] for percent in (13, 37, 71)),
            ["diff", run, "--from", end * 95 // 100],
        ]
        for command, *flags in commands:
            report(cluster, command, run, *flags)


if __name__ == "__main__":
    main()
