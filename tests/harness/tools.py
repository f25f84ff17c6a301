"""For tests of the tools that tasks start."""

import contextlib
from pathlib import Path

CLIENT = Path(__file__).parent.parent / "faults" / "tool_client.cc"


def processes_below(pid: int, name: str) -> list[int]:
    """The living descendants of `pid` that have that name."""
    parents, named = {}, []
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            head, _, tail = (folder / "stat").read_text().rpartition(")")
            state, parent = tail.split()[:2]
            parents[int(folder.name)] = int(parent)
            if head.endswith(f"({name}") and state != "Z":
                named.append(int(folder.name))

    def is_below(process: int) -> bool:
        return process in parents and (parents[process] == pid or is_below(parents[process]))

    return list(filter(is_below, named))


def write_script(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)
    return path
