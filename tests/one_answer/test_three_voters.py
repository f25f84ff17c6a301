"""Rule 19, when etcd has five seats and three voters: two of those are a quorum, which `recover` must not leave behind."""

import os
import shutil
import signal

import pytest

from harness.build import BUILD
from harness.etcd import Member
from harness.forgetting import back_up, restart_together
from harness.half_working import HalfWorkingCluster, can_cut
from harness.processes import wait_until
from test_histories import SMALL, assert_no_change, assert_refused, sender

HELLO = BUILD / "examples/hello"


def count_voters(cluster, asked="n1"):
    members = Member(cluster, asked).call("cluster/member/list")["members"]
    return sum(not member.get("isLearner") for member in members)


def slow_etcd(folder):
    """An environment in which etcd does not start until the file that is also returned has gone."""
    gate = folder / "gate"
    gate.touch()
    (folder / "etcd").write_text(f'#!/bin/sh\nwhile [ -e {gate} ]; do sleep 0.1; done\nexec {shutil.which("etcd")} "$@"\n')
    (folder / "etcd").chmod(0o755)
    return {"PATH": f"{folder}:{os.environ['PATH']}"}, gate


def recover(cluster):
    wait_until(lambda: "has started over" in cluster("cluster", "recover").stderr, "etcd has started over", timeout_s=90)


def assert_that_n1_and_n2_deny_no_run(cluster, wake):
    def is_decided():
        job = cluster.run(HELLO)
        return job if job.code == 0 or "while n1, n2 could go on" in job.stderr else None

    job = wait_until(is_decided, "a job is taken, or refused for them", timeout_s=90)
    if job.code == 0:
        for node_id in "n0", "n3", "n4":
            cluster.kill(node_id)
        wake()
        assert 2 not in [cluster("wait", job.result["run"][:8]).code for _ in range(3)]


def test_two_voters_deny_no_run_after_two_emptied_members_have_given_up_their_votes(start_cluster):
    cluster = start_cluster(5, *SMALL)
    cluster.run(HELLO)
    send = sender(cluster)
    for node_id in "n3", "n4":
        cluster.destroy(node_id)
    env, gate = slow_etcd(cluster.new_folder())
    for node_id in "n3", "n4":
        cluster.start("cluster", "restart", "--node", node_id, env=env)
    wait_until(lambda: count_voters(cluster) == 3, "neither has a vote")
    send(signal.SIGSTOP, "n1", "n2")
    gate.unlink()
    recover(cluster)
    assert_that_n1_and_n2_deny_no_run(cluster, lambda: send(signal.SIGCONT, "n1", "n2"))


@pytest.mark.skipif(not can_cut(), reason="needs root, and nftables")
def test_two_voters_deny_no_run_when_the_third_gets_a_disk_from_before_the_first_recovery(tmp_path):
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(5, *SMALL)
        cluster.run(HELLO)
        put_back = back_up(cluster, ["n0"])
        send, first, last = sender(cluster), ("n0", "n1", "n2"), ("n3", "n4")
        send(signal.SIGSTOP, *last)
        send(signal.SIGKILL, *first)
        cluster.cut(first, last)  # They still reach the new etcd, but their members do not hear of it.
        cluster.cut(last, first)
        for node_id in first:
            cluster.start("cluster", "restart", "--node", node_id, group=6000 + int(node_id[1]))
        recover(cluster)
        wait_until(lambda: "waits for n3, n4 to say" in cluster("ls").stderr, "three vote", timeout_s=90)
        send(signal.SIGCONT, *last)
        cluster("ls")  # If they are to be heard, that is time enough.
        send = sender(cluster)
        send(signal.SIGSTOP, "n1", "n2")
        cluster.kill("n0")
        put_back()
        cluster.mend_network()
        cluster.start("cluster", "restart", "--node", "n0")
        recover(cluster)
        assert_that_n1_and_n2_deny_no_run(cluster, lambda: send(signal.SIGCONT, "n1", "n2"))


def test_two_voters_deny_no_run_when_the_third_gets_a_disk_from_before_a_drain_that_was_undone(start_cluster):
    cluster = start_cluster(5, *SMALL)
    cluster.run(HELLO)
    put_back = back_up(cluster, ["n0"])
    send = sender(cluster)
    is_draining = lambda: "draining" in (cluster.dir / "cluster.toml").read_text()
    send(signal.SIGKILL, "n3", "n4")
    draining = cluster.start("cluster", "drain", "--node", "n3,n4")
    wait_until(is_draining, "the drain has begun")
    draining.kill()
    wait_until(lambda: count_voters(cluster) == 3, "they have been evicted")
    resuming = cluster.start("cluster", "resume", "--node", "n3,n4")
    wait_until(lambda: not is_draining(), "they are resumed")
    resuming.kill()
    send(signal.SIGSTOP, "n1", "n2")
    cluster.kill("n0")
    put_back()
    restart_together(cluster, "n0", "n3", "n4")
    recover(cluster)
    assert_that_n1_and_n2_deny_no_run(cluster, lambda: send(signal.SIGCONT, "n1", "n2"))


def test_two_voters_keep_their_seats_and_deny_no_run_after_etcd_has_started_over_again(start_cluster):
    cluster = start_cluster(7, *SMALL)
    user = cluster.new_folder()
    shutil.copy(cluster.dir / "cluster.toml", user)
    shutil.copytree(cluster.dir / "credentials", user / "credentials")
    cluster.run(HELLO)
    send = sender(cluster)
    for node_id in "n3", "n4":
        cluster.destroy(node_id)
    env, gate = slow_etcd(cluster.new_folder())
    for node_id in "n3", "n4":
        cluster.start("cluster", "restart", "--node", node_id, env=env)
    wait_until(lambda: count_voters(cluster) == 3, "neither has a vote")
    send(signal.SIGSTOP, "n1", "n2")
    gate.unlink()
    recover(cluster)
    wait_until(lambda: "while n1, n2 could go on" in cluster.run(HELLO).stderr, "jobs are refused", timeout_s=90)
    wait_until(lambda: count_voters(cluster, "n0") == 3, "three vote", timeout_s=90)
    assert_no_change(cluster, "drain", "--node", "n1", naming="n1, n2")
    assert_refused(cluster, "submit", HELLO, naming="n1, n2")
    again = sender(cluster)
    again(signal.SIGSTOP, "n3", "n4")
    recover(cluster)
    again(signal.SIGCONT, "n3", "n4")

    def is_decided():
        job = cluster.run(HELLO)
        return job if job.code == 0 or "while n1, n2 could go on" in job.stderr else None

    job = wait_until(is_decided, "a job is taken, or refused for them", timeout_s=90)
    if job.code == 0:
        for node_id in "n0", "n3", "n4", "n5", "n6":
            cluster.kill(node_id)
        send(signal.SIGCONT, "n1", "n2")
        assert 2 not in [cluster("wait", "--cluster", user, job.result["run"][:8]).code for _ in range(3)]
