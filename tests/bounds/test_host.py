"""Tine is a good guest on its host: it needs no root, leaves no process behind, and keeps to its memory budget."""

import os
import random
import resource
import shutil
import signal
import subprocess
import tempfile
import time
import zlib

import pytest

from harness.build import TINE
from harness.command import Tine
from harness.contract_program import all_cases
from harness.disks import can_mount
from harness.processes import descendants, is_running, memory_bytes, peak_memory_bytes, wait_until

NOBODY = 65534
BUDGET_MIB = 64
DATA_MIB = 6 * BUDGET_MIB


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test is already running without root")
def test_a_user_who_is_not_root_gets_the_same_answers(tine):
    cases = [case for case in all_cases() if case.name.startswith(("leaks/", "files/inputs")) and not case.is_logged]
    # The build and pytest's own folders may be closed to that user.
    with tempfile.TemporaryDirectory() as folder, Tine(folder, shutil.copy(TINE, folder)) as unprivileged:
        os.chown(folder, NOBODY, NOBODY)
        for case in cases:
            program = case.compile()
            copy = shutil.copy(program, folder)
            outcome = case.start(unprivileged, copy, user=NOBODY, group=NOBODY, extra_groups=[], cwd="/").wait()
            assert outcome.answer == case.start(tine, program).wait().answer, outcome


SPINS = """
#include <tine/tine.h>
volatile bool forever = true;
int main() {
  tine::parallel_for(4, [](size_t) { tine::parallel_for(2, [](size_t) { while (forever) {} }); });
}
"""


@pytest.mark.parametrize("flags", [[], ["--nodes", 3]], ids=["one_node", "three_nodes"])
@pytest.mark.parametrize("ending", ["SIGINT", "SIGTERM", "SIGHUP", "SIGKILL"])
def test_no_process_is_left_behind(ending, flags, tine, compile_program):
    # If the tests run under nohup, `tine` would rightly go on ignoring a hang-up.
    hear_hang_ups = lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL)
    running = tine.start_run(*flags, "--slots", 2, compile_program(SPINS), preexec_fn=hear_hang_ups)
    at_least = 10 if flags else 4
    wait_until(lambda: len(descendants(running.pid)) >= at_least or running.process.poll(), "tasks are running")
    assert running.process.poll() is None, running.wait()
    below = descendants(running.pid)
    # A terminal signals the whole foreground group; `kill` only the one process.
    (os.killpg if ending == "SIGINT" else os.kill)(running.pid, signal.Signals[ending])
    assert running.wait().code != 0
    wait_until(lambda: not any(map(is_running, below)), "every process has ended")


def run_within_budget(tine, *arguments):
    running = tine.start_run("--slots", 2, "--memory", f"{BUDGET_MIB}M", *arguments)
    while running.process.poll() is None:
        assert memory_bytes(running.pid) <= BUDGET_MIB << 20
        # This also sees a spike between two looks. It counts code as well.
        assert max(map(peak_memory_bytes, [running.pid, *descendants(running.pid)])) < DATA_MIB // 2 << 20
        time.sleep(0.02)
    return running.wait()


FILLS = """
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  std::vector<uint64_t> words(size_t(atoi(argv[1])) << 17);
  for (size_t i = 0; i < words.size(); ++i) words[i] = i;
  tine::parallel_for(3, [&](size_t child) {
    for (size_t i = child; i < words.size(); i += 3000) words[i] *= 2;
  });
  uint64_t sum = 0;
  for (uint64_t word : words) sum += word;
  printf("%lu", sum);
}
"""


def test_a_root_may_fill_many_times_the_budget(tine, compile_program):
    count = DATA_MIB << 17
    expected = count * (count - 1) // 2 + sum(sum(range(child, count, 3000)) for child in range(3))
    outcome = run_within_budget(tine, compile_program(FILLS), "--", DATA_MIB)
    assert (outcome.code, outcome.stdout) == (0, str(expected)), outcome


COPIES = """
#include <tine/tine.h>
int main() {
  const auto data = tine::input("data");
  tine::parallel_for(3, [&](size_t i) {
    tine::output(std::to_string(i), data.subspan(data.size() / 3 * i + 1, data.size() / 3 - 1));
  });
}
"""


def test_an_input_and_the_outputs_may_be_many_times_the_budget(tine, compile_program, tmp_path):
    chance, expected = random.Random(0), {}
    with open(tmp_path / "data", "wb") as data:
        for name in "012":
            third = chance.randbytes(DATA_MIB // 3 << 20)
            data.write(third)
            expected[name] = zlib.crc32(third[1:])
    outcome = run_within_budget(tine, "--input", f"data={data.name}", compile_program(COPIES))
    assert {name: zlib.crc32(contents) for name, contents in outcome.files.items()} == expected, outcome


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for a user whose threads are all its own")
@pytest.mark.parametrize("limit", [128, 129])  # Either a thread or a process is the first to be refused.
def test_a_job_that_forks_too_deep_for_the_limit_on_threads_is_aborted(limit, compile_program):
    program = compile_program("""
    #include <tine/tine.h>
    #include <cstdlib>
    // Inline tasks need no thread, but a logged call promotes them all.
    long Deep(int depth) { return depth == 0 ? tine::io::random() % 2 : 1 + tine::fork([=] { return Deep(depth - 1); }).join(); }
    int main(int, char** argv) { Deep(atoi(argv[1])); }
    """)
    user = 2_000_000 + 2 * os.getpid() + limit % 2
    with tempfile.TemporaryDirectory() as folder:
        command = [shutil.copy(TINE, folder), "run", "--slots", "2", "--memory", "1G", shutil.copy(program, folder), "--"]
        os.chown(folder, user, user)

        def run(depth):
            return subprocess.run(
                [*command, str(depth)], user=user, group=user, extra_groups=[], cwd=folder, env={"TINE_HOME": f"{folder}/home"},
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NPROC, (limit, limit)), capture_output=True, text=True, timeout=120)

        assert run(10).returncode == 0
        deep = run(200)
        assert deep.returncode == 4 and "too few threads" in deep.stderr, deep


def test_a_tiny_stack_is_an_error_and_no_crash(tine, compile_program):
    outcome = tine("run", compile_program("int main() {}"), preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_STACK, (64 << 10,) * 2))
    assert outcome.code == 2 and "ulimit -s" in outcome.stderr, outcome


@pytest.mark.parametrize("kind", ["endless", "pipe"])
def test_a_configuration_that_never_ends_or_never_begins_is_an_error(kind, tine, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "endless").symlink_to("/dev/zero")
    outcome = tine("node", "--config", tmp_path / kind, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (1 << 30,) * 2))
    assert outcome.code == 2 and kind in outcome.stderr, outcome


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_no_task_runs_on_a_host_whose_vsyscall_page_can_be_read(tine, compile_program, tmp_path):
    (tmp_path / "maps").write_text("ffffffffff600000-ffffffffff601000 r-xp 00000000 00:00 0    [vsyscall]\n")
    script = 'mount --bind "$2" /proc/$$/maps && exec "$0" run "$1"'
    command = ["unshare", "-rm" if os.geteuid() else "-m", "sh", "-c", script, TINE, compile_program("int main() {}"), tmp_path / "maps"]
    done = subprocess.run(command, env=tine.env, capture_output=True, text=True, timeout=300)
    assert done.returncode == 4 and "vsyscall=emulate" in done.stderr, done
