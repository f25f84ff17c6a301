"""What a small job costs: `tine run` of next to nothing, with and without a cluster, and a short test of a long list.

Each figure is the processor time of all Tine's processes, in milliseconds for one job or test, beside that of the plain build.
"""

import argparse
import json
import os
import resource
import subprocess
import tempfile
from pathlib import Path

from calls import build, has_lists

NOTHING = ["clock", "1"]
SHORT_TEST = ["flushed", "20"]


def children_ms() -> float:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return 1e3 * (used.ru_utime + used.ru_stime)


def groups_ms(groups: list[int]) -> float:
    """Of the processes in those groups, and of those that they have reaped."""
    ticks = 0
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = stat.read_text().rpartition(")")[2].split()
        except OSError:  # It has just ended.
            continue
        ticks += sum(map(int, fields[11:15])) if int(fields[2]) in groups else 0
    return 1e3 * ticks / os.sysconf("SC_CLK_TCK")


def each_ms(command: list[str], count: int) -> float:
    before = children_ms()
    for _ in range(count):
        subprocess.run(command, check=True, stdin=subprocess.DEVNULL, capture_output=True)
    return (children_ms() - before) / count


def on_cluster_ms(tine: str, job: list[str], count: int, folder: Path) -> float:
    cluster = ["--cluster", str(folder)]
    try:
        each_ms([tine, "cluster", "up", *cluster, "--nodes", "3", "--slots", "1", "--memory", "1G"], 1)
        status = json.loads(subprocess.check_output([tine, "cluster", "status", *cluster, "--json"]))
        groups = [node["pid"] for node in status["nodes"]]
        each_ms([tine, "run", *cluster, *job], 3)
        before = groups_ms(groups)
        return each_ms([tine, "run", *cluster, *job], count) + (groups_ms(groups) - before) / count
    finally:
        each_ms([tine, "cluster", "down", *cluster], 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tine", nargs="*", default=[os.environ.get("TINE_BUILD", "build") + "/bin/tine"])
    parser.add_argument("--jobs", type=int, default=100)
    options = parser.parse_args()
    tines, jobs, tests = [str(Path(tine).absolute()) for tine in options.tine], options.jobs, 50 * options.jobs
    os.environ.pop("TINE_CLUSTER", None)
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        Path("tests.toml").write_text(f"args = {SHORT_TEST}\n" + "".join(f"[[test]]\nname = 't-{i}'\n" for i in range(tests)))
        plain = str(build("calls", "clang++-19", Path(scratch, "plain")))
        print(f"plain: nothing {each_ms([plain, *NOTHING], jobs):.1f}, short test {each_ms([plain, *SHORT_TEST], jobs):.2f}")
        for number, tine in enumerate(tines):
            folder = Path(scratch, str(number))
            program = str(build("calls", f"{tine}-c++", folder))
            os.environ["TINE_HOME"] = str(folder / "home")
            job = [program, "--", *NOTHING]
            run_list = [tine, "run", "--slots", "4", "--tests", "tests.toml", program]
            listed = f"{each_ms(run_list, 1) / tests:.2f}" if has_lists(tine) else "-"
            print(f"{tine}: nothing {each_ms([tine, 'run', *job], jobs):.1f}, short test {listed},",
                  f"nothing on three nodes {on_cluster_ms(tine, job, jobs, folder / 'cluster'):.1f}", flush=True)


if __name__ == "__main__":
    main()
