"""One of ten racks is destroyed during a night of lists. Every run, earlier or under way, must give what it gives on one host."""

import argparse
import collections
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import rig
from harness import build
from harness.cluster import Cluster, ClusterClient
from harness.command import Tine
from harness.listed import write_list
from harness.processes import is_running, wait_until

RACKS = 10
LISTS = 10  # That are acknowledged before the loss. As many more are then submitted.
TESTS = 3000  # In each, with two files of 8 KiB.


def job_words(cluster: Cluster, number: int, tests: int) -> list[object]:
    """No two lists write the same bytes, and no test is the last one of many_logs.cc, which writes the time."""
    listed = write_list(cluster.new_folder(), {f"test{i}": [str(number * tests + i)] for i in range(tests)})
    return ["--seed", 1, "--tests", listed, build.compile_program(rig.HERE / "many_logs.cc"), "--", 2**32, 2, 8192]


def open_runs(cluster: Cluster) -> list[str]:
    return [run["run"] for run in json.loads(cluster.check("ls", "--json")) if run["status"] in ("queued", "running")]


def destroy_a_leads_rack(cluster: Cluster) -> None:
    nodes = {node["id"]: node for node in cluster.nodes()}

    def partly_saved() -> list[str]:
        logs = cluster.node_logs()
        return [run for run in open_runs(cluster) if f"run {run}: its progress is saved" in logs]

    led = collections.Counter(nodes[cluster.lead_of(run)]["rack"] for run in wait_until(partly_saved, "a list is partly saved"))
    rack, led_count = led.most_common(1)[0]
    lost = [node for node in nodes.values() if node["rack"] == rack]
    for node in lost:
        os.killpg(node["pid"], signal.SIGKILL)
    wait_until(lambda: not any(is_running(node["pid"]) for node in lost), "they have ended")
    lost_bytes = sum(file.stat().st_size for node in lost for file in os.scandir(f"{node['data_dir']}/vault/packs"))
    for node in lost:
        shutil.rmtree(node["data_dir"])
    members = sum(bool(node["etcd"]) for node in lost)
    print(f"  destroyed {len(lost)} nodes, with {lost_bytes / rig.MB:.0f} MB and {members} of etcd's members")
    under_way = open_runs(cluster)
    print(f"  {len(under_way)} lists are under way; that rack led {led_count} of the {led.total()} that were partly saved", flush=True)
    assert under_way, "the lists ended too soon; raise --scale"


def check_answer(cluster: Cluster, run: str, words: list[object]) -> None:
    folders = cluster.new_folder(), cluster.new_folder()
    with ClusterClient(folders[0], cluster.dir) as client, Tine(folders[1]) as alone:
        got, wanted = client.wait(run), alone.run("--slots", 4, *words)
        assert got.result["status"] == "ok" and got.result["acknowledged"], got.result
        assert got.answer == wanted.answer, f"run {run} differs"
    for folder in folders:
        shutil.rmtree(folder)


def main() -> None:
    options: argparse.Namespace = rig.parse_arguments(__doc__, nodes=40)
    tests = round(TESTS * options.scale)
    racks = ",".join(f"r{node % RACKS}" for node in range(options.nodes))
    print(f"{2 * LISTS} lists of {tests} tests, on {options.nodes} nodes in {RACKS} racks", flush=True)
    with rig.local_cluster(options.nodes, options.slots, "--memory", "512M", "--racks", racks) as cluster:
        jobs = [job_words(cluster, number, tests) for number in range(2 * LISTS)]
        runs = [cluster.submit(*words) for words in jobs[:LISTS]]
        for run in runs:
            cluster.check("wait", run)
        with ThreadPoolExecutor(LISTS) as pool:
            runs += pool.map(lambda words: cluster.submit(*words), jobs[LISTS:])
        destroy_a_leads_rack(cluster)
        start = time.monotonic()
        for run in runs:
            cluster.check("wait", run)
        print(f"  all were acknowledged {time.monotonic() - start:.0f} s later")
        wait_until(lambda: json.loads(cluster.check("cluster", "status", "--json"))["runs_short_of_copies"] == 0, "all are repaired")
        print(f"  none was short of copies after {time.monotonic() - start:.0f} s", flush=True)
        for run, words in zip(runs, jobs):
            check_answer(cluster, run, words)
        print(f"  all {len(runs)} have the hashes and the files that they have on one host")


if __name__ == "__main__":
    main()
