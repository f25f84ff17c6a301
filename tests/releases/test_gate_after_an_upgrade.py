"""The gate compares a run with one that earlier rules judged, which has only its first error."""

import pytest
from test_answers_about_old_programs import as_if_of_rules

from harness.listed import SUBJECT, write_list

ERRORS = ["say=%Error: tb.sv:1: parity", "say=%Error: tb.sv:2: burst"]


@pytest.fixture
def run(tine, compile_program, tmp_path):
    """Runs a job again, whose last run was of rules 15."""
    program = compile_program(SUBJECT)

    def again(*flags, errors=ERRORS, bench=program):
        return tine.run("--name", "job", "--tests", write_list(tmp_path, {"t": errors}), *flags, bench).code

    assert again(bench=as_if_of_rules(15, program, tmp_path)) == 1
    return again


@pytest.mark.xfail(strict=True, reason="B3744: a run of earlier rules has only its first error")
def test_an_unchanged_failure_is_old_after_the_upgrade(run):
    assert run("--fail-on", "new") == 0


def test_one_run_without_the_gate_puts_it_right(run):
    assert run() == 1
    assert run("--fail-on", "new") == 0
    assert run("--fail-on", "new", errors=[*ERRORS, "say=%Error: tb.sv:3: framing"]) == 1
