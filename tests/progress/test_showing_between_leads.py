"""What `logs` and `steps` show of a run that has just lost its lead."""

from harness.processes import wait_until

PRINTS_THEN_SPINS = """
#include <tine/tine.h>
#include <cstdio>
int main() {
  for (volatile long i = 0; i < 2'000'000'000;) i = i + 1;
  tine::fork([] { std::puts("begun"); }).join();
  for (volatile long i = 0;;) i = i + 1;
}
"""


def test_a_run_that_is_cancelled_as_it_loses_its_lead_keeps_what_it_has_shown(start_cluster, compile_program):
    cluster = start_cluster(4, "--slots", 1, "--memory", "128M")
    run = cluster.submit(compile_program(PRINTS_THEN_SPINS))
    wait_until(lambda: cluster("logs", run).stdout, "it has printed")
    cluster.kill(cluster.lead_of(run))
    cluster.check("cancel", run)
    assert cluster.wait(run).result["status"] == "aborted"
    assert (cluster.check("logs", run), len(cluster.steps(run))) == ("begun\n", 1)
