"""A6, L108: a child whose verdict `tine tests` has shown is kept by any abort, however much it printed."""

import shutil

import pytest

from harness.listed import verdicts
from harness.processes import wait_until

SMALL = "--slots", 2, "--memory", "256M"
CODE = r"""#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  for (volatile long boot = 0; boot < 500'000'000;) boot = boot + 1;
  tine::parallel_for(2, [lines = atoi(argv[1])](std::size_t child) {
    for (volatile bool hangs = child == 0; hangs;) continue;
    for (int i = 0; i < lines; ++i) printf("%049d\n", i);
  });
}"""
LINES = 200


def check_kept(place, run):
    outcome = place.wait(run)
    assert verdicts(place, run) == {"0.0": "unfinished", "0.1": "passed"}, outcome
    assert outcome.stdout.count("\n") == LINES


def test_a_killed_local_run_keeps_it(tine, compile_program):
    running = tine.start_run(*SMALL, compile_program(CODE), "--", LINES)
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: verdicts(tine, run).get("0.1") == "passed", "its verdict is shown")
    running.kill()
    check_kept(tine, run)


@pytest.mark.cluster
def test_an_abort_after_a_power_cut_keeps_it(start_cluster, compile_program):
    cluster = start_cluster(3, *SMALL)
    run = cluster.submit(compile_program(CODE), "--", LINES)
    wait_until(lambda: '"passed"' in cluster("tests", run, "--json").stdout, "its verdict is shown")
    cluster.down()
    for folder in cluster.dir.glob("nodes/*/data/etcd"):  # So that no task runs again.
        shutil.rmtree(folder)
    check_kept(cluster.up(3), run)
