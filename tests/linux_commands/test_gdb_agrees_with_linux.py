"""Seeded programs show gdb what they show it natively, and cannot tell that it is there."""

import os
import subprocess

import pytest

from harness import seeded_program
from harness.build import REPO
from harness.images import image_of
from harness.listed import write_list

SEEDS = range(int(os.environ.get("TINE_TEST_GDB_SEEDS", 4)))
STOPS = 80


@pytest.fixture
def folder(tmp_path, seed):
    (tmp_path / "bench").mkdir()
    seeded_program.build(seed, tmp_path / "bench")
    return tmp_path / "bench"


def wandering(seed):
    return ["-ex", f"source {REPO}/tests/debug/wander.py", "-ex", f"python wander({seed}, {STOPS})"]


def seen(text):
    lines = [line for line in text.splitlines() if line.startswith("seen:")]
    assert len(lines) > 10 and "the end" in lines[-1], text
    return lines


@pytest.mark.parametrize("seed", SEEDS)
def test_gdb_sees_what_it_sees_natively(seed, tine, folder):
    native = subprocess.run(["gdb", "-nx", "-batch", "-ex", "set startup-with-shell off", "-ex", "start", *wandering(seed), "./program"],
                            cwd=folder, capture_output=True, text=True)
    assert native.returncode == 0, native.stderr
    run = tine.run("--tests", write_list(folder, {"t": {}}, image=str(image_of()), command="./program; exit")).result["run"]
    folder.rename(folder.with_name("gone"))
    ours = tine("debug", run, "--task", "t", "--process", "program", "--", "-nx", "-batch", *wandering(seed))
    assert ours.code == 0 and "warning" not in ours.stderr and "loaded.c: No such" not in ours.stderr, ours
    (folder.parent / "native.txt").write_text(native.stdout)
    assert seen(ours.stdout) == seen(native.stdout)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_run_under_gdb_is_the_same_run(seed, tine, folder, tmp_path):
    ran = tine.run("--seed", seed, "--tests", write_list(folder, {"t": {}}, image=str(image_of("cat")), command="./program race | cat"))
    assert ran.files["t/stdout.log"].count(b"\n") == 2, ran
    # It asks for a source that lies in a folder which the program has not yet looked into.
    peek = ["-ex", "monitor copy " + bytes(folder / "unread/deep/file").hex()]
    done = tine("debug", ran.result["run"], "--task", "t", "--process", "program", "--out", tmp_path / "again",
                "--", "-nx", "-batch", *peek, *wandering(seed))
    assert done.code == 0 and "\nyes\n" in done.stderr and seen(done.stdout), done
    assert {name: (tmp_path / "again" / name).read_bytes() for name in ran.files} == ran.files
