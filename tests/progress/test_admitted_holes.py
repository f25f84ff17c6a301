"""Faults and shortages that Tine does not yet get over. journal/bugs has a page for each."""

import os
import subprocess
import time

import pytest

from harness.build import BUILD, REPO, TINE
from harness.disks import can_mount
from harness.half_working import HalfWorkingCluster, can_cut

NEARLY_FILLS_A_NODE = """
#include <tine/tine.h>
#include <cstdlib>
#include <string>
void Name(int count, char letter) {
  for (int i = 0; i < count; ++i) tine::output(std::to_string(i) + std::string(200, letter), {});
}
int main(int, char** argv) {
  const auto never_joined = tine::fork_each(atoi(argv[1]), [](std::size_t) { Name(100, 'x'); });
  tine::fork([] {
    for (const auto end = tine::io::now() + std::chrono::seconds(3); tine::io::now() < end;) {
      for (volatile int i = 0; i < 10'000'000; i = i + 1) continue;
    }
  }).join();
  Name(72'000, 'y');
}
"""

MANY_OUTPUTS = """
#include <tine/tine.h>
#include <string>
int main() {
  for (long i = 0; i < 20'000; ++i) tine::output(std::to_string(i), std::as_bytes(std::span(&i, 1)));
}
"""


@pytest.mark.skipif(not can_cut(), reason="needs root, and nftables")
@pytest.mark.xfail(reason="K47: most probes pass a link that loses only some packets", strict=False)
def test_a_link_that_loses_some_packets_is_found_out(tmp_path, compile_program):
    program = compile_program(REPO / "tests/faults/neighbours.cc")
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(5, "--slots", 1, "--memory", "256M")
        cluster.lose_packets("n2", percent=2)
        deadline = time.monotonic() + 20
        while cluster.health()["n2"] == "ok":
            assert cluster.run(program, "--", 1, 2, 1, timeout_s=60).code == 0
            assert time.monotonic() < deadline, "n2 counts as healthy"


@pytest.mark.xfail(reason="K47: what the node has just written excuses a wait of up to 30 s", strict=False)
def test_a_disk_that_hangs_just_after_gigabytes_were_written_is_found_out_as_soon():
    subprocess.run([BUILD / "src/cluster/health/health_test", "--gtest_also_run_disabled_tests", "--gtest_filter=*JustAfterGigabytes*"], check=True)


@pytest.mark.parametrize("hog", [
    "Name(1'000'000, 'x')",
    "Descend()",
    pytest.param("for (;;) tine::io::now()", marks=pytest.mark.xfail(reason="K51: what a task has logged stays", strict=False)),
], ids=["held_back", "joining", "logging"])
def test_one_large_child_that_is_never_joined_cannot_abort_such_a_job(hog, tine, compile_program):
    # It leaves without destroying the group, which would stop the child before the job needs most.
    source = NEARLY_FILLS_A_NODE.replace("Name(100, 'x')", hog).replace("'y');", "'y'), exit(0);")
    program = compile_program(source.replace("int main", "void Descend() { Name(500, 'x'), tine::fork(Descend).join(); }\nint main"))
    outcome = tine("run", "--memory", "128M", "--slots", 2, program, "--", 1)
    assert outcome.code == 0, outcome.stderr


def test_children_that_are_never_joined_cannot_abort_a_job_that_nearly_fills_its_node(tine, compile_program):
    for children in 0, 4000, 4000, 4000:  # How much they take is a race.
        outcome = tine("run", "--memory", "128M", "--slots", 2, compile_program(NEARLY_FILLS_A_NODE), "--", children)
        assert outcome.code == 0, f"with {children} such children: {outcome.stderr}"


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_a_large_run_can_be_removed_from_a_full_disk(tine, compile_program):
    script = """
        mount -t tmpfs -o size=128m disk "$TINE_HOME" && run=$("$0" run "$1" 2>&1 | sed -n 's/^tine: run \\(.*\\): ok,.*/\\1/p')
        cat /dev/zero >"$TINE_HOME/filler" 2>/dev/null
        "$0" rm "${run:?}" && test "$(du -sk "$TINE_HOME/vault" | cut -f1)" -lt 1500
    """
    tine.home.mkdir()
    done = subprocess.run(["unshare", "-rm" if os.geteuid() else "-m", "sh", "-c", script, TINE, compile_program(MANY_OUTPUTS)],
                          env=tine.env, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stderr


@pytest.mark.xfail(reason="K45: while one of three seats moves, etcd has two voters", strict=True)
def test_a_disk_that_is_lost_while_a_seat_moves_leaves_a_quorum():
    subprocess.run([BUILD / "src/cluster/node/node_test", "--gtest_also_run_disabled_tests", "--gtest_filter=*WhileOneOfThreeSeatsMoves*"], check=True)


@pytest.mark.xfail(reason="NX7: if every node is up and too few can take a copy, its holder writes it to etcd all the same", strict=False)
def test_a_job_outlasts_the_only_disk_with_a_result_that_no_other_node_could_take():
    subprocess.run([BUILD / "src/cluster/node/node_test", "--gtest_also_run_disabled_tests", "--gtest_filter=*ProposalWhichCouldNotBeCopied*"], check=True)
