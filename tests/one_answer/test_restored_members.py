"""All five members of the cluster's own etcd are restored from a backup that is seconds old."""

import os
import signal
import subprocess

import pytest

from harness.forgetting import back_up, data_of
from harness.processes import wait_until

SHOWS_THE_TIME = """
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main() {
  char byte;
  read(0, &byte, 1);
  tine::fork([] { printf("%ld\\n", tine::io::now().time_since_epoch().count()); }).join();
  while (read(0, &byte, 1) > 0) continue;
}
"""
WHOLE_DISKS = pytest.param("", id="whole disks", marks=pytest.mark.xfail(reason="W211: no disk knows", strict=True))


@pytest.mark.parametrize("part", ["etcd", WHOLE_DISKS])
def test_a_job_that_has_shown_the_time_does_not_begin_afresh(start_cluster, compile_program, part):
    program = compile_program(SHOWS_THE_TIME)
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    nodes = cluster.nodes()
    client = cluster.start_run(program, stdin=subprocess.PIPE)
    run = wait_until(client.run_id, "the job is accepted")
    cluster.lead_of(run)
    restore = back_up(cluster, [node["id"] for node in nodes], part)
    os.write(client.process.stdin.fileno(), b"x")
    shown = wait_until(client.text_so_far, "the job has shown the time")
    os.kill(client.pid, signal.SIGSTOP)  # So that it is still there to serve stdin.
    for node in nodes:
        os.killpg(node["pid"], signal.SIGKILL)
    cluster.down()
    restore()
    for node in nodes:  # So that none but a lead has saved a later write by chance.
        if "leading it" not in (cluster.dir / "nodes" / node["id"] / "log").read_text():
            (data_of(cluster, node["id"]) / "era").unlink(missing_ok=True)
    cluster.check("cluster", "up")
    client.process.stdin.close()
    os.kill(client.pid, signal.SIGCONT)

    outcome = wait_until(lambda: (waited := cluster.wait(run)).result and waited, "the run has ended")
    assert outcome.result["status"] == "aborted" or outcome.stdout == shown, (shown, outcome)
