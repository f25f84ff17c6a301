"""With a long test in every slot: how soon another job starts, how long a drain takes, and what a restart loses."""

import re
import statistics
import time
from collections.abc import Callable
from typing import Any

import rig
from harness import build
from harness.cluster import Cluster
from harness.processes import wait_until

REPEATS = 5
# Its one child is said to be long, and prints when it began.
NEWCOMER = """
#include <tine/tine.h>
#include <cstdio>
int main() {
  tine::parallel_for(1, [](size_t) { printf("%ld\\n", tine::io::now().time_since_epoch().count()); },
                     {.cost = [](size_t) { return 3600.0; }});
}"""


def seconds_of(action: Callable[[], Any]) -> float:
    start = time.monotonic()
    action()
    return time.monotonic() - start


def show_starts(cluster: Cluster) -> None:
    program = build.compile_program(NEWCOMER)
    earlier = ""
    for who, flags in (("a higher priority", ["--priority", "1"]), ("another user", ["--cluster", str(cluster.dir / "users/bob")])):
        waits = []
        for _ in range(REPEATS):
            time.sleep(1)
            start = time.time()
            run = cluster.submit(*flags, program)
            waits.append(int(cluster.check("wait", run)) / 1e9 - start)
            earlier = earlier or run
        print(f"  from `submit` to a task of {who}: median {statistics.median(waits):.2f} s, most {max(waits):.2f} s")
    waits = [seconds_of(lambda: cluster.check("replay", earlier)) for _ in range(REPEATS)]
    print(f"  a whole replay: median {statistics.median(waits):.2f} s, most {max(waits):.2f} s")


def work_by_task(logs: str, event: str) -> dict[str, float]:
    return {task: float(work) for task, work in re.findall(rf"task (0\.\d+) {event}.* after (\S+) s of work", logs)}


def show_restart(cluster: Cluster, tests: int) -> None:
    took = seconds_of(lambda: cluster.check("cluster", "down"))
    before = set(cluster.node_logs().splitlines())
    saved = work_by_task("\n".join(sorted(before)), "is saved")
    cluster.check("cluster", "up")

    def resumed() -> dict[str, float]:
        return work_by_task("\n".join(sorted(set(cluster.node_logs().splitlines()) - before, reverse=True)), "goes on from")

    wait_until(lambda: len(resumed()) == tests, "every test goes on")
    lost = sum(work - resumed()[task] for task, work in saved.items())
    print(f"  `down` took {took:.2f} s, and saved {len(saved)} of {tests} tests; `up` lost {lost:.1f} s of their {sum(saved.values()):.0f}")


def show_drain(cluster: Cluster, run: str) -> None:
    node = max({node["id"] for node in cluster.nodes()} - {cluster.lead_of(run)})
    start = time.monotonic()
    command = cluster.start("cluster", "drain", "--node", node)
    wait_until(lambda: cluster.metric(node, "tine_busy_slots") == 0, "its tests have left")
    left = time.monotonic() - start
    assert command.wait().code == 0
    print(f"  a drained node's tests had left after {left:.2f} s, and `drain` took {time.monotonic() - start:.2f} s")


def main() -> None:
    options = rig.parse_arguments(__doc__, nodes=8, cases=["512", "65536"])  # A case is a test's state, in KiB.
    tests = options.nodes * options.slots
    for state_kib in options.cases:
        print(f"{state_kib} KiB in each test")
        with rig.local_cluster(options.nodes, options.slots) as cluster:
            cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", "bob")
            flags = ["--tests", tests, "--boot", 0, "--shortest", 3600, "--longest", 3600, "--state-kib", state_kib]
            run = cluster.submit(build.compile_program(rig.HERE / "lost_nodes.cc"), "--", *flags)
            time.sleep(10)
            show_starts(cluster)
            show_restart(cluster, tests)
            time.sleep(3)
            show_drain(cluster, run)


main()
