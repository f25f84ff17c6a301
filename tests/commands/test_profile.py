"""`tine profile`. The host may be busy, so these compare processor times, and never ask how long anything took."""

import json
from pathlib import Path

import pytest

from harness.browser import Browser
from harness.processes import wait_until

ON_A_PROCESSOR = ("program", "paging", "merging", "overhead")


@pytest.fixture(scope="module")
def slow(compile_program):
    return compile_program(Path(__file__).parents[1] / "cli/slow.cc")


def profile_of(tine, run):
    return json.loads(tine.check("profile", run, "--json"))


def check_sums(profile, result):
    assert sum(profile["split"].values()) == pytest.approx(profile["core_seconds"])
    assert profile["core_seconds"] >= 0.999 * profile["slots"] * result["stats"]["wall_seconds"]
    assert sum(profile["split"][use] for use in ON_A_PROCESSOR) <= 1.001 * result["stats"]["task_cpu_seconds"]
    assert profile["critical_path"]["seconds"] <= profile["wall_seconds"]


def test_a_root_that_works_alone_leaves_the_other_slots_idle(tine, slow):
    result = tine.run("--slots", 4, slow, "--", "serial").result
    profile = profile_of(tine, result["run"])
    check_sums(profile, result)
    loading_s = 4 * profile["root"]["waiting_for_data"]  # All slots wait for the program to be read.
    assert profile["split"]["idle"] >= 0.749 * (profile["core_seconds"] - loading_s)
    assert profile["split"]["program"] > 0.8 * result["stats"]["task_cpu_seconds"]
    assert profile["critical_path"]["tasks"] == 1
    assert profile["advice"] in tine.check("profile", result["run"])


def test_the_critical_path_goes_through_grandchildren_and_counts_their_work_once(tine, slow):
    result = tine.run(slow, "--", "chain").result
    profile = profile_of(tine, result["run"])
    check_sums(profile, result)
    assert {part["task"] for part in profile["critical_path"]["longest"]} == {"0.0", "0.0.0"}
    assert profile["critical_path"]["split"]["program"] == pytest.approx(profile["split"]["program"], rel=0.1)


def test_a_tasks_processor_time_includes_what_its_node_does_for_it(tine, slow):
    result = tine.run("--slots", 2, slow, "--", "writes").result
    profile = profile_of(tine, result["run"])
    check_sums(profile, result)
    assert profile["split"]["paging"] > 0 and profile["split"]["merging"] > 0
    assert profile["split"]["program"] < 0.5 * result["stats"]["task_cpu_seconds"]
    assert profile["counts"]["faults"] > 0 and profile["counts"]["fresh_bytes"] > 0
    assert profile["counts"]["moved_bytes"] == 0


def test_a_clusters_profile_outlives_a_restart_and_is_on_the_page(start_cluster, slow, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    result = cluster.run(slow, "--", "nested").result
    profile = profile_of(cluster, result["run"])
    check_sums(profile, result)
    path = profile["critical_path"]
    # The long task may have backups. Another can take its place on the path only by being held up for as long.
    assert path["longest"][0]["seconds"] > 0.3 * profile["split"]["program"]

    cluster.down()
    cluster.up(3)
    assert profile_of(cluster, result["run"]) == profile

    dashboard = cluster.start("dashboard", env={"BROWSER": "true"})
    address = wait_until(lambda: dashboard.text_so_far().strip(), "the address is printed")
    with Browser(tmp_path / "browser") as browser:
        browser.open(f"{address}#run/{result['run']}")
        assert "Critical path" in browser.await_text("#profile", profile["advice"])
        assert browser.texts("#profile a") == [part["task"] for part in path["longest"]]
        assert browser.complaints() == []


def test_a_run_has_no_profile_until_it_ends_and_no_critical_path_if_it_is_aborted(tine, slow):
    run = tine.submit(slow, "--", "endless")
    assert "is still" in tine("profile", run).stderr
    tine.check("cancel", run)
    tine.wait(run)
    profile = profile_of(tine, run)
    assert profile["critical_path"] is None and "did not end" in profile["caveat"]
