"""Rule 12: every hang is a failure, and what would end is no hang."""

import subprocess

import pytest

RECURSION_OF_FORKS = """
#include <tine/tine.h>
void Split(int depth) {
  if (depth > 0) tine::parallel_for(2, [=](std::size_t) { Split(depth - 1); });
}
int main() { return tine::fork_each(1, [](std::size_t) { Split(60); }, {.max_ticks = 1000}).join_all().size() != 1; }
"""


def test_max_ticks_stops_a_recursion_of_forks(tine, compile_program):
    outcome = tine.run("--slots", 1, "--timeout", 60, compile_program(RECURSION_OF_FORKS))
    assert outcome.code == 0 and outcome.result["steps"] < 400, outcome


def test_max_ticks_lets_a_long_chain_of_forks_end(tine, compile_program):
    source = """
    #include <tine/tine.h>
    int Chain(int left) { return left == 0 ? 0 : 1 + tine::fork([=] { return Chain(left - 1); }).join(); }
    int main() { return tine::fork([] { return Chain(150); }, {.max_ticks = 1000}).join() != 150; }
    """
    outcome = tine.run("--slots", 1, "--memory", "1G", compile_program(source))
    assert outcome.code == 0, outcome


@pytest.mark.xfail(reason="H10: ticks in a file of assembly changed what other files read of it", strict=True)
def test_max_ticks_stops_a_loop_in_a_file_of_assembly(tine, compile_program, tmp_path):
    (tmp_path / "spin.s").write_text(".globl Spin; .type Spin, @function; Spin: pause; jmp Spin\n")
    source = """
    #include <tine/tine.h>
    extern "C" void Spin();
    int main() { return tine::fork_each(1, [](std::size_t) { Spin(); }, {.max_ticks = 1000}).join_all().size() != 1; }
    """
    assert tine.run("--timeout", 5, compile_program(source, tmp_path / "spin.s")).code == 0


@pytest.mark.xfail(reason="H10: prebuilt code has no room for a tick", strict=True)
def test_max_ticks_stops_a_loop_in_prebuilt_code(tine, compile_program, tmp_path):
    (tmp_path / "spin.s").write_text(".globl Spin; .type Spin, @function; Spin: pause; jmp Spin\n")
    source = """
    #include <tine/tine.h>
    extern "C" void Spin();
    int main() { return tine::fork_each(1, [](std::size_t) { Spin(); }, {.max_ticks = 1000}).join_all().size() != 1; }
    """
    subprocess.run(["as", "--noexecstack", "spin.s", "-o", "spin.o"], cwd=tmp_path, check=True)
    assert tine.run("--timeout", 5, compile_program(source, tmp_path / "spin.o")).code == 0
