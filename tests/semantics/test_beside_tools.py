"""A tool's replies come once and in order, and a task beside one is stopped and flushed like any other."""

from pathlib import Path

import pytest

from harness.images import shell_image
from harness.listed import SUBJECT, by_name, write_list

DASH = {"TINE_TOOLS": "dash"}
HANGS = ["FillPipeOfBusyTool", "WaitForToolThatWaits", "HangBeforeExec", "ReadEmptyPipeUnderTimer"]
TEXTS = {
    "StartToolsUnderTimer": "ran\n" * 3,
    "CloseInChildren": "7\n8\n9\n",
    "LeaveInheritedToolAlone": "child\nchild\nparent\n",
    "JoinStreams": "".join(f"{number}\n" for number in range(200)),
    "CountTicksOfWaits": "",
}


@pytest.fixture
def program(compile_program):
    return compile_program(Path(__file__).parent.parent / "calls" / "beside_tools.cc")


@pytest.mark.parametrize("case", TEXTS)
def test_replies_come_once_and_in_order(tine, program, case):
    outcome = tine.run("--no-backtrace", program, "--", case, env=DASH)
    assert (outcome.code, outcome.stdout) == (0, TEXTS[case]), outcome
    tine.check("replay", outcome.result["run"])


@pytest.mark.parametrize("case", ["FailBesideExitedTool", *HANGS])
def test_a_test_ends_with_its_logs_and_its_true_reason(tine, program, tmp_path, case):
    hangs = case in HANGS
    outcome = tine.run("--tests", write_list(tmp_path, {"t": [case]}, timeout=1 if hangs else 100), program, env=DASH)
    assert ("timeout" if hangs else "assert(tool") in by_name(tine, outcome.result["run"])["t"]["reason"]
    assert outcome.files["t/log"] == outcome.files["t/stdout.log"] == b"mismatch\n"
    tine.check("replay", outcome.result["run"])


@pytest.mark.parametrize("nodes", [0, 1])
def test_a_rerun_is_aborted_if_it_needs_a_timeout_that_its_log_lacks(tine, start_cluster, compile_program, tmp_path, nodes):
    place = start_cluster(nodes, "--slots", 1) if nodes else tine
    hangs_if_told = compile_program("int main(int, char** argv) { for (volatile int n = 0; *argv[1] == 'y';) n = 1; }")
    first = place.run("--tests", write_list(tmp_path, {"t": ["no"]}), hangs_if_told)  # With a timeout, it would log its end.
    again = place.run("--input-log", first.result["run"], "--tests", write_list(tmp_path, {"t": ["yes"]}, timeout=1), hangs_if_told)
    assert again.result["status"] == "aborted" and "whether it timed out, which the input log lacks" in again.stderr, again


def test_a_rerun_that_hangs_is_aborted_though_the_first_run_ended_within_its_timeout(tine, compile_program, tmp_path):
    hangs_if_told = compile_program("int main(int, char** argv) { for (volatile int n = 0; *argv[1] == 'y';) n = 1; }")
    first = tine.run("--tests", write_list(tmp_path, {"t": ["no"]}, timeout=1), hangs_if_told)
    again = tine.run("--timeout", 10, "--input-log", first.result["run"], "--tests", write_list(tmp_path, {"t": ["yes"]}, timeout=1),
                     hangs_if_told)
    assert again.result["status"] == "aborted" and "whether it timed out, which the input log lacks" in again.stderr, again


def test_a_rerun_that_hangs_before_it_has_read_its_log_is_aborted(tine, compile_program, tmp_path):
    program = compile_program(SUBJECT)
    first = tine.run("--tests", write_list(tmp_path, {"t": ["spin=1000000", "clock"]}, timeout=0.5), program)
    again = tine.run("--input-log", first.result["run"], "--tests", write_list(tmp_path, {"t": ["hang"]}, timeout=0.5), program)
    assert again.result["status"] == "aborted" and "whether it timed out, which the input log lacks" in again.stderr, again


def test_a_rerun_of_a_command_that_now_hangs_is_aborted(tine, tmp_path):
    def run(command, *flags):
        return tine.run(*flags, "--tests", write_list(tmp_path, {"t": {"command": command}}, image=[str(shell_image())], timeout=0.3))

    first = run("true")
    again = run("while :; do :; done", "--input-log", first.result["run"])
    assert first.code == 0 and again.result["status"] == "aborted" and "which the input log lacks" in again.stderr, again
