"""Prints a line of JSON every two seconds, for ever: what this machine's processors have done.

After a power cut, start it again, and append to the same file.
"""

import contextlib
import json
import os
import time
from pathlib import Path

PERIOD_S = 2
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def processes() -> dict[str, float]:
    """The processor seconds of each that has had any, by "PID NAME". Nodes and tests share a name, so they are told apart here."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            name, _, rest = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
            if ticks := sum(map(int, rest.split()[11:13])):
                is_node = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:3] == [b"node", b"--config"]
                found[f"{pid} {'node' if is_node else name}"] = ticks / TICKS_PER_S
    return found


def main() -> None:
    while True:
        ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        row = {"at": time.time(), "all": sum(ticks), "idle": ticks[3] + ticks[4], "stolen": ticks[7], "processes": processes()}
        print(json.dumps(row), flush=True)
        time.sleep(PERIOD_S)


if __name__ == "__main__":
    main()
