"""`tine debug`: real gdb on one task of a run whose program file is gone."""

import ctypes
import os
import re
import shutil
import signal
import tempfile

import pytest

from harness.build import TINE, compile_program
from harness.command import Tine
from harness.debugger import SUBJECT, assert_in_order, gdb, interrupt, line, start_gdb
from harness.processes import cpu_seconds_below, descendants, is_running, wait_until

NOBODY = 65534
EITHER_BUILD = pytest.mark.parametrize("optimise", ["-O0", "-O2"])


def record(tine, *arguments, optimise="-O0", flags=(), **options):
    program = shutil.copy(compile_program(SUBJECT, optimise), tine.new_folder())
    outcome = tine.run(*flags, program, "--", *arguments, **options)
    os.remove(program)
    return outcome


def run_of(tine, *arguments, **options):
    return record(tine, *arguments, **options).result["run"]


@EITHER_BUILD
def test_a_child_stops_at_its_first_line_with_its_snapshot_and_logged_values(tine, optimise):
    recorded = record(tine, optimise=optimise)
    prints = [f"print {value}" for value in ("i", "slots", "title", "primes", "ages", "far[3999999]", "mine")]
    text = gdb(tine, recorded.result["run"], "0.2", *prints, "continue")
    assert line("closure") in text.splitlines()[0]
    assert_in_order(text, "= 2\n", "= {0, 0, 0, 0, 0, 0, 0, 0}", '= "a title that', "= {2, 3, 5}", '["ada"] = 36')
    assert_in_order(text, "$6 = 4\n", "$7 = 11\n", re.search(r"child 2 at \d+\n", recorded.stdout)[0], "exited normally")
    assert "SIG" not in text


@EITHER_BUILD
def test_the_root_stops_in_main_and_runs_through_its_joins(tine, optimise):
    text = gdb(tine, run_of(tine, optimise=optimise), "0", f"break {line('after join')}", "continue", "print slots", "c")
    assert_in_order(text, line("main"), "Breakpoint 1", "{1, 4, 9, 16, 25, 0, 0, 0}", "value 26", "exited normally")


UNJOINED_TAKES_INDICES = """#include <tine/tine.h>
#include <cstdio>
#include <ios>
int main() {
  const int inherited = std::ios_base::xalloc();
  const auto never_joined = tine::fork([=] {
    const int first = std::ios_base::xalloc();
    const int second = tine::fork([] { return std::ios_base::xalloc(); }).join();
    std::printf("apart %d\\n", inherited < first && first < second);
  });
}
"""


def test_a_child_that_is_never_joined_runs_past_xalloc(tine):
    run = tine.run(compile_program(UNJOINED_TAKES_INDICES, "-O0")).result["run"]
    assert_in_order(gdb(tine, run, "0.0", "continue"), "apart 1", "exited normally")


WRAPPED = """#include <tine/tine.h>
#include <functional>
int size;
int main() {
  const std::string owned(100, 'x');
  tine::parallel_for(1, std::function([owned](std::size_t) {
    size = owned.size();
  }));
}
"""


@EITHER_BUILD
def test_the_first_line_is_found_under_a_std_function(tine, optimise):
    run = tine.run(compile_program(WRAPPED, optimise)).result["run"]
    assert "program.cc:7" in gdb(tine, run, "0.0")


def test_breakpoints_stepping_and_calls_work_across_faults_and_system_calls(tine):
    commands = ["step", "finish", f"tbreak {line('work')}", "continue", "next", "next", "print 123"]
    commands += ["break Square if n == 50", "continue", "backtrace", "print Halve(3.0)", "delete", "stepi 300", "continue"]
    text = gdb(tine, run_of(tine), "0.1", *commands)
    assert_in_order(text, line("square"), "Value returned is $1 = 4", "// flush", "child 1 at", "= 123", "Square (n=50)")
    assert_in_order(text, "#1 ", "Work (index=1)", "#2 ", "operator()", "= 12.5", "exited normally")
    assert "SIG" not in text and text.count("child 1 at") == 1


def test_watchpoints_see_writes_that_only_drops(tine):
    commands = ["watch counter if counter > 100", "continue", "delete", "rwatch far._M_impl._M_start", "continue", "delete"]
    text = gdb(tine, run_of(tine), "0.3", *commands, "watch wide", "continue")  # Too wide for the processor.
    assert_in_order(text, "Old value = 98\nNew value = 147", line("loop"), "Value = ", "0, 5, 0, 0}", "// spin")


def forbid_ptrace():
    allow, refuse, ptrace = 0x7FFF0000, 0x50001, 101
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    rules = ctypes.c_void_p(seccomp.seccomp_init(allow))
    assert seccomp.seccomp_rule_add(rules, refuse, ptrace, 0) == 0 and seccomp.seccomp_load(rules) == 0


def test_watchpoints_work_on_a_host_that_forbids_ptrace(tine):
    text = gdb(tine, run_of(tine), "0.3", "watch counter", "continue", preexec_fn=forbid_ptrace)
    assert_in_order(text, "Old value = 7\nNew value = 8", line("loop"))


def test_a_watchpoint_sees_what_a_join_merges(tine):
    text = gdb(tine, run_of(tine), "0", "watch slots[4]", "continue")
    assert_in_order(text, "Old value = 0\nNew value = 25", line("join"))


@EITHER_BUILD
def test_each_step_shows_memory_as_of_that_join_in_the_users_frame(tine, optimise):
    run = run_of(tine, optimise=optimise)
    for step, slots in [(1, "1, 0, 0, 0"), (3, "1, 4, 9, 0"), (4, "1, 4, 9, 16")]:
        text = gdb(tine, run, step, "print slots", "print total", "print Square(3)", "next", "next", "print slots", "c")
        assert " main " in text.splitlines()[0]
        assert_in_order(text, f"$1 = {{{slots}, 0,", f"$2 = {100 * step}\n", "$3 = 9", "{1, 4, 9, 16,", "exited normally")
    assert_in_order(gdb(tine, run, 5, "print slots[4]", "backtrace"), "= 25", "operator()", "__tine_start_child")


def test_joins_that_are_split_or_watched_leave_the_task_on_the_recorded_path(tine):
    # Its later children are checked against the record, and their digests cover its memory.
    text = gdb(tine, run_of(tine), 2, "watch counter", "continue", "stepi 500", "continue")
    assert_in_order(text, "New value = 8", "value 26", "exited normally")


def test_the_middle_of_a_join_all_shows_the_streams_as_its_children_left_them(tine, compile_program):
    code = """#include <tine/tine.h>
    #include <fstream>
    std::ostream stream(nullptr);
    std::ofstream file;
    long Precision() { return stream.precision(); }
    int main() {
      tine::parallel_for(3, [](size_t i) { i == 0 ? file.open("/dev/null") : (void)(i == 1 ? stream.precision(11) : stream.width(3)); });
      tine::fork([] { tine::fork([] {}).join(); }).join();
      return Precision() != 11;
    }"""
    run, show = tine.run(compile_program(code, "-O0")).result["run"], "print ((long*)&stream)[2]"
    text = gdb(tine, run, 2, show, "print ((long*)&file)[14] != 0", "continue")
    assert_in_order(text, "$1 = 11\n", "$2 = true\n", "exited normally")
    assert_in_order(gdb(tine, run, 2, "print Precision()", show, "continue"), "$1 = 11\n", "$2 = 11\n", "exited normally")


def test_a_function_that_gdb_calls_in_the_middle_of_a_join_all_finds_a_childs_file_stream_open(tine, compile_program):
    code = """#include <tine/tine.h>
    #include <fstream>
    std::ofstream file;
    int IsOpen() { return file.is_open(); }
    int main() {
      tine::parallel_for(3, [](size_t i) { if (i == 0) file.open("/dev/null"); });
      return !IsOpen();
    }"""
    run = tine.run(compile_program(code, "-O0")).result["run"]
    assert_in_order(gdb(tine, run, 2, "print IsOpen()", "continue"), "$1 = 1\n", "exited normally")


LARGE_REDUCER = """#include <tine/tine.h>
long sums[1600];
int main() {
  tine::parallel_for(8, [](std::size_t i) {
    for (int k = 0; k < 200; ++k) sums[i * 200 + k] += 0x0101010101010101;
  }, {.reduce = {tine::sum(sums)}});
  tine::fork([] { tine::fork([] {}).join(); }).join();
}
"""


def test_going_on_from_the_middle_of_a_large_reduction_keeps_later_children_as_recorded(tine):
    run = tine.run(compile_program(LARGE_REDUCER, "-O0")).result["run"]
    text = gdb(tine, run, 3, "print/x sums[599]", "print sums[600]", "continue")
    assert_in_order(text, "$1 = 0x101010101010101", "$2 = 0", "exited normally")


GRANT = """#include <tine/tine.h>
#include <cstdlib>
std::size_t parent_bytes = 1;
void* volatile kept;
int main() {
  auto child = tine::fork([] {
    kept = std::malloc(3ULL << 43);  // More than it starts with.
    tine::fork([] {}).join();
  });
  void* volatile own = std::malloc(parent_bytes);
  child.join();
}
"""


def test_a_child_is_granted_the_recorded_heap_whatever_gdb_has_its_parent_allocate(tine):
    run = tine.run(compile_program(GRANT, "-O0")).result["run"]
    assert_in_order(gdb(tine, run, "0", "set var parent_bytes = 1L << 40", "continue"), "exited normally")


def test_after_a_single_join_the_task_is_back_in_the_users_code(tine):
    assert_in_order(gdb(tine, run_of(tine), 6, "next", "print value"), "#0 ", line("join"), "// after join", "= 26")


@pytest.mark.parametrize(
    "how, sign, reason",
    [
        ("null", "SIGSEGV", "bad access to address 0x0"),
        ("call", "SIGSEGV", "a jump to 0x0"),
        ("divide", "SIGFPE", "division by zero"),
        ("throw", "SIGABRT", "thrown"),
        ("assert", "SIGABRT", "assert("),
        ("hang", "SIGXCPU", "max_ticks"),
        ("socket", "SIG", "socket"),
    ],
)
def test_a_failure_is_traced_to_its_line_and_gdb_stops_there(tine, how, sign, reason):
    recorded = record(tine, how)
    run = recorded.result["run"]
    assert_in_order(recorded.stderr, reason, "#0 ", f"Break at {line(how)}", line("fork break"), f"tine debug {run} --task 0.5\n")
    text = gdb(tine, run, "0.5", "continue", "print how", "continue")
    assert_in_order(text, f"received signal {sign}", f"// {how}", f'= "{how}"', f"terminated with signal {sign}")
    assert reason in text
    assert "$1 = 4\n" in gdb(tine, run, "0.5", "continue", "print Square(2)")
    assert_in_order(gdb(tine, run, 7, "print counter"), line("fork break"), "= 8")


@pytest.mark.parametrize("resume", ["continue", "next"])
def test_an_aborted_run_can_be_debugged_and_a_hung_task_interrupted(tine, resume):
    running = tine.start_run(compile_program(SUBJECT, "-O0"), "--", "wait")
    wait_until(lambda: "value 26" in running.text_so_far(), "the root has reached its last fork")
    running.process.send_signal(signal.SIGTERM)
    result = running.wait().result
    assert result["status"] == "aborted"
    assert line("closure") in gdb(tine, result["run"], "0.1")

    debugging = start_gdb(tine, result["run"], "0.5", resume, "print spin")
    # Its output starts with padding. The word itself is also in gdb's listing of the source.
    wait_until(lambda: " " * 1000 in debugging.text_so_far(), "the task has been continued")
    # It may still be inside printf, but only its loop can take this long.
    used = cpu_seconds_below(debugging.pid)
    wait_until(lambda: cpu_seconds_below(debugging.pid) > used + 0.2, "the task is in its loop")
    interrupt(debugging)
    outcome = debugging.wait()
    # Between two steps of a `next`, gdb is itself at work, and just gives the command up.
    gave_up = resume == "next" and "Quit" in outcome.stderr
    assert_in_order(outcome.stdout, *([] if gave_up else ["received signal SIGINT"]), line("wait"), "= true")


def test_a_task_that_waits_in_a_join_can_be_interrupted(tine):
    running = tine.start_run(compile_program(SUBJECT, "-O0"), "--", "wait")
    wait_until(lambda: "value 26" in running.text_so_far(), "the root has reached its last fork")
    running.process.send_signal(signal.SIGTERM)
    debugging = start_gdb(tine, running.wait().result["run"], "0", "continue", "watch counter", "reverse-continue")
    wait_until(lambda: "value 26" in debugging.text_so_far(), "the root has reached that fork again")
    used = cpu_seconds_below(debugging.pid)
    wait_until(lambda: cpu_seconds_below(debugging.pid) > used + 0.3, "the child is in its loop")
    interrupt(debugging)
    assert_in_order(debugging.wait().stdout, "received signal SIGINT", "// wait", "Old value = 8\nNew value = 7", "// after group")


@pytest.mark.xfail(reason="K67: a watchpoint that steps sees only changes", strict=True)
def test_a_store_of_the_same_value_is_named_on_a_host_that_forbids_ptrace(tine):
    code = "#include <tine/tine.h>\nvolatile int word;\nint main() { tine::parallel_for(2, [](std::size_t) { word = 0; }); }"
    assert "task 0.1 wrote it" in tine.run(compile_program(code), preexec_fn=forbid_ptrace).stderr


def test_nothing_outlives_the_command(tine):
    debugging = start_gdb(tine, run_of(tine), "0.1", "set var spin = 1", "continue")
    wait_until(lambda: "// closure" in debugging.text_so_far(), "gdb has stopped in the task")
    started = descendants(debugging.pid)
    debugging.process.kill()
    wait_until(lambda: not any(map(is_running, started)), "gdb and the sandbox have ended")


def test_a_run_on_a_cluster_prints_a_command_that_opens_it(tine, start_cluster):
    cluster = start_cluster(3)
    stderr = record(tine, "null", flags=("--cluster", cluster.dir)).stderr
    assert line("null") in stderr
    command = re.search(r"to look: tine (.*)", stderr)[1].split()
    assert line("null") in tine.check(*command, "--", "-nx", "-batch", "-ex", "continue")


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test is already running without root")
def test_it_works_for_a_user_who_is_not_root():
    user = {"user": NOBODY, "group": NOBODY, "extra_groups": [], "cwd": "/", "env": {"HOME": "/"}}
    with tempfile.TemporaryDirectory() as folder, Tine(folder, shutil.copy(TINE, folder)) as unprivileged:
        os.chown(folder, NOBODY, NOBODY)
        text = gdb(unprivileged, run_of(unprivileged, **user), "0.2", "awatch total", "continue", **user)
        assert_in_order(text, line("closure"), "Hardware access", "Value = 0")


def test_mistakes_are_one_line_each(tine):
    run = run_of(tine)
    for arguments in (["--task", "0.9"], ["--task", "x"], ["--step", "99"], [], ["--task", "0", "--step", "1"]):
        outcome = tine("debug", run, *arguments)
        assert (outcome.code, len(outcome.stderr.splitlines())) == (2, 1), outcome
    assert "no gdb" in tine("debug", run, "--task", "0", env={"PATH": "/nowhere"}).stderr
    assert tine("debug", run, "--task", "0", "--", "-batch", "-ex", "print nonesuch").code == 1
    assert "GNU gdb" in tine.check("debug", run, "--task", "0", "--", "--version")


HANGS_AFTER_JOINS = r"""#include <tine/tine.h>
#include <fstream>
#include <iostream>
volatile bool go_on;
int main() {
  tine::parallel_for(3, [](std::size_t i) { std::ofstream("f" + std::to_string(i)) << std::string(200'000, 'a' + i); });
  std::cout << "joined" << std::endl;
  tine::fork([] {}).join();
  while (!go_on) continue;
}"""


@pytest.fixture
def hung_run(tine):
    running = tine.start_run("--trail", "64M", compile_program(HANGS_AFTER_JOINS))
    wait_until(lambda: "joined" in running.text_so_far(), "the root has joined its children")
    running.process.send_signal(signal.SIGTERM)
    return running.wait().result["run"]


def test_out_has_the_childrens_files_though_the_run_saved_none(tine, hung_run, tmp_path):
    tine.check("debug", hung_run, "--task", "0", "--out", tmp_path / "out", "--", "-nx", "-batch", "-ex", "set var go_on = 1")
    assert (tmp_path / "out/f2").read_text() == "c" * 200_000


def test_a_wait_for_a_fork_that_may_never_come_is_explained(tine):
    """The root abandons a child that hangs. That one was forked all the same."""
    hang = "while (!go_on) continue;"
    code = 'int main() { (void)tine::fork([] { %s }); std::cout << 7 << std::endl; %s }' % (hang, hang)
    running = tine.start_run(compile_program(HANGS_AFTER_JOINS.split("int main")[0] + code))
    wait_until(lambda: "7" in running.text_so_far(), "the root has left its child")
    running.process.send_signal(signal.SIGTERM)
    run = running.wait().result["run"]
    assert "= false" in gdb(tine, run, "0.0", "print go_on")
    debugging = start_gdb(tine, run, "0.0.9")
    wait_until(lambda: "press Ctrl-C and debug task 0.0 itself" in debugging.text_so_far("stderr"), "it says so")


def test_a_task_that_a_hung_parent_never_forked_is_refused(tine, hung_run):
    outcome = start_gdb(tine, hung_run, "0.9").wait()
    assert outcome.code == 2 and "there is no task 0.9" in outcome.stderr, outcome


POLLS_FOR_EVER = r"""#include <tine/tine.h>
#include <iostream>
volatile unsigned long rounds;
int main() {
  for (;; rounds = rounds + 1) {
    tine::set_time(rounds);
    (void)tine::io::now();
    if (rounds == 100) std::cout << "polling" << std::endl;
  }
}"""


def test_a_hung_task_stops_where_its_log_ends_and_goes_back_from_there(tine):
    running = tine.start_run(compile_program(POLLS_FOR_EVER))
    wait_until(lambda: "polling" in running.text_so_far(), "the root has read the clock")
    running.process.send_signal(signal.SIGTERM)
    run = running.wait().result["run"]
    rounds = int(tine.check("peek", run, "--task", "0", "--end", "rounds"))
    back = "print rounds", "watch rounds", "reverse-continue"
    assert rounds >= 100
    assert_in_order(gdb(tine, run, "0", "continue", *back), "SIGKILL", f"= {rounds}\n", f"New value = {rounds - 1}\n", "its log ends here")
    assert_in_order(gdb(tine, run, "0", *back, flags=["--end"]), f"= {rounds}\n", f"New value = {rounds - 1}\n")


def test_the_caller_may_ignore_sigchld(tine):
    ignoring = {"preexec_fn": lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN)}
    failed = tine.run(compile_program("#include <cstdlib>\nint main() { abort(); }"), **ignoring)
    assert re.search(r"in main at \S+:2", failed.stderr), failed
    gdb(tine, failed.result["run"], "0", **ignoring)
