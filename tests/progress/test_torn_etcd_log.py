"""A power cut may tear the last record of etcd's log. etcd mends that as it starts."""

import struct

from harness.half_working import HalfWorkingCluster
from harness.processes import wait_until


def tear_last_record(data_dir):
    """Adds half of a record, and ends the file there."""
    with open(max(data_dir.glob("etcd/data/member/wal/*.wal")), "r+b") as log:
        end = 0
        while (header := log.read(8)) and (frame := struct.unpack("<Q", header)[0]):
            padding = frame >> 56 & 7 if frame >> 63 else 0
            end = log.seek(end + 8 + (frame & (1 << 56) - 1) + padding)
        log.truncate(log.seek(end))
        log.write(struct.pack("<Q", 4096) + b"\x08" * 2048)


def test_a_member_with_a_torn_log_comes_back(tmp_path):
    with HalfWorkingCluster(tmp_path / "c") as cluster:
        cluster.up(3, "--slots", 1, "--memory", "256M", bad_disks=["n0"])
        data_dir = cluster.kill("n0")
        tear_last_record(data_dir)
        cluster.set_disk("n0", sync_ms=3000)  # etcd syncs its log before it lets go of it, so the node has time to look.
        cluster.restart_with_bad_disk("n0")
        wait_until(lambda: list(data_dir.glob("etcd/*/member/wal/*.broken")), "etcd mends its log", timeout_s=60)
        cluster.set_disk("n0")
        wait_until(lambda: cluster.node("n0")["ready"], "n0 is ready", timeout_s=60)
