"""From a record of crowd.py: people's waits through a fault, and how long they took to be short again.

A kind of request has recovered from the moment after which, in every five seconds, most of those that began were served whole,
and in time. A listing that says some runs could not be read is *partial*, and does not count as whole.
"""

import argparse
import json
import math
from pathlib import Path
from typing import Any

WINDOW_S = 5
IN_TIME_S = {"ls": 5, "tests": 5, "page": 5, "urgent": 3, "submit": 10}

Request = dict[str, Any]


def recovery_s(requests: list[Request], since: float, until: float) -> float:
    windows, recovered = int(until - since) // WINDOW_S, 0.0
    for window in range(windows):
        began = [request for request in requests if (request["began"] - since) // WINDOW_S == window]
        good = sum(not request["error"] and request["seconds"] < IN_TIME_S[request["kind"]] for request in began)
        # If none began, everybody was still waiting.
        if 2 * good <= len(began) and (began or recovered == window * WINDOW_S > 0):
            recovered = (window + 1) * WINDOW_S
    return math.inf if recovered == windows * WINDOW_S else recovered


def describe(requests: list[Request]) -> str:
    waits = sorted(request["seconds"] for request in requests)
    partial = sum(request["error"].startswith("partial") for request in requests)
    failed = sum(bool(request["error"]) for request in requests) - partial
    return f"{len(waits):5} {waits[len(waits) // 2]:6.2f} {waits[len(waits) * 99 // 100]:6.2f} {failed:6} {partial:7}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--since", type=float, required=True, help="when the fault began, in seconds since 1970")
    parser.add_argument("--timed-from", type=float, help="when recovery could begin; by default, then too")
    parser.add_argument("--until", type=float, required=True)
    options = parser.parse_args()
    record = [json.loads(line) for line in options.record.read_text().splitlines()]
    print("kind    count median    p99 failed partial  recovered after, s")
    for kind in IN_TIME_S:
        requests = [each for each in record if each["kind"] == kind and options.since <= each["began"] < options.until]
        if requests:
            print(f"{kind:7} {describe(requests)}  {recovery_s(requests, options.timed_from or options.since, options.until):g}")


if __name__ == "__main__":
    main()
