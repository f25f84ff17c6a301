"""A child that has ended behind a hung one is shown to have ended, on a cluster too."""

import pytest

from harness.processes import wait_until

CODE = r"""#include <tine/tine.h>
#include <cstdio>
int main() {
  tine::parallel_for(2, [](std::size_t child) {
    for (volatile bool hangs = child == 0; hangs;) continue;
    for (int i = 0; i < 2; ++i) printf("%049d\n", i);
  });
}"""


@pytest.mark.cluster
@pytest.mark.xfail(reason="B122: it stays running. How quick it is depends on load", strict=False, raises=AssertionError)
def test_a_quick_child_is_shown(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 2, "--memory", "256M")
    run = cluster.submit(compile_program(CODE))
    wait_until(lambda: '"passed"' in cluster("tests", run, "--json").stdout, "its verdict is shown", timeout_s=15)
