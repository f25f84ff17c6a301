"""What showed on a thousand nodes."""

import os
import re
import signal
import statistics

import pytest

from harness import build
from harness.cluster import latest_lead
from harness.listed import write_list
from harness.processes import wait_until

SLEEPER = """
#include <cstdlib>
int main() { return std::system("sleep 1000"); }
"""


def test_a_listing_visits_none_of_the_many_runs_whose_leads_are_silent(start_cluster):
    """H2501. The lease is so long that no lead is replaced meanwhile."""
    cluster = start_cluster(6, "--slots", 4, "--memory", "512M")
    cluster.down()
    for file in cluster.dir.rglob("cluster.toml"):
        file.write_text(file.read_text().replace("lease_seconds = 5", "lease_seconds = 1200"))
    cluster.check("cluster", "up", "--cluster", cluster.dir)
    cluster.check("cluster", "tools", "--set", "sleep")
    job = ["--tests", write_list(cluster.new_folder(), {"nap": []}), build.compile_program(SLEEPER)]
    silent, leads = {"n4", "n5"}, {}
    while sum(lead in silent for lead in leads.values()) < 12:
        run = cluster.check("submit", *job).strip()
        leads[run] = wait_until(lambda run=run: latest_lead(cluster.node_logs(), run), "it has a lead")
    for node in cluster.nodes():
        if node["id"] in silent:
            os.killpg(node["pid"], signal.SIGSTOP)

    def unread():
        listing = cluster("ls")
        assert listing.code == 0 and all(run in listing.stdout for run in leads), listing
        assert "cannot read the tests of run" not in listing.stderr, listing
        return set(re.findall(r"^(\S+), .* could not be read", listing.stdout, re.MULTILINE))

    wait_until(lambda: unread() == {run for run, lead in leads.items() if lead in silent}, "just those runs are said to be unread")
    assert cluster("ls", "--failed").code == 4


@pytest.mark.skipif(
    not os.environ.get("TINE_TEST_THOUSAND_NODES") or os.cpu_count() < 32, reason="it takes the whole of a large host"
)
def test_runs_are_listed_while_a_rack_is_silent(start_cluster):
    count, people = 1000, 64
    cluster = start_cluster(count, "--slots", 1, "--memory", "128M", "--racks", ",".join("abcde"[i % 5] for i in range(count)))
    run = cluster.run(build.BUILD / "examples/hello").result["run"]
    nodes = cluster.nodes()
    rack = statistics.mode(node["rack"] for node in nodes if node["etcd"])
    for node in nodes:
        if node["rack"] == rack:
            os.killpg(node["pid"], signal.SIGSTOP)
    for listing in [cluster.start("ls", "--json") for _ in range(people)]:
        outcome = listing.wait(timeout_s=60)
        assert outcome.code == 0 and run in outcome.stdout, outcome
