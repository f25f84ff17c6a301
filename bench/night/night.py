"""The night: every job is submitted at the start. How long until the last one is acknowledged?

Afterwards a plain build runs each job again, to check its answer and to measure its useful work.
"""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import json
import os
import random
import resource
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import jobs
from harness import build
from harness.cluster import Cluster

FAULT_PERIOD_S = 20
FAULT_LENGTH_S = 10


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


def group_of(node_id):
    """The nodes share an address, so each runs under a group id of its own, by which the firewall knows its sockets."""
    return 60000 + int(node_id[1:])


def restart(cluster, node_id):
    cluster.check("cluster", "restart", "--cluster", cluster.dir, "--node", node_id, group=group_of(node_id))


@contextlib.contextmanager
def cut_off(node):
    rules = f"""table ip night {{
        chain output {{
            type filter hook output priority 0
            meta skgid {group_of(node["id"])} drop
            tcp dport {node["address"].rpartition(":")[2]} drop
        }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    yield
    subprocess.run(["nft", "delete", "table", "ip", "night"], check=True)


def inject_faults(cluster, done):
    """Every 20 s, a random node is killed, paused or cut off for 10 s."""
    while not done.wait(FAULT_PERIOD_S - FAULT_LENGTH_S):
        node, fault = random.choice(cluster.nodes()), random.choice(["killed", "paused", "cut off"])
        print(f"{node['id']} is {fault}", end="; ", flush=True)
        if fault == "cut off":
            with cut_off(node):
                done.wait(FAULT_LENGTH_S)
            continue
        os.killpg(node["pid"], signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
        done.wait(FAULT_LENGTH_S)
        if fault == "paused":
            os.killpg(node["pid"], signal.SIGCONT)
        else:
            restart(cluster, node["id"])


def run_night(night, options):
    programs = {name: build.BUILD / "examples" / name for name in ("regression", "fault_campaign")}
    programs["traces"] = build.compile_program(Path(__file__).with_name("traces.cc"))
    with tempfile.TemporaryDirectory(prefix="tine-night-") as folder, Cluster(Path(folder)) as cluster:
        cluster.up(options.nodes, "--slots", options.slots)
        cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", ",".join(jobs.USERS))
        for node in cluster.nodes() if options.faults else []:
            restart(cluster, node["id"])
        done = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(len(night) + 1) as pool:
            faults = pool.submit(inject_faults, cluster, done) if options.faults else None
            start = time.monotonic()
            try:
                finished = list(pool.map(lambda job: run_job(cluster, job, programs[job.program], start), night))
            finally:
                done.set()
            if faults:
                faults.result()
    return finished


def check_and_measure(night, finished):
    """Returns the useful work of each program, in core-seconds."""
    useful_s = {}
    longest_first = sorted(zip(night, finished), key=lambda pair: -pair[0].work_s)
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        plain = pool.map(jobs.run_plain, [job for job, _ in longest_first])
        for (job, ours), (answer, seconds) in zip(longest_first, plain):
            if ours.answer != answer:
                sys.exit(f"wrong answer: {job}\n{ours.answer[1]}\nbut the plain build gave\n{answer[1]}")
            useful_s[job.program] = useful_s.get(job.program, 0) + seconds
    return useful_s


def enter_own_network():
    """Starts this script again in a network namespace, so that cutting off a node touches nothing else on the host."""
    if "TINE_NIGHT_INSIDE" not in os.environ:
        os.environ["TINE_NIGHT_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="of the number of jobs; 1 suits 32 cores and 128 GiB")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--faults", action="store_true", help="needs root")
    options = parser.parse_args()
    if options.faults:
        enter_own_network()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    night = jobs.night(options.scale)
    finished = run_night(night, options)
    waits = sorted(job.after_s for job in finished)
    tasks, attempts = (sum(job.result["stats"][figure] for job in finished) for figure in ("tasks", "attempts"))
    print(f"{len(night)} jobs, {sum(not job.answer[0] for job in finished)} with failing tests; {tasks} tasks, {attempts} attempts")
    print(f"waits: median {statistics.median(waits):.1f} s, 99th percentile {waits[len(waits) * 99 // 100]:.1f} s")
    print(f"last job acknowledged after {waits[-1]:.2f} s", flush=True)

    useful_s = check_and_measure(night, finished)
    print("every answer is right; useful core-seconds:", ", ".join(f"{name} {s:.0f}" for name, s in sorted(useful_s.items())))
    print(f"efficiency {sum(useful_s.values()) / (options.nodes * options.slots * waits[-1]):.3f}")


if __name__ == "__main__":
    main()
