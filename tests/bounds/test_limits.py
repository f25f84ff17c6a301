"""What a program can make a node do is bounded, and what a child does that is never joined does not count."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness.build import REPO, TINE

UNJOINED_HOG = Path(__file__).parents[1] / "hostile/unjoined_hog.cc"

# The name of `crash` doubles with each level, and is a gigabyte long when spelt out.
LONG_NAME = (
    "using T0 = int;"
    + "".join(f"template <class, class> struct P{i} {{}}; using T{i} = P{i}<T{i - 1}, T{i - 1}>;" for i in range(1, 28))
    + """
[[gnu::noinline]] void crash(T27*, volatile int* p) { *p = 1; }
int main(int argc, char**) { crash(nullptr, reinterpret_cast<int*>(8L * argc)); }"""
)

# A process's peak starts at that of the one which started it, and pytest's may be gigabytes. So a small one does that.
MEASURE = """
import resource, subprocess, sys
print(subprocess.call(sys.argv[1:], stdout=sys.stderr), resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""

WIDE_REDUCER = """
#include <tine/tine.h>
#include <cstdlib>
int main() {
  const std::span sums(static_cast<ELEMENT*>(calloc(1 << 27, 8)), 1 << 27);
  const auto add = [&](size_t) { for (size_t i = 0; i < sums.size(); i += STRIDE) sums[i] += 1; };
  tine::parallel_for(2, add, {.reduce = {tine::sum(sums)}});
}"""

# The first loop has the table mapped as private. The second takes no fault that the node sees, and would copy 800 MB.
EVERY_PAGE = """
#include <cassert>
#include <cstdlib>
int main() {
  const long size = 400 << 20;
  volatile char* const bytes = static_cast<char*>(calloc(size, 1));
  for (long at = 0; at < size; at += 2 << 20) bytes[at] = 1;
  for (long at = 0; at < size; at += 4096) bytes[at] = bytes[at] + 1;
  for (long at = 0; at < size; at += 1 << 20) assert(bytes[at] == (at % (2 << 20) == 0 ? 2 : 1));
}"""


@pytest.mark.parametrize("resource", ["log", "loggers", "memory", "files", "forks", "joins", "tree"])
def test_a_child_that_is_never_joined_cannot_abort_the_job(resource, tine, compile_program):
    outcome = tine.run("--memory", "64M", "--slots", 3, compile_program(UNJOINED_HOG, f"-I{REPO}/src"), "--", resource, 3000)
    assert outcome.code == 0 and outcome.stdout == "7", outcome


@pytest.mark.parametrize("resource", ["log", "disk", "text"])
def test_nor_can_it_from_another_node_or_by_filling_a_disk(resource, small_disks, compile_program):
    outcome = small_disks.run(compile_program(UNJOINED_HOG, f"-I{REPO}/src"), "--", resource, 4000)
    assert outcome.code == 0 and outcome.stdout == "7" and outcome.result["acknowledged"], outcome


def run_on_a_small_node(tine, program, memory_mib=128):
    """Gives the exit code and the messages. An attempt can outlast its run, so the peak is read at the very end."""
    command = [TINE, "run", "--slots", "1", "--memory", f"{memory_mib}M", program]
    environment = os.environ | {"TINE_HOME": str(tine.home)}
    done = subprocess.run(
        [sys.executable, "-c", MEASURE, *command], env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    code, peak_kib = map(int, done.stdout.split())
    assert peak_kib << 10 < (memory_mib + 128) << 20, done.stderr  # This counts shared code too.
    return code, done.stderr


def test_a_name_that_is_huge_when_spelt_out_is_cut_short(tine, compile_program):
    code, messages = run_on_a_small_node(tine, compile_program(LONG_NAME, "-g0"))
    assert code == 1 and re.search(r"^failed: task 0: .* in crash\(P27<P26<", messages, re.MULTILINE), messages


@pytest.mark.parametrize("element, stride", [("double", 1 << 27), ("long", 1 << 13)])
def test_a_reducer_wider_than_the_node_keeps_to_its_budget(element, stride, tine, compile_program):
    program = compile_program(WIDE_REDUCER, f"-DELEMENT={element}", f"-DSTRIDE={stride}")
    code, messages = run_on_a_small_node(tine, program)
    assert code == 0 or (code == 4 and "raise --memory" in messages), messages


def test_pages_that_the_kernel_copies_keep_to_the_budget(tine, compile_program):
    code, messages = run_on_a_small_node(tine, compile_program(EVERY_PAGE), memory_mib=400)
    assert code == 0, messages
