"""Shuffles and skewed tables have the answer that one node gives, whatever is fetched ahead or taken back."""

import os
import signal

import pytest

from harness import build
from harness.processes import wait_until

PROGRAM = build.REPO / "bench/scale/shuffles.cc"
SCALES = {"buckets": 0.03, "sorted": 0.04, "slots": 0.06, "chase": 0.05}
NODES = 5


@pytest.mark.parametrize("case", SCALES)
def test_the_answer_is_that_of_one_node_though_a_node_restarts_and_another_is_paused(tine, start_cluster, compile_program, case):
    arguments = (compile_program(PROGRAM), "--", case, SCALES[case])
    alone = tine.run(*arguments)
    assert alone.code == 0, alone
    cluster = start_cluster(NODES, "--slots", 2, "--memory", "2G")
    assert cluster.run(*arguments).answer == alone.answer

    def sent_bytes():
        return sum(cluster.metric(f"n{node}", "tine_sent_blob_bytes_total") for node in range(NODES))

    before = sent_bytes()
    job = cluster.start_run(*arguments)
    lead = cluster.lead_of(wait_until(job.run_id, "the job is accepted"))
    first, second = [node for node in cluster.nodes() if node["id"] != lead][-2:]
    wait_until(lambda: job.process.poll() is not None or sent_bytes() > before + 20_000_000, "data is on its way")
    os.killpg(second["pid"], signal.SIGSTOP)
    try:
        cluster.kill(first["id"])
        cluster.restart(first["id"])
        assert job.wait().answer == alone.answer
    finally:
        os.killpg(second["pid"], signal.SIGCONT)
