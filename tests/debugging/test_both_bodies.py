"""An optimised function has a body with marks and one without. To gdb, and in a failure's report, they are one."""

import re

import pytest

from harness.build import compile_program
from harness.debugger import gdb

SOURCE = """#include <tine/tine.h>
#include <cstdio>
volatile int table[64], *volatile nowhere;
static inline void Inlined(int value) {
  table[7] = value;
  std::puts("inlined");
  table[9] = value;  // Inlined.
}
[[gnu::noinline]] void Evaluate(int seed) {
  table[0] = seed;
  std::puts("evaluating");
  table[2] = seed + 1;  // After a call.
  Inlined(seed + 2);
  *nowhere = seed;  // Crashes.
}
int main() {
  for (const tine::Keep& keep : {tine::only(), tine::everything()}) {
    auto group = tine::fork_each(1, [](std::size_t) { Evaluate(table[1] + 40); }, {.keep = keep});
    std::puts(group.join_all().at(0).what());
  }
}
"""


def line(comment):
    return SOURCE[: SOURCE.index(comment)].count("\n") + 1


@pytest.mark.parametrize("task", ["0.0", "0.1"], ids=["unmarked", "marked"])
def test_each_breakpoint_is_hit_once_with_the_same_variables_and_frames(tine, task):
    outcome = tine.run(compile_program(SOURCE))
    assert outcome.stdout.count(f"in Evaluate(int) at program.cc:{line('// Crashes')}") == 2, outcome
    breaks = ["break Evaluate", f"break program.cc:{line('// After')}", "break Inlined", f"break program.cc:{line('// Inlined')}"]
    looks = [*["continue", "print seed"] * 2, *["continue", "print value"] * 2, "backtrace", "continue"]
    text = gdb(tine, outcome.result["run"], task, *breaks, *looks)
    assert re.findall(r"^Breakpoint (\d)[.\d]*, ", text, re.M) == ["1", "2", "3", "4"], text
    assert re.findall(r"^\$\d = (.*)", text, re.M) == ["40", "40", "42", "42"], text
    assert re.search(r"#0 +Inlined .*\n#1 +Evaluate .*\n#2 .*operator\(\)", text), text
    assert "SIGSEGV" in text, text
