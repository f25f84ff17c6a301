"""The night: every job is submitted at the start. How long until the last one is acknowledged?

A plain build runs each job too, to check its answer and to measure its useful work.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import dataclasses
import json
import resource
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import faults
import jobs
import probes
import processors
import yardstick
from harness import build
from harness.cluster import Cluster, ClusterClient


@dataclasses.dataclass
class Finished:
    after_s: float
    result: dict
    answer: tuple


def run_job(cluster, job, program, start):
    with tempfile.TemporaryDirectory(dir=cluster.folder) as folder:
        out, result_file = Path(folder, "out"), Path(folder, "result.json")
        out.mkdir()
        command = [build.TINE, "run", "--cluster", cluster.dir / "users" / job.user, "--out", out, "--result", result_file]
        command += [word for name, path in job.inputs.items() for word in ("--input", f"{name}={path}")]
        done = subprocess.run([*command, program, "--", *job.arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True)
        after_s = time.monotonic() - start
        result = json.loads(result_file.read_text()) if result_file.exists() else {}
        if not result.get("acknowledged") or result["status"] not in ("ok", "failed"):
            sys.exit(f"unfinished: {job}\n{done.stderr}")
        return Finished(after_s, result, jobs.answer(result["status"] == "ok", done.stdout, out))


def percentiles(seconds):
    ordered = sorted(seconds)
    return f"median {statistics.median(ordered):.2f} s, 99th percentile {ordered[len(ordered) * 99 // 100]:.2f} s"


@contextlib.contextmanager
def chosen_cluster(options):
    with tempfile.TemporaryDirectory(prefix="tine-night-") as folder:
        with ClusterClient(folder, options.cluster) if options.cluster else Cluster(Path(folder)) as cluster:
            yield cluster if options.cluster else cluster.up(options.nodes, "--slots", options.slots)


def run_night(night, options):
    programs = {name: build.BUILD / "examples" / name for name in ("regression", "fault_campaign")}
    programs["traces"] = build.compile_program(Path(__file__).with_name("traces.cc"))
    probe = build.compile_program(probes.SOURCE)
    with chosen_cluster(options) as cluster:
        cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", ",".join(jobs.USERS))
        if options.faults:
            faults.prepare(cluster)
        done = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(len(night) + 3) as pool:
            used = pool.submit(processors.watch, done)
            injected = pool.submit(faults.inject, cluster, done) if options.faults else None
            probed = pool.submit(probes.send, cluster, probe, done) if options.probes else None
            start = time.monotonic()
            try:
                finished = list(pool.map(lambda job: run_job(cluster, job, programs[job.program], start), night))
            finally:
                done.set()
        sent_bytes = sum(node["bytes_sent"] or 0 for node in cluster.nodes())
        if options.logs:
            options.logs.write_text(cluster.node_logs())
    if injected:
        print("faults:", ", ".join(injected.result()))
    print(f"{sent_bytes / 1e9:.1f} GB sent by nodes since they last started;", processors.describe(used.result()))
    if probed and (waits := probed.result()):
        for field in dataclasses.fields(probes.Waits):
            print(f"{len(waits)} probes, {field.name}:", percentiles(getattr(wait, field.name) for wait in waits))
    return finished


def describe(night, finished):
    tasks, attempts = (sum(job.result["stats"][figure] for job in finished) for figure in ("tasks", "attempts"))
    print(f"{len(night)} jobs, {sum(not job.answer[0] for job in finished)} with failing tests; {tasks} tasks, {attempts} attempts")
    print("waits:", percentiles(job.after_s for job in finished))
    last_s = {job.kind: ours.after_s for job, ours in sorted(zip(night, finished), key=lambda pair: pair[1].after_s)}
    print("the last of each kind:", ", ".join(f"{kind} {last_s[kind]:.0f} s" for kind in sorted(last_s)))


def check(night, finished, plains):
    """Returns the useful work, in core-seconds."""
    useful_s, task_s = collections.Counter(), collections.Counter()
    for job, ours, plain in zip(night, finished, plains, strict=True):
        if ours.answer != plain.answer:
            sys.exit(f"wrong answer: {job}\n{ours.answer[1]}\nbut the plain build gave\n{plain.answer[1]}")
        useful_s[job.kind] += plain.useful_s
        task_s[job.kind] += ours.result["stats"]["task_cpu_seconds"]
    print(f"every answer is right; {sum(plain.hung_tests for plain in plains)} tests hung")
    print("useful core-seconds (and Tine's tasks'):", ", ".join(f"{kind} {useful_s[kind]:.0f} ({task_s[kind]:.0f})" for kind in sorted(useful_s)))
    return useful_s.total()


def warn_if_incomplete():
    if jobs.NETLIST != jobs.ISCAS:
        print(jobs.WITHOUT_ISCAS, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="of the number of jobs; 1 suits 32 cores and 128 GiB")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--faults", action="store_true", help="needs root")
    parser.add_argument("--probes", action=argparse.BooleanOptionalAction, default=True, help="time small jobs and replays meanwhile")
    parser.add_argument("--logs", type=Path, help="a file for the nodes' logs")
    parser.add_argument("--cluster", type=Path, help="a new, running one of that many nodes and slots, on other hosts")
    parser.add_argument("--save-yardstick", type=Path, metavar="FILE", help="only run the plain build, and keep the jobs and its results")
    parser.add_argument("--yardstick", type=Path, metavar="FILE", help="take the jobs and the plain build's results from there")
    options = parser.parse_args()
    if options.cluster and (options.faults or options.logs):
        parser.error("--faults and --logs need the nodes on this host")
    if options.faults:
        faults.enter_own_network()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    warn_if_incomplete()
    night, plains = yardstick.load(options.yardstick) if options.yardstick else (jobs.night(options.scale), None)
    if options.save_yardstick:
        return yardstick.save(options.save_yardstick, night, yardstick.measure(night))
    finished = run_night(night, options)
    describe(night, finished)
    last_s = max(job.after_s for job in finished)
    print(f"last job acknowledged after {last_s:.2f} s", flush=True)
    useful_s = check(night, finished, plains or yardstick.measure(night))
    print(f"efficiency {useful_s / (options.nodes * options.slots * last_s):.3f}")
    warn_if_incomplete()  # Again, beside the figure that gets quoted.


if __name__ == "__main__":
    main()
