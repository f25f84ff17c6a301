"""Lists of tests for tests/cli/listed.cc, and reading their reports."""

import json
from pathlib import Path
from typing import Any

from harness.build import REPO

BENCH = REPO / "tests/cli/listed.cc"


def write_list(folder: Path, tests: dict[str, list[str]], top: str = "") -> Path:
    """`tests` has each test's arguments, by its name."""
    path = folder / "tests.toml"
    path.write_text(top + "".join(f"\n[[test]]\nname = {json.dumps(name)}\nargs = {json.dumps(args)}\n" for name, args in tests.items()))
    return path


def listed_tests(tine: Any, run: str) -> dict[str, Any]:
    """What `tine tests --json` says, by name."""
    return {test["name"]: test for test in map(json.loads, tine.check("tests", run, "--json").splitlines())}


def verdicts(tine: Any, run: str) -> dict[str, str]:
    return {name: test["verdict"] for name, test in listed_tests(tine, run).items()}
