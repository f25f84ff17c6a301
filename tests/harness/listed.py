"""Lists of tests for tests/lists/subject.cc, which does what its arguments say."""

import json
from pathlib import Path
from typing import Any

SUBJECT = Path(__file__).resolve().parents[1] / "lists/subject.cc"

Keys = dict[str, Any]


def _assignments(keys: Keys) -> list[str]:
    def text(value: Any) -> str:
        return "{" + ", ".join(_assignments(value)) + "}" if isinstance(value, dict) else json.dumps(value)

    return [f"{json.dumps(key)} = {text(value)}" for key, value in keys.items()]


def write_list(folder: Path, tests: dict[str, Keys | list[str]], waive: Any = (), **top: Any) -> Path:
    """Writes a tests.toml. `tests` has, by name, each one's keys or just its arguments."""
    lines = _assignments(top)
    for name, keys in tests.items():
        lines += ["[[test]]", *_assignments({"name": name, **(keys if isinstance(keys, dict) else {"args": keys})})]
    for waiver in waive:
        lines += ["[[waive]]", *_assignments(waiver)]
    (folder / "tests.toml").write_text("\n".join(lines) + "\n")
    return folder / "tests.toml"


def by_name(tine: Any, run: str, *flags: str) -> dict[str, Keys]:
    """What `tine tests` says of each."""
    return {test["name"]: test for test in map(json.loads, tine.check("tests", run, "--json", *flags).splitlines())}


def verdicts(tine: Any, run: str) -> dict[str, str]:
    return {name: test["verdict"] for name, test in by_name(tine, run).items()}
