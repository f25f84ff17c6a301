"""Faults of etcd that a cluster does not get over yet."""

import pytest

from harness.build import BUILD
from harness.etcd import Member, SiteEtcd, key_of
from harness.etcd_proxy import HidingProxy
from harness.processes import wait_until

HELLO = BUILD / "examples/hello"
SMALL = "--slots", 1, "--memory", "256M"


def test_a_submission_waits_for_an_etcd_that_is_slow(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site, HidingProxy(site.urls[0]) as proxy:
        cluster = start_cluster(1, *SMALL, "--etcd", proxy.url)
        proxy.delay_s = lambda _reply: 3
        cluster.check("submit", HELLO)


@pytest.mark.xfail(reason="H187: no member is rebuilt", strict=True)
def test_runs_are_listed_though_four_members_are_damaged(start_cluster):
    cluster = start_cluster(5, *SMALL)
    run = cluster.run(HELLO).result["run"]
    cluster.run(HELLO)  # A member serves its latest writes from memory.
    _, value = Member(cluster, "n4").get(key_of(run))
    for number in range(4):
        member = Member(cluster, f"n{number}")
        wait_until(lambda member=member, at=20 + number: member.flip(value, at), "it is on the disk")
    wait_until(lambda: run in cluster("ls", "--json").stdout, "the run is listed", timeout_s=40)
