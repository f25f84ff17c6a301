"""Each of ctest's tests, so that `make test` has one queue for all. Plain pytest does not collect this file."""

import json
import re
import subprocess

import pytest

from harness.build import BUILD

CTEST = ["ctest", "--test-dir", BUILD, "--no-tests=error"]


def ctest_names():
    names = [test["name"] for test in json.loads(subprocess.check_output([*CTEST, "--show-only=json-v1"]))["tests"]]
    assert names, f"ctest has no tests in {BUILD}"
    return names


@pytest.mark.parametrize("name", ctest_names())
def test_ctest(name):
    done = subprocess.run([*CTEST, "--output-on-failure", "--tests-regex", f"^{re.escape(name)}$"])
    assert done.returncode == 0
