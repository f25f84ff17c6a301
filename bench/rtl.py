"""What Tine costs on Verilated benches with default flags, against plain clang. Run `make bench-rtl`.

Each bench is built from one output of Verilator by each compiler. It then runs natively, alone under each Tine, and from a
list, all at once on one processor, so that the same noise meets them all. That charges Tine for its timers several times
over, so on a quiet machine use --in-turn. A run's cost is the processor time of all its processes, start-up included.

With --skipping, it is also built not to skip idle logic, and times are given over those of Verilator's default build: g++ -Os.
"""

import argparse
import dataclasses
import json
import os
import re
import resource
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

BENCH = Path(__file__).resolve().parent
REGRESSION = BENCH.parent / "examples/regression"
PLAIN = "clang++-19 -std=gnu++20 -march=x86-64-v3 -ffp-contract=off -static -fno-pic"


@dataclasses.dataclass(frozen=True)
class Toolchain:
    name: str
    compiler: str
    tine: Path | None = None
    has_lists: bool = False


DEFAULT = Toolchain("default", "g++")


@dataclasses.dataclass
class Bench:
    name: str
    verilated: Path | None  # None for examples/regression, which forks its tests under only(...).
    inputs: Path | None
    arguments: list[str]
    make_flags: tuple[str, ...] = ()
    branches: bool = False

    def input_names(self) -> list[str]:
        return [str(file.relative_to(self.inputs)) for file in self.inputs.rglob("*") if file.is_file()] if self.inputs else []


def quietly(*command: str | Path) -> str:
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{shlex.join(map(str, command))} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def tine_in(name: str, build: Path) -> Toolchain:
    tine = build.resolve() / "bin/tine"
    return Toolchain(name, f"{tine}-c++", tine, "--tests" in quietly(tine, "run", "--help"))


def own_benches(folder: Path, scale: float) -> list[Bench]:
    sources = [BENCH / "night/real/soc.sv", *(REGRESSION / name for name in ("cpu.v", "multiplier.v", "divider.v"))]
    quietly("verilator", "--cc", "--exe", "--main", "--timing", "-O3", "--top-module", "soc", "--Mdir", folder / "soc", *sources)
    arguments = ["+megabytes=20", "+boot=1000", "+seed=1", f"+cycles={int(scale * 5e6)}"]
    return [
        Bench("soc", folder / "soc", None, arguments, ("OPT_FAST=-O2", "OPT_GLOBAL=-O2"), branches=True),
        Bench("regression", None, None, ["--tests", str(max(int(scale * 60), 1)), "--length", "240", "--seed", "1"]),
    ]


def build(bench: Bench, toolchain: Toolchain, folder: Path, jobs: int) -> Path:
    make = ["make", f"-j{jobs}", f"CXX={toolchain.compiler}"]
    if bench.verilated is None:
        folder.mkdir()
        headers = [] if toolchain.tine else [f"CXXFLAGS=-I{BENCH}/plain"]
        quietly(*make, "-C", REGRESSION, f"OUT={folder}", "MODEL_FLAGS=", *headers)
        return folder / "regression"
    shutil.copytree(bench.verilated, folder)
    name = next(folder.glob("*_classes.mk")).name.removesuffix("_classes.mk")
    extra = "" if toolchain.tine else f"{BENCH}/night/real/plain_branch.cc"
    if toolchain.tine and not toolchain.has_lists:
        extra = f"{BENCH}/plain/for_first_release.cc -Wl,--wrap=fopen"
    # Verilator may have been configured for g++.
    for_clang = ["CFG_CXXFLAGS_COROUTINES=-std=gnu++20", "CFG_GCH_IF_CLANG=.gch", "CFG_CXXFLAGS_PCH_I=-include-pch"]
    flags = ["CXXFLAGS=-std=gnu++20"] if toolchain == DEFAULT else [*for_clang, *bench.make_flags]
    quietly(*make, "-C", folder, "-f", f"{name}.mk", f"LINK={toolchain.compiler} {extra}", "AR=ar", "OBJCACHE=", *flags)
    return folder / name


def timed_build(bench: Bench, toolchain: Toolchain, folder: Path, jobs: int) -> Path:
    before_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    program = build(bench, toolchain, folder, jobs)
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before_s
    print(f"{bench.name}, {toolchain.name}: built in {cpu_s:.0f} processor seconds", file=sys.stderr)
    return program


class Run:
    """Starts at once. `way` is "alone", "list" or "branched"."""

    def __init__(self, bench: Bench, toolchain: Toolchain, program: Path, way: str, folder: Path, core: int) -> None:
        self._folder = Path(tempfile.mkdtemp(dir=folder))
        self._text = self._folder / ("text" if way == "alone" else "out/test/stdout.log")
        if bench.inputs:
            shutil.copytree(bench.inputs, self._folder, dirs_exist_ok=True)
        command = [str(program), *bench.arguments]
        tine = [str(toolchain.tine), "run", "--slots", "1", "--out", "out"]
        if way != "alone":
            files = ", ".join(f"{json.dumps(name)} = {json.dumps(name)}" for name in bench.input_names())
            top = f"args = {json.dumps(bench.arguments)}\nfiles = {{{files}}}\n" + 'branch_at = "call"\n' * (way == "branched")
            (self._folder / "tests.toml").write_text(top + '[[test]]\nname = "test"\n')
            command = [*tine, "--tests", "tests.toml", str(program)]
        elif toolchain.tine:
            command = [*tine, *(f"--input={name}={name}" for name in bench.input_names()), str(program), "--", *bench.arguments]
        env = os.environ | {"TINE_HOME": str(self._folder / "home"), "TINE_CLUSTER": ""}
        with open(self._folder / "text", "wb") as text, open(self._folder / "errors", "wb") as errors:
            pinned = ["taskset", "-c", str(core), *command]
            self._process = subprocess.Popen(pinned, cwd=self._folder, env=env, stdin=subprocess.DEVNULL, stdout=text, stderr=errors)

    def finish(self) -> tuple[float, bytes]:
        """Its processor seconds and its text."""
        _, status, usage = os.wait4(self._process.pid, 0)
        if status != 0:
            sys.exit(f"{self._process.args!r} failed:\n{(self._folder / 'errors').read_text()}")
        # Later Verilators end by saying how long they took.
        text = re.sub(rb"(?m)^- Verilator: .*\n", b"", self._text.read_bytes())
        shutil.rmtree(self._folder)
        return usage.ru_utime + usage.ru_stime, text


def measure(bench: Bench, programs: dict[Toolchain, Path], folder: Path, repeats: int, in_turn: bool) -> dict[str, list[float]]:
    """The seconds of each run, by how it was run."""
    ways = [(toolchain, "alone") for toolchain in programs]
    if bench.verilated:
        ways += [(one, way) for one in programs if one.has_lists for way in ["list"] + ["branched"] * bench.branches]
    seconds: dict[str, list[float]] = defaultdict(list)
    for _ in range(repeats):
        runs = (Run(bench, one, programs[one], way, folder, max(os.sched_getaffinity(0))) for one, way in ways)
        results = [run.finish() for run in (runs if in_turn else list(runs))]
        for (toolchain, way), (cpu_s, text) in zip(ways, results):
            if text != results[0][1]:
                sys.exit(f"{bench.name}: the text of {toolchain.name}, {way}, differs from the native run's")
            seconds[f"{toolchain.name}, {way}"].append(cpu_s)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, required=True, help="the build folder")
    parser.add_argument("--against", type=Path, help="that of an earlier release, to measure too")
    parser.add_argument(
        "--bench", nargs=4, action="append", default=[], metavar=("NAME", "MDIR", "INPUTS", "ARGUMENTS"),
        help="one more: the unbuilt output of `verilator --cc --exe`, a folder of the files that it reads, and its arguments")
    parser.add_argument("--only", nargs="+", help="names of benches")
    parser.add_argument("--scale", type=float, default=1, help="of the length of this repository's own benches")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="for building")
    parser.add_argument("--in-turn", action="store_true")
    parser.add_argument("--skipping", action="store_true")
    options = parser.parse_args()

    earlier = [tine_in("earlier", options.against)] if options.against else []
    toolchains = [Toolchain("native", PLAIN), *earlier, tine_in("now", options.build)]
    if options.skipping:
        now = toolchains[-1]
        toolchains = [DEFAULT, *earlier, dataclasses.replace(now, name="ordinary", compiler=f"{now.compiler} -fno-tine-skip"), now]
    medians: dict[str, list[float]] = defaultdict(list)
    print("| Bench | Native, s | Run | Times native: median (range) |\n|---|---|---|---|")
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        others = [Bench(name, Path(mdir), Path(inputs), shlex.split(words)) for name, mdir, inputs, words in options.bench]
        for bench in own_benches(folder, options.scale) + others:
            if options.only and bench.name not in options.only:
                continue
            programs = {one: timed_build(bench, one, folder / f"{bench.name}-{one.name}", options.jobs) for one in toolchains}
            seconds = measure(bench, programs, folder, options.repeats, options.in_turn)
            native = seconds.pop(f"{toolchains[0].name}, alone")
            for way, times in seconds.items():
                ratios = [time / plain for time, plain in zip(times, native)]
                medians[way].append(statistics.median(ratios))
                summary = f"{medians[way][-1]:.3f} ({min(ratios):.3f} to {max(ratios):.3f})"
                print(f"| {bench.name} | {statistics.median(native):.1f} | {way} | {summary} |", flush=True)
    print("\nThe target is a geometric mean of", "0.40 with skipping." if options.skipping else "1.05, and none over 1.10.")
    for way, ratios in medians.items():
        print(f"{way}: geometric mean {statistics.geometric_mean(ratios):.3f} of {len(ratios)}, worst {max(ratios):.3f}")


if __name__ == "__main__":
    main()
