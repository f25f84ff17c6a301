"""A member of etcd that has forgotten part of its log does not vote, even if its node never restarted."""

import os
import shutil
import signal
import struct
import subprocess
import time

import pytest

from harness.build import REPO
from harness.etcd import Member
from harness.forgetting import all_ready, assert_kept, data_of
from harness.processes import descendants, wait_until

LONG_PAUSE_S = 4  # After which a node restarts its etcd.


@pytest.fixture
def stamped(compile_program):
    return compile_program(REPO / "tests/faults/stamped.cc")


def frames(log):
    """The offset of each record, and the word that gives its length and its padding."""
    with open(log, "rb") as file:
        while word := struct.unpack("<Q", file.read(8))[0]:
            yield file.tell() - 8, word
            file.seek((word & (1 << 56) - 1) + (word >> 56 & 7), os.SEEK_CUR)


def add_short_record(member, log):
    """Returns the offset of a recent record whose length is one byte, and which etcd takes for the end if that is 0."""
    for size in range(300):
        member.put(b"padding", bytes(size))
        if short := [offset for offset, word in list(frames(log))[-5:] if word < 256]:
            return short[-1]
    raise AssertionError("every record is padded")


@pytest.mark.parametrize(
    "fault, end", [("wrong byte", "pause"), ("wrong byte", "crash"), ("old copy", "pause"), ("in place", "pause"), ("in place", "crash")]
)
def test_a_member_whose_log_went_back_under_it_does_not_elect_with_two_that_lag(start_cluster, stamped, tmp_path, fault, end):
    cluster = start_cluster(5, "--slots", 1)
    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    member, (log,) = Member(cluster, "n0"), (data_of(cluster, "n0") / "etcd/data/member/wal").glob("*.wal")

    def send(signal_number, *node_ids):
        for node_id in node_ids:
            os.killpg(pids[node_id], signal_number)

    offset = add_short_record(member, log)
    subprocess.run(["cp", log, tmp_path / "copy"], check=True)
    send(signal.SIGSTOP, "n3", "n4")
    time.sleep(LONG_PAUSE_S)  # So they will restart, and drop what was on its way to them.
    before = cluster.run(stamped, "--", 0)
    send(signal.SIGSTOP, "n0", "n1", "n2")
    if fault == "wrong byte":
        with open(log, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"\0", offset)
    elif fault == "in place":
        subprocess.run(["dd", f"if={tmp_path / 'copy'}", f"of={log}", "bs=1M", "conv=notrunc", "status=none"], check=True)
    else:
        log.unlink()
        shutil.move(tmp_path / "copy", log)
    if end == "pause":
        time.sleep(LONG_PAUSE_S)
    else:
        (etcd,) = (pid for pid in descendants(pids["n0"]) if open(f"/proc/{pid}/comm").read() == "etcd\n")
        os.kill(etcd, signal.SIGKILL)
    send(signal.SIGCONT, "n0", "n3", "n4")

    def has_decided():
        assert "etcd has gone back" not in cluster.node_logs(), "the three have elected one of themselves"
        return "waits for n1, n2" in (cluster.node("n0")["waiting"] or "")

    wait_until(has_decided, "n0 waits", timeout_s=60)
    assert_kept(cluster, before)
    send(signal.SIGCONT, "n1", "n2")
    wait_until(lambda: all_ready(cluster), "all are ready", timeout_s=90)
    assert_kept(cluster, before, cluster.run(stamped, "--", 0))
    assert "etcd has gone back" not in cluster.node_logs()


def test_members_that_were_only_paused_go_on_without_two_that_are_dead(start_cluster, stamped):
    cluster = start_cluster(5, "--slots", 1)
    pids = [node["pid"] for node in cluster.nodes()[:3]]
    for node_id in ("n3", "n4"):
        cluster.kill(node_id)
    for pid in pids:
        os.killpg(pid, signal.SIGSTOP)
    time.sleep(LONG_PAUSE_S)
    for pid in pids:
        os.killpg(pid, signal.SIGCONT)
    wait_until(lambda: cluster.node_logs().count("restarting its etcd") >= 3, "each has noticed")
    wait_until(lambda: cluster.run(stamped, "--", 0).code == 0, "it takes jobs", timeout_s=60)
