"""Prints a line of JSON every second, for ever: what this machine's processors, network and disks have done since it started.

After a power cut, start it again, and append to the same file.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import ssl
import time
import urllib.request
from pathlib import Path

PERIOD_S = 1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512


def name_and_seconds(stat: Path) -> tuple[str, float]:
    name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13])) / TICKS_PER_S


def processes() -> dict[str, float]:
    """The processor seconds of each that has had any, by "PID NAME". Nodes and tests share a name, so they are told apart here."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            name, seconds = name_and_seconds(Path(f"/proc/{pid}/stat"))
            if seconds:
                is_node = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:3] == [b"node", b"--config"]
                found[f"{pid} {'node' if is_node else name}"] = seconds
    return found


def processors() -> dict[str, int]:
    """In ticks. `on_disk` is the part of `idle` in which a thread of that processor waited for a disk."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return {"all": sum(ticks), "user": ticks[0] + ticks[1], "idle": ticks[3] + ticks[4], "on_disk": ticks[4], "stolen": ticks[7]}


def sent_bytes() -> dict[str, int]:
    return {link.name: int((link / "statistics/tx_bytes").read_text()) for link in Path("/sys/class/net").iterdir() if link.is_dir()}


def disks() -> dict[str, int]:
    total = collections.Counter[str]()
    for device in Path("/sys/block").glob("*/device"):
        counts = list(map(int, device.with_name("stat").read_text().split()))
        total.update(read_bytes=counts[2] * SECTOR_BYTES, written_bytes=counts[6] * SECTOR_BYTES, busy_ms=counts[9])
    return total


def metrics(address: str, context: ssl.SSLContext) -> dict[str, float]:
    """Those without labels. Empty if the node does not answer in time."""
    with contextlib.suppress(OSError), urllib.request.urlopen(f"https://{address}/metrics", timeout=PERIOD_S, context=context) as page:
        return {name: float(value) for name, value in re.findall(r"^tine_(\w+) (.*)", page.read().decode(), re.MULTILINE)}
    return {}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node", metavar="HOST:PORT", help="this machine's, to add its metrics")
    parser.add_argument("--cluster", type=Path, help="with --node: the folder of a user who may read them")
    options = parser.parse_args()
    if options.node:
        context = ssl.create_default_context(cafile=options.cluster / "credentials/node-authority.pem")
        context.load_cert_chain(options.cluster / "credentials/identity.pem")
    while True:
        row = {"at": time.time(), **processors(), "sent": sent_bytes(), "disks": disks(), "processes": processes()}
        print(json.dumps(row | {"metrics": metrics(options.node, context) if options.node else {}}), flush=True)
        time.sleep(PERIOD_S)


if __name__ == "__main__":
    main()
