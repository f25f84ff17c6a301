"""The root of a run of a list can be stopped, as any root can."""

from harness.debugger import assert_in_order, gdb, interrupt, start_gdb
from harness.listed import write_list
from harness.processes import cpu_seconds_below, wait_until

PROGRAM = """extern "C" void tine_branch();
volatile int stage = 1;
int main() {
  stage = 2;
  tine_branch();
  stage = 3;
  while (HANGS) stage = 4;
}
"""


def test_debug_stops_at_a_step_of_a_list_with_the_memory_that_peek_shows(tine, tmp_path, compile_program):
    tests = write_list(tmp_path, {"a": [], "b": []}, branch_at="call")
    run = tine.run("--tests", tests, compile_program(PROGRAM, "-DHANGS=0", "-O0")).result["run"]
    assert tine.check("peek", run, "--step", 2, "stage") == "2\n"
    text = gdb(tine, run, 2, "print stage", "watch stage", "reverse-continue", "delete", "continue")
    assert_in_order(text, "tine_branch();", "$1 = 2\n", "New value = 1\n", "exited normally", f"`tine debug {run} --task 0.1`, with --end")
    assert_in_order(gdb(tine, run, "0.1", "print stage", "continue", flags=["--end"]), "= 3\n", "exited normally")


def test_a_root_that_waits_for_its_tests_can_be_interrupted(tine, tmp_path, compile_program):
    tests = write_list(tmp_path, {"a": []}, branch_at="call", timeout=5)
    run = tine.run("--no-backtrace", "--tests", tests, compile_program(PROGRAM, "-DHANGS=1", "-O0")).result["run"]
    debugging = start_gdb(tine, run, "0", "echo going\\n", "continue", "print stage")
    wait_until(lambda: "going" in debugging.text_so_far(), "gdb is in the root")
    used = cpu_seconds_below(debugging.pid)
    wait_until(lambda: cpu_seconds_below(debugging.pid) > used + 0.3, "the test is running")
    interrupt(debugging)
    assert_in_order(debugging.wait().stdout, "received signal SIGINT", "$1 = 2\n")
