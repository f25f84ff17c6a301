"""Any node may lead a job's next run, so each needs to know how long its tasks took."""

from pathlib import Path

import pytest

from harness.processes import wait_until

LONG_CHILD = """
#include <tine/tine.h>
int main() {
  tine::fork([] {
    for (volatile long turn = 0; turn < 1'000'000'000; turn = turn + 1) {}
  }).join();
}"""


@pytest.mark.xfail(reason="NSH1: a history is sent only once", strict=False)
def test_a_node_that_was_down_when_a_job_ended_gets_its_history(start_cluster, compile_program):
    cluster = start_cluster(4, "--slots", 1)
    missed = cluster.kill("n3")
    outcome = cluster.run(compile_program(LONG_CHILD))
    assert outcome.code == 0, outcome
    wait_until(lambda: list(Path(cluster.node("n0")["data_dir"]).glob("history/*")), "n0 has the history")
    cluster.restart("n3")
    wait_until(lambda: list(missed.glob("history/*")), "n3 has the history", 10)
