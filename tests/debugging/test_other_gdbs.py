"""`tine debug` works with an older gdb and one without expat, and names what is wrong with one that it cannot use."""

import os

import pytest

from harness import seeded_program
from harness.build import REPO, compile_program
from harness.debugger import SUBJECT, assert_in_order, gdb, line
from harness.images import image_of
from harness.listed import write_list

OLD_GDB = REPO / "build/old-gdb/bin/gdb"
needs_old_gdb = pytest.mark.skipif(not OLD_GDB.exists(), reason="`make test-packages` needs micromamba to install an old gdb")


def with_gdb(folder, script):
    (folder / "bin").mkdir()
    (folder / "bin/gdb").write_text(f"#!/bin/sh\n{script}\n")
    (folder / "bin/gdb").chmod(0o755)
    return {"PATH": f"{folder}/bin:{os.environ['PATH']}"}


@needs_old_gdb
def test_a_bench_is_stepped_through_by_gdb_12_without_expat(tine, tmp_path):
    run = tine.run(compile_program(SUBJECT, "-O0")).result["run"]
    text = gdb(tine, run, "0.2", "print i", "next", "reverse-next", "continue", env=with_gdb(tmp_path, f'exec {OLD_GDB} "$@"'))
    assert_in_order(text, line("closure"), "= 2", "// closure", "exited normally")


@needs_old_gdb
def test_a_commands_libraries_are_found_by_gdb_12_without_expat(tine, tmp_path):
    (tmp_path / "bench").mkdir()
    seeded_program.build(1, tmp_path / "bench")
    run = tine.run("--tests", write_list(tmp_path / "bench", {"t": {}}, image=str(image_of()), command=["./program"])).result["run"]
    text = gdb(tine, run, "t", "set breakpoint pending on", "handle SIGUSR1 nostop", "break in_library", "continue", "backtrace",
               env=with_gdb(tmp_path, f'exec {OLD_GDB} "$@"'))
    assert_in_order(text, "at loaded.c:4", "loaded_count += x", "in by_library", "in main")


def test_a_gdb_that_cannot_connect_to_a_socket_is_served_through_a_pipe(tine, tmp_path):
    run = tine.run(compile_program(SUBJECT, "-O0")).result["run"]
    env = with_gdb(tmp_path, 'echo "GNU gdb (GDB) Red Hat Enterprise Linux 8.2-20.el8"; exec /usr/bin/gdb "$@"')
    assert_in_order(gdb(tine, run, "0.2", "info inferiors", "continue", env=env), line("closure"), "| cat", "exited normally")


@pytest.mark.parametrize("script, words", [
    ("echo 'GNU gdb (GDB) Red Hat Enterprise Linux 7.6.1-120.el7'; echo tine-python 2.7", "is gdb 7.6"),
    ("echo 'GNU gdb (Ubuntu 9.2-0ubuntu1~20.04.2) 9.2'; echo tine-python 2.7", "has Python 2.7"),
    ("echo 'GNU gdb (GDB) 14.2'; echo Python scripting is not supported in this copy of GDB. >&2", "has no working Python"),
    ("echo cannot open libmpfr.so.6 >&2; exit 127", 'does not run, and says "cannot open libmpfr.so.6'),
])
def test_a_gdb_that_cannot_be_used_is_refused_with_the_cause(script, words, tine, tmp_path):
    run = tine.run(compile_program(SUBJECT, "-O0")).result["run"]
    env = with_gdb(tmp_path, script)
    refused = tine("debug", run, "--task", "0", env=env)
    assert refused.code == 2 and words in refused.stderr and "install gdb 8.2 or later" in refused.stderr, refused
    assert words in tine("doctor", env=env).stdout
