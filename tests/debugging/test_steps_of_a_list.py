"""The steps of a run of a list can be stopped at, as any run's can."""

import pytest

from harness.listed import write_list


@pytest.mark.xfail(reason="NRJ1: gdb is never opened at a join of a list's root", strict=True, raises=AssertionError)
def test_debug_stops_at_a_step_of_a_list(tine, tmp_path, compile_program):
    run = tine.run("--tests", write_list(tmp_path, {"a": [], "b": []}), compile_program("int main() {}")).result["run"]
    outcome = tine("debug", run, "--step", "1", "--", "-batch")
    assert outcome.code == 0, outcome
