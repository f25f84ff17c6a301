"""A lead whose spill file is cut costs a job about what a dead one does."""

import contextlib
import os
import time
from pathlib import Path

from harness.build import REPO
from harness.half_working import HalfWorkingCluster
from harness.processes import wait_until


def cut_spill_files(pid):
    """They have no names, so they are reached through descriptors. Returns how many bytes are gone."""
    lost = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if "/spill-" in os.readlink(descriptor):
                lost += descriptor.stat().st_size
                os.truncate(descriptor, 0)
    return lost


def test_no_node_idles_for_long_after_the_leads_spill_file_is_cut(tmp_path, compile_program):
    with HalfWorkingCluster(tmp_path / "c") as cluster:
        cluster.up(5, "--slots", 1, "--memory", "64M")
        running = cluster.start_run(compile_program(REPO / "tests/outside_check/subject.cc"), "--", "bulk", 1, 160, 5, 200)
        wait_until(lambda: "round 2\n" in running.text_so_far(), "three rounds are over", 280)
        assert cut_spill_files(cluster.node(cluster.lead_of(running.run_id()))["pid"]) > 0

        first_seen = {}  # When each count of attempts was.
        while running.process.poll() is None:
            attempts = sum(cluster.metric(f"n{index}", "tine_attempts_total") for index in range(5))
            assert time.monotonic() - first_seen.setdefault(attempts, time.monotonic()) < 9, "no attempt has begun for 9 s"
            time.sleep(0.2)
        assert running.wait().stdout.endswith("right 20971520 of 20971520\n")
