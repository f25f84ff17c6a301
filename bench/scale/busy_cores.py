"""The real night's bench on every hardware thread at once, natively and from a list, in turns.

Threads of one core share its caches and predictors. Native processes share their code's pages and have random addresses, while
tests on several nodes have code of their own, at equal addresses. Two more native runs show what each of those costs by itself.
"""

import argparse
import json
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
from pathlib import Path

SOC = Path(__file__).resolve().parents[1] / "night/real"
PLAIN = "clang++-19 -std=gnu++20 -march=x86-64-v3 -ffp-contract=off -static -fno-pic"


def build(compiler: str, folder: Path, extra: str = "") -> str:
    folder.mkdir()
    settings = [f"OUT={folder}", f"CXX={compiler}", "LINK=$(CXX)", f"EXTRA={extra}"]
    subprocess.run(["make", "-s", f"-j{len(os.sched_getaffinity(0))}", "-C", SOC, *settings], check=True, stdout=subprocess.DEVNULL)
    return str(folder / "soc")


def cpu_seconds(commands: list[list[str]]) -> float:
    """Of all their processes. They run at once, each in a folder of its own."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    with tempfile.TemporaryDirectory() as scratch:
        env = os.environ | {"TINE_HOME": f"{scratch}/home", "TINE_CLUSTER": ""}
        running = [subprocess.Popen(command, cwd=tempfile.mkdtemp(dir=scratch), env=env, stdin=subprocess.DEVNULL,
                                    stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) for command in commands]
        for process in running:
            errors = process.communicate()[1]
            if process.returncode != 0:
                raise SystemExit(f"{process.args!r} failed:\n{errors}")
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tine", nargs="*", default=[os.environ.get("TINE_BUILD", "build") + "/bin/tine"])
    parser.add_argument("--at-once", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--cycles", type=int, default=3_000_000, help="of each test; the default is about the night's mean")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    tests = [["+megabytes=55", "+boot=0", f"+seed={test + 1}", f"+cycles={options.cycles}"] for test in range(options.at_once)]
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        plain = build(PLAIN, folder / "plain", "plain_branch.cc")
        ways = {
            "native": [[plain, *test] for test in tests],
            "native, equal addresses": [["setarch", "-R", plain, *test] for test in tests],
            "native, own code": [[shutil.copy(plain, f"{plain}{number}"), *test] for number, test in enumerate(tests)],
        }
        listed = folder / "tests.toml"
        listed.write_text("".join(f'[[test]]\nname = "t{number}"\nargs = {json.dumps(test)}\n' for number, test in enumerate(tests)))
        for number, tine in enumerate(options.tine):
            program = build(f"{os.path.abspath(tine)}-c++", folder / str(number))
            ways[tine] = [[os.path.abspath(tine), "run", "--slots", str(options.at_once), "--tests", str(listed), program]]
        rounds = [{way: cpu_seconds(commands) for way, commands in ways.items()} for _ in range(options.repeats)]
    print(f"{options.at_once} at once; a native test takes", *(f"{one['native'] / options.at_once:.2f}" for one in rounds), "s")
    for way in list(ways)[1:]:
        ratios = [one[way] / one["native"] for one in rounds]
        print(f"{statistics.median(ratios):.3f} ({' '.join(f'{ratio:.3f}' for ratio in ratios)})  {way}")


if __name__ == "__main__":
    main()
