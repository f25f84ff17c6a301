"""L176: a child that has been shown outlasts an abort, though the scheduler has shed its answer for memory."""

import subprocess
from collections import Counter

import pytest

from harness.listed import verdicts
from harness.processes import wait_until

CHILDREN = 1500
SMALL = "--slots", 2, "--memory", "128M"
CODE = r"""#include <tine/tine.h>
#include <cstdio>
#include <string>
int main(int, char** argv) {
  const auto unjoined = tine::fork_each(atoi(argv[1]), [](std::size_t) {
    for (volatile int i = 0; i < 1'000'000;) i = i + 1;
    printf("%0899d\n", 0);
  });
  getchar();
  for (int i = 0; i < 900'000; ++i) tine::output(std::to_string(i) + std::string(200, 'y'), {});
}"""


@pytest.mark.cluster
def test_shown_children_outlast_an_abort_for_memory(start_cluster, compile_program):
    cluster = start_cluster(1, *SMALL)
    running = cluster.start_run(compile_program(CODE), "--", CHILDREN, stdin=subprocess.PIPE)
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: cluster("tests", run, "--json").stdout.count('"passed"') == CHILDREN, "all are shown", 150)
    running.process.stdin.close()
    outcome = cluster.wait(run)
    assert outcome.code == 4 and "memory" in outcome.stderr, outcome.stderr
    assert Counter(verdicts(cluster, run).values()) == {"passed": CHILDREN}
    assert outcome.stdout.count("\n") == CHILDREN
