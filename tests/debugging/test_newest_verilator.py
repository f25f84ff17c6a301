"""Tests of signals and of lists once more, with conda-forge's newest Verilator, which `make test-packages` installs."""

import os
import subprocess
import sys

import pytest

from harness.build import REPO

NEWEST = REPO / "build/newest-verilator/bin/verilator"

# Each builds one or two models. Between them they have every part of Tine that depends on what Verilator generates.
CHOSEN = [
    "debugging/test_lines_of_blame.py::test_the_lines_are_those_that_really_assigned[0]",
    "debugging/test_blame_through_paths.py::test_blame_lists_the_line_that_wrote",
    "debugging/test_generated_designs.py::test_every_answer_is_as_in_the_native_waveform[0]",
    "debugging/test_signal_shapes.py::test_generated_designs_show_what_they_print[3-flags2]",
    "debugging/test_signal_shapes.py::test_a_forced_or_split_signal_never_shows_other_bits[flags0]",
    "debugging/test_signals.py::test_with_a_clock_time_is_its_rising_edges",
    "debugging/test_verilators_command_line.py::test_the_link_finds_a_verilator_that_is_not_on_the_path",
    "semantics/test_verdicts_of_tests.py::test_an_error_that_verilator_counted_fails_its_test_whatever_was_printed",
]


@pytest.mark.skipif(not NEWEST.exists(), reason="`make test-packages` needs micromamba to install the newest Verilator")
@pytest.mark.parametrize("test", CHOSEN, ids=lambda test: test.split("::")[1])
def test_with_the_newest_verilator(tmp_path, test):
    done = subprocess.run([sys.executable, "-m", "pytest", "-q", "--basetemp", tmp_path / "inner", f"tests/{test}"], cwd=REPO,
                          env=os.environ | {"VERILATOR": str(NEWEST)}, capture_output=True, text=True)
    assert done.returncode == 0 and " passed" in done.stdout and " skipped" not in done.stdout, done.stdout + done.stderr
