"""`gcore` writes a core file in which gdb alone shows what it showed in the task."""

import re
import subprocess

from harness.build import compile_program
from harness.debugger import assert_in_order, gdb

PROGRAM = """#include <tine/tine.h>
#include <cstdlib>
int cleared = 5;
long* sparse;
int* outer;
[[gnu::noinline]] void Crash(double half) { *(volatile int*)nullptr = half; }
int main() {
  int on_roots_stack = 11;
  outer = &on_roots_stack;
  cleared = 0;
  sparse = (long*)std::calloc(1L << 27, sizeof(long));
  sparse[1 << 20] = 22;
  tine::fork([] {
    auto unjoined = tine::fork([] {});
    tine::parallel_for(4, [](std::size_t i) { for (long j = 0; j < 300; ++j) sparse[(1 << 24) + j * 8192 + i] = 33; });
    sparse[1 << 26] = 44;
    Crash(0.5);
  }).join();
}
"""


def test_a_core_has_the_registers_and_all_memory_but_its_zeros(tine, tmp_path):
    run = tine.run("--no-backtrace", compile_program(PROGRAM, "-O0")).result["run"]
    values = ["*outer", "sparse[1 << 20]", "sparse[(1 << 24) + 299 * 8192 + 3]", "sparse[1 << 26]", "sparse[1 << 25]", "cleared", "half"]
    looks = ["echo <", *(f"print {value}" for value in values), "print $ymm0.v4_double", "backtrace", "info registers rip rbx", "echo >\\n"]
    live = gdb(tine, run, "0.0", f"cd {tmp_path}", "gcore", *looks, flags=["--end"])
    assert_in_order(live, "= 11\n", "= 22\n", "= 33\n", "= 44\n", "= 0\n", "= 0\n", "= 0.5\n", "Crash (half=0.5)")

    command = [*re.search(r"open it with: (.*)", live)[1].split(), "-nx", "-batch", *(word for look in looks for word in ("-ex", look))]
    dead = subprocess.run(command, capture_output=True, text=True)
    assert re.findall(r"<\$1.*^>$", dead.stdout, re.S | re.M) == re.findall(r"<\$1.*^>$", live, re.S | re.M) != [], dead
    assert (tmp_path / "core").stat().st_size < 64 << 20


def test_a_core_that_cannot_be_written_is_an_error_and_gdb_goes_on(tine, tmp_path):
    run = tine.run(compile_program("int main() {}")).result["run"]
    assert_in_order(gdb(tine, run, "0", f"gcore {tmp_path}/no/core", "continue"), "exited normally", "no/core", "No such file")
