"""W450: `tine tests` never takes back the verdict of a child that is not yet joined."""

import json

import pytest

from harness.processes import wait_until

pytestmark = pytest.mark.cluster
BOOTS_SLOWLY = r"""#include <tine/tine.h>
#include <cstdlib>
#include <fstream>
int main() {
  for (volatile long i = 0; i < 3'000'000'000;) i = i + 1;
  auto hung = tine::fork([] {
    for (volatile bool hangs = true; hangs;) continue;
  });
  auto failed = tine::fork([] { std::ofstream("log") << "wrong" << std::flush, exit(1); });
  auto quick = tine::fork([] {});
  hung.join(), failed.join(), quick.join();
}"""


def test_verdicts_stay_while_a_new_lead_boots_and_while_it_aborts(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 2, "--memory", "256M")
    run = cluster.submit(compile_program(BOOTS_SLOWLY))
    ended = {"0.1": "failed", "0.2": "passed"}

    def look():
        """Nothing, if the command says that it cannot tell."""
        outcome = cluster("tests", run, "--json")
        return None if outcome.code == 4 else {test["task"]: test["verdict"] for test in map(json.loads, outcome.stdout.splitlines())}

    def look_strictly():
        shown = look()
        assert shown is None or ended.items() <= shown.items()
        return shown or {}

    wait_until(lambda: ended.items() <= (look() or {}).items(), "two verdicts are shown")
    cluster.restart(cluster.lead_of(run))
    wait_until(lambda: look_strictly().get("0.0") == "running", "the new lead's root has forked")
    cancelling = cluster.start("cancel", run)
    while cancelling.process.poll() is None:
        look_strictly()
    wait_until(lambda: look_strictly().get("0.0") == "unfinished", "it is aborted")
