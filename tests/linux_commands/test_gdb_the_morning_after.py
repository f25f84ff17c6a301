"""`tine debug` shows a command as it was in the run, whatever has become of the host's files since, and leaves nothing behind."""

import os
import shutil
import signal
import subprocess
import time

import pytest

from harness.command import Tine
from harness.debugger import assert_in_order, gdb, start_gdb
from harness.images import image_of
from harness.listed import SUBJECT, write_list
from harness.processes import wait_until
from harness.users import add_user

END = {"flags": ["--end"]}
CRASH = """#include <stdlib.h>
int main(void) {
  abort();  // as in the run
}
"""
LOG = r"""#include <fcntl.h>
#include <unistd.h>
int main(void) {
  return pwrite(open("sim.log", O_WRONLY | O_CREAT, 0666), "ERROR: tb.v:3: wrong\n", 21, 0) < 0;  // logs
}
"""
SPIN = "volatile int again;\nint main(void) {\n  while (again) continue;\n}\n"
EDITED = CRASH.replace("as in the run", "edited")
# For each program, the folder in which it is compiled, and the name that the compiler is given.
BUILDS = {"absolute": (".", "{bench}/current/crash.c"), "relative": (".", "current/crash.c"), "inside": ("current", "crash.c"),
          "comma": (".", "one, two/crash.c"), "kept": (".", "../kept/crash.c"), "changed": (".", "../changed/crash.c")}


def prepare(folder):
    bench = folder / "bench"
    for place in (bench / "v1", bench / "one, two", folder / "kept", folder / "changed"):
        place.mkdir(parents=True)
        (place / "crash.c").write_text(CRASH)
    (bench / "current").symlink_to("v1")
    (bench / "log.c").write_text(LOG)
    (bench / "spin.c").write_text(SPIN)
    for name, (place, source) in (BUILDS | {"log": (".", "log.c"), "spin": (".", "spin.c")}).items():
        subprocess.run(["gcc", "-g", "-o", bench / name, source.format(bench=bench)], cwd=bench / place,
                       env=os.environ | {"PWD": str(bench / place)}, check=True)
    return bench


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("night")
    bench = prepare(folder)
    tests = {name: {"command": f"./{name}"} for name in (*BUILDS, "spin")}
    tests["wrapped"] = {"command": "/lib64/ld-linux-x86-64.so.2 ./relative"}
    tests["log"] = {"command": "./log; true", "logs": ["sim.log"]}
    with Tine(folder / "tine") as tine:
        run = tine.run("--tests", write_list(bench, tests, image=str(image_of()))).result["run"]
        (bench / "v2").mkdir()
        (bench / "current").unlink()
        (bench / "current").symlink_to("v2")
        for place in (bench / "v2", bench / "one, two", folder / "changed"):
            (place / "crash.c").write_text(EDITED)
        edited = int(time.time()) + 2  # gdb compares whole seconds.
        os.utime(folder / "changed/crash.c", (edited, edited))
        wait_until(lambda: time.time() > edited, "the edit is in the past")
        yield tine, run


@pytest.mark.parametrize("test", ["absolute", "relative", "inside", "comma"])
def test_a_source_is_the_runs_though_the_host_has_another_by_that_name(test, night):
    text = gdb(*night, test, "list main", **END)
    assert text.count("// as in the run") == 2 and "edited" not in text and "more recent" not in text, text


def test_a_source_that_the_run_lacks_is_the_hosts_with_a_warning_if_it_has_changed_since(night):
    text = gdb(*night, "kept", **END)
    assert "// as in the run" in text and "more recent" not in text, text
    text = gdb(*night, "changed", **END)
    assert "// edited" in text and "Source file is more recent than executable" in text, text


def test_a_program_that_a_wrapper_gave_to_the_dynamic_linker_has_its_symbols(night):
    assert_in_order(gdb(*night, "wrapped", "backtrace", **END), "// as in the run", "abort", "in main () at current/crash.c:3")
    text = gdb(*night, "wrapped", "set breakpoint pending on", "break main", "continue")
    assert_in_order(text, "Breakpoint 1, main", "// as in the run")


def test_an_error_line_is_found_in_a_write_at_an_offset(night):
    text = gdb(*night, "log", **END)
    assert "prints the test's first error" in text and "// logs" in text, text


def test_a_core_file_is_refused_and_not_left_broken(night, tmp_path):
    done = start_gdb(*night, "relative", f"gcore {tmp_path}/core", **END).wait()
    assert done.code == 1 and "a command has no core file" in done.stderr and not (tmp_path / "core").exists(), done


@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGTERM])
def test_the_copies_are_removed_when_the_terminal_is_closed(number, night, tmp_path):
    tine, run = night
    debugging = start_gdb(tine, run, "spin", "set var again = 1", "echo ready\\n", "continue", flags=["--process", "spin"],
                          env={"TMPDIR": str(tmp_path)})
    wait_until(lambda: "ready" in debugging.text_so_far(), "gdb is open")
    assert list(tmp_path.glob("tine-*/**/spin.c"))
    os.kill(debugging.pid, number)
    assert "interrupted" in debugging.wait().stderr and not list(tmp_path.glob("tine-*"))


def test_a_bench_whose_after_failed_names_the_way_to_that(tine, tmp_path, compile_program):
    tests = write_list(prepare(tmp_path), {"late": {"after": "./relative"}, "fine": {"after": "true"}}, image=str(image_of()))
    run = tine.run("--tests", tests, compile_program(SUBJECT)).result["run"]
    assert "--part after" in gdb(tine, run, "late", **END) and "--part" not in gdb(tine, run, "fine", **END)


def test_on_a_cluster_a_command_opens_only_for_those_who_may_read_its_run(start_cluster, tmp_path):
    cluster = start_cluster(1)
    alice, bob, carol = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "gpu"), add_user(cluster, "carol", "cpu")
    bench = prepare(tmp_path / "alices")
    run = alice.run("--tests", write_list(bench, {"t": {"command": "./relative"}}, image=str(image_of()))).result["run"]
    shutil.rmtree(bench)
    assert "// as in the run" in gdb(carol, run, "t", **END)
    for flags in ([], ["--end"], ["--process", "none"], ["--part", "after"]):
        refused = start_gdb(bob, run, "t", flags=flags).wait()
        assert refused.code == 2 and "no run" in refused.stderr and "relative" not in refused.stderr and not refused.stdout, refused
