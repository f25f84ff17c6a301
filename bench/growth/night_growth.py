"""The real night on 16, 100 and 400 nodes of this host: what do the busiest node and etcd have to do as the cluster grows?

The night grows with the cluster, by 38 tests and 1.5 lists for each node. Its tests are shrunk in length and memory, so that one
host can hold it. So the counts mean something, and the seconds little. Some jobs are also run on one node, to compare hashes.
"""

import argparse
import resource
import sys
import tempfile
from pathlib import Path

import gauges
import jobs
import real_jobs
import real_tine
from harness.cluster import Cluster, ClusterClient
from harness.command import Tine

HASHES = "output_hash", "steps_hash"


def shrunk_night(scale: float, cores: int, folder: Path) -> list[real_tine.Submission]:
    _, night = real_jobs.nights(1, scale, cores / 32)
    for test_list in night.lists:
        test_list.megabytes = 1
    return [(name, user, ["--seed", "1", *job]) for name, user, job in real_tine.submissions_of(night, False, folder)]


def compare_with_one_node(submission: real_tine.Submission, job: real_tine.Finished, folder: Path) -> None:
    name, _, arguments = submission
    with Tine(folder) as tine:
        alone = tine.run(*arguments).result
    if [alone[field] for field in HASHES] != [job.result[field] for field in HASHES]:
        sys.exit(f"{name} gave {job.result}, but on one node {alone}")


def measure(cluster: ClusterClient, options: argparse.Namespace) -> None:
    nodes = len(cluster.nodes())
    submissions = shrunk_night(options.scale, options.cores or nodes, cluster.folder)
    finished: list[real_tine.Finished] = []
    figures: dict[str, float] = gauges.measure(cluster, lambda: finished.extend(real_tine.run_jobs(cluster, submissions)))
    peaks = sorted(node["peak_memory_bytes"] / gauges.MB for node in cluster.nodes())
    figures |= {"most_peak_mb": peaks[-1], "median_peak_mb": peaks[nodes // 2], "jobs": len(finished)}
    figures |= {count: sum(job.result["stats"][count] for job in finished) for count in ("tasks", "attempts", "task_cpu_seconds")}
    print(f"{nodes} nodes:", ", ".join(f"{name} {round(value, 2):g}" for name, value in figures.items() if value), flush=True)
    compared = list(zip(submissions, finished))[::-1][: options.compare]
    for submission, job in compared:
        compare_with_one_node(submission, job, cluster.folder / "one")
    print(f"all {len(finished)} jobs passed, and the last {len(compared)} have the hashes that one node gives", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=(16, 100, 400))
    parser.add_argument("--scale", type=float, default=0.004, help="of every test's length")
    parser.add_argument("--cores", type=int, help="give every cluster the night that suits this many")
    parser.add_argument("--compare", type=int, default=25, metavar="JOBS", help="how many to run on one node too")
    parser.add_argument("--cluster", type=Path, help="use this running one, of one slot a node and the users user0 to user19")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if options.cluster:
        with tempfile.TemporaryDirectory(prefix="tine-growth-") as folder, ClusterClient(folder, options.cluster) as client:
            return measure(client, options)
    for nodes in options.nodes:
        with tempfile.TemporaryDirectory(prefix="tine-growth-") as folder, Cluster(folder) as cluster:
            cluster.up(nodes, "--slots", 1, "--memory", "1G")
            cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", ",".join(jobs.USERS))
            measure(cluster, options)


if __name__ == "__main__":
    main()
