"""60,000 children each write 64 KiB, while one node is paused for good or slow, or one child is much the longest."""

import contextlib
import os
import signal
import threading

import rig


@contextlib.contextmanager
def hindered(cluster, after_s, share_of_time):
    """Yields a function that starts to hinder the last node, which then runs for that share of each 100 ms."""
    group, done = cluster.nodes()[-1]["pid"], threading.Event()

    def hinder():
        done.wait(after_s)
        while not done.is_set():
            os.killpg(group, signal.SIGSTOP)
            done.wait(0.1 * (1 - share_of_time) if share_of_time else None)
            os.killpg(group, signal.SIGCONT)
            done.wait(0.1 * share_of_time)

    thread = threading.Thread(target=hinder)
    try:
        yield thread.start
    finally:
        done.set()
        thread.join()


def main():
    cases = ("paused-early", "paused-midway", "slow", "longest")
    options = rig.parse_arguments(__doc__, nodes=32, cases=cases)
    count, turns = max(64, round(60000 * options.scale)), 2_500_000
    arguments = ("straggler", "--children", count, "--turns", turns)

    def measure(title, *more, hindrance=None):
        with rig.local_cluster(options.nodes, options.slots) as cluster:
            with hindered(cluster, *hindrance) if hindrance else contextlib.nullcontext() as start:
                report = rig.run(cluster, *arguments, *more, on_start=start)
        rig.show(title, report)
        return report.phases["write"].seconds

    calm_s = measure("no faults")
    hindrances = {"paused-early": (0.5, 0), "paused-midway": (calm_s / 2, 0), "slow": (0, 0.1)}
    for case in options.cases:
        if case == "longest":
            measure("child 17 is the longest", "--turns-of-17", 3 * count * turns // (options.nodes * options.slots))
        else:
            print(f"  {measure(case, hindrance=hindrances[case]) / calm_s:.3f} times as long as with no faults")


if __name__ == "__main__":
    main()
