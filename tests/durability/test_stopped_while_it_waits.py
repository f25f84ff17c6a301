"""L3761: a test that gave way to urgent work, and is stopped while it waits for a core, keeps its logs."""

import time

import pytest

from harness.listed import write_list
from harness.live import await_verdicts, hung_command
from harness.processes import wait_until

pytestmark = pytest.mark.cluster

BENCH = r"""#include <cstdio>
int main() {
  std::puts("done"), std::fputs("logged\n", std::fopen("sim.log", "w")), std::fflush(nullptr);
  for (volatile bool hangs = true; hangs;) continue;
}"""
LAST_WORDS_ARE_OLD_S = 17


@pytest.mark.parametrize("kind", ["bench", "command"])
@pytest.mark.parametrize("what", [[], ["--task", "t"]], ids=["run", "test"])
def test_a_test_that_gave_way_keeps_its_logs(kind, what, start_cluster, compile_program, tmp_path):
    cluster, program = start_cluster(1, "--slots", 1), compile_program(BENCH)
    test, programs = (hung_command(), []) if kind == "command" else ([], [program])
    run = cluster.submit("--tests", write_list(tmp_path, {"t": test}), *programs)
    await_verdicts(cluster, run, t="running")
    time.sleep(2)  # Reading its logs would save them.
    urgent = cluster.submit("--priority", 5, "--tests", write_list(tmp_path, {"urgent": []}), program)
    wait_until(lambda: "since another has its slot" in cluster.node_logs(), "it has given way")
    time.sleep(LAST_WORDS_ARE_OLD_S)
    cluster.check("cancel", run, *what)
    cluster.check("cancel", urgent)
    files = cluster.wait(run).files
    assert (files.get("t/stdout.log"), files.get("t/sim.log")) == (b"done\n", b"logged\n")
