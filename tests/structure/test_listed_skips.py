"""CI does not pass over a test in silence."""

import os
import subprocess
import sys

from harness.build import REPO

TESTS = """
import pytest
@pytest.mark.skip(reason="it takes the whole of a host for an hour")
def test_listed(): pass
@pytest.mark.skip(reason="it needs root")
def test_marked(): pass
def test_called(): pytest.skip("it needs root")
@pytest.mark.xfail(strict=True)
def test_open_bug(): assert False
"""


def test_a_skip_that_is_not_listed_fails(tmp_path):
    (tmp_path / "test_starved_host.py").write_text(TESTS)
    env = {"PATH": os.environ["PATH"], "PYTHONPATH": REPO / "tests"}
    done = subprocess.run([sys.executable, "-m", "pytest", "-p", "listed_skips"], cwd=tmp_path, env=env, capture_output=True)
    assert done.returncode == 1 and b"1 failed, 1 skipped, 1 xfailed, 1 error" in done.stdout, done
