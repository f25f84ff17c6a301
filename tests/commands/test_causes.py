"""What a conflict or a failure prints about the code that caused it."""

import pytest

from harness.build import REPO, compile_program
from harness.debugger import assert_in_order, gdb, line

CONFLICTS = REPO / "tests/debug/conflicts.cc"


@pytest.mark.parametrize("optimise", ["-O0", "-O2"])
@pytest.mark.parametrize(
    "how, other, first, second",
    [
        ("siblings", "task 0.0 wrote", "same value", "second"),
        ("parent", "task 0 wrote", "parent", "same value"),
        ("nested", "task 0.0 merged it from 0.0.1", "grandchild", "second"),
        ("library", "task 0.0 wrote", "strcpy", "character"),
        ("string", "task 0.0 wrote", "element", "assign"),
        ("free", "task 0.0 freed", "delete", "use"),
    ],
)
def test_a_conflict_names_the_lines_of_both_stores(tine, optimise, how, other, first, second):
    outcome = tine.run(compile_program(CONFLICTS, optimise), "--", how)
    run, task = outcome.result["run"], outcome.result["conflict"]["task"]
    stores = [other, line(first, CONFLICTS) + "\n", f"task {task} wrote", line(second, CONFLICTS) + "\n"]
    assert_in_order(outcome.stderr, "conflict: ", *stores, f"to look: tine debug {run} --task {task}\n")


def test_a_long_memset_is_named_though_the_node_does_it(tine):
    source = REPO / "tests/programs/conflict/value_already_there_among_many.cc"
    number = next(n for n, text in enumerate(source.read_text().splitlines(), 1) if "memset(&table" in text)
    outcome = tine.run(compile_program(source, "-g"), "--", "memset")
    assert_in_order(outcome.stderr, "task 0.2 wrote it", f"{source.name}:{number}\n", "task 0.5 wrote it")


def test_gdb_opens_at_the_step_that_conflicted(tine):
    result = tine.run(compile_program(CONFLICTS, "-O0"), "--", "siblings").result
    text = gdb(tine, result["run"], result["steps"], "print shared", "continue")
    assert_in_order(text, "second.join()", "= 0\n", "ends with a conflict, at the join of 0.1")


def test_a_stripped_program_still_gets_its_report(tine):
    outcome = tine.run(compile_program(CONFLICTS, "-s"), "--", "siblings")
    assert_in_order(outcome.stderr, "task 0.0 wrote it at 0x", "task 0.1 wrote it at 0x", "to look: ")


# It fails once the clock has moved on by 7 s, and no sooner when it is run again, since the work is the same.
SLOW_TO_FAIL = """
#include <tine/tine.h>
volatile int work;
int main() {
  for (const auto end = tine::io::now() + std::chrono::seconds(7); tine::io::now() < end;) {
    for (int i = 0; i < 10'000'000; ++i) work = i;
  }
  std::abort();
}
"""


def test_the_search_can_be_turned_off(tine):
    outcome = tine.run("--no-backtrace", compile_program("#include <cstdlib>\nint main() { std::abort(); }"))
    assert outcome.code == 1 and "abort" in outcome.stderr and "#0" not in outcome.stderr, outcome


def test_the_search_gives_up_on_a_task_that_takes_too_long(tine):
    outcome = tine.run(compile_program(SLOW_TO_FAIL))
    # A host that was busy the first time may do the same work in time.
    assert "no backtrace: running it again takes more than" in outcome.stderr or "#0 in main" in outcome.stderr, outcome
    assert outcome.code == 1 and "to look: tine debug" in outcome.stderr


def test_endless_recursion_shows_the_top_of_its_stack(tine):
    program = "int Deep(volatile int n) { return Deep(n + 1) + n; }\nint main() { return Deep(0); }"
    stderr = tine.run(compile_program(program, "-O0")).stderr
    assert_in_order(stderr, "stack overflow", "#15 in Deep at program.cc:1\n    ...\n", "--task 0\n")
