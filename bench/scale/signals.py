"""How soon `peek`, `wave`, `blame` and `diff` answer, for a test that failed after a long time.

    make bench-signals ARGS="--seconds 600"

The test is the real night's chip, stopped by `max_time`. Each command starts with no checkpoints but the run's own, on 16 cores.
"""

import argparse
import os
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

REPO = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("TINE_BUILD", REPO / "build")) / "bin"
CORES = 16
TRIAL_TIME = 4_000_000


def timed(folder: Path, *arguments: object) -> tuple[str, float, float]:
    """What a command prints, its seconds, and those of processor time."""
    shutil.rmtree(folder / "home/checkpoints", ignore_errors=True)
    began, used = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    environment = {"TINE_HOME": str(folder / "home"), "PATH": os.environ["PATH"]}
    done = subprocess.run([BIN / "tine", *map(str, arguments)], cwd=folder, env=environment, capture_output=True, text=True)
    return done.stdout + done.stderr, time.monotonic() - began, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used


def fail_at(folder: Path, max_time: int) -> tuple[str, float]:
    arguments = '["+megabytes=10", "+boot=1000", "+seed=7", "+cycles=1000000000000"]'
    (folder / "tests.toml").write_text(f'[[test]]\nname = "long"\nargs = {arguments}\nmax_time = {max_time}\n')
    text, seconds, _ = timed(folder, "run", "--no-backtrace", "--tests", "tests.toml", "./soc")
    return text.split("tine: run ")[-1].split(":")[0], seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=600)
    wanted_s = parser.parse_args().seconds
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORES:])
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        compiler = [f"{tool}={BIN / 'tine-c++'}" for tool in ("CXX", "LINK")]
        subprocess.run(["make", "-j4", "-C", REPO / "bench/night/real", f"OUT={folder}", *compiler], check=True, capture_output=True)
        end = int(TRIAL_TIME * wanted_s / fail_at(folder, TRIAL_TIME)[1])
        run, seconds = fail_at(folder, end)
        print(f"the test failed at time {end}, after {seconds:.0f} s", flush=True)
        commands: list[list[object]] = [
            ["peek", "--end", "soc.cycle"],
            ["wave", "-o", "last.fst"],
            ["wave", "-o", "last.vcd"],
            *(["peek", "--time", end * percent // 100, "soc.cycle"] for percent in (13, 37, 71)),
            ["blame", "--end", "soc.cycle"],
            ["blame", "--end", "soc.seed"],
            ["diff", run, "--from", end * 95 // 100],
        ]
        for command, *flags in commands:
            text, seconds, processor_s = timed(folder, command, run, *flags, "--task", "long")
            print(f"{seconds:6.1f} s {processor_s:6.1f} core-s ", command, *flags, "|", text.splitlines()[0][:70], flush=True)


if __name__ == "__main__":
    main()
