"""A system call does what Linux does, or fails the task by name, or is declined with a warning (rule 15)."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness.build import compile_program, compile_tool
from harness.command import TIMEOUT_S
from harness.processes import wait_until

CALLS = Path(__file__).parents[1] / "calls"
CASES = re.findall(r"CASE\(([A-Z]\w+)\)", (CALLS / "like_linux.cc").read_text())


@contextlib.contextmanager
def silent_input():
    """A pipe that has four bytes, and no end."""
    ends = os.pipe()
    with open(ends[0], "rb") as reader, open(ends[1], "wb", buffering=0) as writer:
        writer.write(b"boot")
        yield reader


def run_with_silent_input(tine, *arguments):
    with silent_input() as reader:
        return tine.run("--no-backtrace", *arguments, preexec_fn=lambda: os.dup2(reader.fileno(), 0))


@pytest.mark.parametrize("case", CASES)
def test_a_call_does_what_it_does_in_a_plain_build_and_again_from_its_log(tine, tmp_path, case):
    command = [compile_tool(CALLS / "like_linux.cc", "-O2", "-w"), case]
    with silent_input() as reader:
        plain = subprocess.run(command, stdin=reader, capture_output=True, text=True, cwd=tmp_path, timeout=TIMEOUT_S)
    expected = plain.stdout, 128 - plain.returncode if plain.returncode < 0 else plain.returncode
    program = compile_program(CALLS / "like_linux.cc", "-w")
    outcome = run_with_silent_input(tine, program, "--", case)
    assert (outcome.stdout, outcome.result["exit_code"]) == expected, outcome
    assert outcome.result["warnings"] == []
    again = tine.run("--no-backtrace", "--memory", "64M", "--input-log", outcome.result["run"], program, "--", case)
    assert again.answer == outcome.answer


def test_polls_and_timers_work_on_a_cluster(start_cluster, tine):
    program = compile_program(CALLS / "like_linux.cc", "-w")
    cluster = start_cluster(3)
    for case in ("PollSilentInput", "HandlerChangesNoRegister"):
        outcome = run_with_silent_input(cluster, program, "--", case)
        assert (outcome.code, outcome.stdout) == (0, run_with_silent_input(tine, program, "--", case).stdout), outcome
        cluster.check("replay", outcome.result["run"])


CONSOLE = r"""
    #include <poll.h>
    #include <unistd.h>
    #include <cstdio>
    int main() {
      pollfd input = {0, POLLIN};
      long cycles = 0;
      for (; poll(&input, 1, 0) == 0; ++cycles) if (cycles == 300000) std::puts("ready"), std::fflush(stdout);
      std::printf("%c after %ld\n", std::getchar(), cycles);
    }
"""


def test_a_console_gets_a_late_key_in_the_same_cycle_of_each_rerun_and_its_log_stays_small(tine, tmp_path):
    program = compile_program(CONSOLE)
    running = tine.start("run", program, collect=True, stdin=subprocess.PIPE)
    wait_until(lambda: "ready" in running.text_so_far(), "the first polls")
    running.process.stdin.write(b"k")
    running.process.stdin.close()
    outcome = running.wait()
    assert int(re.fullmatch(r"ready\nk after (\d+)\n", outcome.stdout)[1]) >= 300000, outcome
    assert tine.run("--input-log", outcome.result["run"], program).answer == outcome.answer
    tine.check("export", outcome.result["run"], tmp_path / "export")
    assert (tmp_path / "export").stat().st_size < program.stat().st_size + 200000


CHATTY = r"""
    #include <unistd.h>
    #include <cstdio>
    int main() {
      alarm(3600);
      for (int line = 0; line < 2000; ++line) {
        for (volatile int turn = 0; turn < 300000; turn = turn + 1) {}
        std::printf("%d\n", line), std::fflush(stdout);
      }
      alarm(0);
      for (;;) asm volatile("");
    }
"""


def test_a_root_with_a_watchdog_shows_all_its_text_while_it_hangs(tine):
    running = tine.start("run", compile_program(CHATTY))
    wait_until(lambda: running.text_so_far().endswith("1999\n"), "the last line")
    assert running.text_so_far().split() == [str(line) for line in range(2000)]


WARNINGS = r"""
    #include <sys/mman.h>
    #include <sys/prctl.h>
    #include <sys/syscall.h>
    #include <tine/tine.h>
    #include <unistd.h>
    int main(int, char** argv) {
      if (argv[1][0] == 'u') syscall(SYS_shmget, 1, 4096, 0);
      tine::fork_each(100, [](std::size_t i) {
        mmap(nullptr, 1, PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (i > 1) tine::fork([=] { prctl(1000 + i); }).join();
      }).join_all();
      write(1, "joined\n", 7);
      while (argv[1][0] == 'h') asm volatile("");
    }
"""


@pytest.mark.parametrize("on_cluster", [False, True])
def test_the_first_declined_calls_of_any_task_are_among_the_warnings(tine, start_cluster, on_cluster):
    command = start_cluster(3) if on_cluster else tine
    outcome = command.run(compile_program(WARNINGS), "--", "end")
    first = {"task": "0.0", "text": "mmap with PROT_EXEC is not supported, and returned EPERM"}
    rest = [{"task": f"0.{i}.0", "text": f"prctl({1000 + i}) is not supported, and returned EINVAL"} for i in range(2, 17)]
    assert (outcome.code, outcome.result["warnings"]) == (0, [first, *rest]), outcome
    assert f"tine: warning: task 0.0: {first['text']}\n" in outcome.stderr
    assert command.wait(outcome.result["run"]).result["warnings"] == [first, *rest]


def test_an_aborted_run_has_its_warnings(tine):
    running = tine.start("run", compile_program(WARNINGS), "--", "hang", collect=True)
    wait_until(lambda: "joined" in running.text_so_far(), "the join")
    running.process.send_signal(signal.SIGINT)
    running.wait()
    outcome = tine.wait(running.run_id())
    assert (outcome.result["status"], len(outcome.result["warnings"])) == ("aborted", 16), outcome


def test_any_other_call_fails_the_task_by_name(tine):
    outcome = tine.run("--no-backtrace", compile_program(WARNINGS), "--", "unknown")
    assert "the system call shmget is not supported" in outcome.result["failure"]["reason"], outcome


DEEP = r"""
    #include <sys/resource.h>
    #include <tine/tine.h>
    #include <cstdio>
    [[gnu::noinline]] void Deep() {
      char frame[30 << 20];
      tine::fork([&] { frame[0] = 7; }).join();
      std::printf("%d ", frame[0]);
    }
    int main(int argc, char**) {
      const auto grows = [](std::size_t i) {
        const rlimit more = {64 << 20, RLIM_INFINITY};
        if (i % 2 == 0) setrlimit(RLIMIT_STACK, &more);
        tine::fork(Deep).join();
        Deep();
      };
      for (const tine::TaskFailed& failure : tine::fork_each(4, grows).join_all()) std::printf("%zu failed ", failure.index);
    }
"""


def test_a_stack_is_as_large_as_the_job_or_the_task_asks_and_no_sibling_gains_by_it(tine):
    program = compile_program(DEEP)
    assert tine.run("--slots", 1, program).stdout == "7 7 7 7 1 failed 3 failed "
    large = tine.run("--slots", 1, "--stack", "32M", program)
    assert large.stdout == "7 " * 8, large
    tine.check("replay", large.result["run"])
    assert tine.run("--input-log", large.result["run"], program).answer == large.answer
    refused = tine("run", "--stack", "1G", program)
    assert refused.code == 2 and "--stack must be from 1M to 960M" in refused.stderr, refused
