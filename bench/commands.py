"""What flows cost as commands, against their native processor time, with one kernel or several. Run `make bench-commands`.

For each flow, the native command and each kernel run at once on one processor, so that the same noise meets them all.
The table has the least and greatest ratio of the rounds, and the millions of ticks that each kernel counted.
"""

import argparse
import os
import re
import resource
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

REPO = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(REPO / "tests"))

from harness.build import BUILD, TINE  # noqa: E402
from harness.kernel import CONDA, RUN_COMMAND, conda_image, tools_image  # noqa: E402

SOURCES = REPO / "tests/linux_commands/flows"
PATH = f"{CONDA}/bin:/usr/bin"

# It reads the clock for each line of its log.
LOGGING_BENCH = """import os, random, cocotb
from cocotb.clock import Clock
from cocotb.triggers import FallingEdge
@cocotb.test()
async def transfers(dut):
    Clock(dut.clk, 10, "ns").start()
    dut.rst.value = 0
    for transfer in range(int(os.environ["TRANSFERS"])):
        cocotb.log.info("transfer %d starts", transfer)
        for _ in range(random.choice((2, 4, 8, 40))):
            dut.a.value, dut.b.value = random.getrandbits(16), random.getrandbits(16)
            await FallingEdge(dut.clk)
        cocotb.log.info("transfer %d is complete", transfer)
"""
COCOTB = "make -s SIM=icarus COCOTB_TEST_MODULES=logging_bench TRANSFERS="
C_UNIT = "".join(f"int f{n}(int* p, int k) {{ int s = 0; while (k--) s += p[k] * {n} >> k % 7; return s; }}\n" for n in range(150))
PERL = "for my $r (1..60) { my %h; $h{$_ * 7 % 10007} .= $_ for 1..400000; print scalar(localtime), qq( $r\\n) }"
PYTHON = """import logging, random
logging.basicConfig(level=logging.INFO, filename="log")
for round in range(8000):
    logging.info("round %d: %d", round, sum(a * b % 7 for a in range(random.choice((50, 100, 400))) for b in range(100)))
"""

FLOWS = {
    "Icarus, one simulation under bash": ("vvp", "bash -c './run.sh +cycles=600000'"),
    "Icarus, 100 short simulations under bash": ("vvp", "bash -c 'for i in $(seq 100); do ./run.sh +seed=$i >log; grep PASS log; done'"),
    "GHDL, one simulation": ("ghdl", "./run.sh -gcycles=200000"),
    "cocotb, one simulation that logs": ("cocotb", COCOTB + "6000"),
    "cocotb, three short ones": ("cocotb", f"for i in 1 2 3; do {COCOTB}600; done"),
    "make and gcc, ten files in turn": ("vvp", "/usr/bin/make -s CFLAGS=-O2 " + " ".join(f"unit{n}.o" for n in range(10))),
    "Python 3.11, which dates its log": ("vvp", f"/usr/bin/python3 -c '{PYTHON}'"),
    "Perl, which dates its log": ("vvp", f"/usr/bin/perl -e '{PERL}'"),
}


def seconds_of(words: list[str], folder: Path, processor: int) -> tuple[float, str]:
    """Its processor time, and what it wrote to stderr."""
    os.sched_setaffinity(0, {processor})
    done = subprocess.run(words, cwd=folder, env={"PATH": PATH}, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{words} failed: {done.stderr[-2000:]}")
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime, done.stderr


def run_round(source: Path, command: str, kernels: list[Path], processor: int) -> list[tuple[float, str]]:
    """The native run, and then each kernel's."""
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(len(kernels) + 1, max_tasks_per_child=1) as pool:
        folder = Path(shutil.copytree(source, Path(scratch) / "flow"))
        (folder / "logging_bench.py").write_text(LOGGING_BENCH)
        for number in range(10):
            (folder / f"unit{number}.c").write_text(C_UNIT)
        own = Path(scratch) / "flow.img"
        subprocess.run([TINE, "image", "-o", own, folder], check=True, capture_output=True)
        options = [*(f"--image={image}" for image in (tools_image(), conda_image(), own)), f"--in={folder}", f"--env=PATH={PATH}"]
        runners: list[list[str]] = [[], *([str(RUN_COMMAND), f"--kernel={kernel.absolute()}", *options, "--"] for kernel in kernels)]
        runs = [pool.submit(seconds_of, [*runner, "sh", "-ec", command], folder, processor) for runner in runners]
        return [run.result() for run in runs]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kernels", nargs="*", type=Path, default=[BUILD / "lib/tine/kernel"])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--processor", type=int, default=max(os.sched_getaffinity(0)))
    parser.add_argument("--only", default="", help="the flows whose names match this pattern")
    parser.add_argument("--flow", nargs=2, metavar=("FOLDER", "COMMAND"), help="one of your own, in place of the others")
    flags = parser.parse_args()
    flows = {flags.flow[1]: (os.path.abspath(flags.flow[0]), flags.flow[1])} if flags.flow else FLOWS
    print("| Flow | Native seconds |", " | ".join(kernel.name for kernel in flags.kernels), "|")
    for name, (source, command) in flows.items():
        if not re.search(flags.only, name):
            continue
        rounds = [run_round(SOURCES / source, command, flags.kernels, flags.processor) for _ in range(flags.rounds)]
        cells = [f"{min(runs[0][0] for runs in rounds):.1f}"]
        for column in range(1, len(flags.kernels) + 1):
            ratios = [runs[column][0] / runs[0][0] for runs in rounds]
            ticks = int(re.findall(r"ticks (\d+)", rounds[0][column][1])[-1])
            cells.append(f"{min(ratios):.2f} to {max(ratios):.2f} ({ticks // 10**6})")
        print(f"| {name} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
