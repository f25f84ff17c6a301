"""A child whose heap collided has a second try. Every command must find that one by the child's usual name."""

import pytest

from harness.build import REPO, compile_program
from harness.debugger import assert_in_order, gdb

PROGRAM = REPO / "tests/programs/heap/picks_that_collide_show_nothing.cc"


def record(tine, *flags):
    """The outcome, and the index of a child that had a second try."""
    outcome = tine.run(*flags, compile_program(PROGRAM, "-g"))
    assert outcome.code == 0, outcome
    return outcome, next(int(line) for line in outcome.stderr.splitlines() if line.isdigit())


@pytest.mark.parametrize("trail", ["0", "64M"])
def test_steps_logs_replay_and_blame_use_its_name(tine, trail):
    outcome, index = record(tine, "--trail", trail)
    run = outcome.result["run"]
    assert [step["task"] for step in tine.steps(run)] == [f"0.{i}{below}" for i in range(64) for below in (".0", "")]
    assert tine.check("logs", run, "--task", f"0.{index}") == outcome.stdout.splitlines(keepends=True)[index]
    tine.check("replay", run)
    assert "all 2 steps match" in tine("replay", run, "--task", f"0.{index}").stderr
    assert f"0.{index}.0" in tine.check("blame", run, f"kept[{index}]")
    total = tine.check("peek", run, "--step", 2 * index + 2, "sum", "--raw").encode(errors="surrogateescape")
    assert int.from_bytes(total, "little") == sum(range(index + 1))


def test_the_debugger_shows_the_try_that_counted(tine):
    outcome, index = record(tine)
    run = outcome.result["run"]
    assert_in_order(gdb(tine, run, f"0.{index}.0", "continue"), outcome.stdout.splitlines()[index].split(" ", 1)[1])
    text = gdb(tine, run, 2 * index + 2, f"print kept[{index}][0] + 0", f"print kept[{index + 1}]", "continue")
    assert_in_order(text, f"= {index + 1}\n", "= 0x0", "exited normally")
