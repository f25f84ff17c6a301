"""`tine debug --time` and `--end` stop where `peek` looks, and go backwards from there."""

import pytest

from harness.debugger import assert_in_order, gdb
from harness.listed import write_list
from harness.verilated import verilate

DRIVEN = "print cycles_driven"


def run_list(tine, tests, **top):
    bench = verilate(["signals.sv", "signals.cpp"], "--cc")
    return tine.run("--slots", 2, "--tests", write_list(tine.new_folder(), tests, **top), bench).result["run"]


@pytest.mark.parametrize("kind", ["context", "callback"])
def test_gdb_sees_what_peek_does_in_a_test_and_in_its_boot(tine, kind):
    run = run_list(tine, {"a": ["+seed=7"]}, args=[f"+time={kind}", "+cycles=300"], branch_at=152)
    for time, task in ((102, "0"), (777, "0.0")):
        driven = tine.check("peek", run, "--task", "a", "--time", time, "cycles_driven", "--raw").encode()[0]
        text = gdb(tine, run, "a", DRIVEN, "watch cycles_driven", "reverse-continue", "delete", "continue", flags=["--time", time])
        assert_in_order(text, f"$1 = {driven}\n", f"New value = {driven - 1}\n", "exited normally")
        assert f"task {task}, after its evaluation at time {time // 5 * 5}\n" in text


def test_the_end_is_before_the_model_is_destroyed(tine):
    run = run_list(tine, {"fatal": ["+fail=77"], "status": ["+status=1"]}, args=["+time=context", "+cycles=300"])
    assert_in_order(gdb(tine, run, "fatal", DRIVEN, "backtrace", flags=["--end"]), "= 77\n", "eval_step")
    assert_in_order(gdb(tine, run, "status", "backtrace", flags=["--end"]), "main", "signals.cpp")


def test_a_time_needs_a_task_that_has_one(tine, compile_program):
    run = tine.run(compile_program("int main() {}")).result["run"]
    outcome = tine("debug", run, "--task", "0", "--time", 5)
    assert outcome.code == 2 and "evaluat" in outcome.stderr, outcome
    assert tine("debug", run, "--step", 1, "--time", 5).code == 2
