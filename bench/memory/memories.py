"""Simulated memories on Tine and natively, in turns: large state, huge sparse memories, and short tests from a warm one.

Each cell is the median, over native, of the processor time of all processes, and in brackets of the wall time. Start-up counts.
Tests run alone, forked (keeping nothing, their result or everything), from a list, and from a list that branches.
"""

import argparse
import dataclasses
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE = Path(__file__).resolve().with_suffix(".cc")
WAYS = ("alone", "nothing", "result", "everything", "list", "branch")
FORKED = ("nothing", "result", "branch")


@dataclasses.dataclass(frozen=True)
class Shape:
    mib: int
    tests: int
    slots: int
    ways: tuple[str, ...]


SPARSE = Shape(8 << 20, 16, 2, ("alone", *FORKED, "list"))
WARM = Shape(100, 600, 8, FORKED)
SHAPES = {
    "filled": Shape(1200, 2, 1, WAYS),
    "fresh": Shape(1200, 2, 1, WAYS),
    "paged": Shape(1200, 2, 1, WAYS),
    "inherited": Shape(1200, 2, 1, FORKED),
    "scattered": SPARSE,
    "loaded": dataclasses.replace(SPARSE, ways=FORKED),
    "cleared": SPARSE,
    "replaced": SPARSE,
    "remapped": SPARSE,
    "pages": WARM,
    "stretch": WARM,
    "same": WARM,
    "image": Shape(1000, 8, 8, ("result",)),
}


@dataclasses.dataclass(frozen=True)
class Timing:
    cpu_s: float
    wall_s: float
    stdout: str


def timed(commands: list[list[str]], at_once: int = 1) -> Timing | None:
    """None if any fails."""

    def cpu_s() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    with tempfile.TemporaryDirectory(dir=".") as home, ThreadPoolExecutor(at_once) as pool:
        env = {name: value for name, value in os.environ.items() if name != "TINE_CLUSTER"} | {"TINE_HOME": os.path.abspath(home)}
        cpu_before_s, began = cpu_s(), time.monotonic()
        ended = list(pool.map(lambda words: subprocess.run(words, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True),
                              commands))
        timing = Timing(cpu_s() - cpu_before_s, time.monotonic() - began, "".join(one.stdout for one in ended))
    return None if any(one.returncode != 0 for one in ended) else timing


def natively(name: str, shape: Shape, way: str) -> Timing | None:
    command = ["./plain", name, str(shape.mib)]
    if way in ("alone", "list"):
        return timed([[*command, "alone", str(test + 1)] for test in range(shape.tests if way == "list" else 1)], shape.slots)
    return timed([[*command, "nothing", str(shape.tests), str(shape.slots)]])


def on_tine(run: list[str], program: str, name: str, shape: Shape, way: str) -> Timing | None:
    run = [*run, "--slots", str(shape.slots)]
    if way not in ("list", "branch"):
        return timed([[*run, program, "--", name, str(shape.mib), way, str(1 if way == "alone" else shape.tests)]])
    top = f'args = ["{name}", "{shape.mib}", "alone"' + (']\n' if way == "list" else ', "0"]\nbranch_at = "call"\n')
    tests = [f'[[test]]\nname = "t{test}"\n' + (f'args = ["{test + 1}"]\n' if way == "list" else "") for test in range(shape.tests)]
    Path("tests.toml").write_text(top + "".join(tests))
    return timed([[*run, "--tests", "tests.toml", program]])


def compare(runs: list[list[str]], name: str, shape: Shape, way: str, repeats: int) -> str:
    natives: list[Timing] = []
    timings: dict[int, list[Timing]] = {index: [] for index in range(len(runs))}  # A build that fails is not tried again.
    for _ in range(repeats):
        natives.append(natively(name, shape, way) or sys.exit(f"{name} failed natively"))
        for index in list(timings):
            if (timing := on_tine(runs[index], f"program{index}", name, shape, way)) is None:
                del timings[index]
            elif way not in ("list", "branch") and timing.stdout != natives[-1].stdout:
                sys.exit(f"{name} {way}: {runs[index][0]} gave another answer")
            else:
                timings[index].append(timing)

    def medians(some: list[Timing]) -> tuple[float, float]:
        return statistics.median(one.cpu_s for one in some), statistics.median(one.wall_s for one in some)

    cpu_s, wall_s = medians(natives)
    cells = {index: f"{medians(some)[0] / cpu_s:.2f} ({medians(some)[1] / wall_s:.2f})" for index, some in timings.items()}
    ratios = " | ".join(cells.get(index, "failed") for index in range(len(runs)))
    return f"| {name} | {shape.mib} | {way} | {cpu_s:.2f} ({wall_s:.2f}) | {ratios} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=list(SHAPES), help=f"NAME or NAME:MIB, of: {', '.join(SHAPES)}")
    parser.add_argument("--tine", action="append", required=True, help="a `tine` command; each is a column")
    parser.add_argument("--ways", default=",".join(WAYS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--memory", default="12G")
    parser.add_argument("--limit", default="30", help="seconds, after which a run counts as failed")
    options = parser.parse_args()
    options.tine = [os.path.abspath(tine) for tine in options.tine]
    with tempfile.TemporaryDirectory(prefix="tine-bench-") as folder:
        os.chdir(folder)
        subprocess.run(["clang++-19", "-std=c++20", "-O2", "-march=x86-64-v3", SOURCE, "-o", "plain"], check=True)
        for index, tine in enumerate(options.tine):
            subprocess.run([tine, "c++", "-O2", SOURCE, "-o", f"program{index}"], check=True)
        runs = [[tine, "run", "--memory", options.memory, "--timeout", options.limit] for tine in options.tine]
        print(f"| Shape | MiB | Way | Native, s | {' | '.join(options.tine)} |\n|{'---|' * (4 + len(runs))}")
        for name, _, mib in (wanted.partition(":") for wanted in options.shapes):
            shape = dataclasses.replace(SHAPES[name], mib=int(mib or SHAPES[name].mib))
            for way in (way for way in shape.ways if way in options.ways.split(",")):
                print(compare(runs, name, shape, way, options.repeats), flush=True)


if __name__ == "__main__":
    main()
