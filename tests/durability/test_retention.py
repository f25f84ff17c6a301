"""A run is kept for as long as was asked for its kind, from its end."""

import json
import time

from harness.processes import wait_until

SMALL = "--slots", 1, "--memory", "256M"


def statuses(cluster):
    return {run["run"]: run["status"] for run in json.loads(cluster.check("ls", "--json"))}


def test_each_flag_of_retain_changes_only_its_own_time(start_cluster):
    cluster = start_cluster(1, *SMALL)
    times = json.loads(cluster.check("cluster", "retain", "--days", 7, "--not-ok-days", 90, "--json"))
    for days, name in enumerate(list(times), start=14):
        times[name] = days
        assert json.loads(cluster.check("cluster", "retain", "--" + name.replace("_", "-"), days, "--json")) == times


def test_a_run_that_is_cancelled_in_the_queue_is_kept_from_then(start_cluster, compile_program):
    kept_s = 12
    cluster, endless = start_cluster(1, *SMALL), compile_program("int main() { for (volatile int i;;) i = 0; }")
    cluster.check("cluster", "retain", "--days", 0, "--not-ok-days", kept_s / 86400)
    *_, last = [cluster.submit(endless) for _ in range(40)]  # More than a node of one slot leads at once.
    time.sleep(kept_s)  # Its age is the subject.
    assert statuses(cluster)[last] == "queued"
    cancelled = time.time()
    cluster.check("cancel", last)
    wait_until(lambda: last not in statuses(cluster), "it has expired")
    assert time.time() >= cancelled + kept_s
