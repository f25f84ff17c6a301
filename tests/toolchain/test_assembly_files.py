"""A file of assembly that `tine c++` builds keeps its bytes, as does any assembly that is seen to be read."""

import os
import subprocess

import pytest

from harness.build import COMPILER

PRINTS = """
#include <cstdio>
extern "C" long Sum(long);
int main() { printf("%ld", Sum(100)); }
"""

FOOTER = '.section .note.GNU-stack, "", @progbits\n'

SUM = ".text\n.globl Sum\n.type Sum, @function\nSum:\n  xor %eax, %eax\n  mov %rdi, %rcx\n{}\n  ret\n" + FOOTER
SUMS = {
    "keeps_the_carry": SUM.format("  stc\n1: adc %rcx, %rax\n  stc\n  dec %rcx\n  jnz 1b\n  sub %rdi, %rax"),
    "jump_in_bytes": SUM.format("1: add %rcx, %rax\n  dec %rcx\n  .byte 0x74, 2\n  jmp 1b"),
    "jump_by_adding": SUM.format("1: add %rcx, %rax\n  dec %rcx\n  jz .Lback+2\n.Lback: jmp 1b"),
    "short_reach": SUM.format("1: add %rcx, %rax\n2: test %rax, %rax\n  .rept 5; jz 2b; .endr\n  loop 1b"),
}


# Its loop is four bytes long.
LOOP = ".text; .globl Loop; .type Loop, @function; Loop: 1: dec %ecx; jnz 1b; ret"
LENGTH = ".text; .globl Length; .type Length, @function; Length: mov $3, %ecx; .La: dec %ecx; jnz .La; .Lb: mov $(.Lb-.La), %eax; ret"
READERS = {
    "bytes": (LOOP, 'extern "C" const unsigned char Loop[]; int main() { return Loop[4] != 0xc3; }'),
    "stubs": (LOOP + "; .balign 16; xor %eax, %eax; ret",
              'extern "C" int Loop(); int main(int n, char**) { return ((volatile unsigned char*)Loop)[16 * n] != 0x31; }'),
    "distance": (LENGTH, 'extern "C" int Length(); int main() { return Length() != 4; }'),
}


@pytest.mark.parametrize("is_a_file", [True, False])
@pytest.mark.parametrize("name", READERS)
def test_a_function_that_is_read_or_measured_keeps_its_bytes(name, is_a_file, tine, compile_program, tmp_path):
    assembly, reader = READERS[name]
    (tmp_path / "code.s").write_text(assembly + "\n" + FOOTER)
    program = compile_program(reader, tmp_path / "code.s") if is_a_file else compile_program(f'asm("{assembly}"); {reader}')
    assert tine.run(program).code == 0


def test_inline_assembly_that_measures_itself_keeps_its_length(tine, compile_program):
    text = "mov $3, %%ecx; .La%=: dec %%ecx; jnz .La%=; .Lb%=: mov $(.Lb%= - .La%=), %0"
    assert tine.run(compile_program(f'int main() {{ int n; asm("{text}" : "=r"(n) :: "ecx", "cc"); return n != 4; }}')).code == 0


def test_a_function_in_an_asm_that_only_another_file_reads_keeps_its_bytes(tine, compile_program, tmp_path):
    (tmp_path / "code.cc").write_text(f'asm("{LOOP}");')
    assert tine.run(compile_program(READERS["bytes"][1], tmp_path / "code.cc")).code == 0


UNEXPORTED = LOOP.replace(".globl Loop;", "")
OWN_FILE_READS = {
    "from_other_assembly": f'''asm("{UNEXPORTED}");
        int main() {{ int last; asm("movzbl Loop+4(%%rip), %0" : "=r"(last)); return last != 0xc3; }}''',
    "labels_in_a_function": '''extern "C" const char first[], last[];
        const char* volatile end = last;
        int main() { asm volatile("mov $3, %%ecx; first: dec %%ecx; jnz first; last:" ::: "ecx", "cc"); return end - first != 4; }''',
    "naked_function": '''[[gnu::naked]] static void Loop() { asm("1: dec %ecx; jnz 1b; ret"); }
        int main() { return ((volatile unsigned char*)Loop)[4] != 0xc3; }''',
}
MEASURES = {  # Each leaves 4 in eax.
    "jump_by_adding": "mov $4, %eax; .La: dec %ecx; jz .Lb+2; .Lb: jmp .La",
    "jump_in_bytes": "mov $4, %eax; 1: dec %ecx; .byte 0x74, 2; jmp 1b",
    "numbered_addresses": "1: dec %ecx; jnz 1b; 2: mov $2b, %eax; sub $1b, %eax",
    "assigned_places": "from = .; 1: dec %ecx; jnz 1b; to = .; mov $(to - from), %eax",
    "spaced_labels": ".La : 1: dec %ecx; jnz 1b; .Lb : mov $(.Lb - .La), %eax",
    "after_a_character": "mov $'#', %eax; .La: dec %ecx; jnz .La; .Lb: mov $(.Lb - .La), %eax",
    "pushed_addresses": "call .La; .La: dec %ecx; jnz .La; call .Lb; .Lb: pop %rax; pop %rdx; sub %edx, %eax; sub $5, %eax",
    "next_instruction": "lea (%rip), %rdx; 1: dec %ecx; jnz 1b; lea -7(%rip), %rax; sub %edx, %eax",
}


@pytest.mark.parametrize("name", OWN_FILE_READS)
def test_assembly_that_the_rest_of_its_file_reads_keeps_its_bytes(name, tine, compile_program):
    assert tine.run(compile_program(OWN_FILE_READS[name])).code == 0


def test_a_function_that_is_exported_by_a_weak_declaration_keeps_its_bytes(tine, compile_program, tmp_path):
    (tmp_path / "code.cc").write_text(f'asm("{UNEXPORTED}"); extern "C" [[gnu::weak]] void Loop(); void Call() {{ Loop(); }}')
    assert tine.run(compile_program(READERS["bytes"][1], tmp_path / "code.cc")).code == 0


@pytest.mark.parametrize("name", MEASURES)
def test_assembly_that_measures_itself_in_other_ways_keeps_its_length(name, tine, compile_program):
    source = f'asm(".text; .type Four, @function; Four: mov $3, %ecx; {MEASURES[name]}; ret"); extern "C" int Four();'
    assert tine.run(compile_program(source + "int main() { return Four() != 4; }")).code == 0


def test_a_loop_that_nothing_can_read_still_counts_beside_an_export(tine, compile_program):
    source = """#include <tine/tine.h>
    asm(".text; .globl other; .type Spin, @function; Spin: test %edi, %edi; jz Spin; ret");
    extern "C" void Spin(int);
    int main() { tine::fork([] { Spin(0); }, {.max_ticks = 1000}).join(); }"""
    assert "max_ticks" in tine.run(compile_program(source)).result["failure"]["reason"]


def test_comments_do_not_keep_a_loop_from_counting(tine, compile_program):
    source = r"""#include <tine/tine.h>
    int main() {
      tine::fork([] { asm volatile("again: pause # Don't stop (spin).\n /* again, 1b */ jmp again // .byte 1"); }, {.max_ticks = 1000}).join();
    }"""
    assert "max_ticks" in tine.run(compile_program(source)).result["failure"]["reason"]


def test_a_quoted_full_stop_does_not_keep_a_loop_from_counting(tine, compile_program):
    source = """#include <tine/tine.h>
    int main() { tine::fork([] { asm volatile("1: cmpb $'.', %al; jmp 1b"); }, {.max_ticks = 1000}).join(); }"""
    assert "max_ticks" in tine.run(compile_program(source)).result["failure"]["reason"]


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
    assert f"{name}:13\n" in lines and f"{name}:14" not in lines, lines


def test_an_error_names_its_line(tmp_path):
    (tmp_path / "bad.s").write_text(SUM.format("1: jmp 1b\n  nonsense"))
    done = subprocess.run([COMPILER, "-c", "bad.s"], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 1 and done.stderr.count("error") == 1 and "bad.s:8:" in done.stderr, done
