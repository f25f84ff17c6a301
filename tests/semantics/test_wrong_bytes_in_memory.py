"""A byte that goes wrong in a host's memory while a job runs."""

import contextlib
import os
import re
import signal

import pytest

from harness.build import REPO
from harness.memory_faults import flip, sandboxes
from harness.processes import wait_until

LOGGED, COMPUTED = b"a value from the world", b"A VALUE FROM THE WORLD"
HOLDS_A_VALUE = r"""
#include <cctype>
#include <cstdio>
#include "gate.h"
char computed[22];
int main() {
  const auto logged = tine::io::read("value", 0, sizeof computed);
  for (std::size_t i = 0; i < sizeof computed; ++i) computed[i] = std::toupper(std::to_integer<int>(logged.at(i)));
  tine::parallel_for(1, [](std::size_t) { std::puts("read"); });
  WaitAtGate(1);
  int sum = 0;
  for (const volatile char& letter : computed) sum += letter;
  std::printf("%d\n", sum);
}
"""


SAID = b"words that were said"
HOLDS_TEXT = r"""
#include <cstdio>
#include "gate.h"
int main() {
  std::puts("read: words that were said");
  tine::parallel_for(1, [](std::size_t) {});
  WaitAtGate(1);
}
"""


@pytest.fixture
def held(request, start_cluster, compile_program, tmp_path):
    """The cluster, its lead's pid, and a function that lets the job end and gives its outcome."""
    if os.geteuid() != 0:
        pytest.skip("only root may write to a node's memory")
    cluster = start_cluster(3, "--slots", 1)
    (gate := tmp_path / "gate").write_text("0")
    (tmp_path / "value").write_bytes(LOGGED)
    program = compile_program(getattr(request, "param", HOLDS_A_VALUE), "-I", REPO / "tests/faults")
    running = cluster.start_run("--live", f"gate={gate}", "--live", f"value={tmp_path / 'value'}", program)
    wait_until(lambda: "read" in running.text_so_far(), "the value has been logged")

    def finish():
        with open(gate, "r+") as file:
            file.write("1")
        return running.wait()

    return cluster, cluster.node(cluster.lead_of(running.run_id()))["pid"], finish


def test_a_logged_value_that_changes_in_its_lead_is_not_saved(held):
    cluster, lead, finish = held
    assert flip(lead, LOGGED, "rw-p") > 0
    outcome = finish()
    assert outcome.stdout == f"read\n{sum(COMPUTED)}\n" and outcome.result["acknowledged"], outcome
    cluster.check("replay", outcome.result["run"])


def test_a_logged_value_that_changes_in_its_lead_is_not_given_to_the_next_attempt(held):
    cluster, lead, finish = held
    assert flip(lead, LOGGED, "rw-p") > 0
    for sandbox in sandboxes(lead):
        with contextlib.suppress(ProcessLookupError):
            os.kill(sandbox, signal.SIGKILL)
    outcome = finish()
    assert outcome.stdout == f"read\n{sum(COMPUTED)}\n" or "has changed in memory" in outcome.stderr and outcome.code == 4, outcome


@pytest.mark.parametrize("held", [HOLDS_TEXT], ids=["root"], indirect=True)
def test_text_that_changes_in_its_lead_is_not_saved_as_the_answer(held):
    cluster, lead, finish = held
    assert flip(lead, SAID, "rw-p") > 0
    saved = cluster("wait", re.search(r"run (\w+)", finish().stderr)[1])
    assert saved.stdout == "read: words that were said\n" or saved.code == 4 and "aborted" in saved.stderr, saved
