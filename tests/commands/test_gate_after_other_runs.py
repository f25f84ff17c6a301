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
    for _ in range(aborts):
        assert run("while :; do :; done", "--timeout", 1) == 4
    return run(PARITY + BURST, "--fail-on", "new")


@pytest.mark.parametrize("aborts", [0, 1, 2])
def test_a_bug_that_came_back_is_new_after_aborted_runs(tine, tmp_path, aborts):
    assert gate_on_a_bug_that_came_back(tine, tmp_path, aborts) == 1
