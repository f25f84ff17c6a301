"""If a job is refused, its night gets a run that fails. A retry with nothing to retry is no lost job."""

import pytest

from harness.listed import SUBJECT, write_list


def code_of_night(tine, tmp_path, program, flags):
    job = ["--night", "n", "--tests", write_list(tmp_path, {"t": ["say=ok"]}), program]
    good = tine.run("--name", "good", *job)
    assert good.code == 0
    assert tine("run", "--name", "other", *[flag.format(run=good.result["run"]) for flag in flags], *job).code == 2
    return tine("wait", "--night", "n").code


@pytest.mark.parametrize("flags", [["--seed", ""], ["--timeout", "2 hours or so"], ["--out", "/dev/null/results"]])
def test_a_refusal_for_a_flag_fails_the_night(tine, tmp_path, compile_program, flags):
    assert code_of_night(tine, tmp_path, compile_program(SUBJECT), flags) == 1


def test_nothing_to_retry_leaves_the_night_green(tine, tmp_path, compile_program):
    assert code_of_night(tine, tmp_path, compile_program(SUBJECT), ["--failed-in", "{run}"]) == 0


def test_control_with_a_missing_input(tine, tmp_path, compile_program):
    assert code_of_night(tine, tmp_path, compile_program(SUBJECT), ["--input", "gone"]) == 1
