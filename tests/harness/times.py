"""Records how long each test took, in the build's test-times.tsv: its seconds, its processor seconds, and its name.

Processor time is that of the processes which the test waited for, so a cluster's nodes are left out.
"""

import os
from collections.abc import Generator
from typing import Any

import pytest

from harness.build import BUILD

RECORD = BUILD / "test-times.tsv"
IS_KEPT = BUILD.is_dir() and "PYTEST_CURRENT_TEST" not in os.environ  # Some tests start a pytest of their own.
STARTED = pytest.StashKey[os.times_result]()


def pytest_sessionstart(session: pytest.Session) -> None:
    if not hasattr(session.config, "workerinput") and IS_KEPT:
        RECORD.write_text("")


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_setup(item: pytest.Item) -> Generator[None, Any, None]:
    item.stash[STARTED] = os.times()
    yield


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_teardown(item: pytest.Item) -> Generator[None, Any, None]:
    yield
    started = item.stash[STARTED]
    *processor, elapsed = (now - then for now, then in zip(os.times(), started))
    if IS_KEPT:
        with open(RECORD, "a") as record:
            record.write(f"{elapsed:.1f}\t{sum(processor):.1f}\t{item.nodeid}\n")
