"""Plants each bug of this folder in a scratch copy of HEAD, and reports which tests of checkpoints catch it.

A patch starts with a line that says what the bug is. Arguments name the patches to try; the default is all.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

FOLDER = Path(__file__).resolve().parent
JOBS = os.environ.get("JOBS", str(os.cpu_count()))
BUILD = f"cmake --build build -j {JOBS} --target product tine-hopping scripted_task_test run_test fuzz_checkpoints"
CHECKS = {
    "Unit tests": "build/src/execute/task/scripted_task_test && build/src/runs/run/run_test",
    "Fuzzer, 1,000 inputs": "build/fuzz/fuzz_checkpoints -seed=1 -runs=1000 -len_control=0 -max_len=512",
    "Hopping programs": f"{sys.executable} -m pytest -x -n {JOBS} tests/semantics/test_checkpoints.py -m 'not cluster' -k 'not verilator'",
}


def report(title: str, copy: str) -> None:
    subprocess.run(BUILD, shell=True, cwd=copy, stdout=subprocess.DEVNULL, check=True)
    codes = [subprocess.run(check, shell=True, cwd=copy, capture_output=True).returncode for check in CHECKS.values()]
    print(f"| {title} | {' | '.join('Fail' if code else 'Pass' for code in codes)} |", flush=True)


def main() -> None:
    print(f"| Bug | {' | '.join(CHECKS)} |\n|---|{'---|' * len(CHECKS)}", flush=True)
    with tempfile.TemporaryDirectory(prefix="tine-planted-") as copy:
        subprocess.run(["git", "clone", "--quiet", FOLDER.parents[2], copy], check=True)
        subprocess.run(["cmake", "--preset", "release"], cwd=copy, stdout=subprocess.DEVNULL, check=True)
        report("None", copy)
        for patch in [FOLDER / f"{name}.patch" for name in sys.argv[1:]] or sorted(FOLDER.glob("*.patch")):
            subprocess.run(["git", "apply", patch], cwd=copy, check=True)
            report(patch.read_text().splitlines()[0], copy)
            subprocess.run(["git", "checkout", "--quiet", "."], cwd=copy, check=True)


main()
