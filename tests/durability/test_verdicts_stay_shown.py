"""W450: `tine tests` never takes back the verdict of a child that is not yet joined."""

import contextlib
import json

import pytest

from harness.listed import verdicts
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


@pytest.mark.xfail(strict=True, reason="W3126: a child is judged before its join, which may find a conflict")
def test_a_child_that_is_shown_as_passed_does_not_fail_at_its_join(tine, compile_program, tmp_path):
    program = compile_program("""
        #include <tine/tine.h>
        #include <unistd.h>
        volatile std::size_t shared;
        int main() {
          tine::parallel_for(3, [](std::size_t child) {
            while (child == 0 && tine::io::read("gate", 0, 1).at(0) == std::byte{'0'}) usleep(100'000);
            if (child > 0) shared = child;
          });
        }""")
    (gate := tmp_path / "gate").write_text("0")
    running = tine.start_run("--slots", 3, "--live", f"gate={gate}", program)
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: verdicts(tine, run).get("0.1") == "passed" and "0.2" in verdicts(tine, run), "two have begun")
    with contextlib.suppress(AssertionError):
        wait_until(lambda: verdicts(tine, run)["0.2"] != "running", "the last is shown", timeout_s=10)
    shown = verdicts(tine, run)["0.2"]
    with gate.open("r+") as opened:
        opened.write("1")
    running.wait()
    assert shown in ("running", verdicts(tine, run)["0.2"])
