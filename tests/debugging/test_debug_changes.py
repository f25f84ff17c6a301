"""What is done in gdb makes no session show what the program could not have computed."""

import fcntl
import os
import re
import signal
import subprocess
import termios

import pytest

from harness.build import compile_program
from harness.debugger import assert_in_order, gdb
from harness.processes import cpu_seconds_below, wait_until

ALLOCATING = r"""
#include <tine/tine.h>
#include <cstdio>
#include <memory>
#include <numeric>
volatile bool record_waveform;
volatile int step = 1;
std::vector<char> waveform_buffer;
void* volatile kept;
extern "C" [[gnu::used, gnu::retain]] int IsTest(const char* name) { return name != nullptr; }
int main() {
  static int early;
  auto before = tine::fork([] { early = 5; });
  if (record_waveform) waveform_buffer.resize(400);
  std::vector<int> results(100);
  std::unique_ptr<long> made;
  for (int round = 0; round < 2; ++round) {
    tine::parallel_for(10, [&](std::size_t i) {
      tine::parallel_for(10, [&](std::size_t j) { results[10 * i + j] += step * (10 * i + j); });
      if (i == 0) made = std::make_unique<long>(7 + round);
      if (i == 1) kept = std::malloc(1ULL << 43);  // More than it starts with.
    });
    std::free(kept);
  }
  before.join();
  std::printf("sum %d, %ld, %d\n", std::accumulate(results.begin(), results.end(), 0), *made, early);
}
"""


@pytest.mark.parametrize("trail", ["0", "64M"])
def test_childrens_writes_find_their_objects_whatever_gdb_has_allocated(tine, trail):
    outcome = tine.run("--trail", trail, compile_program(ALLOCATING, "-O0"))
    assert outcome.stdout == "sum 9900, 8, 5\n"
    for command, anew in [("print step", 0), ("print IsTest(0)", 1), ('print IsTest("alu")', 1), ("set var record_waveform = 1", 1)]:
        text = gdb(tine, outcome.result["run"], "0", command, "continue")
        assert outcome.stdout in text and text.count("its children run anew") == anew, text


def test_children_see_each_change_though_gdb_goes_back_in_between(tine):
    run = tine.run(compile_program(ALLOCATING, "-O0")).result["run"]
    again = "set var step = 2", "break printf", "continue", "reverse-continue", "set var step = 3", "delete", "continue"
    assert "sum 29700, 8, 5" in gdb(tine, run, "0", *again)


def test_a_pointer_that_gdb_has_changed_redirects_a_child(tine):
    source = """#include <tine/tine.h>\n#include <cstdio>\nint first, second, *target = &first;
        int main() { tine::fork([] { *target = 5; }).join(); std::printf("got %d and %d", first, second); }"""
    run = tine.run(compile_program(source, "-O0")).result["run"]
    assert "got 0 and 5" in gdb(tine, run, "0", "set var target = &second", "continue")


CLOCK = r"""
#include <tine/tine.h>
#include <cstdio>
#include <ctime>
volatile bool record_waveform;
int main() {
  tine::parallel_for(2, [](std::size_t i) {
    if (record_waveform) std::printf("dated: %d\n", std::time(nullptr) > 1'600'000'000);
    if (i == 1) std::printf("%d\n", std::time(nullptr) != 0);
  });
}
"""


def test_a_waveform_that_gdb_switches_on_has_a_date_unless_it_would_take_the_programs(tine):
    run = tine.run(compile_program(CLOCK, "-O0")).result["run"]
    assert_in_order(gdb(tine, run, "0.0", "set var record_waveform = 1", "continue"), "dated: 1", "exited normally")
    debugged = tine("debug", run, "--task", "0.1", "--", "-nx", "-batch", "-ex", "set var record_waveform = 1", "-ex", "continue")
    assert debugged.code == 4 and "reads the clock where it did not" in debugged.stderr, debugged


WATCHED = r"""
#include <tine/tine.h>
#include <cstring>
long first, second, third;
alignas(64) char bytes[1 << 20];
int main() {
  std::memset(bytes, 1, sizeof bytes);
  tine::parallel_for(3, [](std::size_t i) { (i == 0 ? first : i == 1 ? second : third) = 10 + i; });
  std::memset(bytes, 0, sizeof bytes);
}
"""


def test_each_watchpoint_sees_what_one_join_or_call_changes(tine):
    run = tine.run(compile_program(WATCHED, "-O0")).result["run"]
    text = gdb(tine, run, "0", "watch first if first == 99", "watch second", "watch third", *["continue"] * 3)
    assert "New value = 11" in text and "New value = 12" in text and "exited normally" in text, text
    text = gdb(tine, run, 3, "watch bytes[300000]", "watch bytes[700000]", *["continue"] * 3)
    assert text.count("New value = 0") == 2 and "exited normally" in text, text


def test_an_exit_status_is_not_called_a_signal(tine):
    program = compile_program("#include <tine/tine.h>\n#include <cstdlib>\nint main() { tine::fork([] { std::exit(139); }).join(); }")
    text = gdb(tine, tine.run(program).result["run"], "0.0", "continue", "continue")
    assert "exited with code 0213" in text and "SIGSEGV" not in text, text


HUNG = r"""
#include <tine/tine.h>
#include <cstdio>
#include <ctime>
[[gnu::noinline]] void Hang(long) { for (;;) {} }
[[gnu::noinline]] void Wait(long) {}
int main() {
  auto child = tine::fork([] { Hang(std::time(nullptr)); });
  Wait(std::time(nullptr));
  child.join();
}
"""


def test_tasks_that_hung_after_reading_the_clock_can_be_debugged(tine):
    running = tine.start_run("--slots", 2, compile_program(HUNG, "-O0"))
    wait_until(lambda: cpu_seconds_below(running.pid) > 3, "the child to have hung for a while")
    running.process.send_signal(signal.SIGINT)
    run = running.wait().result["run"]
    assert "Breakpoint 1, Hang" in gdb(tine, run, "0.0", "break Hang", "continue")
    assert "Breakpoint 1, Wait" in gdb(tine, run, "0", "break Wait", "continue")


def test_a_task_that_read_the_clock_between_two_joins_can_be_debugged(tine):
    source = HUNG.replace("  Wait(std::time", "  auto quick = tine::fork([] {});\n  std::time(nullptr), quick.join(), Wait(std::time")
    running = tine.start_run("--slots", 2, compile_program(source, "-O0"))
    wait_until(lambda: cpu_seconds_below(running.pid) > 3, "the child to have hung for a while")
    running.process.send_signal(signal.SIGINT)
    assert "Breakpoint 1, Wait" in gdb(tine, running.wait().result["run"], "0", "break Wait", "continue")


DEEPER = r"""
#include <tine/tine.h>
#include <cstdio>
volatile bool verbose;
[[gnu::noinline]] void Work() {
  long results[8] = {};
  tine::parallel_for(2, [&](std::size_t i) { results[i] = 10 + i; });
  std::printf("results %ld %ld\n", results[0], results[1]);
}
[[gnu::noinline]] void Loudly() {
  volatile char line[4096];
  line[0] = 0;
  Work();
  std::puts("end");
}
int main() { verbose ? Loudly() : Work(); }
"""


def test_childrens_writes_find_the_locals_of_a_task_that_gdb_sent_deeper(tine):
    run = tine.run(compile_program(DEEPER)).result["run"]
    assert "results 10 11" in gdb(tine, run, "0", "set var verbose = 1", "continue")


PAIR = """struct Pair { long a, b; } pair, other;
[[gnu::noinline]] void Set() {
  pair = other;
  asm volatile("nop");
}
int main() {
  for (int i = 0; i < 2; ++i) ++other.a, ++other.b, Set();
}
"""


def test_a_breakpoint_counts_each_pass_once_however_many_watchpoints_fire_before_it(tine):
    run = tine.run(compile_program(PAIR, "-O0")).result["run"]
    text = gdb(tine, run, "0", "watch pair.a", "watch pair.b", "break 4", *["continue"] * 5, "info breakpoints")
    assert text.count("already hit 2 times") == 3 and text.count("New value = 2") == 2, text


WAITING = r"""
#include <tine/tine.h>
#include <cstdio>
#include <ctime>
[[gnu::noinline]] void Hang(long) { while (std::getchar() != EOF) {} }
int main() { Hang(std::time(nullptr)); }
"""


def test_a_task_that_waited_for_stdin_after_reading_the_clock_can_be_debugged(tine):
    running = tine.start_run(compile_program(WAITING, "-O0"), stdin=subprocess.PIPE)
    pipe = running.process.stdin
    os.write(pipe.fileno(), b"x")
    wait_until(lambda: fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)) == bytes(4), "the task has begun to read")
    running.process.send_signal(signal.SIGINT)
    running.process.wait(120)
    run = running.wait().result["run"]
    assert "Breakpoint 1, Hang" in gdb(tine, run, "0", "break Hang", "continue")


def test_a_breakpoint_hides_no_change_from_a_watchpoint(tine):
    run = tine.run(compile_program(PAIR.replace('asm volatile("nop")', "pair.b = 7"), "-O0")).result["run"]
    text = gdb(tine, run, "0", "watch pair.a", "watch pair.b", "break 4 if 0", *["continue"] * 7)
    assert re.findall(r"pair.b\s+Old value = \d+\s+New value = (\d+)", text) == ["1", "7", "2", "7"], text


SWITCH = "#include <tine/tine.h>\n#include <cstdio>\n#include <ctime>\nvolatile bool other;\n"
OTHER_CALLER = r"""
[[gnu::noinline]] void Fill(long* out) { tine::parallel_for(2, [=](std::size_t i) { out[i] = 10 + i; }); }
[[gnu::noinline]] void One() {
  struct { long out[8], spare[8]; } s = {};
  Fill(s.out);
  std::printf("out %ld spare %ld\n", s.out[0], s.spare[0]);
}
[[gnu::noinline]] void Other() {
  struct { long spare[8], out[8]; } s = {};
  Fill(s.out);
  std::printf("out %ld spare %ld\n", s.out[0], s.spare[0]);
}
int main() { other ? Other() : One(); }
"""
OTHER_COUNT = r"""
long out[3], spare;
int main() {
  tine::parallel_for(other ? 3 : 2, [](std::size_t i) { out[i] = 10; });
  std::printf("out %ld spare %ld\n", out[other ? 2 : 1], spare);
  tine::fork([] { spare = 8; }).join();
}
"""


@pytest.mark.parametrize("source", [OTHER_CALLER, OTHER_COUNT], ids=["caller", "count"])
def test_recorded_results_go_to_no_other_fork(tine, source):
    run = tine.run(compile_program(SWITCH + source, "-O1")).result["run"]
    assert "out 10 spare 0" in gdb(tine, run, "0", "set var other = 1", "continue")


FREED = r"""
long date;
int main() {
  while (!other) continue;
  tine::fork([] { date = std::time(nullptr); }).join();
  std::printf("dated %d\n", date != 0);
}
"""


def test_a_hung_task_that_gdb_has_freed_can_fork_and_its_child_ask_the_date(tine):
    run = tine.run("--timeout", 2, compile_program(SWITCH + FREED)).result["run"]
    assert "dated 1" in gdb(tine, run, "0", "set var other = 1", "continue")


def test_a_breakpoint_counts_each_pass_once_though_a_second_watchpoint_is_silent(tine):
    run = tine.run(compile_program(PAIR, "-O0")).result["run"]
    text = gdb(tine, run, "0", "watch pair.a", "watch pair.b if pair.b == 99", r'dprintf 4,"pass\n"', *["continue"] * 3)
    assert text.count("pass\n") == 2 and "exited normally" in text, text


def test_stepi_moves_though_a_second_watchpoint_is_silent(tine):
    run = tine.run(compile_program(PAIR, "-O0")).result["run"]
    watches = "watch pair.a", "watch pair.b if pair.b == 99"
    assert "$1 = true" in gdb(tine, run, "0", *watches, "continue", "set $before = $pc", "stepi", "print $pc != $before")
    for command in "stepi", "nexti":
        step = "continue", "set $before = $pc", command, "print $pc - $before"
        moved = re.search(r"\$1 = \d+\n", gdb(tine, run, "0", watches[0], *step))[0]
        assert moved in gdb(tine, run, "0", *watches, *step)
        assert moved in tine.check("debug", run, "--task", "0", "--", "-nx", "-q", stdin="\n".join([*watches, *step, ""]))


UNJOINED = r"""
#include <cstdlib>
volatile int step = 1;
long early, late;
int main() {
  auto hung = tine::fork([] {
    tine::fork([] { early = step; }).join();
    while (!other) continue;
    tine::fork([] { late = 7; }).join();
    std::printf("early %ld, late %ld\n", early, late);
  });
  std::exit(1);
}
"""


def test_children_of_an_unjoined_task_see_what_gdb_has_changed(tine):
    run = tine.run(compile_program(SWITCH + UNJOINED, "-O0")).result["run"]
    assert "early 2, late 7" in gdb(tine, run, "0.0", "set var step = 2", "set var other = 1", "continue")


LOCAL_INDEX = r"""
struct Table { int d[8]; template <class I> int& operator[](const I& i) { return d[int(i)]; } } table;
volatile int v = 2;
[[gnu::noinline]] void Here(const void* p) { asm volatile("" ::"r"(p) : "memory"); }
static void Step(int n) {
  struct Lane { int k; operator int() const { return k; } } lane{n};
  ++table[lane];
  Here(&lane);
  v = 0;
}
int main() { Step(v); }
"""


def test_a_local_type_that_indexes_keeps_its_members(tine):
    run = tine.run(compile_program(LOCAL_INDEX)).result["run"]
    assert "$1 = {k = 2}" in gdb(tine, run, "0", "break Here", "continue", "up", "print lane")
