"""Benches that flush a log, write a waveform or read the clock in each cycle, against their plain builds.

Each cell is the median processor time of a whole `tine run --out`, with all its processes, over that of the plain build.
It needs only Verilator and a built `tine`; name several to compare them.
"""

import argparse
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPO = HERE.parents[1]
# About a second of each, plainly.
COUNTS = {"flushed": 1_200_000, "reopened": 300_000, "printed": 1_200_000, "interleaved": 400_000, "waveform": 12_000,
          "clock": 1_000_000, "fast_clock": 12_000_000, "vcd": 600_000, "fst": 300_000}
RTL_FLAGS = {"vcd": "--trace", "fst": "--trace-fst"}
TASKS = 4  # That share the work, when it is forked or listed.


def build(shape: str, compiler: str, folder: Path) -> Path:
    program = folder / (shape if shape in RTL_FLAGS else "calls")
    command = [compiler, "-std=c++20", "-O2", "-march=x86-64-v3", str(HERE / "calls.cc"), "-o", str(program)]
    if shape in RTL_FLAGS:
        rtl = [str(REPO / f"examples/regression/{name}.v") for name in ("cpu", "multiplier", "divider")]
        command = ["verilator", "--cc", "--exe", "--build", "-j", "4", "-O3", RTL_FLAGS[shape], *rtl, str(HERE / "calls_rtl.cpp"),
                   "--Mdir", f"{program}-verilated", "-o", str(program), "-CFLAGS", "-w -march=x86-64-v3",
                   "-MAKEFLAGS", f"CXX={compiler} LINK={compiler} OPT_FAST=-O2 OPT_GLOBAL=-O2"]
    if not program.exists():
        folder.mkdir(exist_ok=True)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return program


def processor_s(commands: list[list[str]], folder: Path) -> float:
    """Runs them in turn in a new folder, with their text in a file there."""
    folder.mkdir()
    environment = {name: value for name, value in os.environ.items() if name != "TINE_CLUSTER"} | {"TINE_HOME": str(folder / "home")}
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    with open(folder / "stdout", "w") as text:
        for command in commands:
            done = subprocess.run(command, cwd=folder, env=environment, stdin=subprocess.DEVNULL, stdout=text, stderr=subprocess.PIPE)
            assert done.returncode == 0, done
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    shutil.rmtree(folder)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def commands_for(tine: str | None, program: Path, shape: str, count: int, way: str) -> list[list[str]]:
    arguments = [shape, str(count if way == "alone" else count // TASKS), *([str(TASKS)] if way == "forked" else [])]
    if tine is None:
        return [[str(program), *arguments]] * (TASKS if way == "listed" else 1)
    run = [tine, "run", "--slots", "1", "--out", "out"]
    if way != "listed":
        return [[*run, str(program), "--", *arguments]]
    tests = program.with_name("tests.toml")
    tests.write_text(f"args = {arguments}\n" + "".join(f"[[test]]\nname = 't-{i}'\n" for i in range(TASKS)))
    return [[*run, "--tests", str(tests), str(program)]]


def has_lists(tine: str) -> bool:
    return "--tests" in subprocess.run([tine, "run", "--help"], capture_output=True, text=True).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tine", nargs="*", default=[os.environ.get("TINE_BUILD", "build") + "/bin/tine"])
    parser.add_argument("--shapes", nargs="+", default=list(COUNTS), choices=COUNTS)
    parser.add_argument("--ways", nargs="+", default=["alone", "forked", "listed"])
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--programs", type=Path, help="a folder that keeps them for the next run")
    options = parser.parse_args()
    tines: list[str | None] = [None, *(str(Path(tine).absolute()) for tine in options.tine)]
    print(f"{'':20}{'plain, s':>9}  ", " | ".join(options.tine))
    with tempfile.TemporaryDirectory() as scratch:
        for shape in options.shapes:
            folder = (options.programs or Path(scratch)).resolve()
            programs = {tine: build(shape, f"{tine}-c++" if tine else "clang++-19", folder / str(i)) for i, tine in enumerate(tines)}
            for way in options.ways:
                if way == "forked" and shape in RTL_FLAGS:
                    continue
                times: dict[str | None, list[float]] = {tine: [] for tine in tines if not tine or way != "listed" or has_lists(tine)}
                for _ in range(options.repeats):
                    for tine, taken in times.items():
                        commands = commands_for(tine, programs[tine], shape, int(COUNTS[shape] * options.scale), way)
                        taken.append(processor_s(commands, Path(scratch, "run")))
                plain = statistics.median(times[None])
                cells = [f"{statistics.median(times[tine]) / plain:6.2f} (worst {max(times[tine]) / plain:5.2f})" if tine in times
                         else f"{'-':>20}" for tine in tines[1:]]
                print(f"{shape:12}{way:8}{plain:9.2f}", *cells, flush=True)


if __name__ == "__main__":
    main()
