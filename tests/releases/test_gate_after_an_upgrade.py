"""The gate compares a run with one that earlier rules judged, which has only its first error."""

import pytest
from test_answers_about_old_programs import as_if_of_rules

from harness.listed import SUBJECT, write_list

ERRORS = ["say=%Error: tb.sv:1: parity", "say=%Error: tb.sv:2: burst"]
NEW = "say=%Error: tb.sv:3: framing"


@pytest.fixture
def run(tine, compile_program, tmp_path):
    """Runs a job again, whose last run was of rules 15."""
    program = compile_program(SUBJECT)

    def again(*flags, errors=ERRORS, bench=program):
        return tine.run("--name", "job", "--tests", write_list(tmp_path, {"t": errors}), *flags, bench).code

    assert again(bench=as_if_of_rules(15, program, tmp_path)) == 1
    return again


def test_an_unchanged_failure_is_old_after_the_upgrade(run):
    assert run("--fail-on", "new") == 0


@pytest.mark.parametrize("errors", [[*ERRORS, NEW], [NEW, *ERRORS], [*ERRORS, "exit=3"]])
def test_a_new_failure_beside_the_old_ones_is_new_after_the_upgrade(run, errors):
    assert run("--fail-on", "new", errors=errors) == 1


@pytest.mark.parametrize("ending", ["exit=1", "exit=3", "crash", "no such step"])
def test_an_unchanged_ending_is_old_too(run, ending, tine, compile_program, tmp_path):
    assert run(errors=[*ERRORS, ending], bench=as_if_of_rules(15, compile_program(SUBJECT), tmp_path)) == 1
    assert run("--fail-on", "new", errors=[*ERRORS, ending]) == 0


def test_one_run_without_the_gate_puts_it_right(run):
    assert run() == 1
    assert run("--fail-on", "new") == 0
    assert run("--fail-on", "new", errors=[*ERRORS, "say=%Error: tb.sv:3: framing"]) == 1
