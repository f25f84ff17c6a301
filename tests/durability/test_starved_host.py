"""The checker's whole run, on a host that has eight times more work than processors."""

import os
import subprocess
import sys

import pytest

from harness.build import REPO


@pytest.mark.skipif(not os.environ.get("TINE_TEST_STARVED_HOST"), reason="it takes the whole of a host for an hour")
def test_lost_copies_are_made_again_in_time(tmp_path):
    hogs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(7 * os.cpu_count())]
    try:
        check = [sys.executable, "-m", "promises", "--seed", "9402", "--folder", tmp_path / "check"]
        subprocess.run(check, env=os.environ | {"PYTHONPATH": str(REPO / "tests")}, check=True)
    finally:
        for hog in hogs:
            hog.kill()
            hog.wait()
