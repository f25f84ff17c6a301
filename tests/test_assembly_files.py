"""A file of assembly that `tine c++` builds counts ticks, and computes what it did without them."""

import os
import subprocess

import pytest

from harness.build import COMPILER

CAPPED = """
#include <tine/tine.h>
extern "C" void Spin();
int main() { return tine::fork_each(1, [](std::size_t) { Spin(); }, {.max_ticks = 1000}).join_all().size() != 1; }
"""

PRINTS = """
#include <cstdio>
extern "C" long Sum(long);
int main() { printf("%ld", Sum(100)); }
"""

FOOTER = '.section .note.GNU-stack, "", @progbits\n'
SPINS = {
    "plain.s": ".globl Spin; .type Spin, @function; Spin: pause; jmp Spin\n",
    "with a space.s": '# A "loop" that\n/* has no end */\n.text\n.globl Spin\n.type Spin, @function\nSpin:\n'
                      ".Lagain:\n  xor %eax, %eax  // jmp *%rax\n  jz .Lagain\n  ret\n" + FOOTER,
    "preprocessed.S": "#define BEGIN(name) .globl name; .type name, @function; name:\nBEGIN(Spin)\n1: jmp 1b\n.size Spin, .-Spin\n" + FOOTER,
}

SUM = ".text\n.globl Sum\n.type Sum, @function\nSum:\n  xor %eax, %eax\n  mov %rdi, %rcx\n{}\n  ret\n" + FOOTER
SUMS = {
    "keeps_the_carry": SUM.format("  stc\n1: adc %rcx, %rax\n  stc\n  dec %rcx\n  jnz 1b\n  sub %rdi, %rax"),
    "jump_in_bytes": SUM.format("1: add %rcx, %rax\n  dec %rcx\n  .byte 0x74, 2\n  jmp 1b"),
    "jump_by_adding": SUM.format("1: add %rcx, %rax\n  dec %rcx\n  jz .Lback+2\n.Lback: jmp 1b"),
    "short_reach": SUM.format("1: add %rcx, %rax\n2: test %rax, %rax\n  .rept 5; jz 2b; .endr\n  loop 1b"),
}


@pytest.mark.parametrize("name", SPINS)
def test_max_ticks_stops_a_loop_in_a_file_of_assembly(name, tine, compile_program, tmp_path):
    (tmp_path / name).write_text(SPINS[name])
    outcome = tine.run("--timeout", 60, compile_program(CAPPED, tmp_path / name))
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("name", SUMS)
def test_ticks_change_no_result(name, tine, compile_program, tmp_path):
    (tmp_path / "sum.s").write_text(SUMS[name])
    assert tine.check("run", compile_program(PRINTS, tmp_path / "sum.s")) == "5050"


def test_code_whose_end_is_exported_keeps_its_length(tine, compile_program, tmp_path):
    (tmp_path / "code.s").write_text(".globl code, code_end; .type code, @function; code: 1: dec %ecx; jnz 1b; ret; code_end:\n")
    source = 'extern "C" const char code[], code_end[]; const char* volatile last = code_end; int main() { return last - code != 5; }'
    assert tine.run(compile_program(source, tmp_path / "code.s")).code == 0


@pytest.mark.parametrize("name", ["sum.s", "sum.S"])
def test_its_object_is_the_same_each_time_and_names_its_lines(name, tmp_path):
    (tmp_path / name).write_text(SUMS["keeps_the_carry"])
    for output in "a.o", "b.o":
        subprocess.run([COMPILER, "-Werror", "-c", name, "-o", output], cwd=tmp_path, env={**os.environ, "TMPDIR": str(tmp_path)}, check=True)
    assert sorted(os.listdir(tmp_path)) == ["a.o", "b.o", name]
    assert (tmp_path / "a.o").read_bytes() == (tmp_path / "b.o").read_bytes()
    lines = subprocess.check_output(["objdump", "-dlr", "a.o"], cwd=tmp_path, text=True)
    assert "__tine_work_left" in lines and f"{name}:13\n" in lines and f"{name}:14" not in lines, lines


def test_an_error_names_its_line(tmp_path):
    (tmp_path / "bad.s").write_text(SUM.format("1: jmp 1b\n  nonsense"))
    done = subprocess.run([COMPILER, "-c", "bad.s"], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 1 and done.stderr.count("error") == 1 and "bad.s:8:" in done.stderr, done
