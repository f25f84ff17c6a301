"""Clusters of 10, 100, 400 and 1,000 real nodes on this host: what they cost, and whether they answer as one node does.

Each is started, left idle, given the same regression, given the examples and a conflict, and left idle again. Then it
runs the regression once more while a tenth of its nodes, the lead among them, are killed.
"""

import argparse
import json
import os
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import gauges
from harness import examples
from harness.cluster import Cluster
from harness.command import Tine
from harness.processes import wait_until

SIZES = (10, 100, 400, 1000)
TESTS = 5000  # In each of two rounds.
IDLE_S = 8
SETTLE_S = 64  # Until unused connections are closed.
MOST_ETCD_MEMBERS_KILLED = 2  # Of five. Without a quorum, a job only waits.


class Jobs:
    """The jobs, and the answers that one node gives."""

    def __init__(self, tine, tests):
        self._arguments = ("--tests", tests, "--seed", random.getrandbits(32))
        self._answers = {name: self.start(tine, name).wait().answer for name in ("long", *examples.NAMES)}
        assert (self._answers["long"]["status"], self._answers["race"]["status"]) == ("ok", "conflict")

    def start(self, tine, name):
        if name in examples.NAMES:
            return examples.start_example(tine, name)
        return tine.start_run("--seed", 1, examples.EXAMPLES / "regression", "--", *self._arguments)

    def check(self, name, running):
        outcome = running.wait()
        if outcome.answer != self._answers[name] or not outcome.result["acknowledged"]:
            sys.exit(f"{name} was not acknowledged with the answer of one node:\n{outcome}")

    def run(self, cluster, name):
        self.check(name, self.start(cluster, name))


def choose_victims(nodes, lead):
    victims = []
    for node in sorted(nodes, key=lambda node: (node["id"] != lead, random.random())):
        if not node["etcd"] or sum(victim["etcd"] for victim in victims) < MOST_ETCD_MEMBERS_KILLED:
            victims.append(node)
    return victims[: max(1, len(nodes) // 10)]


def run_with_kills(cluster, jobs, kill_after_s):
    nodes = cluster.nodes()
    start = time.monotonic()
    running = jobs.start(cluster, "long")
    victims = choose_victims(nodes, cluster.lead_of(wait_until(running.run_id, "the run is accepted")))
    time.sleep(max(0, start + kill_after_s - time.monotonic()))
    for victim in victims:
        os.killpg(victim["pid"], signal.SIGKILL)
    assert running.process.poll() is None, "the run ended before the kills"
    jobs.check("long", running)
    seconds = time.monotonic() - start
    for name in examples.NAMES:
        jobs.run(cluster, name)
    return {"seconds": seconds, "nodes_killed": len(victims), "of_etcd": sum(victim["etcd"] for victim in victims)}


def upsets(cluster):
    """So far. Killing the lead accounts for one takeover, and killing etcd's leader may cost the others their quorum."""
    logs = cluster.node_logs()
    return {"takeovers": logs.count("leads it after"), "members_out_of_quorum": logs.count("not part of a quorum")}


def measure_cluster(cluster, nodes, jobs):
    """Yields each phase's name and figures."""
    start = time.monotonic()
    cluster.up(nodes, "--slots", 1, "--memory", "128M")
    yield "up", {"seconds": time.monotonic() - start}
    yield "idle", gauges.measure(cluster, lambda: time.sleep(IDLE_S))
    job = gauges.measure(cluster, lambda: jobs.run(cluster, "long"))
    yield "job", job | upsets(cluster)
    yield "examples", gauges.measure(cluster, lambda: [jobs.run(cluster, name) for name in examples.NAMES])
    time.sleep(SETTLE_S)
    yield "idle_again", gauges.measure(cluster, lambda: time.sleep(IDLE_S))
    yield "kills", run_with_kills(cluster, jobs, job["seconds"] / 3) | upsets(cluster)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="1 suits 32 cores and 64 GiB")
    parser.add_argument("--nodes", type=int, nargs="+", help="other sizes of cluster")
    parser.add_argument("--record", type=Path, help="a file to which a line of JSON is added for each cluster")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="tine-growth-") as folder, Tine(Path(folder) / "one") as tine:
        jobs = Jobs(tine, round(TESTS * options.scale))
        for nodes in options.nodes or sorted({max(SIZES[0], round(size * options.scale)) for size in SIZES}):
            row = {"nodes": nodes}
            with Cluster(Path(folder) / str(nodes)) as cluster:
                for phase, figures in measure_cluster(cluster, nodes, jobs):
                    figures = {name: round(value, 3) for name, value in figures.items()}
                    print(f"{nodes} nodes, {phase}:", ", ".join(f"{k} {v:g}" for k, v in figures.items()), flush=True)
                    row |= {f"{phase}.{name}": value for name, value in figures.items()}
            if options.record:
                with options.record.open("a") as record:
                    print(json.dumps(row), file=record)
    print("every answer was that of one node")


if __name__ == "__main__":
    main()
