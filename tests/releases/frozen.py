"""What the frozen data of a release is, and what is observed of each run in it. See README.md."""

import contextlib
import hashlib
import json
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.build import TINE
from harness.cluster import Cluster
from harness.command import Tine
from harness.debugger import gdb

FOLDER = Path(__file__).resolve().parent
LISTED = ("run", "name", "user", "priority", "submitted", "status", "acknowledged", "tasks", "failed_tasks", "first_error")
Json = dict[str, Any]


def digest(data: str | bytes) -> str:
    return hashlib.sha256(data.encode(errors="surrogateescape") if isinstance(data, str) else data).hexdigest()[:16]


def listing(tine: Tine) -> list[Json]:
    return [{field: run[field] for field in LISTED} for run in json.loads(tine.check("ls", "--json"))]


def observe(tine: Tine, run: str, place: str) -> Json:
    """Fetches, replays, peeks at any `place` in, and debugs a run. Every release must see the same."""
    fetched = tine.wait(run, "--no-backtrace")
    steps = tine.steps(run)
    task = steps[-1]["task"] if steps else "0"
    seen = fetched.answer | {
        "stdout": digest(fetched.stdout),
        "stderr": digest(tine("logs", run).stderr if fetched.code != 4 else ""),
        "files": digest(repr(sorted(fetched.files.items()))),
        "list_of_steps": digest(repr([(step["task"], step["digest"], step.get("failure")) for step in steps])),
    }
    tine.check("replay", run, "--batch")
    if steps:
        alone = tine("replay", run, "--batch", "--task", task)
        # The record of a conflict lacks the text of the child whose join failed. Nothing else may be left out.
        left_out = re.findall(r"^tine: not compared: (\w+)", alone.stderr, re.MULTILINE)
        lacks_text = left_out == ["text"] and fetched.result["status"] == "conflict"
        assert alone.code == (2 if lacks_text else 0) and re.search(r"steps? match(es)? the record", alone.stderr), alone
    if steps and place:
        seen["peeks"] = [digest(tine.check("peek", run, "--step", step, place, "--raw")) for step in (1, len(steps))]
    shown = gdb(tine, run, task, "print/x $pc", "print/x $sp", "print/x *(unsigned long*)$sp@4", "continue")
    seen["gdb"] = re.findall(r"^\$\d = (.*)", shown, re.MULTILINE)
    assert len(seen["gdb"]) == 3, shown
    return dict(seen)


@contextlib.contextmanager
def cluster_in_own_network(folder: Path) -> Iterator[Cluster]:
    """A frozen cluster's addresses are fixed, and another copy of it may be up on this host."""
    as_user = os.geteuid() != 0
    command = ["unshare", "-rn" if as_user else "-n", "sh", "-c", "PATH=$PATH:/usr/sbin ip link set lo up && echo && exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as network, Cluster(folder) as cluster:
        assert network.stdout and network.stdout.readline()
        wrapper = folder / "tine"
        enter = f"nsenter -t {network.pid} -n {'-U --preserve-credentials' if as_user else ''}"
        wrapper.write_text(f'#!/bin/sh\nexec {enter} {TINE} "$@"\n')
        wrapper.chmod(0o755)
        cluster._executable = wrapper
        yield cluster
