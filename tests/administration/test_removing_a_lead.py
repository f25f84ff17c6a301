"""A node can be removed while jobs run."""

import subprocess

import pytest

from harness.open_bugs import BrokenPromise, promise
from harness.processes import wait_until

ECHO = '#include <cstdio>\nint main() { std::puts("ready"), std::fflush(stdout), std::putchar(std::getchar()); }'


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3633: the removal waits for a root that reads stdin")
def test_a_lead_can_be_removed_while_its_root_waits_for_stdin(start_cluster, compile_program):
    cluster = start_cluster(6, "--slots", 1, "--memory", "256M")
    job = cluster.start_run(compile_program(ECHO), stdin=subprocess.PIPE)
    wait_until(job.text_so_far, "it waits for stdin")
    removal = cluster.start("cluster", "remove", "--node", cluster.lead_of(job.run_id()))
    try:
        removal.process.wait(20)  # Another node's takes a few seconds.
    except subprocess.TimeoutExpired:
        promise(False, removal.text_so_far("stderr"))
    assert removal.wait().code == 0
    job.process.communicate(b"x")
    assert job.wait().stdout == "ready\nx"
