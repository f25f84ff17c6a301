"""A pass rests only on what the test itself wrote, and an exit is told only by what it wrote last, on either stream."""

import random

import pytest

from harness.images import shell_image
from harness.listed import verdicts, write_list

# Each argument is a step: o=, e= and a= write a line to stdout, stderr and the end of sim.log, and w= writes that afresh.
BENCH = r"""#include <cstdio>
#include <cstdlib>
int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) {
    const char kind = argv[i][0], *text = argv[i] + 2;
    if (kind == 'x') return std::atoi(text);
    const char mode[] = {kind, 0};
    std::FILE* file = kind == 'o' ? stdout : kind == 'e' ? stderr : std::fopen("sim.log", mode);
    if (*text) std::fprintf(file, "%s\n", text);
    if (kind == 'a' || kind == 'w') std::fclose(file);
  }
}
"""
IN_SHELL = {"o": "echo '{}'", "e": "echo '{}' >&2", "a": "printf '{}' >>sim.log", "w": "printf '{}' >sim.log", "x": "exit {}"}
OLD_LOG = "TEST PASSED\n"
KNOWN = "%Error: tb.sv:1: parity differs"


def script_of(steps):
    return "; ".join(IN_SHELL[step[0]].format(step[2:] + "\\n" * (step[0] in "aw" and step[2:] != "")) for step in steps)


def judge(tine, compile_program, tmp_path, kind, tests, waive=(), **top):
    (tmp_path / "sim.log").write_text(OLD_LOG)
    if kind != "bench":
        top["image"] = str(shell_image())
    if kind in ("bench", "file"):
        top["files"] = {"sim.log": "sim.log"}
    key = {"bench": "args", "after": "after"}.get(kind, "command")
    keys = {name: {key: steps if kind == "bench" else script_of(steps)} for name, steps in tests.items()}
    program = [compile_program(BENCH)] if kind in ("bench", "after") else []
    ran = tine.run("--tests", write_list(tmp_path, keys, waive, **top), *program)
    assert ran.result, ran
    return verdicts(tine, ran.result["run"])


@pytest.mark.parametrize("kind", ["bench", "folder", "file", "after"])
def test_only_lines_that_the_test_wrote_meet_pass(tine, compile_program, tmp_path, kind):
    draw = random.Random(kind)
    steps = [f"{mode}={text}" for mode in "aw" for text in ("", "TEST PASSED", "TEST FAILED")]
    tests = {f"one{i}": [step] for i, step in enumerate(steps)}
    tests |= {f"t{i}": [draw.choice(steps[:3]), *draw.choices(steps[:3] + steps[5:], k=2)] for i in range(20)}
    tests["longer"] = ["w=TEST PASSED", "a=and more"]

    def wanted(steps):
        kept = steps[max([i for i, step in enumerate(steps) if step[0] == "w"], default=0):]
        return "passed" if any("PASSED" in step for step in kept) else "failed"

    found = judge(tine, compile_program, tmp_path, kind, tests, logs=["sim.log"], **{"pass": "TEST PASSED"})
    assert found == {name: wanted(steps) for name, steps in tests.items()}


@pytest.mark.parametrize("kind", ["bench", "folder"])
def test_a_known_error_on_stderr_tells_an_exit_only_if_it_came_last(tine, compile_program, tmp_path, kind):
    draw = random.Random(kind)
    chatter = ["o=the dump has 3", "e=loading", "o=" + "long " * 1000]
    tests = {f"t{i}": [*draw.choices(chatter, k=draw.choice([0, 1, 5, 80])), f"e={KNOWN}", *draw.choices(chatter, k=i % 3), "x=1"]
             for i in range(24)}
    waive = [{"test": "*", "error": "parity differs", "reason": "BUG-1"}]
    if kind != "bench":
        tests = {name: [step[:60] for step in steps] for name, steps in tests.items()}
    found = judge(tine, compile_program, tmp_path, kind, tests, waive)
    assert found == {name: "waived" if KNOWN in steps[-2] else "failed" for name, steps in tests.items()}
