"""How long repair takes after two nodes lose their disks.

Saves many runs, destroys two nodes, and times repair by the nodes' logs. Then it destroys two more, and fetches every run.
"""

import argparse
import concurrent.futures
import contextlib
import datetime
import os
import random
import re
import subprocess
import tempfile
import time
from pathlib import Path

from harness.build import compile_program
from harness.cluster import Cluster

PROGRAM = r"""
#include <tine/tine.h>
#include <algorithm>
#include <random>
int main(int, char** argv) {
  std::vector<std::uint64_t> words(std::atol(argv[1]) / 8);
  std::ranges::generate(words, std::mt19937_64(tine::io::random()));
  tine::output("noise", std::as_bytes(std::span(words)));
}
"""
QUIET_S = 15  # With no repair for this long, it is over.


def times_of_repairs(cluster, since):
    stamps = re.findall(r"^\[?([-\d]+[ T][:.\d]+).*\brepaired\b", cluster.node_logs(), re.MULTILINE)
    times = (datetime.datetime.fromisoformat(stamp).timestamp() - since for stamp in stamps)
    return sorted(at for at in times if at > 0)


@contextlib.contextmanager
def busy_host(folder, hogs):
    """Each hog spins, and now and then syncs a write to the nodes' disk."""
    hog = "while :; do dd if=/dev/zero of=$0 bs=1M count=1 conv=fsync status=none; for i in {1..20000}; do :; done; done"
    started = [subprocess.Popen(["bash", "-c", hog, folder / f"hog{i}"], start_new_session=True) for i in range(hogs)]
    try:
        yield
    finally:
        for process in started:
            os.killpg(process.pid, 9)
            process.wait()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--runs", type=int, default=4000)
    parser.add_argument("--most-bytes", type=int, default=4 << 20, help="of a run's output; the sizes are log-uniform")
    parser.add_argument("--return-empty", action="store_true", help="the first two nodes come back at once")
    parser.add_argument("--hogs", type=int, default=0, help="busy processes that share the host during repair")
    return parser.parse_args()


def main():
    options = parse_options()
    program = compile_program(PROGRAM)
    sizes = [int(options.most_bytes ** random.uniform(0.4, 1)) for _ in range(options.runs)]
    with tempfile.TemporaryDirectory(prefix="tine-bench-") as folder, Cluster(Path(folder)) as cluster:
        cluster.up(options.nodes, "--slots", 1, "--memory", "512M")

        def save_one(size):
            return cluster.run(program, "--", size).result

        def is_kept(before):
            return (cluster.wait(before["run"]).result or {}).get("output_hash") == before["output_hash"]

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            results = list(pool.map(save_one, sizes))
            # Members of etcd last, so that it keeps its quorum.
            victims = [node["id"] for node in sorted(cluster.nodes(), key=lambda node: node["etcd"])]
            with busy_host(Path(folder), options.hogs):
                list(pool.map(cluster.destroy, victims[:2]))
                lost_at = time.time()
                if options.return_empty:
                    list(pool.map(cluster.restart, victims[:2]))
                while not (times := times_of_repairs(cluster, lost_at)) or time.time() < lost_at + times[-1] + QUIET_S:
                    time.sleep(1)
            for node_id in victims[2:4]:
                cluster.destroy(node_id)
            assert all(pool.map(is_kept, results)), "a run was lost"
    print(f"{options.runs} runs, {sum(sizes) >> 20} MiB: repair from {times[0]:.1f} s to {times[-1]:.1f} s after the loss")


main()
