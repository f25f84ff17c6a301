"""W3702: a loop that writes, tests and reads two files costs two seconds a round, for ever."""

import subprocess

import pytest

from harness.images import image_of
from harness.listed import write_list

ONE = "echo $n >stim; [ -f stim ]; cat stim >/dev/null"
TWO = "echo $n >stim; [ -f stim ]; cat stim >log; [ -s log ]; cat log >/dev/null"
# The design goes wrong in round 50, which Linux reaches in a fraction of a second. One round warms up.
SOAK = "n=0; {0}; {0}; end=$(($(date +%s) + 10)); while [ $(date +%s) -lt $end ]; do {0}; n=$((n + 1)); [ $n != 50 ] || exit 1; done"
BUDGET = "start=$(date +%s); n=0; while [ $n != 60 ]; do {0}; n=$((n + 1)); done; [ $(($(date +%s) - start)) -lt 30 ]"


def codes(tine, tmp_path, script):
    for name in ("list", "native"):
        (tmp_path / name).mkdir()
    listed = write_list(tmp_path / "list", {"t": {"command": ["sh", "-c", script]}}, image=str(image_of("cat", "date")), timeout=60)
    return tine.run("--tests", listed).code, subprocess.run(["sh", "-c", script], cwd=tmp_path / "native").returncode


@pytest.mark.parametrize("script", [SOAK, BUDGET], ids=["soak", "budget"])
def test_a_timed_loop_over_two_files_has_the_verdict_of_linux(script, tine, tmp_path):
    in_tine, on_linux = codes(tine, tmp_path, script.format(TWO))
    assert in_tine == on_linux


@pytest.mark.parametrize("script", [SOAK, BUDGET], ids=["soak", "budget"])
def test_control_one_file(script, tine, tmp_path):
    in_tine, on_linux = codes(tine, tmp_path, script.format(ONE))
    assert in_tine == on_linux
