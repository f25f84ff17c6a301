"""Flipping bits in the memory of a node and of its sandboxes."""

import contextlib
import os
import re
from pathlib import Path

from harness.processes import descendants


def flip(pid: int, found: bytes, permissions: str) -> int:
    """Flips a bit of each copy of these bytes, in those of the process's mappings. Returns how many."""
    places = 0
    mappings = re.findall(rf"(?ms)^(\w+)-(\w+) {permissions} .*?^Rss: +(\d+)", Path(f"/proc/{pid}/smaps").read_text())
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for start, end in ((int(start, 16), int(end, 16)) for start, end, resident in mappings if int(resident)):
            with contextlib.suppress(OSError):  # It has just been unmapped.
                for match in re.finditer(found, os.pread(memory.fileno(), min(end - start, 64 << 20), start)):
                    places += os.pwrite(memory.fileno(), bytes([found[0] ^ 1]), start + match.start())
    return places


def sandboxes(pid: int) -> list[int]:
    found = []
    for child in descendants(pid):
        with contextlib.suppress(OSError):
            found += [child] * (Path(f"/proc/{child}/comm").read_text() != "etcd\n")
    return found
