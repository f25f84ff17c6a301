"""The commands of the contract's section 3, standalone and on a cluster."""

import json
import os
import pty
import re
import resource
import signal
import subprocess
import xml.etree.ElementTree as xml
from pathlib import Path

import pytest

from harness.build import TINE
from harness.cluster import Cluster
from harness.processes import descendants, is_running, wait_until


@pytest.fixture(scope="module")
def program(compile_program):
    """Does what its first argument names."""
    return compile_program(Path(__file__).parents[1] / "cli/scenarios.cc")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cli")) as started:
        yield started.up(3, "--slots", 2)


@pytest.fixture(params=["standalone", "cluster"])
def anywhere(request):
    return request.getfixturevalue("cluster" if request.param == "cluster" else "tine")


def statuses(tine):
    return {run["run"]: run["status"] for run in json.loads(tine.check("ls", "--json"))}


def id_of(running):
    return wait_until(lambda: re.search(r"run (\w{15})", running.text_so_far("stderr")), "the run has an id")[1]


def start_hang(tine, program, *flags):
    """Returns once the job has printed its text and is stuck in a child."""
    running = tine.start_run(*flags, program, "--", "hang")
    wait_until(lambda: "about to hang" in running.text_so_far(), "the job's text is streamed")
    return running


def bytes_on_disk(folder):
    return sum(file.stat().st_blocks * 512 for file in folder.rglob("*"))


def test_run_gives_text_files_and_result_and_wait_gives_them_again(anywhere, program):
    ran = anywhere.run("--name", "nightly", program, "--", "children")
    assert (ran.code, ran.stdout) == (0, "before\nchild 0\ngrandchild\nchild 1\nchild 2\nafter\n"), ran
    assert "warning from 1\n" in ran.stderr
    assert ran.files == {"deep/er/report.txt": b"report", "empty": b""}
    expected = {"status": "ok", "exit_code": 0, "steps": 4, "conflict": None, "failure": None, "name": "nightly"}
    assert expected.items() <= ran.result.items()
    assert ran.result["stats"]["attempts"] >= ran.result["stats"]["tasks"] == 5
    on_cluster = isinstance(anywhere, Cluster)
    assert (ran.result["acknowledged"], len(set(ran.result["replicas"]))) == (on_cluster, 3 if on_cluster else 0)
    assert ("not acknowledged" in ran.stderr) != on_cluster

    assert anywhere.wait(ran.result["run"][:8]).answer == ran.answer


def test_logs_and_steps_tell_which_task_did_what(anywhere, program):
    run = anywhere.run(program, "--", "children").result["run"]
    assert [(step["step"], step["task"]) for step in anywhere.steps(run)] == list(
        enumerate(["0.0", "0.1.0", "0.1", "0.2"], start=1)
    )
    logs = anywhere("logs", run, "--task", "0.1")
    assert (logs.stdout, logs.stderr) == ("grandchild\nchild 1\n", "warning from 1\n")
    assert anywhere("logs", run, "--task", "0.9").code == 2


def test_arguments_reach_the_program_untouched(tine, program):
    arguments = ["--help", "[a,b]", "", "--", "{}", "two words"]
    assert tine.run(program, "--", "echo", *arguments).stdout.splitlines() == arguments


def test_a_failure_exits_1_and_keeps_the_programs_own_code(anywhere, program):
    ran = anywhere.run(program, "--", "fail")
    assert (ran.code, ran.result["status"], ran.result["exit_code"]) == (1, "failed", 7), ran
    assert ran.result["failure"]["task"] == "0"


@pytest.mark.parametrize(
    "scenario, message",
    [
        ("race", r"conflict: tasks 0\.0 and 0\.1 both wrote hits\+24 \(0x\w+\)\n.*tine::sum\(hits\)"),
        ("static_race", r"conflict: tasks 0\.0 and 0\.1 .*\n.*touch it before the fork"),
        ("file_race", r"conflict: tasks 0\.0 and 0\.1 both made the file /out/same"),
    ],
)
def test_a_conflict_exits_3_and_says_what_to_do(tine, program, scenario, message):
    ran = tine.run(program, "--", scenario)
    assert ran.code == 3 and re.search(message, ran.stderr), ran
    place = {"file"} if scenario == "file_race" else {"address", "symbol"}
    assert set(ran.result["conflict"]) == {"task", "other"} | place


def test_a_program_built_for_other_rules_is_refused(anywhere, compile_program):
    source = """
        [[gnu::section(".tine"), gnu::used]] const struct { char magic[8]; long rules; } descriptor = {
            {'t', 'i', 'n', 'e', 'p', 'r', 'o', 'g'}, 9999};
        int main() {}
    """
    # The flag puts that in front of the runtime's own descriptor.
    ran = anywhere.run(compile_program(source, "-Wl,--shuffle-sections=.tine=-1"))
    assert (ran.code, ran.result["status"], ran.result["output_hash"]) == (4, "refused", None), ran
    assert "9999" in ran.stderr


def test_junit_has_one_case_for_each_child_of_the_root(tine, program, tmp_path):
    tine.run("--junit", tmp_path / "junit.xml", program, "--", "verdicts")
    cases = list(xml.parse(tmp_path / "junit.xml").iter("testcase"))
    assert [(case.get("name"), case.find("failure") is not None) for case in cases] == [
        ("0.0", False),
        ("0.1", True),
        ("0.2", False),
    ]
    assert 'a < "b" & c' in cases[1].find("failure").get("message")
    assert cases[2].findtext("system-out").startswith("test 2")
    properties = {entry.get("name"): entry.get("value") for entry in xml.parse(tmp_path / "junit.xml").iter("property")}
    assert f"tine debug {properties['run']} --task 0.1" in cases[1].findtext("failure")


def test_an_input_log_gives_every_logged_value_and_outlives_its_run(anywhere, program, tmp_path):
    live = tmp_path / "live"
    live.write_text("from the live file")
    first = anywhere.run("--live", f"feed={live}", program, "--", "logged", stdin="from stdin")
    assert first.code == 0 and "from the live file" in first.stdout and "from stdin" in first.stdout, first
    live.unlink()

    second = anywhere.run("--input-log", first.result["run"], program, "--", "logged", stdin="something else")
    anywhere.check("rm", first.result["run"])
    third = anywhere.wait(anywhere.submit("--input-log", second.result["run"], program, "--", "logged"))
    assert first.answer == second.answer == third.answer


def test_a_missing_log_entry_aborts_only_if_that_task_is_joined(anywhere, program):
    empty_log = anywhere.run(program, "--", "echo").result["run"]
    assert anywhere.run("--input-log", empty_log, program, "--", "clock_unjoined").code == 0
    ran = anywhere.run("--input-log", empty_log, program, "--", "clock_joined")
    assert (ran.code, ran.result["status"]) == (4, "aborted") and "task 0.0" in ran.stderr, ran


def test_the_seed_is_fresh_unless_given(tine, program):
    flag_sets = [(), (), ("--seed", 2**64 - 1), ("--seed", 2**64 - 1)]
    draws = [tine.run(*flags, program, "--", "random").stdout for flags in flag_sets]
    assert draws[2] == draws[3] and len(set(draws)) == 3


def test_a_number_that_is_padded_with_zeros_is_decimal(tine, program):
    for given, seed in [("010", 10), ("009", 9), ("000", 0), ("0x10", 16)]:
        assert tine.run("--seed", given, program, "--", "random").result["seed"] == seed
    assert tine.run("--priority", "08", program, "--", "random").code == 0


def test_stdin_is_left_alone_unless_the_program_reads_it(tine, program):
    script = f"{TINE} run {program} -- echo && cat"
    assert subprocess.check_output(script, shell=True, input=b"unread", env=tine.env, timeout=120) == b"unread"


def test_a_timeout_aborts_a_run_that_waits_for_stdin(anywhere, program):
    command = [TINE, "run", "--timeout", "1", program, "--", "cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, env=anywhere.env) as process:
        assert process.wait(120) == 4


def test_a_line_that_the_root_flushes_is_seen_though_it_then_hangs(anywhere, compile_program):
    hangs = compile_program('#include <cstdio>\nint main() { std::puts("seen"); std::fflush(stdout); for (;;); }')
    run = anywhere.submit(hangs)
    wait_until(lambda: anywhere.check("logs", run) == "seen\n", "logs shows the line")
    anywhere.check("cancel", run)


def test_a_cancelled_run_keeps_its_text_and_steps_and_has_no_hashes(anywhere, program):
    run = anywhere.submit(program, "--", "hang")
    wait_until(lambda: "about to hang" in anywhere.check("logs", run), "logs shows a running job's text")
    assert statuses(anywhere)[run] == "running"
    waiting = anywhere.start("wait", run, collect=True)
    anywhere.check("cancel", run)

    ended = waiting.wait()
    assert (ended.code, ended.stdout) == (4, "first child\nabout to hang\n"), ended
    assert {"status": "aborted", "steps": 1, "output_hash": None, "steps_hash": None}.items() <= ended.result.items()
    anywhere.check("rm", run)
    assert run not in statuses(anywhere) and anywhere.wait(run).code == 2


def test_ctrl_c_aborts_the_run(anywhere, program):
    running = start_hang(anywhere, program)
    os.killpg(running.pid, signal.SIGINT)
    assert running.wait().code == 4
    assert statuses(anywhere)[id_of(running)] == "aborted"


@pytest.mark.parametrize("flags", [(), ("--nodes", 2)], ids=["standalone", "nodes"])
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL], ids=["SIGINT", "SIGKILL"])
def test_a_signal_leaves_no_process_and_no_scratch_files(tine, program, flags, number):
    running = start_hang(tine, program, *flags)
    below = descendants(running.pid)
    assert below
    running.process.send_signal(number)
    running.wait()
    wait_until(lambda: not any(map(is_running, below)), "every process has ended")
    assert set(statuses(tine).values()) <= {"aborted"}
    assert not list((tine.home / "scratch").iterdir())


def test_a_run_whose_process_died_is_aborted_with_what_it_had_reached(tine, program):
    running = start_hang(tine, program)
    running.kill()
    ended = tine.wait(id_of(running))
    assert (ended.code, ended.stdout, ended.result["steps"]) == (4, "first child\nabout to hang\n", 1), ended


def test_a_private_cluster_takes_its_log_from_home_and_leaves_its_run_there(tine, program):
    alone = tine.run(program, "--", "logged", stdin="once")
    spread = tine.run("--nodes", 3, "--input-log", alone.result["run"], program, "--", "logged")
    assert spread.answer == alone.answer, spread
    assert not spread.result["acknowledged"] and not spread.result["replicas"] and "acknowledged on" not in spread.stderr, spread
    assert tine.wait(spread.result["run"]).answer == alone.answer


def test_an_input_is_stored_once_and_freed_with_its_last_run(tine, program, tmp_path):
    size = 32 << 20
    (tmp_path / "data").write_bytes(os.urandom(size))
    started = [tine.start_run("--input", f"data={tmp_path / 'data'}", program, "--", "size") for _ in range(4)]
    outcomes = [running.wait() for running in started]
    assert [ran.stdout for ran in outcomes] == [f"{size}\n"] * 4
    for ran in outcomes:
        assert size < bytes_on_disk(tine.home) < 2 * size
        tine.check("rm", ran.result["run"])
    assert bytes_on_disk(tine.home) < size / 4


def test_a_disk_that_takes_no_more_gives_an_error_and_loses_nothing(tine, program, tmp_path):
    saved = tine.run(program, "--", "children")
    (tmp_path / "data").write_bytes(os.urandom(8 << 20))
    limit = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (4 << 20, 4 << 20))
    ran = tine.run("--input", f"data={tmp_path / 'data'}", program, "--", "size", preexec_fn=limit)
    assert ran.code == 4 and "disk is full" in ran.stderr, ran
    assert tine.wait(saved.result["run"]).answer == saved.answer


def test_a_damaged_copy_of_the_program_is_replaced_by_the_next_run(tine, program):
    first = tine.run(program, "--", "children")
    with open(next((tine.home / "vault/packs").iterdir()), "r+b") as pack:
        pack.write(b"damage")
    assert tine.run(program, "--", "children").answer == first.answer
    tine.check("replay", first.result["run"])


def test_only_a_terminal_gets_a_progress_line(tine, program):
    ours, theirs = pty.openpty()
    with subprocess.Popen([TINE, "run", program, "--", "hang"], stdout=theirs, stderr=theirs, env=tine.env) as process:
        os.close(theirs)
        shown = b""
        while not re.search(rb"1 of 3 tasks done, \d+ running, 0 retried", shown):
            shown += os.read(ours, 4096)
        process.send_signal(signal.SIGINT)
    os.close(ours)
    assert "tasks done" not in tine.run("--timeout", 1, program, "--", "hang").stderr


def test_the_progress_line_has_the_schedulers_estimate(tine, compile_program):
    program = compile_program(Path(__file__).parents[1] / "cli/overdue.cc")
    ours, theirs = pty.openpty()
    with subprocess.Popen([TINE, "run", "--timeout", "120", program, "--", "hang"], stdout=theirs, stderr=theirs, env=tine.env) as process:
        os.close(theirs)
        shown = b""
        while not re.search(rb"so far, about \d+(\.0)? s left", shown):
            shown += os.read(ours, 4096)
        process.send_signal(signal.SIGINT)
    os.close(ours)
    assert b"all jobs" not in shown, shown


def test_bad_input_gets_one_line_and_exit_code_2(tine, program, tmp_path):
    whole = program.read_bytes()
    middle = len(whole) // 2
    (tmp_path / "cut").write_bytes(whole[:middle])
    (tmp_path / "corrupted").write_bytes(whole[:middle] + bytes([whole[middle] ^ 1]) + whole[middle + 1 :])
    (tmp_path / "empty").touch()
    (tmp_path / "no files").mkdir()
    commands = [("run", tmp_path / name) for name in ("cut", "corrupted", "empty", "absent", ".")]
    commands += [("run", "/bin/sh"), ("run",), (), ("frobnicate",), ("submit", "--live", f"a={program}", program)]
    commands += [
        ("run", *flags, program)
        for flags in [
            ("--frobnicate",),
            ("--input", "no-equals"),
            ("--input", f"../up={program}"),
            ("--input", f"a={tmp_path}/absent"),
            ("--input", f"a={tmp_path}/no files"),
            ("--input", f"a={program}", "--input", f"a={program}"),
            ("--live", f"a={tmp_path}/absent"),
            ("--seed", "-1"),
            ("--timeout", "0"),
            ("--nodes", "0"),
            ("--input-log", "abc"),
            ("--out", tmp_path / "empty/below"),
            ("--cluster", tmp_path / "absent"),
        ]
    ]
    commands += [(name, run) for name in ("wait", "logs", "steps", "cancel", "rm") for run in ("abc", "abcdef012345")]
    for command in commands:
        refused = tine(*command)
        assert (refused.code, refused.stdout, len(refused.stderr.splitlines())) == (2, "", 1), refused
    assert statuses(tine) == {}


def test_every_command_has_help(tine):
    for command in ("c++", "run", "submit", "wait", "ls", "logs", "steps", "cancel", "rm"):
        assert command in tine.check("--help")
        assert "usage" in tine.check(command, "--help").lower()


def test_no_cluster_is_made_on_an_etcd_that_is_open_to_the_network(tine, tmp_path):
    init = "cluster", "init", "--hosts", "h0", "--cluster", tmp_path / "c", "--etcd"
    for urls in "http://e0", "https://e0", "http://127.0.0.1,http://127.0.0.1.example":
        refused = tine(*init, urls)
        assert refused.code == 2 and "could delete runs" in refused.stderr, refused
    tine.check(*init, "https://e0", "--etcd-cert", "tine.pem", "--etcd-key", "tine.key")


def test_bad_flags_for_a_sites_etcd_are_bad_usage(tine, tmp_path):
    init, gone = ("cluster", "init", "--hosts", "h0", "--cluster", tmp_path / "c", "--etcd"), tine.new_folder()
    assert tine(*init, "http://").code == 2
    assert tine(*init, "https://e0", "--etcd-cacert", "ca.pem", cwd=gone, preexec_fn=gone.rmdir).code == 2
