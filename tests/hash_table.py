#!/usr/bin/python3
"""Checks that two machines, say an Intel and an AMD one, give the same answers for the same program files.

    tests/hash_table.py make FOLDER     Copies `tine` and every program that needs no input log into FOLDER, and
                                        writes their hashes there. Run `make examples` first.
    tests/hash_table.py check FOLDER    Runs them again and compares. It needs no compiler, build or pytest.
"""

import argparse
import json
import re
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import examples
from harness.build import TINE, compile_program
from harness.command import Tine
from harness.contract_program import Case, all_cases
from model.batch import INTERPRETER, Batch

CASES = [case for case in all_cases() if not case.is_logged]
MODEL_BATCHES = 20


def processor():
    return re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[1]


def copy_of(source, folder):
    return folder / f"{source.parent.name}-{source.stem}"


def run_all(folder):
    """By name, each program's answer. Its text is there too, to show where two answers part."""

    def row(running):
        return {field: value for field, value in running.wait().answer.items() if field != "files"}

    with tempfile.TemporaryDirectory() as scratch, Tine(scratch, folder / "tine") as tine:
        rows = {case.name: row(case.start(tine, copy_of(case.source, folder))) for case in CASES}
        rows |= {f"examples/{name}": row(examples.start_example(tine, name, folder)) for name in examples.NAMES}
        for seed in range(MODEL_BATCHES):
            rows[f"model/{seed}"] = row(Batch(seed).start(tine, copy_of(INTERPRETER, folder)))
    return rows


def make(folder):
    folder.mkdir(parents=True, exist_ok=True)
    for file in [TINE, *(examples.EXAMPLES / name for name in examples.NAMES)]:
        shutil.copy(file, folder)
    shutil.copy(compile_program(INTERPRETER), copy_of(INTERPRETER, folder))
    with ThreadPoolExecutor() as pool:
        for case, program in zip(CASES, pool.map(Case.compile, CASES)):
            shutil.copy(program, copy_of(case.source, folder))
    rows = run_all(folder)
    (folder / "hashes.json").write_text(json.dumps({"processor": processor(), "rows": rows}, indent=1))
    print(f"wrote {len(rows)} answers from {processor()}")
    return 0


def check(folder):
    table = json.loads((folder / "hashes.json").read_text())
    rows = run_all(folder)
    different = [name for name, expected in table["rows"].items() if rows.get(name) != expected]
    for name in different:
        for field, expected in table["rows"][name].items():
            if (found := rows.get(name, {}).get(field)) != expected:
                print(f"{name}: {field}\n  there: {expected!r:.4000}\n  here:  {found!r:.4000}")
    print(f"{len(different)} of {len(table['rows'])} answers differ between {table['processor']} and {processor()}")
    return 1 if different else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["make", "check"])
    parser.add_argument("folder", type=Path)
    options = parser.parse_args()
    sys.exit({"make": make, "check": check}[options.action](options.folder.resolve()))
