"""Tests of a list that are still running."""

import json
from pathlib import Path
from typing import Any

from harness.images import shell_image
from harness.listed import Keys
from harness.processes import wait_until

TALKER = Path(__file__).resolve().parents[1] / "lists/talker.cc"
FOR_EVER = "while :; do :; done"


def hung_command() -> Keys:
    return {"command": f"echo done; echo warned >&2; echo logged > sim.log; {FOR_EVER}", "image": [str(shell_image())]}


def await_verdicts(service: Any, run: str, **wanted: str) -> None:
    def have_come() -> bool:
        outcome = service("tests", run, "--json")  # It cannot say while the run changes its lead.
        return wanted.items() <= {test["name"]: test["verdict"] for test in map(json.loads, outcome.stdout.splitlines())}.items()

    wait_until(have_come, f"the verdicts are {wanted}")


def await_text(service: Any, run: str, name: str, end: str = "done\n") -> Any:
    """What `tine logs` gives, once the test's stdout ends so."""

    def read() -> Any:
        outcome = service("logs", run, "--task", name)
        return outcome.code == 0 and outcome.stdout.endswith(end) and outcome

    return wait_until(read, f"{name} has printed {end!r}")


def logs_in(lines: str) -> dict[str, bytes]:
    """Of `tine logs --json`. Each piece must begin where the last one ended."""
    logs: dict[str, bytes] = {}
    for piece in map(json.loads, lines.splitlines()):
        assert piece["offset"] == len(logs.setdefault(piece["log"], b"")), piece
        logs[piece["log"]] += piece["text"].encode()
    return logs
