"""What a cluster costs while it is idle, and while a night of long tests holds every slot; and how soon it answers then.

The nodes are real, on this host. Their tests sleep in a tool, so they take slots and no processor. With --simulated, it
also runs the schedulers alone in the simulator, where there can be a thousand.
"""

import argparse
import concurrent.futures
import json
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import gauges
from harness import build
from harness.cluster import Cluster
from harness.listed import write_list
from harness.processes import wait_until
from harness.users import add_user, get_page

NAPS = """
#include <cstdio>
#include <cstdlib>
#include <string>
int main(int, char** argv) {
  std::puts(argv[2]);  // Seeds that all run alike fail.
  return std::system((std::string("sleep ") + argv[1]).c_str()) != 0;
}
"""
USERS = 20
WINDOW_S = 10
POLL_PERIOD_S = 10


def compile_naps(cluster: Any, folder: Path, version: int = 0) -> Path:
    (folder / "naps.cc").write_text(f"{NAPS}volatile int version = {version};")
    cluster.check("c++", "-O2", folder / "naps.cc", "-o", folder / f"naps{version}")
    return folder / f"naps{version}"


def print_costs(name: str, cluster: Any, nodes: int) -> None:
    cost = gauges.measure(cluster, lambda: time.sleep(WINDOW_S))

    def both(key: str, scale: float) -> str:
        return "; ".join(f"{cost[f'{which}_{key}'] * scale:.0f}" for which in ("median", "most"))

    cells = [both("messages", 1 / WINDOW_S), both("mb", 1000 / WINDOW_S), both("connections", 1),
             f"{cost['etcd_requests_per_s']:.0f}", f"{cost['node_cores'] * 1000 / nodes:.0f}"]
    print(f"| {name} | {nodes} | {' | '.join(cells)} |", flush=True)


def print_waits(name: str, seconds: list[float]) -> None:
    seconds.sort()
    median, high = (seconds[int(share * len(seconds))] for share in (0.5, 0.99))
    print(f"{name}: {len(seconds)} times; median {median:.2f} s, 99th percentile {high:.2f} s", flush=True)


def poll(cluster: Any, users: list[Any], runs: list[str], people: int, seconds: float) -> None:
    """A third each use `ls`, `tests` and the page. Each may read every run."""
    waits: dict[str, list[float]] = {"ls": [], "tests": [], "page": []}
    addresses = [node["address"] for node in cluster.nodes()]
    end = time.monotonic() + seconds

    def person(number: int) -> None:
        kind, user = list(waits)[number % 3], users[number % USERS]
        time.sleep(random.uniform(0, POLL_PERIOD_S))
        while (start := time.monotonic()) < end:
            if kind == "page":
                assert get_page(user, addresses[number % len(addresses)], "/api/night/1d")[0] == 200
            else:
                user.check(*(["ls"] if kind == "ls" else ["tests", random.choice(runs)]))
            waits[kind].append(time.monotonic() - start)
            time.sleep(max(0, POLL_PERIOD_S - waits[kind][-1]))

    with concurrent.futures.ThreadPoolExecutor(people) as pool:
        list(pool.map(person, range(people)))
    for kind, some in waits.items():
        print_waits(kind, some)


def run_urgent_jobs(cluster: Any, user: Any, folder: Path, count: int) -> None:
    waits = []
    tests = write_list(folder, {"nap": {"args": ["5", "{seed}"], "seeds": 100}})
    for version in range(1, count + 1):
        program, start = compile_naps(cluster, folder, version), time.monotonic()
        user.check("run", "--priority", 1, "--tests", tests, program)
        waits.append(time.monotonic() - start)
    print_waits("an urgent job of 100 five-second tests", waits)


def measure(cluster: Any, folder: Path, nodes: int, options: argparse.Namespace) -> None:
    cluster.up(nodes, "--slots", options.slots, "--memory", "2G")
    cluster.check("cluster", "tools", "--set", "sleep")
    users = [add_user(cluster, f"u{number}", "team") for number in range(USERS)]
    time.sleep(options.settle)
    print_costs("Idle", cluster, nodes)
    program = compile_naps(cluster, folder)
    tests = write_list(folder, {"nap": {"args": ["9000", "{seed}"], "seeds": 200}})
    jobs = options.jobs or nodes * 9 // 10
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        runs = list(pool.map(lambda job: users[job % USERS].submit("--name", job, "--tests", tests, program), range(jobs)))
    wait_until(lambda: all(run["status"] == "running" for run in json.loads(cluster.check("ls", "--json"))), "all have begun")
    time.sleep(options.settle)
    print_costs("Full", cluster, nodes)
    if options.people:
        poll(cluster, users, runs, options.people, 60)
    if options.urgent:
        run_urgent_jobs(cluster, users[0], folder, options.urgent)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="*", default=[8, 32, 128])
    parser.add_argument("--simulated", type=int, nargs="*", default=[8, 32, 128, 1000])
    parser.add_argument("--slots", type=int, default=2, help="of a real node; a simulated one has 16")
    parser.add_argument("--jobs", type=int, help="by default nine for each ten nodes")
    parser.add_argument("--people", type=int, default=0, help="who then poll, each every ten seconds")
    parser.add_argument("--urgent", type=int, default=0, help="how many urgent jobs are then run")
    parser.add_argument("--settle", type=float, default=70, help="seconds, in which unused connections close")
    options = parser.parse_args()
    print("| | Nodes | Messages a second | kB a second | Connections | etcd's requests a second | A node's ms a second |")
    with tempfile.TemporaryDirectory(prefix="tine-standing-") as folder:
        for nodes in options.nodes:
            with Cluster(Path(folder) / str(nodes)) as cluster:
                measure(cluster, Path(folder), nodes, options)
    for nodes in options.simulated:
        print(f"{nodes} simulated nodes:", flush=True)
        flags = ["--gtest_also_run_disabled_tests", "--gtest_filter=JobQueue.DISABLED_PrintCosts", "--gtest_brief=1"]
        env = os.environ | {"TINE_NODES": str(nodes)}
        subprocess.run([build.BUILD / "src/compute/schedule/schedule_test", *flags], env=env, check=True)


if __name__ == "__main__":
    main()
