"""A plugin for CI, whose host has all that the tests need: a test that is skipped fails, unless it is listed here."""

from collections.abc import Generator
from typing import Any

import pytest

# By file, the reason that its test gives.
LISTED = {
    "test_starved_host.py": "it takes the whole of a host for an hour",
    "test_memory_bounds.py": "it takes the whole of a large host",
    "test_large_clusters.py": "it takes the whole of a large host",
    "test_full_input_logs.py": "it mounts ext4, which takes root",
    "test_reseeding.py": "this Verilator's objects have no generators",
    "test_diff_drops_nothing.py": "this Verilator cannot build that; set VERILATOR to a current one",
    "test_simulated_time.py": "SYSTEMC_LIBDIR has no libsystemc.a: see docs/building.md",
    "test_newest_verilator.py": "`make test-packages` needs micromamba to install the newest Verilator",
    "test_random_chips.py": "`make test-packages` needs micromamba to install the newest Verilator",
    "test_as_ordinary.py": "`make test-packages` needs micromamba to install the newest Verilator",
    "test_flows.py": "`make test-packages` needs micromamba to install cocotb",
    "test_waivers_of_cocotb.py": "`make test-packages` needs micromamba to install cocotb",
    "test_from_the_last_release.py": "set TINE_LAST_RELEASE to a build of the last release",
    "test_shown_text_during_an_upgrade.py": "set TINE_LAST_RELEASE to a build of the last release",
    "test_commands_beside_the_last_release.py": "set TINE_LAST_RELEASE to a build of the last release",
    "test_other_gdbs.py": "`make test-packages` needs micromamba to install an old gdb",
    "test_wild_addresses.py": "the doorbell holds the number of a core",
}


@pytest.hookimpl(hookwrapper=True, tryfirst=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    if not report.skipped or hasattr(report, "wasxfail"):
        return
    reason = report.longrepr[2].removeprefix("Skipped: ")
    if LISTED.get(item.path.name) != reason:
        report.outcome = "failed"
        report.longrepr = f"it was skipped ({reason}), and tests/listed_skips.py does not list that"
