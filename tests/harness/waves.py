"""Reading a waveform, whether Verilator or `tine wave` wrote it."""

import bisect
import subprocess
from pathlib import Path

Value = int | float
Changes = list[tuple[int, Value]]


def read_wave(path: Path) -> dict[str, Changes]:
    """By name, without "TOP.". An FST is read by GTKWave's own tool."""
    if path.suffix == ".fst":
        text = subprocess.run(["fst2vcd", path], capture_output=True, text=True, check=True).stdout
    else:
        text = path.read_text()
    header, body = text.split("$enddefinitions $end")
    by_code: dict[str, Changes] = {}
    by_name: dict[str, Changes] = {}
    scopes: list[str] = []
    for words in map(str.split, header.splitlines()):
        if words[:1] == ["$scope"]:
            scopes.append(words[2])
        elif words[:1] == ["$upscope"]:
            scopes.pop()
        elif words[:1] == ["$var"] and words[1] != "event":
            by_name[".".join([*scopes, words[4]]).removeprefix("TOP.")] = by_code.setdefault(words[3], [])
    time = 0
    for line in map(str.strip, body.splitlines()):
        if line.startswith("#"):
            time = int(line[1:])
        elif line and line[0] != "$":
            digits, code = line[1:].split() if line[0] in "br" else (line[0], line[1:])
            value = float(digits) if line[0] == "r" else int(digits, 2)
            changes = by_code.get(code, [])
            if not changes or changes[-1][1] != value:
                changes.append((time, value))
    return by_name


def until(changes: Changes, time: int) -> Changes:
    return changes[: bisect.bisect_right(changes, time, key=lambda change: change[0])]


def between(changes: Changes, first: int, last: int) -> Changes:
    """As a waveform of just those times has them."""
    before = until(changes, first)
    return [(first, before[-1][1]), *until(changes, last)[len(before):]]
