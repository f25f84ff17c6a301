"""`--timeout` and `cancel` stop a run whatever it is doing, and nothing else does while its client waits."""

import contextlib
import functools
import os
import resource
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from harness.build import TINE
from harness.command import Tine
from harness.processes import wait_until

# Each would keep its node busy for many minutes, with no task's own code running.
LARGE_OUTPUTS = """
#include <tine/tine.h>
#include <fcntl.h>
#include <unistd.h>
#include <cstdlib>
int main(int, char** argv) {
  constexpr std::size_t kBytes = 32UL << 30;
  const std::string what = argv[1];
  const auto make = [](int i) { return ftruncate(creat(("/out/" + std::to_string(i)).c_str(), 0644), kBytes + i); };
  if (what == "saving") {
    for (int i = 0; i < 16; ++i) make(i);  // More would be packed, which is quick for a sparse file.
    for (int i = 0; i < 60; ++i) tine::fork([] {}).join();
  }
  if (what == "children") {
    for (int i = 0; i < 60; ++i) tine::fork([=] { return make(i); }).join();
    for (volatile bool spins = true; spins;) continue;
  }
  if (what == "one_call") tine::output("memory", {static_cast<std::byte*>(calloc(8, kBytes)), 8 * kBytes});
}"""


CLIENT_PATIENCE_S = 20  # A lead's.

GATED = """
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  std::puts(std::string(atoi(argv[1]), 'x').c_str()), std::fflush(stdout);
  while (tine::io::read("gate", 0, 1).empty()) continue;
}"""


@pytest.mark.parametrize("what", ["saving", "one_call"])
def test_a_timeout_stops_a_run_with_large_outputs(what, tine, compile_program):
    program = compile_program(LARGE_OUTPUTS)
    outcome = tine.start_run("--slots", 1, "--memory", "2G", "--timeout", 5, program, "--", what).wait(40)
    assert outcome.code == 4 and "--timeout" in outcome.result["reason"], outcome


def test_cancel_stops_a_run_whose_outputs_are_being_saved(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "2G")
    running = cluster.start_run(compile_program(LARGE_OUTPUTS), "--", "saving")
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: len(cluster.steps(run)) == 60, "its last join", 60)
    cluster.check("cancel", run)
    outcome = running.wait(40)
    assert outcome.code == 4 and outcome.result["reason"] == "cancelled", outcome


def test_a_timeout_is_not_held_up_by_the_large_outputs_of_children_that_ended(tine, compile_program):
    """With no --out, which would fill the disk."""
    outcome = tine("run", "--slots", 1, "--memory", "2G", "--timeout", 5, compile_program(LARGE_OUTPUTS), "--", "children", timeout_s=40)
    assert outcome.code == 4 and "--timeout" in outcome.stderr, outcome


def test_cancel_is_not_held_up_by_the_large_outputs_of_children_that_ended(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "2G")
    run = cluster.submit(compile_program(LARGE_OUTPUTS), "--", "children")
    wait_until(lambda: len(cluster.steps(run)) == 60, "its last join", 60)
    cluster.check("cancel", run)
    outcome = cluster("wait", run, timeout_s=40)
    assert outcome.code == 4 and "cancelled" in outcome.stderr, outcome


def test_a_lead_does_not_take_its_own_pause_for_its_clients_silence(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 1, "--memory", "256M")
    (gate := tmp_path / "gate").touch()
    running = cluster.start_run("--live", f"gate={gate}", compile_program(GATED), "--", 1)
    wait_until(running.text_so_far, "the job reads its file")
    node = cluster.node("n0")["pid"]
    os.kill(running.pid, signal.SIGSTOP)  # So that it is the lead's clock that comes first, after the pause.
    time.sleep(1)  # The fault's shape: any time will do, but a question should be waiting.
    os.killpg(node, signal.SIGSTOP)
    time.sleep(CLIENT_PATIENCE_S + 1)
    os.killpg(node, signal.SIGCONT)
    time.sleep(1)
    os.kill(running.pid, signal.SIGCONT)
    gate.write_text("open")
    outcome = running.wait()
    assert outcome.code == 0, outcome


def test_a_client_whose_stdout_is_not_being_read_has_not_gone(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 1, "--memory", "256M")
    (gate := tmp_path / "gate").touch()
    command = [TINE, "run", "--live", f"gate={gate}", compile_program(GATED), "--", "500000"]
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, env=cluster.env, **pipes) as client:
        assert client.stdout.read(1) == b"x"
        time.sleep(CLIENT_PATIENCE_S + 3)
        gate.write_text("open")
        client.stdout.read()
        assert client.wait() == 0, client.stderr.read()


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes a user that has no other process")
def test_a_command_that_is_out_of_threads_says_so(compile_program):
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        folder = Path(name)
        folder.chmod(0o755)
        tine_copy, program = shutil.copy(TINE, folder), shutil.copy(compile_program("int main() {}"), folder)
        started = []
        for limit in range(1, 13):
            user = 200_000 + os.getpid() * 16 + limit
            tine = stack.enter_context(Tine(folder / str(limit), tine_copy))
            os.chown(tine.folder, user, -1)
            confine = functools.partial(resource.setrlimit, resource.RLIMIT_NPROC, (limit, limit))
            started.append(tine.start("run", "--slots", 1, "--memory", "128M", program, user=user, cwd="/", preexec_fn=confine))
        outcomes = [running.wait(90) for running in started]
        assert all(outcome.code in (0, 4) for outcome in outcomes), outcomes
        assert "no more threads" in outcomes[0].stderr, outcomes[0]
