"""Plants each bug of this folder in a scratch copy of HEAD, and reports whether the simulator and the checker catch it.

A patch starts with a line that says what the bug is, and one that gives the checker the faults that could show it.
A third may name the simulator's unclean faults. Without it, the simulator does only clean ones.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

FOLDER = Path(__file__).resolve().parent
SIMULATOR = "build/src/cluster/node/node_test"
CLEAN, UNCLEAN = "WholeNodes.KeepThePromisesUnderRandomFaults", "WholeNodes.KeepThemUnderUncleanFaults"
FURTHER, FURTHER_FAULTS = "WholeNodes.KeepThemUnderFurtherFaults", {"failed-sync", "etcd-rewound", "interrupted-change", "growth", "old-configuration"}


def run(command, copy, check=False, **environment):
    done = subprocess.run(command, cwd=copy, env=os.environ | environment, capture_output=True, text=True)
    if check and done.returncode != 0:
        sys.exit(f"{command} failed:\n{done.stdout}{done.stderr}")
    return done.returncode == 0, done.stdout + done.stderr


def simulate(copy, seeds, faults):
    test = FURTHER if FURTHER_FAULTS.intersection(faults.split(",")) else UNCLEAN if faults else CLEAN
    command = [SIMULATOR, f"--gtest_filter={test}"]
    passed, output = run(command, copy, TINE_SEEDS=str(seeds), TINE_FAULTS=faults)
    if passed:
        return f"Missed, in {seeds} seeds"
    seed = re.search(r"TINE_FIRST_SEED=(\d+)", output)[1]
    breach = re.search(r"^on \d+ nodes, (?:at [\d.]+ s, )?(?:run \w+:? )?(.*?):?$", output, re.MULTILINE)[1]
    return f"Caught at seed {seed}: {breach}"


def check_from_outside(copy, arguments):
    with tempfile.TemporaryDirectory(prefix="tine-planted-") as folder:
        passed, output = run(["make", "promises", f"ARGS=--folder {folder} --jobs 1 {arguments}"], copy)
    if passed:
        return "Missed"
    broken = re.findall(r"^BROKEN \d+ times: (.*)$", output, re.MULTILINE)
    return f"Caught: {'; '.join(broken)}" if broken else f"Did not finish: {output.strip().splitlines()[-2]}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", metavar="BUG", default=sorted(p.stem for p in FOLDER.glob("*.patch")))
    parser.add_argument("--seeds", type=int, default=2000)
    parser.add_argument("--no-checker", action="store_true", help="it takes minutes for each bug")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="for building")
    options = parser.parse_args()

    print("| Bug | Simulator | Checker |\n|---|---|---|", flush=True)
    with tempfile.TemporaryDirectory(prefix="tine-planted-") as copy:
        run(["git", "clone", "--quiet", FOLDER.parents[1], "."], copy, check=True)
        run(["make", "build/build.ninja"], copy, check=True)
        for name in options.only:
            patch = FOLDER / f"{name}.patch"
            title, faults, unclean = patch.read_text().splitlines()[:3]
            run(["git", "apply", patch], copy, check=True)
            run(["cmake", "--build", "build", "-j", str(options.jobs), "--target", "node_test"], copy, check=True)
            simulated = simulate(copy, options.seeds, unclean.removeprefix("Simulator: "))
            checked = "Not run" if options.no_checker else check_from_outside(copy, faults.removeprefix("Checker:"))
            print(f"| {title} | {simulated} | {checked} |", flush=True)
            run(["git", "checkout", "."], copy, check=True)


main()
