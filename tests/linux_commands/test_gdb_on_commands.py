"""`tine debug` opens the process of a command that failed, with all that it needs from the run."""

import json
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.build import TINE
from harness.command import Tine
from harness.debugger import assert_in_order, gdb, interrupt, line, start_gdb
from harness.disks import can_mount
from harness.images import image_of
from harness.kernel import tools_image
from harness.listed import SUBJECT, write_list
from harness.processes import wait_until

SOURCE = Path(__file__).parent / "programs/looked_at.c"
END = {"flags": ["--end"]}
TESTS = {
    "crash": {"command": "./subject fine; sh -c './subject crash; exit 2'; exit 1"},
    "piped": {"command": "./subject crash | cat", "pass": "PASSED"},
    "exit": {"command": "./subject exit; s=$?; ./subject fine; exit $s"},
    "own": {"command": "./subject exit; ./subject fine; exit 1"},
    "complain": {"command": "./subject complain | cat; ./subject exit"},
    "late": {"command": "./subject spin; true", "timeout": 0.3},
    "counted": {"command": "./subject spin; true", "max_ticks": 1_000_000},
    "deadlock": {"command": "./subject deadlock; true"},
    "static": {"command": ["./static", "crash"]},
    "removed": {"command": "cp subject /tmp/gone; (sleep 1; rm /tmp/gone) & /tmp/gone spin", "max_ticks": 130_000_000},
    "absent": {"command": ["xrun"]},
    "fine": {"command": "./subject fine; ./subject again"},
}


def at(comment):
    return line(comment, SOURCE)


def prepare(folder, tests, **top):
    folder.mkdir()
    shutil.copy(SOURCE, folder)
    for name, flags in (("subject", []), ("static", ["-static"])):
        subprocess.run(["gcc", "-g", *flags, "-o", name, SOURCE.name], cwd=folder, check=True)
    return write_list(folder, tests, image=str(image_of("cat", "cp", "rm", "sleep")), **top)


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    """Its folder is gone, so the programs and the source can come only from the run."""
    folder = tmp_path_factory.mktemp("night")
    with Tine(folder / "tine") as tine:
        run = tine.run("--tests", prepare(folder / "bench", TESTS)).result["run"]
        shutil.rmtree(folder / "bench")
        yield tine, run


@pytest.mark.parametrize("test, words, place", [
    ("crash", "subject (103) is killed by SIGSEGV", "crashes"),
    ("piped", "subject (101) is killed by SIGSEGV", "crashes"),
    ("static", "static (100) is killed by SIGSEGV", "crashes"),
    ("exit", "subject (101) exits with status 3", "exits"),
    ("complain", "subject (101) prints the test's first error", "complains"),
    ("late", "subject (101) is here when the test times out", "spins"),
    ("counted", "subject (101) is here when the test runs out of ticks", "spins"),
    ("removed", "is here when the test runs out of ticks", "spins"),
    ("deadlock", "subject (101) is here when the test fails", "waits"),
])
def test_the_end_is_where_the_process_that_failed_did(test, words, place, night):
    text = gdb(*night, test, "frame", "backtrace", **END)
    assert words in text and text.count(at(place)) == 3 and text.count(f"// {place}") == 2, text


def test_a_script_that_goes_on_and_fails_by_itself_is_the_one_that_failed(night):
    assert "sh (100) exits with status 1" in gdb(*night, "own", "backtrace", **END)
    assert at("exits") in gdb(*night, "own", "backtrace", flags=["--end", "--process", "subject"])


def test_it_starts_at_the_main_of_the_process_that_failed(night):
    text = gdb(*night, "crash", "print argv[1]", "continue", "info threads", "thread apply all backtrace",
               "print *(int*)&errno", "continue")
    assert_in_order(text, at("starts"), '"crash"', "received signal SIGSEGV", "Thread 103.104 (subject)", at("waits"), at("crashes"),
                    "= 33", "terminated with signal SIGSEGV")


def test_a_process_is_chosen_by_name_or_number(night):
    assert '"fine"' in gdb(*night, "fine", "print argv[1]", flags=["--process", "subject"])
    assert_in_order(gdb(*night, "fine", "print argv[1]", "continue", flags=["--process", "102"]), '"again"',
                    "(process 102) exited normally")
    assert_in_order(gdb(*night, "fine", "continue"), "begun\n", "(process 100) exited normally")


def test_memory_can_be_changed_and_functions_called(night):
    assert_in_order(gdb(*night, "exit", "print Twice(21)", "set var status = 7", "continue"), "= 42", "exited with code 07")
    assert_in_order(gdb(*night, "crash", "print Twice(4)", "continue", "continue", **END), "= 8", at("crashes"),
                    "terminated with signal SIGSEGV")


def test_ctrl_c_stops_a_process_that_spins(night):
    debugging = start_gdb(*night, "fine", 'set var argv[1] = "spin"', "continue", "backtrace", flags=["--process", "subject"])
    wait_until(lambda: "begun" in debugging.text_so_far(), "it runs")
    interrupt(debugging)
    assert_in_order(debugging.wait().stdout, "received signal SIGINT", "in main")


@pytest.mark.parametrize("words, message", [
    (["--task", "fine", "--process", "vvp"], 'no process "vvp"; it ran sh (100), subject (101, 102)'),
    (["--task", "fine", "--process", "7"], 'no process "7"'),
    (["--task", "fine", "--time", "5"], "a command has no simulated time"),
    (["--task", "fine", "--part", "after"], "has no `after`"),
    (["--task", "absent"], "never started the command: cannot start xrun"),
])
def test_what_cannot_be_opened_is_refused_by_name(words, message, night):
    tine, run = night
    refused = tine("debug", run, *words)
    assert refused.code == 2 and message in refused.stderr, refused


def test_a_step_is_opened_as_a_command_is(tine, tmp_path, compile_program):
    tests = {"early": {"before": "./subject crash"}, "late": {"before": "./subject fine", "after": "./subject complain"}}
    run = tine.run("--tests", prepare(tmp_path / "bench", tests), compile_program(SUBJECT)).result["run"]
    assert at("crashes") in gdb(tine, run, "early", **END)
    assert at("complains") in gdb(tine, run, "late", flags=["--part", "after", "--end"])
    assert '"fine"' in gdb(tine, run, "late", "print argv[1]", flags=["--part", "before", "--process", "subject"])
    assert SUBJECT.name in gdb(tine, run, "late")
    refused = tine("debug", run, "--task", "late", "--process", "subject")
    assert refused.code == 2 and "--process is for a command" in refused.stderr, refused


def test_the_mornings_command_opens_a_failure_on_a_cluster(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run("--tests", prepare(tmp_path / "bench", {"crash": TESTS["crash"]}))
    (listed,) = json.loads(cluster.check("ls", "--json"))
    assert at("crashes") in cluster.check(*shlex.split(listed["first_error"]["debug"])[1:], "--", "-nx", "-batch")


VPI = r"""
#include <vpi_user.h>
static int* scores;
static PLI_INT32 score(PLI_BYTE8* name) {
  scores[name[0]] += 1;  // The table was never made.
  return 0;
}
static void enrol(void) { vpi_register_systf(&(s_vpi_systf_data){vpiSysTask, 0, "$score", score, 0, 0, "board"}); }
void (*vlog_startup_routines[])(void) = {enrol, 0};
"""


@pytest.mark.skipif(not can_mount(), reason="it needs a mount namespace")
def test_an_exported_failure_in_a_vpi_module_opens_on_a_host_without_icarus(tine, tmp_path):
    folder = tmp_path / "bench"
    folder.mkdir()
    (folder / "board.c").write_text(VPI)
    (folder / "tb.v").write_text("module tb; initial #5 $score; endmodule\n")
    (folder / "Makefile").write_text("all:\n\tgcc -g -shared -fPIC -I/usr/include/iverilog -o board.vpi board.c\n"
                                     "\tiverilog -o sim tb.v\n\tvvp -M. -mboard sim\n")
    run = tine.run("--tests", write_list(folder, {"t": {}}, image=str(tools_image()), command=["make"])).result["run"]
    tine.check("export", run, tmp_path / "export")
    shutil.rmtree(folder)
    hide = "for tool in /usr/bin/vvp /usr/bin/iverilog /usr/bin/make; do mount --bind /dev/null $tool; done"
    hide += '; mount -t tmpfs none /usr/lib/x86_64-linux-gnu/ivl; exec "$@"'
    with Tine(tmp_path / "elsewhere") as elsewhere:
        run = elsewhere.check("import", tmp_path / "export").strip()
        done = subprocess.run(["unshare", "-rm", "sh", "-ec", hide, "sh", TINE, "debug", run, "--task", "t", "--end",
                               "--", "-nx", "-batch", "-ex", "backtrace"], env=elsewhere.env, capture_output=True, text=True)
    assert done.returncode == 0 and "vvp (" in done.stderr and "killed by SIGSEGV" in done.stderr, done
    assert_in_order(done.stdout, "The table was never made", "#0 ", "score (name=", '"board") at board.c:5', "vpip_execute_vpi_call",
                    "schedule_simulate")
