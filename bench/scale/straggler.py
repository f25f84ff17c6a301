"""60,000 children each write 64 KiB, which is then read back, while one node is paused for good or slow.

Each ratio is of both rounds together, to the same job with no faults. The cases:
  child-17  the node that is running child 17 is paused before that child ends
  hot       midway, the worker that has sent most, and so passes on most hot blocks, is paused
  shard     as the reading begins, a worker is paused that holds its whole share of the data, and parts of most merges
  slow      a worker runs for only 10 ms of each 100
  lead      midway, the lead is paused
  longest   no faults, but child 17 outlasts all the others
"""

import contextlib
import os
import random
import signal
import subprocess
import threading

import rig
from harness import build
from harness.cluster import latest_lead
from harness.processes import descendants

CASES = ("child-17", "hot", "shard", "slow", "lead", "longest")
TURNS = 2_200_000
LONGEST_OVER_LEAST, MEAN_OVER_LEAST = 32, 1.48  # Of HeavyTailed, in noise.h.


class Saboteur:
    """Hinders one node of a cluster that runs one job, until the `with` block ends."""

    def __init__(self, cluster):
        self.cluster, self.nodes, self.victim = cluster, cluster.nodes(), None
        self.done, self.threads = threading.Event(), []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.done.set()
        for thread in self.threads:
            thread.join()
        if self.victim:
            os.killpg(self.victim["pid"], signal.SIGCONT)

    def begin(self, action, *arguments):
        self.threads.append(threading.Thread(target=action, args=arguments))
        self.threads[-1].start()

    def lead(self):
        while not (lead := latest_lead(self.cluster.node_logs(), r"\w+")) and not self.done.wait(0.005):
            pass
        return next(node for node in self.nodes if node["id"] == lead)

    def workers(self):
        lead = self.lead()
        return [node for node in self.cluster.nodes() if node["id"] != lead["id"]]

    def pause(self, node):
        self.victim = node
        os.killpg(node["pid"], signal.SIGSTOP)

    def pause_after(self, seconds, choose):
        if not self.done.wait(seconds):
            self.pause(choose())

    def busiest_worker(self):
        return max(self.workers(), key=lambda node: node["bytes_sent"])

    def slow_a_worker(self):
        lead = self.lead()
        worker = random.choice([node for node in self.nodes if node != lead])
        while not self.done.is_set():
            self.pause(worker)
            self.done.wait(0.09)
            os.killpg(worker["pid"], signal.SIGCONT)
            self.done.wait(0.01)

    def pause_child_17(self, flag_address):
        def is_running_it(node):
            return any(byte_at(pid, flag_address) == b"\1" for pid in descendants(node["pid"]))

        while not self.done.wait(0.01):
            for node in filter(is_running_it, self.nodes):
                self.pause(node)
                if not is_running_it(node):
                    os.killpg(node["pid"], signal.SIGCONT)
                    self.victim = None
                return


def byte_at(pid, address):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        return os.pread(memory.fileno(), 1, address)


def address_of(symbol):
    listing = subprocess.check_output(["nm", build.compile_program(rig.HERE / "straggler.cc")], text=True)
    return next(int(line.split()[0], 16) for line in listing.splitlines() if line.endswith(f" {symbol}"))


def measure(case, options, calm_write_s=None):
    children = max(64, round(60000 * options.scale))
    slots = options.nodes * options.slots
    # Long enough to be caught in the act; or else longer than its siblings' whole round.
    round_over_least = MEAN_OVER_LEAST * children / (slots - 1)
    turns_of_17 = TURNS * (round(1.5 * round_over_least) if case == "longest" else 2 * LONGEST_OVER_LEAST)
    flag_address = address_of("child_17_is_running")
    with rig.local_cluster(options.nodes, options.slots) as cluster, Saboteur(cluster) as saboteur:

        def on_start():
            if case == "child-17":
                saboteur.begin(saboteur.pause_child_17, flag_address)
            elif case == "slow":
                saboteur.begin(saboteur.slow_a_worker)
            elif case in ("hot", "lead"):
                choose = saboteur.busiest_worker if case == "hot" else saboteur.lead
                saboteur.begin(saboteur.pause_after, calm_write_s / 2, choose)

        def after_phase(name):
            if case == "shard" and name == "write":
                saboteur.pause(random.choice(saboteur.workers()))

        arguments = ("--children", children, "--turns", TURNS, "--turns-of-17", turns_of_17)
        report = rig.run(cluster, "straggler", *arguments, on_start=on_start, after_phase=after_phase)
        if case not in ("calm", "longest") and not saboteur.victim:
            raise SystemExit(f"{case}: no node was hindered in time")
        return report, " (the lead was the victim)" if "in epoch 2" in cluster.node_logs() else ""


def summary(case, report, calm):
    write_s, read_s = (report.phases[name].seconds for name in ("write", "read"))
    stats = report.result["stats"]
    extra = stats["attempts"] - stats["tasks"]
    text = f"{case}: write {write_s:.2f} s, read {read_s:.2f} s, {extra} extra attempts; "
    if case == "longest" and report.figures["outlasted_last_child_s"] < 0:
        return text + "no figure, since child 17 was not the longest"
    if case == "longest":
        return text + f"the join returned {1000 * report.figures['since_child_17_s']:.0f} ms after child 17 ended"
    if case == "calm":
        return text + f"they wasted at most {extra * LONGEST_OVER_LEAST / MEAN_OVER_LEAST / stats['tasks']:.2%} of the CPU"
    return text + f"ratio {(write_s + read_s) / sum(phase.seconds for phase in calm.phases.values()):.3f}"


def main():
    options = rig.parse_arguments(__doc__, nodes=32, cases=CASES)
    calm = None
    for case in ("calm", *options.cases):
        report, remark = measure(case, options, calm and calm.phases["write"].seconds)
        calm = calm or report
        rig.show(case, report)
        print(f"  => {summary(case, report, calm)}{remark}", flush=True)


if __name__ == "__main__":
    main()
