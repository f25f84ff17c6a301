"""The examples that come with Verilator, unmodified and run from a list, give the logs and files of their g++ builds.

They are those of the `verilator` on the PATH, and are built by their own Makefiles.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.build import COMPILER
from harness.listed import write_list

# The Makefiles end by running the model, which is left out: this shell passes over those lines.
SHELL_THAT_ONLY_BUILDS = """#!/bin/sh
case "$2" in obj_dir/V*|*verilator_coverage*) exit 0;; esac
exec /bin/sh "$@"
"""
# What differs between any two runs: a waveform's date, and a later Verilator's report of its speed.
HOSTS_OWN = re.compile(rb"\$date.*?\$end|- Verilator: [^\n]*(walltime|cpu)[^\n]*", re.DOTALL)


def build(example, folder, compiler):
    root = subprocess.run(["verilator", "--getenv", "VERILATOR_ROOT"], check=True, capture_output=True, text=True).stdout.strip()
    shutil.copytree(Path(root, "examples", example), folder)
    (folder / "shell").write_text(SHELL_THAT_ONLY_BUILDS)
    (folder / "shell").chmod(0o755)
    command = ["make", f"SHELL={folder / 'shell'}", f"CXX={compiler}", f"LINK={compiler}", "OPT_FAST=-O0", "OPT_GLOBAL=-O0"]
    built = subprocess.run(command, cwd=folder, env=os.environ | {"MAKEFLAGS": ""}, capture_output=True, text=True, timeout=900)
    assert built.returncode == 0, built.stdout + built.stderr
    return folder / "obj_dir/Vtop"


def run_natively(program, arguments, folder):
    (folder / "logs").mkdir(parents=True)  # As the Makefiles do.
    with open(folder / "stdout.log", "w") as out, open(folder / "stderr.log", "w") as err:
        subprocess.run([program, *arguments], cwd=folder, stdout=out, stderr=err, env={"TZ": "UTC0"}, check=True, timeout=300)


@pytest.mark.parametrize("example", ["make_hello_binary", "make_hello_c", "make_tracing_c", "make_protect_lib"])
def test_an_example_gives_what_its_native_build_does(example, tine, tmp_path):
    tests = {"plain": ["+verilator+seed+1"], "traced": ["+verilator+seed+2", "+trace"], "reseeded": ["+verilator+seed+3", "+trace"]}
    native = build(example, tmp_path / "native", "g++")
    for name, arguments in tests.items():
        run_natively(native, arguments, tmp_path / "expected" / name)
    expected = {str(file.relative_to(tmp_path / "expected")): file for file in (tmp_path / "expected").rglob("*") if file.is_file()}

    outcome = tine.run("--slots", 2, "--tests", write_list(tmp_path, tests), build(example, tmp_path / "ours", COMPILER))
    assert outcome.code == 0, outcome
    assert outcome.files.keys() - {"coverage.dat"} == expected.keys()
    for name, file in expected.items():
        assert HOSTS_OWN.sub(b"", outcome.files[name]) == HOSTS_OWN.sub(b"", file.read_bytes()), name
