"""gdb goes backwards, to just where the task was."""

import os
import random
import re

import pytest

from harness.build import REPO, compile_program
from harness.debugger import SUBJECT, assert_in_order, gdb, interrupt, line, start_gdb
from harness.processes import cpu_seconds_below, wait_until

# For a longer search: TINE_GOING_BACK_SEEDS=200.
SEEDS = range(int(os.environ.get("TINE_GOING_BACK_SEEDS", 4)))

FRAME = """#include <tine/tine.h>
#include <cstdio>
#include <cstring>
#include <vector>
unsigned long cells[64];
[[gnu::noinline]] void Milestone() { asm volatile("" ::: "memory"); }
[[gnu::noinline]] void Finish() { asm volatile("nop" ::: "memory"); }
%s
void Work() {
  for (int round = 0; round < 40; ++round) {
    for (unsigned long& cell : cells) cell = cell * 6364136223846793005 + (&cell - cells) + 1;
    F0(); F1(); F2(); F3();
    %s
    if (round %% 4 == 3) Milestone();
  }
  Finish();
}
int main() {
  tine::fork(Work, {.keep = tine::only()}).join();
  Work();
}
"""


def random_program(chance):
    def cell():
        return f"cells[{chance.randrange(64)}]"

    def statement(callees):
        one, other = cell(), cell()
        choices = [
            f"{one} += {other} >> 3;",
            f"for (unsigned long i = 0, n = {other} % 3000; i < n; ++i) cells[(i * i + {one}) % 64] += i;",
            f"for (unsigned long x = {other} % 100000 + 1; x != 1; x = x % 2 ? 3 * x + 1 : x / 2) ++{one};",
            f"{one} ^= tine::io::now().time_since_epoch().count();",
            f"{{ std::vector<unsigned long> v({other} % 200 + 1, {other}); {one} += v[{cell()} % v.size()]; }}",
            f'{{ char text[32]; {one} += std::snprintf(text, sizeof text, "%g", double({other})); }}',
            f"try {{ throw {other}; }} catch (unsigned long thrown) {{ {one} -= thrown; }}",
        ]
        calls = [f"for (int i = {other} % 3; i > 0; --i) {{ F{n}(); F{n}(); }}" for n in range(callees)]
        return chance.choice(choices + calls)

    functions = [f"[[gnu::noinline]] void F{n}() {{\n" + "\n".join(statement(n) for _ in range(3)) + "\n}" for n in range(4)]
    fork = "if (round % 4 == 3) tine::fork([] { for (unsigned long& cell : cells) ++cell; }).join();"
    return FRAME % ("\n".join(functions), chance.choice([fork, statement(4)]))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_program_is_met_going_back_just_as_it_was_going_forward(tine, seed):
    chance = random.Random(seed)
    run = tine.run(compile_program(random_program(chance), chance.choice(["-O0", "-O2"]))).result["run"]
    commands = f"source {REPO}/tests/debug/there_and_back.py", f"python check({seed})"
    assert "all is well" in gdb(tine, run, chance.choice(["0", "0.0", "0.0"]), *commands)


@pytest.fixture
def run(tine):
    return tine.run(compile_program(SUBJECT, "-O0")).result["run"]


def test_lines_and_calls_are_undone(tine, run):
    commands = [f"tbreak {line('flush')}", "continue", "reverse-next", "echo <1>", "reverse-finish", "echo <2>", "reverse-next"]
    text = gdb(tine, run, "0.1", *commands, "reverse-next", "echo <3>", "reverse-step", "reverse-step", "print slots[1]", "continue")
    assert_in_order(text, "// flush", "// work", "<1>", "Work(i);", "<2>", "total += 100", "<3>", "Square (n=2)", "= 0\n")
    assert "exited normally" in text, text


def test_a_watchpoint_goes_back_over_joins_and_then_to_the_beginning(tine, run):
    commands = [f"tbreak {line('after join')}", "continue", "watch slots[4]", "reverse-continue", "print slots", "watch slots[2]"]
    text = gdb(tine, run, "0", *commands, "reverse-continue", "print slots", "reverse-continue", "delete", "continue")
    assert_in_order(text, "Old value = 25\nNew value = 0", "// join", "{1, 4, 9, 16, 0,", "Old value = 9", "// group", "{0, 0, 0, 0, 0,")
    assert_in_order(text, "// group", "No more reverse-execution history", "value 26", "exited normally")


def test_it_goes_back_from_a_step_in_the_middle_of_a_join(tine, run):
    text = gdb(tine, run, 2, "print slots", "reverse-stepi", "print slots", "continue")
    assert_in_order(text, "{1, 4, 0, 0,", "{0, 0, 0, 0,", "value 26", "exited normally")


def test_a_watchpoint_too_wide_for_the_processor_goes_back(tine, run):
    text = gdb(tine, run, "0.1", f"tbreak {line('spin')}", "continue", "watch wide", "reverse-continue", "print wide[9]")
    assert_in_order(text, "// spin", "Old value", "// wide", "= 0\n")


def test_going_back_undoes_what_gdb_has_changed(tine, run):
    changes = [f"tbreak {line('loop')}", "continue", "print Square(7)", "reverse-next", "set var counter = 1000", "next"]
    text = gdb(tine, run, "0.1", *changes, "reverse-next", "print counter")
    assert_in_order(text, "= 49", "// flush", "// loop", "// flush", "= 7\n", "going back undoes", "where gdb first changed it")


# Neither loop counts a tick as it turns.
LONG_LOOPS = """#include <cstdlib>
volatile unsigned long turns = 300'000'000;
unsigned long state = 1, calls;
[[gnu::noinline]] void Count() { ++calls; }
int main() {
  for (unsigned long i = 0; i < turns / 4; ++i) Count();
  unsigned long x = state;
  for (unsigned long i = 0, n = turns; i < n; ++i) x = (x ^ x >> 29) * 0x9e3779b97f4a7c15;
  state = x;
  std::abort();
}
"""


def test_the_last_turns_of_long_loops_are_reached(tine):
    run = tine.run("--no-backtrace", compile_program(LONG_LOOPS, "-O2")).result["run"]
    there_and_back = ["watch state", "reverse-continue", "delete", "info registers", "reverse-stepi 50", "stepi 50", "info registers"]
    text = gdb(tine, run, "0", *there_and_back, "break Count", "reverse-continue", "reverse-continue", "print calls", flags=["--end"])
    before, after = re.findall(r"^rax.*?^rip.*?$", text, re.MULTILINE | re.DOTALL)
    assert before == after and "= 74999998\n" in text, text


MANY_LOOPS = """#include <cstdlib>
volatile unsigned long turns = 2000;
unsigned long state = 1, rounds;
[[gnu::noinline]] void Round() {
  unsigned long x = state;
  for (unsigned long i = 0, n = turns; i < n; ++i)
    x = (x ^ x >> 29) * 0x9e3779b97f4a7c15;
  state = x;
}
int main() {
  for (; rounds < 100 * turns; ++rounds) Round();
  std::abort();
}
"""


def test_the_last_of_many_loops_with_no_tick_is_reached(tine):
    run = tine.run("--no-backtrace", compile_program(MANY_LOOPS, "-O2")).result["run"]
    into_loop = ["watch state", "reverse-continue", "delete", "reverse-stepi 40", "break *$pc", "disable", "continue", "enable"]
    assert "= 199999\n" in gdb(tine, run, "0", *into_loop, "reverse-continue", "print rounds", flags=["--end"])


def test_a_long_search_backwards_can_be_interrupted(tine):
    run = tine.run("--no-backtrace", compile_program(LONG_LOOPS, "-O2")).result["run"]
    commands = ["watch *(char(*)[100])&main", "echo searching\\n", "reverse-continue", "print calls"]  # It has to step.
    debugging = start_gdb(tine, run, "0", *commands, flags=["--end"])
    wait_until(lambda: "searching" in debugging.text_so_far(), "gdb is at the end")
    used = cpu_seconds_below(debugging.pid)
    wait_until(lambda: cpu_seconds_below(debugging.pid) > used + 0.3, "the search is under way")
    interrupt(debugging)
    assert_in_order(debugging.wait().stdout, "received signal SIGINT", "= 75000000\n")


def test_a_users_habits_do_no_harm(tine, run, tmp_path):
    (tmp_path / ".gdbinit").write_text("set non-stop on\n")
    commands = [word for command in ("record", "next", "reverse-next", "print 6 * 7") for word in ("-ex", command)]
    outcome = tine("debug", run, "--task", "0.1", "--", "-batch", *commands, env={"HOME": str(tmp_path)})
    assert_in_order(outcome.stdout + outcome.stderr, "// closure", "total += 100", "// closure", "= 42", "recorded already")


def test_a_signal_has_its_own_name(tine):
    run = tine.run("--no-backtrace", compile_program("#include <csignal>\nint main() { std::raise(SIGUSR1); }")).result["run"]
    assert "received signal SIGUSR1" in gdb(tine, run, "0", "continue")


# The loop counts no tick as it turns, and keeps its counter far from the top of the stack.
EQUAL_TURNS = """#include <cstdlib>
volatile unsigned long turns = 1'000'000'000, frame_bytes = FRAME;
void* volatile frame;
unsigned long calls;
int main() {
  frame = __builtin_alloca(frame_bytes);
#pragma nounroll
  for (unsigned long i = 0, n = turns; i < n; ++i)
    asm volatile("xor %%eax, %%eax; xor %%ecx, %%ecx; xor %%edx, %%edx; counting: incq calls(%%rip); .rept 1000; pause; .endr"
                 ::: "rax", "rbx", "rcx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "r12", "r13", "r14", "r15");
  std::abort();
}
"""


@pytest.mark.parametrize("frame_bytes", [2000, 200000])
def test_turns_with_equal_registers_are_told_apart(tine, frame_bytes):
    run = tine.run("--timeout", 1, compile_program(EQUAL_TURNS, "-O2", f"-DFRAME={frame_bytes}")).result["run"]
    commands = ["tbreak *counting", "continue", "echo counting\\n", "continue", "print calls", "reverse-stepi", "print calls"]
    debugging = start_gdb(tine, run, "0", *commands)
    wait_until(lambda: "counting\n" in debugging.text_so_far(), "gdb is in the loop")
    used = cpu_seconds_below(debugging.pid)
    wait_until(lambda: cpu_seconds_below(debugging.pid) > used + 0.1, "it has turned many times")
    interrupt(debugging)
    stopped, just_before = map(int, re.findall(r"^\$\d = (\d+)", debugging.wait().stdout, re.MULTILINE))
    assert stopped - just_before in (0, 1)
