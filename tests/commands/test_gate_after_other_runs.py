"""The gate goes by the last run that no gate has refused, also across a run that was aborted."""

import pytest

from harness.images import shell_image
from harness.listed import write_list

PARITY, BURST = "echo 'ERROR: tb.v:1: parity';", "echo 'ERROR: tb.v:2: burst';"


def gate_on_a_bug_that_came_back(tine, tmp_path, aborts):
    def run(command, *flags):
        tests = write_list(folder, {"t": {"command": command}}, image=str(shell_image()))
        return tine.run("--name", "job", "--tests", tests, *flags).code

    folder = tmp_path / "bench"
    folder.mkdir()
    assert run(PARITY + BURST) == 1
    assert run(PARITY, "--fail-on", "new") == 0  # The burst is mended.
    if aborts:
        assert run("while :; do :; done", "--timeout", 1) == 4
    return run(PARITY + BURST, "--fail-on", "new")


@pytest.mark.xfail(strict=True, reason="W3751: an aborted run leaves the gate with no baseline")
def test_a_bug_that_came_back_is_new_after_an_aborted_run(tine, tmp_path):
    assert gate_on_a_bug_that_came_back(tine, tmp_path, aborts=True) == 1


def test_control(tine, tmp_path):
    assert gate_on_a_bug_that_came_back(tine, tmp_path, aborts=False) == 1
