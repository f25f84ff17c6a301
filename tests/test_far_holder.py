"""One holder serves an acknowledged run without etcd, however far down the ranking it is."""

import os
import signal

from harness.processes import wait_until
from test_bin import new_job
from test_histories import HELLO, SMALL


def test_the_last_holder_serves_a_run_that_was_placed_while_most_nodes_were_down(start_cluster, new_job):
    cluster = start_cluster(48, *SMALL)
    *others, last = cluster.nodes()
    wait_until(lambda: cluster("ls").code == 0, "every node has been heard", timeout_s=90)
    for node in others[3:]:
        os.killpg(node["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.run(HELLO).code == 0, "the four that are left take jobs", timeout_s=90)
    jobs = [cluster.run(*new_job(f"job{i}")) for i in range(24)]
    assert all(job.result["acknowledged"] for job in jobs)
    kept = [job.result["run"] for job in jobs if last["id"] in job.result["replicas"]]
    assert kept
    for node in others[:3]:
        os.killpg(node["pid"], signal.SIGKILL)
    waits = [cluster.start("wait", run) for run in kept]
    assert [outcome.stderr for outcome in (wait.wait(90) for wait in waits) if outcome.code != 0] == []
