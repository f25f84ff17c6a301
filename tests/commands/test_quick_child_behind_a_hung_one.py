"""A child that has ended behind a hung one is shown to have ended, on a cluster too."""

import pytest

from harness.listed import verdicts
from harness.processes import wait_until

CODE = r"""#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  tine::parallel_for(2, [children = atoi(argv[1]), lines = atoi(argv[2])](std::size_t child) {
    for (volatile bool hangs = child == 0; hangs;) continue;
    for (int i = 0; i < 2; ++i) printf("%049d\n", i);
    if (children > 0) tine::parallel_for(children, [=](std::size_t) { for (int i = 0; i < lines; ++i) printf("%049d\n", i); });
  });
}"""
SMALL = "--slots", 2, "--memory", "256M"


@pytest.mark.cluster
def test_a_quick_child_is_shown(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 2, "--memory", "256M")
    run = cluster.submit(compile_program(CODE), "--", 0, 0)
    wait_until(lambda: '"passed"' in cluster("tests", run, "--json").stdout, "its verdict is shown")


@pytest.mark.cluster
@pytest.mark.parametrize("nodes", [0, 3])
@pytest.mark.parametrize("lines", [0, 1])
def test_a_child_with_thousands_of_children_is_shown_and_kept(nodes, lines, tine, start_cluster, compile_program):
    place = start_cluster(nodes, *SMALL) if nodes else tine
    running = place.start_run(*([] if nodes else SMALL), compile_program(CODE), "--", 3000, lines)
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: '"passed"' in place("tests", run, "--json").stdout, "its verdict is shown")
    if nodes:
        place.check("cancel", run)
    running.kill()
    assert place.wait(run).stdout.count("\n") == 2 + 3000 * lines
    assert verdicts(place, run) == {"0.0": "unfinished", "0.1": "passed"}
