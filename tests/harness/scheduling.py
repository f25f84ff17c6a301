"""The order in which tests start, chosen so that all workers end together. See journal/test-time.md."""

import collections
from pathlib import Path

import pytest

# Longest first. docs/testing.md says how to bring it up to date.
LONG_TESTS = Path(__file__).with_name("long_tests.txt").read_text().splitlines()
SHARE_IN_WHICH_LONG_TESTS_START = 0.3


def pytest_itemcollected(item):
    """Marks those that belong to `make cluster-test`."""
    if {"start_cluster", "cluster"} & set(item.fixturenames) or item.name.startswith("test_ctest[node_"):
        item.add_marker("cluster")


def pytest_collection_modifyitems(items):
    """Spreads each file evenly over the run, so that tests which compute run beside tests which wait.

    Slow tests are in files of few. Such a file ends early, and leaves the end of the run to the files of many quick ones.
    Those that are known to be long start early too, but not all at once.
    """
    sizes, taken = collections.Counter(item.path for item in items), collections.Counter()
    places = {}
    for item in items:
        places[item] = taken[item.path] / (sizes[item.path] + 3)
        taken[item.path] += 1
    early = {name: SHARE_IN_WHICH_LONG_TESTS_START * rank / len(LONG_TESTS) for rank, name in enumerate(LONG_TESTS)}
    items.sort(key=lambda item: min(places[item], early.get(item.nodeid, 1)))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    from xdist.scheduler import LoadScheduling

    class OneAtATime(LoadScheduling):
        """xdist hands out dozens of neighbouring tests at once, so one worker would get a whole file of slow ones."""

        def _send_tests(self, node, count):
            # A worker starts a test only once it knows its next.
            super()._send_tests(node, min(count, 2 - len(self.node2pending[node])))

    return OneAtATime(config, log) if config.getvalue("dist") == "load" else None
