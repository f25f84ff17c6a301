"""Tine against Dask and Open MPI, on the same native task code: a regression, a merge storm, and empty tasks.

Then each runs the regression twice more, while a worker is killed and while its master is.
"""

import argparse
import json
import os
import random
import sys
import tempfile
import threading
from pathlib import Path

import systems
from with_dask import native

SYSTEMS = {"Tine": systems.Tine, "Dask": systems.Dask, "MPI": systems.Mpi}
ROUNDS = 2
SHORTEST_TEST = 200  # Programs: about 20 ms. The longest test is 50 times that.
# For each core:
TESTS = 48  # In each round.
WRITERS = 32
EMPTY_TASKS = {"Tine": 5000, "Dask": 125, "MPI": 5000}  # Dask's rate does not rise with more.
KILL_AT = 0.4  # Of the time that the job takes undisturbed.


class Contest:
    """The jobs of one run, and their right answers."""

    def __init__(self, size):
        self._size = size
        self._seed = random.getrandbits(60)
        self._regression = (self._seed, round(TESTS * size), ROUNDS, SHORTEST_TEST)
        self._regression_answer = None  # The first system's, which all others must give.

    def measure(self, name, system):
        system.run("regression", (self._seed + 1, round(4 * self._size), 1, 10), lambda: None)  # Warms up.
        regression_s = self._run_regression(system, lambda: None)
        writers, tasks = round(WRITERS * self._size), round(EMPTY_TASKS[name] * self._size)
        words = sum(native("NoiseWord", self._seed, i) for i in range(tasks)) % 2**64
        return {
            "regression_s": regression_s,
            "empty_per_s": tasks / self._run(system, "empty", tasks, words),
            "storm_s": self._run(system, "storm", writers, writers * native("ShareBytes")),
            "worker_killed_s": self._run_with_kill(system, regression_s * KILL_AT, master=False),
            "master_killed_s": self._run_with_kill(system, regression_s * KILL_AT, master=True),
        }

    def _run(self, system, workload, count, expected):
        seconds, answer = system.run(workload, (self._seed, count), lambda: None)
        if answer != [expected]:
            sys.exit(f"{workload}: {answer} should be {expected}")
        return seconds

    def _run_regression(self, system, on_start):
        seconds, answer = system.run("regression", self._regression, on_start)
        self._regression_answer = self._regression_answer or answer
        if answer != self._regression_answer:
            sys.exit("the regression's cycles or coverage differ")
        return seconds

    def _run_with_kill(self, system, after_s, master):
        """None if the job is lost."""
        killed = threading.Event()
        killer = threading.Timer(after_s, lambda: (system.kill(master), killed.set()))
        try:
            return self._run_regression(system, killer.start)
        except systems.JobLost:
            return None
        finally:
            killer.cancel()
            assert killed.is_set(), "the job ended before the kill"


def summarise(results):
    print(f"{'':16}" + "".join(f"{name:>11}" for name in results))
    for figure in results["Tine"]:
        values = [row[figure] for row in results.values()]
        cells = ["job lost" if v is None else f"{v:,.0f}" if figure == "empty_per_s" else f"{v:.2f}" for v in values]
        print(f"{figure:16}" + "".join(f"{cell:>11}" for cell in cells))
    tine, dask, mpi = results.values()
    print(
        f"Tine's speed over Dask's: regression {dask['regression_s'] / tine['regression_s']:.2f}, "
        f"storm {dask['storm_s'] / tine['storm_s']:.2f} (targets 1), "
        f"empty {tine['empty_per_s'] / dask['empty_per_s']:.1f} (target 10)\n"
        f"Tine's time over MPI's: regression {tine['regression_s'] / mpi['regression_s']:.3f} (target 1.10)\n"
        "every answer was right"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="of the work for each core; 1 needs 0.5 GB a core")
    parser.add_argument("--slots", type=int, default=2, help="for each node; the nodes share out this host's cores")
    parser.add_argument("--record", type=Path, help="a file to which a line of JSON is added for each system")
    options = parser.parse_args()

    nodes = max(5, len(os.sched_getaffinity(0)) // options.slots)  # Three must outlive the kills, to acknowledge.
    contest, results = Contest(nodes * options.slots * options.scale), {}
    for name, start in SYSTEMS.items():
        with tempfile.TemporaryDirectory(prefix="tine-peers-") as folder:
            with start(Path(folder) / name, nodes, options.slots) as system:
                figures = contest.measure(name, system)
        results[name] = {figure: value and round(value, 3) for figure, value in figures.items()}
        line = json.dumps({"system": name} | results[name])
        print(line, flush=True)
        if options.record:
            with options.record.open("a") as record:
                print(line, file=record)
    print(f"{nodes} nodes of {options.slots} slots, scale {options.scale:g}")
    summarise(results)


if __name__ == "__main__":
    main()
