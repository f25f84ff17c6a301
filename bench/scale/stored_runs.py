"""What `ls`, `cluster status`, a restart and the loss of a node cost when many runs are stored.

The runs are seeded directly: 900 a night, which share a program, each with five small files of results.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from harness.build import BUILD
from harness.cluster import Cluster
from harness.processes import descendants

PATIENCE_S = 600


def processor_seconds(cluster: Cluster) -> dict[int, float]:
    """Of each node and each member of etcd, by pid."""
    seconds = {}
    for pid_file in cluster.dir.glob("nodes/*/pid"):
        with contextlib.suppress(OSError, ValueError):
            node = int(pid_file.read_text().split()[0])
            for pid in [node, *descendants(node)]:
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                seconds[pid] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return seconds


def repairs(cluster: Cluster) -> int:
    return sum(int(line.split("repaired ")[1].split()[0]) for line in cluster.node_logs().splitlines() if "] repaired " in line)


@contextlib.contextmanager
def measured(cluster: Cluster, what: str) -> Iterator[None]:
    repaired, before, start = repairs(cluster), processor_seconds(cluster), time.monotonic()
    yield
    wall = time.monotonic() - start
    processor = sum(seconds - before.get(pid, 0) for pid, seconds in processor_seconds(cluster).items())
    print(f"{what:48}{wall:8.2f} s{processor:8.1f} processor s{repairs(cluster) - repaired:8} entries rewritten", flush=True)


def short_runs(cluster: Cluster) -> int | None:
    count: int | None = json.loads(cluster.check("cluster", "status", "--cluster", cluster.dir, "--json"))["runs_short_of_copies"]
    return count


def await_all_copies(cluster: Cluster) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while short_runs(cluster) != 0:
        assert time.monotonic() < give_up, "runs are still short of copies"
        time.sleep(0.5)


def seed(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.up(options.nodes, "--slots", 1, "--memory", "2G")
    subprocess.run([options.seeder, "entries", cluster.dir, str(options.runs)], check=True)
    cluster.down()
    subprocess.run([options.seeder, "vaults", cluster.dir, str(options.runs)], check=True)


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    with measured(cluster, "all nodes start, until no run is short"):
        cluster.up(options.nodes)
        await_all_copies(cluster)
    time.sleep(options.rest)
    with measured(cluster, "30 idle seconds"):
        time.sleep(30)
    with measured(cluster, "ls of one night"):
        assert len(json.loads(cluster.check("ls", "--since", "12h", "--json", timeout_s=PATIENCE_S))) == min(900, options.runs)
    with measured(cluster, "cluster status"):
        assert short_runs(cluster) == 0
    # Members of etcd last, so that it keeps its quorum.
    victims = [node["id"] for node in sorted(cluster.nodes(), key=lambda node: node["etcd"])]
    cluster.kill(victims[0])
    with measured(cluster, "a killed node starts, until no run is short"):
        with measured(cluster, "  of which until it is ready"):
            cluster.restart(victims[0])
        await_all_copies(cluster)
    time.sleep(options.rest)
    cluster.destroy(victims[1])
    print(f"a node that held part of {short_runs(cluster)} runs is destroyed")
    with measured(cluster, "  until no run is short"):
        await_all_copies(cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--runs", type=int, default=33_000)
    parser.add_argument("--rest", type=int, default=15, help="seconds between the steps")
    parser.add_argument("--seeder", type=Path, default=BUILD / "bench/scale/seed_runs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tine-bench-") as folder, Cluster(Path(folder)) as cluster:
        seed(cluster, options)
        measure(cluster, options)


main()
