"""What a node that half works costs, beside one that is dead.

For each fault, on a fresh cluster: saves some runs; breaks one node for good, a member of etcd that holds the program;
times small jobs from that very moment; then destroys two more nodes, and times how long it is until every run has three
copies without them. The aim is at most twice the figures of `dead`.
"""

import argparse
import collections
import concurrent.futures
import datetime
import itertools
import json
import math
import os
import random
import re
import select
import statistics
import sys
import tempfile
import time
from pathlib import Path

from harness.build import compile_program
from harness.half_working import HalfWorkingCluster, can_cut

PROGRAM = r"""
#include <tine/tine.h>
#include <algorithm>
#include <random>
int main(int, char** argv) {
  std::vector<std::uint64_t> words(std::atol(argv[1]) / 8);
  const std::uint64_t seed = tine::io::random();
  tine::parallel_for(4, [&](std::size_t i) {
    std::ranges::generate(std::span(words).subspan(i * (words.size() / 4), words.size() / 4), std::mt19937_64(seed + i));
  });
  tine::output("noise", std::as_bytes(std::span(words)));
}
"""
SMALL_BYTES = 4096
RESOURCES = "--slots", 1, "--memory", "512M"
QUIET_S = 4  # With no repair for this long, it may be over.
ONSET_S = 10  # The percentile is also given without the jobs that began this soon after the fault.
Job = collections.namedtuple("Job", "began_s took_s result")
FAULTS = {
    "dead": lambda cluster, node_id, _: cluster.kill(node_id),
    "hung": lambda cluster, node_id, _: cluster.hang_disk(node_id),
    "slow": lambda cluster, node_id, options: cluster.set_disk(node_id, options.slow_ms, options.slow_ms // 10),
    "deaf": lambda cluster, node_id, _: cluster.close_port(node_id),
    "mute": lambda cluster, node_id, options: cluster.cut([node_id], [f"n{i}" for i in range(options.nodes)]),
}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--seconds", type=float, default=60, help="of small jobs")
    parser.add_argument("--clients", type=int, default=4, help="each runs one small job after another")
    parser.add_argument("--runs", type=int, default=300, help="that are saved beforehand")
    parser.add_argument("--most-bytes", type=int, default=4 << 20, help="of such a run's output; sizes are log-uniform")
    parser.add_argument("--slow-ms", type=int, default=300, help="of each sync; a read or write takes a tenth of it")
    parser.add_argument("--limit", type=float, default=120, help="seconds after which a job or repair counts as stuck")
    return parser.parse_args()


def p99(times):
    return times[math.ceil(0.99 * len(times)) - 1] if times else float("inf")


def time_small_jobs(cluster, program, options):
    """A job that fails takes for ever."""
    start = time.monotonic()

    def client(_):
        jobs = []
        while (began := time.monotonic()) < start + options.seconds:
            running = cluster.start_run(program, "--", SMALL_BYTES)
            # Popen.wait with a limit polls, which would blur the times.
            with open(os.pidfd_open(running.pid)) as ended:
                select.select([ended], [], [], options.limit)
            took = time.monotonic() - began
            running.kill()
            outcome = running.wait()
            jobs.append(Job(began - start, took if outcome.code == 0 else float("inf"), outcome.result))
        return jobs

    with concurrent.futures.ThreadPoolExecutor(options.clients) as pool:
        return [job for jobs in pool.map(client, range(options.clients)) for job in jobs]


def last_repair(cluster):
    """Its Unix time, by the nodes' logs."""
    stamps = re.findall(r"^\[([-\d]+ [:.\d]+).*\brepaired [1-9]", cluster.node_logs(), re.MULTILINE)
    return max((datetime.datetime.fromisoformat(stamp).timestamp() for stamp in stamps), default=0)


def time_repair(cluster, runs, lost, limit):
    """The logs say when it ended. That it has is checked by fetching every run that the lost nodes may have held."""

    def is_short(run):
        result = cluster.wait(run).result
        return not result or len(set(result["replicas"]) - set(lost)) < 3

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(cluster.destroy, lost))
        lost_at = time.time()
        while runs:
            if time.time() > lost_at + limit:
                return float("inf")
            time.sleep(1)
            if lost_at < last_repair(cluster) < time.time() - QUIET_S:
                runs = list(itertools.compress(runs, pool.map(is_short, runs)))
    return last_repair(cluster) - lost_at


def choose_nodes(folder, program, options):
    """The node to break, and the two to lose later. Placement is the same in every cluster of this size."""
    with HalfWorkingCluster(folder) as cluster:
        cluster.up(options.nodes, *RESOURCES).run(program, "--", SMALL_BYTES)
        members = [node["id"] for node in cluster.nodes() if node["etcd"]]
        bad = max(cluster.holders_of(program), key=members.__contains__)
        return bad, [node["id"] for node in cluster.nodes() if node["id"] != bad][-2:]


def measure(folder, fault, program, bad, lost, options):
    sizes = random.Random(1)
    with HalfWorkingCluster(folder, own_network=True) as cluster:
        cluster.up(options.nodes, *RESOURCES, bad_disks=[bad])
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            saving = [int(options.most_bytes ** sizes.uniform(0.4, 1)) for _ in range(options.runs)]
            results = list(pool.map(lambda size: cluster.run(program, "--", size).result, saving))
        FAULTS[fault](cluster, bad, options)
        jobs = time_small_jobs(cluster, program, options)
        times = sorted(job.took_s for job in jobs)
        later = sorted(job.took_s for job in jobs if job.began_s > ONSET_S)
        results += [job.result for job in jobs if job.result]
        runs = [result["run"] for result in results if {bad, *lost} & set(result["replicas"])]
        return {
            "jobs": len(times),
            "median_s": statistics.median(times),
            "p99_s": p99(times),
            "p99_after_onset_s": p99(later),
            "slowest_s": times[-1],
            "repair_s": time_repair(cluster, runs, lost, options.limit),
            "load": os.getloadavg()[0],
        }


def main():
    options = parse_options()
    if not can_cut():
        sys.exit("this needs root, and nftables")
    program = compile_program(PROGRAM)
    figures = {}
    with tempfile.TemporaryDirectory(prefix="tine-bench-") as folder:
        bad, lost = choose_nodes(Path(folder, "scout"), program, options)
        for fault in options.faults:
            figures[fault] = own = measure(Path(folder, fault), fault, program, bad, lost, options)
            if "dead" in figures:
                own |= {f"{name}_over_dead": own[f"{name}_s"] / figures["dead"][f"{name}_s"] for name in ("p99", "repair")}
            print(json.dumps({"fault": fault} | {name: round(value, 3) for name, value in own.items()}), flush=True)


main()
