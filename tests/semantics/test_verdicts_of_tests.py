"""A test of a list fails for each cause that the contract names, says why, and keeps its text and files."""

import os
import signal
import subprocess

import pytest

from harness.build import TINE
from harness.command import Tine
from harness.hopping import HOPPING_TINE, Hops
from harness.listed import SUBJECT, by_name, write_list
from harness.processes import cpu_seconds_below, descendants, send_signal, wait_until
from harness.verilated import counting_bench

GOLDEN = {"expect": {"sig": "golden"}}
# The keys of each test, and how its reason begins. None: it passes.
CASES = {
    "quiet": ({}, None),
    "status": ({"args": ["exit=3"]}, "exit with status 3"),
    "crash": ({"args": ["crash"]}, "bad access"),
    "overflow": ({"args": ["recurse"]}, "stack overflow (8 MiB)"),
    "ticks": ({"args": ["spin=9999999999"], "max_ticks": 100_000}, "passed max_ticks (100000)"),
    "ticks-and-timeout": ({"args": ["spin=9999999999"], "max_ticks": 100_000, "timeout": 900}, "passed max_ticks (100000)"),
    "few-ticks": ({"args": ["spin=50000"], "max_ticks": 100_000, "timeout": 900}, None),
    "uvm": ({"args": ["say=UVM_ERROR a.sv(3) @ 5: bad", "say=UVM_FATAL later"]}, "UVM_ERROR a.sv(3) @ 5: bad\nat stdout.log:2"),
    "uvm-summary": ({"args": ["say=UVM_ERROR :    0", "say=no %Error here"]}, None),
    "stamped": ({"args": ["warn=[30] %Error: t.v:1: no"]}, "%Error: t.v:1: no\nat stderr.log:2"),
    "error-and-status": ({"args": ["say=%Fatal: x", "exit=1"]}, "exit with status 1, for %Fatal: x\nat stdout.log:2"),
    "error-in-log": ({"args": ["write=sim.log,ok\n%Error: x"], "logs": ["sim.log"]}, "%Error: x\nat sim.log:2"),
    "error-in-other-file": ({"args": ["write=sim.log,%Error: x"]}, None),
    "fail": ({"args": ["say=a MISMATCH 7", "say=DONE"], "fail": r"MISMATCH \d", "pass": "DONE"}, "a line matches fail: a MISMATCH 7\n"),
    "no-fail": ({"args": ["say=MISMATCH", "say=7"], "fail": r"MISMATCH\s\d"}, None),
    "pass-in-log": ({"args": ["write=d/sim.log,DONE\r\n"], "pass": "^DONE$", "logs": ["d/sim.log"]}, None),
    "pass-by-child": ({"args": ["fork=1,say=DONE"], "pass": "DONE"}, None),
    "no-pass": ({"pass": "DONE", "logs": ["sim.log"]}, "no line matches pass = 'DONE', and it did not write sim.log"),
    "uvm-count": ({"args": ["say=UVM_ERROR :    2", "say=DONE"], "pass": "DONE"}, "UVM's summary has UVM_ERROR :    2\n"),
    "red-error": ({"args": ["say=\x1b[1;31mUVM_ERROR\x1b[0m @ 5: bad"]}, "UVM_ERROR @ 5: bad\n"),
    "red-fail": ({"args": ["say=TEST \x1b[31mFAILED"], "fail": "TEST FAILED"}, "a line matches fail: TEST FAILED\n"),
    "fail-by-colour": ({"args": ["say=\x1b[31mno"], "fail": r"\x1b\[31m"}, "a line matches fail"),
    "green-pass": ({"args": ["say=\x1b[32mDONE\x1b[0m"], "pass": "^DONE$"}, None),
    "empty-fail": ({"fail": ""}, None),
    "own-stdout": ({"args": ["write=stdout.log,%Error: x"]}, "%Error: x\nat stdout.log.own:1"),
    "log-by-glob": ({"args": ["write=a.txt,%Error: a", "write=b.log,%Error: b"], "logs": ["*.log"]}, "%Error: b\nat b.log:1"),
    "log-by-folder": ({"args": ["write=d/sim.log,%Error: x"], "logs": ["d"]}, "%Error: x\nat d/sim.log:1"),
    "log-by-seed": ({"args": ["write={seed}.log,%Error: x"], "logs": ["{seed}.log"]}, "%Error: x\n"),
    "mid-line": ({"args": ["say=boot [45 nsec] %Error: t.v:1: no"]}, "%Error: t.v:1: no\nat stdout.log:2"),
    "after-return": ({"args": ["say=50%\r%Fatal: no"]}, "%Fatal: no\n"),
    "systemc-fatal": ({"args": ["say=Fatal: board: mismatch"]}, "Fatal: board: mismatch\n"),
    "systemc-log": ({"args": ["say=20 ns: Fatal: board: mismatch"]}, "Fatal: board: mismatch\n"),
    "stamped-fatal": ({"args": ["say=[5] Fatal: x"]}, "Fatal: x\n"),
    "uvm-counts": ({"args": ["say=UVM_ERROR : 2 UVM_FATAL : 0 (seed 5)"]}, "UVM's summary has UVM_ERROR : 2 UVM_FATAL : 0 (seed 5)\n"),
    "uvm-no-counts": ({"args": ["say=UVM_WARNING : 2 UVM_ERROR : 0 UVM_FATAL : 0"]}, None),
    "systemc-assert": ({"args": ["say=Fatal: (F4) assertion failed", "exit=1"]}, "exit with status 1, for Fatal: (F4) assertion failed\n"),
    "indented": ({"args": ["say=  UVM_ERROR bad"]}, "UVM_ERROR bad\n"),
    "uvm-mid-line": ({"args": ["say=booting UVM_FATAL a.sv(3) @ 5: bad"]}, "UVM_FATAL a.sv(3) @ 5: bad\n"),
    "uvm-verbosity": ({"args": ["say=UVM_ERROR(UVM_NONE) @ 5: bad"]}, "UVM_ERROR(UVM_NONE) @ 5: bad\n"),
    "uvm-after-tput": ({"args": ["say=\x1b[31mUVM_ERROR\x1b(B\x1b[m @ 5: bad"]}, "UVM_ERROR @ 5: bad\n"),
    "uvm-count-indented": ({"args": ["say=# UVM_FATAL :    1"]}, "UVM's summary has # UVM_FATAL :    1\n"),
    "uvm-demoted": ({"args": ["say=Number of demoted UVM_ERROR reports  :    2", "say=  UVM_ERROR :    0", "say=100% done"]}, None),
    "misspelt-log": ({"args": ["write=sim.log,bad"], "logs": ["sim.log", "sm.log"]}, "it did not write sm.log, which logs names"),
    "glob-without-log": ({"args": ["write=sim.out,bad"], "logs": ["*.log"]}, "it did not write *.log, which logs names"),
    "log-only-given": ({"files": {"sim.log": "golden"}, "logs": ["sim.log"]}, "it did not write sim.log, which logs names"),
    "empty-log": ({"args": ["write=sim.log"], "logs": ["*.log", "stdout.log"]}, None),
    "own-stdout-by-glob": ({"args": ["write=stdout.log,fine"], "logs": ["*.log"]}, None),
    "own-stdout-twice": ({"args": ["write=stdout.log,%Error: x", "write=stdout.log.own"], "logs": ["*.log"]},
                         "%Error: x\nat stdout.log.own.own:1"),
    "expected": ({"args": ["write=sig,aa\nbb\n"], **GOLDEN}, None),
    "other": ({"args": ["write=sig,aa\nbc\n"], **GOLDEN}, 'sig differs at line 2: it has "bc", and expect has "bb"'),
    "short": ({"args": ["write=sig,aa\n"], **GOLDEN}, 'sig differs at line 2: it has the end of the file, and expect has "bb"'),
    "unwritten": (GOLDEN, "it did not write sig"),
    "only-given": ({"files": {"sig": "golden"}, **GOLDEN}, "it did not write sig"),
}


@pytest.fixture
def subject(compile_program):
    return compile_program(SUBJECT)


def test_each_cause_of_failure_has_its_reason_and_loses_nothing(tine, tmp_path, subject):
    (tmp_path / "golden").write_text("aa\nbb\n")
    tests = write_list(tmp_path, {name: keys for name, (keys, _) in CASES.items()}, args=["say=unflushed", "leave=open,file"])
    outcome = tine.run("--slots", 2, "--tests", tests, subject)
    listed = by_name(tine, outcome.result["run"])
    for name, (_, reason) in CASES.items():
        assert listed[name]["verdict"] == ("failed" if reason else "passed"), listed[name]
        assert not reason or listed[name]["reason"].startswith(reason), listed[name]
        assert outcome.files[f"{name}/stdout.log"].startswith(b"unflushed\n") and outcome.files[f"{name}/open"] == b"file"
    tine.check("replay", outcome.result["run"], "--slots", 2)


@pytest.mark.parametrize("top", [{}, {"branch_at": "call"}], ids=str)
def test_an_error_that_verilator_counted_fails_its_test_whatever_was_printed(top, tine, tmp_path):
    def reasons(tests, *args):
        listed = write_list(tmp_path, tests, args=["+verilator+error+limit+9", *args], **top)
        return {name: test["reason"] for name, test in by_name(tine, tine.run("--tests", listed, counting_bench()).result["run"]).items()}

    stops = {"stop": ["+stop_later"], "child": ["+stop_later", "+fork"], "expected": ["+stop_later", "+expected"]}
    found = reasons({"sound": [], "error": ["+error"], **stops}) | reasons({"boot": []}, "+stop_in_boot")
    assert not found["sound"] and not found["expected"], found
    assert all("Verilator counted an error" in (found[name] or "") for name in ["stop", "child", "boot"]), found
    assert found["error"].startswith("%Error: counting.sv:"), found


def test_a_misspelt_log_is_pointed_out(tine, tmp_path, subject):
    outcome = tine.run("--tests", write_list(tmp_path, {"t": ["write=sim.log,bad"]}, logs=["sm.log"], fail="bad"), subject)
    assert outcome.code == 1 and "it did not write sm.log" in outcome.stderr, outcome


def test_a_golden_file_whose_link_is_broken_refuses_the_list(tine, tmp_path, subject):
    (tmp_path / "golden").mkdir()
    (tmp_path / "golden/version").write_text("1")
    (tmp_path / "golden/sum").symlink_to("../gone")
    outcome = tine.run("--tests", write_list(tmp_path, {"t": ["write=d/version,1"]}, expect={"d": "golden"}), subject)
    assert outcome.code == 2 and "golden/sum is a link that leads nowhere" in outcome.stderr, outcome
    assert tine.run("--tests", write_list(tmp_path, {"t": []}, files={"d": "golden"}), subject).code == 0


def test_the_hosts_environment_chooses_no_log_and_no_test(tine, tmp_path, subject):
    tests = write_list(tmp_path, {"t": ["write=sim.log,bad", "write=_a.log"], "_other": ["write=_a.log"]}, logs=["[^_]*.log"], fail="bad")
    plain, strict = (tine.run("--seed", 1, "--tests", tests, "--only", "[^_]*", subject, env=env) for env in [{}, {"POSIXLY_CORRECT": "1"}])
    assert "a line matches fail" in plain.stderr and strict.answer == plain.answer, strict


def test_no_shared_library_of_the_hosts_searches_the_logs():
    assert "libre2" not in subprocess.check_output(["ldd", TINE], text=True)


def test_endless_text_fails_its_test_and_both_ends_are_kept(tine, tmp_path, subject):
    tests = write_list(tmp_path, {"floods": ["say=first", "flood=100", "say=%Error: buried", "flood=2000"], "quiet": []})
    outcome = tine.run("--slots", 2, "--tests", tests, subject)
    listed = by_name(tine, outcome.result["run"])
    assert "more than 1 GiB" in listed["floods"]["reason"] and "%Error: buried" in listed["floods"]["reason"]
    assert listed["quiet"]["verdict"] == "passed"
    text = outcome.files["floods/stdout.log"]
    assert text.startswith(b"first\n") and b"are left out here" in text and len(text) < 18 << 20


def test_a_timeout_comes_at_the_same_tick_in_every_replay(tine, tmp_path, subject):
    hangs = {"spins": ["hang"], "reads-clock": ["hang=clock"], "has-timer": ["hang=alarm"], "forks": ["hang=child"]}
    tests = write_list(tmp_path, {**hangs, "ends": {"args": ["spin=9000000", "alarm"], "timeout": 900}}, timeout=0.2)
    first = tine.run("--slots", 2, "--tests", tests, subject)
    run = first.result["run"]
    listed = by_name(tine, run)
    assert {name: test["verdict"] for name, test in listed.items()} == {**dict.fromkeys(hangs, "timeout"), "ends": "passed"}
    for name in hangs:
        assert listed[name]["cpu_seconds"] >= 0.2 and "outside input" in listed[name]["reason"]
        assert first.files[f"{name}/stdout.log"]
        tine.check("replay", run, "--task", name)
    tine.check("replay", run, "--slots", 2)
    again = tine.run("--slots", 2, "--tests", tests, "--input-log", run, subject)
    assert (again.result["steps_hash"], again.files) == (first.result["steps_hash"], first.files)


def test_a_test_that_goes_on_from_checkpoints_keeps_its_files_its_time_and_its_answer(tine, tmp_path, subject):
    tests = {"ends": {"args": ["spin=300000000", "show=own"], "timeout": 900}, **{f"hangs{n}": {"args": ["hang"]} for n in range(4)}}
    for name, keys in tests.items():
        (tmp_path / name).write_text(name)
        keys["files"] = {"own": name}
    hops = Hops(tmp_path / "hops")
    with Tine(tine.folder, HOPPING_TINE) as hopping:
        outcome = hopping.run("--slots", 2, "--tests", write_list(tmp_path, tests, args=["say=begun"], timeout=0.4), subject, env=hops.env)
    assert [test["verdict"] for test in by_name(tine, outcome.result["run"]).values()] == ["passed"] + ["timeout"] * 4
    assert outcome.files["ends/stdout.log"] == b"begun\nends" and hops.count("resumed") > 0
    tine.check("replay", outcome.result["run"], "--slots", 2)


def test_a_rerun_from_the_log_runs_no_live_timeout(tine, tmp_path, subject):
    tests = {"long": ["spin=1000000000"]}
    first = tine.run("--tests", write_list(tmp_path, tests, timeout=900), subject)
    hasty = write_list(tmp_path, tests, timeout=0.001)
    assert tine.run("--tests", hasty, subject).result["status"] == "failed"
    assert tine.run("--tests", hasty, "--input-log", first.result["run"], subject).result["status"] == "ok"


def test_a_hung_child_of_a_test_times_out(tine, tmp_path, subject):
    outcome = tine.run("--slots", 2, "--tests", write_list(tmp_path, {"t": ["fork=1,hang"]}, timeout=0.1), subject)
    assert "task 0.0.0 failed: timeout" in by_name(tine, outcome.result["run"])["t"]["reason"]
    tine.check("replay", outcome.result["run"], "--slots", 2)


def test_a_pause_does_not_count_towards_a_timeout(tine, tmp_path, subject):
    timeout_s = 12
    running = tine.start_run("--tests", write_list(tmp_path, {"t": ["spin=700000000"]}, timeout=timeout_s), subject)
    wait_until(lambda: cpu_seconds_below(running.pid) > 0.2 or running.process.poll() is not None, "the test is running")
    paused, since = [running.pid, *descendants(running.pid)], os.times().elapsed
    for pid in paused:
        send_signal(pid, signal.SIGSTOP)
    wait_until(lambda: os.times().elapsed > since + timeout_s, "the pause is longer than the timeout")
    for pid in paused:
        send_signal(pid, signal.SIGCONT)
    assert running.wait().result["status"] == "ok"


def test_a_timeout_interrupts_such_a_loop_if_it_would_take_minutes(tine, tmp_path, compile_program):
    program = compile_program("volatile long last; int main() { for (long i = 0; i < 1L << 40; ++i) last = i; }")
    assert tine.run("--timeout", 120, "--tests", write_list(tmp_path, {"t": []}, timeout=0.01), program).code == 1


def test_a_timeout_stops_a_loop_whose_length_is_known(tine, tmp_path, compile_program):
    program = compile_program("volatile long last; int main() { for (long i = 0; i < 4'000'000'000; ++i) last = i; }")
    outcome = tine.run("--tests", write_list(tmp_path, {"t": []}, timeout=0.01), program)
    assert by_name(tine, outcome.result["run"])["t"]["verdict"] == "timeout"


SLICE_ENDS = """
#include <cstdio>
#include <cstdlib>
#include <cstring>
extern "C" volatile unsigned long __tine_work_left;
void* volatile table;
int main() {
  memset(table = malloc(64 << 20), 1, 64 << 20);  // More work than a slice has.
  int ends = 0;
  for (volatile int turn = 0; turn < 1000; turn = turn + 1) ends += __tine_work_left < 64;
  printf("%d", ends);
}"""


def test_a_timeout_is_not_checked_at_every_tick_after_a_long_call(tine, compile_program, tmp_path):
    outcome = tine.run("--tests", write_list(tmp_path, {"a": []}, timeout=600), compile_program(SLICE_ENDS))
    assert outcome.code == 0 and int(outcome.files["a/stdout.log"]) <= 2, outcome.files
