"""Each user's processor time and stored bytes are reported, and past a quota their new jobs are refused."""

import json
import random
import re

import pytest

from harness.processes import wait_until
from harness.users import add_user, get_page

INPUT_BYTES = 4 << 20
BUSY = "int main() { for (volatile int i = 0; i < 30'000'000;) i = i + 1; }"


@pytest.fixture
def job(compile_program, tmp_path):
    (tmp_path / "netlist").write_bytes(random.randbytes(INPUT_BYTES))
    return "--input", f"netlist={tmp_path / 'netlist'}", compile_program(BUSY)


def usage(user):
    return {row["user"]: row for row in json.loads(user.check("cluster", "usage", "--json"))}


def test_a_user_who_is_past_their_quota_gets_no_new_job_until_they_make_room(start_cluster, job):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    alice, bob = add_user(cluster, "alice"), add_user(cluster, "bob")
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", "1M")
    run = alice.run(*job).result["run"]
    assert alice("cluster", "quota", "--user", "alice", "--bytes", "1G").code == 2
    wait_until(lambda: alice("cluster", "usage").code == 0, "the runs are indexed")  # Until then any job is taken.
    refused = alice("submit", *job)
    assert refused.code == 4 and "past the quota of 1048576" in refused.stderr and not refused.stdout, refused
    assert bob.run(*job).code == alice.wait(run).code == 0

    alice.check("rm", run)
    alice.check("run", *job)
    assert alice("run", *job).code == 4
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", 0)
    alice.check("run", *job)


def test_usage_is_reported_to_its_user_the_administrator_and_the_monitor(start_cluster, job):
    cluster = start_cluster(1, "--slots", 1)
    alice, bob, monitor = add_user(cluster, "alice"), add_user(cluster, "bob"), add_user(cluster, "prometheus", "metrics")
    seconds = sum(alice.run(*job).result["stats"]["task_cpu_seconds"] for _ in range(4))
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", "1G")
    cluster.restart("n0")
    wait_until(lambda: cluster("cluster", "usage").code == 0, "the runs are indexed")
    row = usage(cluster)["alice"]
    assert (row["runs"], row["quota_bytes"]) == (4, 1 << 30) and row["cpu_seconds"] == pytest.approx(seconds, abs=0.01)
    assert 0 < row["bytes"] - INPUT_BYTES - job[-1].stat().st_size < 1 << 16
    assert usage(alice) == usage(monitor) == {"alice": row} and list(usage(bob)) == ["bob"]
    assert re.search(rf"4 .* {row['bytes']} +{1 << 30} +alice", cluster.check("cluster", "usage"))

    address = cluster.node("n0")["address"]
    found = wait_until(lambda: re.findall(r'tine_user_(\w+){user="alice"} (.*)', get_page(monitor, address, "/metrics")[1]), "it tells")
    expected = {"runs": 4, "cpu_seconds": row["cpu_seconds"], "stored_bytes": row["bytes"], "quota_bytes": 1 << 30}
    assert {name: float(value) for name, value in found} == expected
