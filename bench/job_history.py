"""Times `tine history` over a year of nights, alone and on a cluster, and checks what it says.

make bench-history ARGS="--nights 365 --tests 1000"
"""

import argparse
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.build import compile_program
from harness.cluster import Cluster
from harness.command import Tine
from harness.listed import write_list

# One seed in fifty fails, so that no night can be taken from its summary alone.
BENCH = r"""
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  if (std::atol(argv[1]) % 50 == 0) std::printf("%%Error: tb.sv:29: wrong sum for %s\n", argv[1]);
}
"""
SECTIONS = 20


def fill(tine: Any, folder: Path, nights: int, tests: int) -> None:
    program = compile_program(BENCH)
    listed = write_list(folder, {f"test{number}": {"seeds": tests // SECTIONS} for number in range(SECTIONS)}, args=["{seed}"])

    def run(night: int) -> None:
        ran = tine("run", "--name", "core", "--night", night, "--label", f"commit={night:07x}", "--tests", listed, program, timeout_s=600)
        assert ran.code in (0, 1), ran

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(run, range(nights)))


def measure(tine: Any, where: str, nights: int, tests: int) -> None:
    for words, count in (["core"], tests), (["core", "test7"], tests // SECTIONS):
        seconds = []
        for _ in range(5):
            began = time.monotonic()
            text = tine.check("history", "--json", *words)
            seconds.append(time.monotonic() - began)
            [job] = json.loads(text)
            assert [run["passed"] + run["failed"] for run in job["runs"]] == nights * [count]
        print(f"{where}: history {' '.join(words)}: median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--tests", type=int, default=1000)
    parser.add_argument("--nodes", type=int, nargs="+", default=[0, 5], help="0 is without a cluster")
    flags = parser.parse_args()
    tests = flags.tests // SECTIONS * SECTIONS
    for nodes in flags.nodes:
        with tempfile.TemporaryDirectory() as name, (Cluster if nodes else Tine)(Path(name) / "tine") as tine:
            if isinstance(tine, Cluster):
                tine.up(nodes)
            fill(tine, Path(name), flags.nights, tests)
            measure(tine, f"{nodes} nodes" if nodes else "alone", flags.nights, tests)


if __name__ == "__main__":
    main()
