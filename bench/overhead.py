"""What Tine costs on one core, against the same code built by plain clang on Unix fork(). Run `make bench-overhead`.

A run's cost is the CPU time, user and system, of every process that it starts. The builds take turns on one processor.
On a shared machine that processor's speed can change by half from one run to the next, so the regressions also run
both at once, time-sliced on it. Then the same noise meets both, but Tine pays for its timers for twice as long.
It exits with 1 if any answers differ. A missed target is only reported, since it may be the machine's doing.
"""

import argparse
import concurrent.futures
import ctypes
import dataclasses
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

BENCH = Path(__file__).resolve().parent
PR_SET_CHILD_SUBREAPER = 36

TARGET_RATIO = 1.05
TARGET_MEDIAN_TEST_S = 0.050
# The first is the one with the target. The second shows the cost of a task, by making tests short.
REGRESSIONS = {"long tests": "--tests 100 --length 240", "short tests": "--tests 500 --length 12"}
KERNELS = ["sweep-16KiB", "sweep-16MiB", "histogram", "sort", "tree", "collatz"]


@dataclasses.dataclass
class Run:
    cpu_s: float
    answer: tuple  # The text and the files.
    children_cpu_s: list[float]  # Only a plain build reports these.


def cpu_of_descendants(command, folder, env):
    """Runs a command and waits for all that it starts, orphans too. Returns their CPU seconds, and its stdout."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    before = os.times()
    done = subprocess.run(command, cwd=folder, env=os.environ | env, capture_output=True, stdin=subprocess.DEVNULL)
    if done.returncode != 0:
        sys.exit(f"{shlex.join(map(str, command))} failed:\n{done.stderr.decode()}")
    try:
        while True:
            os.wait()
    except ChildProcessError:
        after = os.times()
    return after.children_user + after.children_system - before.children_user - before.children_system, done.stdout


def run(command):
    with tempfile.TemporaryDirectory() as scratch:
        out, times = Path(scratch, "out"), Path(scratch, "times")
        out.mkdir()
        times.touch()
        env = {"TINE_HOME": f"{scratch}/home", "TINE_CLUSTER": "", "TINE_PLAIN_TIMES": str(times)}
        cpu_s, text = cpu_of_descendants(command, out, env)
        files = {file.name: file.read_bytes() for file in out.iterdir() if file.name != ".tine-out"}
        return Run(cpu_s, (text, files), [float(line.split()[1]) for line in times.read_text().splitlines()])


def compare(commands, repeats, at_once=False):
    """Runs all the commands, `repeats` times over. Returns each one's runs."""
    with concurrent.futures.ProcessPoolExecutor(len(commands) if at_once else 1) as pool:
        rounds = [list(pool.map(run, commands)) for _ in range(repeats)]
    if any(one.answer != rounds[0][0].answer for runs in rounds for one in runs):
        sys.exit(f"the answers differ: {commands}")
    return list(zip(*rounds))


def ratios(plain_runs, runs):
    return [one.cpu_s / plain.cpu_s for one, plain in zip(runs, plain_runs)]


def summary(numbers):
    return f"{statistics.median(numbers):.3f} ({min(numbers):.3f} to {max(numbers):.3f})"


def under_tine(build, program, *arguments):
    return [build / "bin/tine", "run", "--slots", "1", "--out", ".", program, "--", *arguments]


def measure_regressions(build, repeats):
    print("| Regression | Median test, ms | Plain, CPU s | Ratio, in turn | Ratio, at once |\n|---|---|---|---|---|")
    results = []
    for name, flags in REGRESSIONS.items():
        arguments = [*flags.split(), "--seed", "1"]
        commands = [[build / "plain/regression", *arguments]]
        commands.append(under_tine(build, build / "examples/regression", *arguments))
        plain, tine = compare(commands, repeats)
        median_test_s = statistics.median(seconds for one in plain for seconds in one.children_cpu_s)
        sliced = ratios(*compare(commands, repeats, at_once=True))
        columns = [summary([one.cpu_s for one in plain]), summary(ratios(plain, tine)), summary(sliced)]
        print(f"| {name} | {median_test_s * 1000:.1f} | {' | '.join(columns)} |", flush=True)
        is_short_enough = median_test_s <= TARGET_MEDIAN_TEST_S
        met = [is_short_enough and statistics.median(way) <= TARGET_RATIO for way in (ratios(plain, tine), sliced)]
        results.append(["met" if it else "MISSED" for it in met])
    in_turn, at_once = results[0]
    print(f"\nAt most {TARGET_RATIO} times, median test within {TARGET_MEDIAN_TEST_S} s:", end=" ")
    print(f"{in_turn} in turn, {at_once} at once\n")


def measure_kernels(build, plain_cxx, repeats):
    compilers = {
        "plain": [*shlex.split(plain_cxx), f"-I{BENCH}/plain"],
        "ticks": [build / "bin/tine-c++", "-fno-tine-marks"],
        "marks": [build / "bin/tine-c++"],
    }
    programs = [build / f"plain/stores-{name}" for name in compilers]
    for compiler, program in zip(compilers.values(), programs):
        subprocess.run([*compiler, "-O2", BENCH / "stores.cc", "-o", program], check=True)
    print("| Kernel | Plain, CPU s | Ratio with ticks | Ratio with ticks and marks |\n|---|---|---|---|")
    for kernel in KERNELS:
        commands = [[programs[0], kernel], *(under_tine(build, program, kernel) for program in programs[1:])]
        plain, *others = compare(commands, repeats)
        columns = [summary([one.cpu_s for one in plain]), *(summary(ratios(plain, runs)) for runs in others)]
        print(f"| {kernel} | {' | '.join(columns)} |", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, required=True, help="the build folder")
    parser.add_argument("--plain-cxx", required=True, help="plain clang, with tine-c++'s code generation flags")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()

    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    print(f"Medians and ranges of {options.repeats} runs. A ratio is of Tine's CPU time to the plain build's.\n")
    measure_regressions(options.build.resolve(), options.repeats)
    measure_kernels(options.build.resolve(), options.plain_cxx, options.repeats)


if __name__ == "__main__":
    main()
