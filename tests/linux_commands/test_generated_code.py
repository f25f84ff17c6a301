"""Random programs compute their native values as benches and as commands, whatever their widths and their data."""

import random
import re
import subprocess

import pytest

from harness.kernel import end_of_run, tools_image
from harness.listed import write_list

WIDTHS = (8, 16, 32, 64)
EXPRESSIONS = (
    "{a} + {b}", "{a} - {b}", "U({a}) * {b}", "{a} ^ {k}", "{a} / T({b} | 1)", "{a} % T({b} | 1)", "S({a}) >> {b} % W",
    "U({a}) << {b} % W", "U({a}) << {n} | {b} >> (W - {n})", "{a} >> {n} | U({b}) << (W - {n})",
    "D({a}) << {c} % W | D({b}) >> (W - {c} % W)", "D({a}) << (W - {c} % W) | D({b}) >> {c} % W",
    "T((D({a}) << W | {b}) >> {c} % W)", "std::rotl({a}, {b} & 127)", "std::rotr({a}, {n})",
    "std::popcount({a})", "std::countl_zero({a})", "std::countr_zero({a})", "std::byteswap({a})", "D({a}) * {b} >> W",
    "S({a}) < S({b}) ? {c} : {k}", "{a} >> {b} % W & 1 ? {c} : {a}",
)
PRELUDE = """#include <bit>
#include <cstdint>
#include <cstdio>
using U = std::uint64_t;
using uint128_t = unsigned __int128;
"""
# Each is an instruction that the kernel answers or refuses, and so would write a trap over.
LOOKALIKES = ("9c", "9d", "0f a2", "0f 01 d0", "d9 fe", "cd 80", "0f c7 f0", "8c c0", "c5 f8 53 c0", "0f ae 20", "66 0f a5 d0")
# The table is at `table`, and its address is left in %rax.
LAYOUTS = (
    "lea {table}(%rip), %rax; ret; {table}: {data}",
    "jmp 1f; {table}: {data}; 1: lea {table}(%rip), %rax; ret",
    "jmp 1f; {table}: {data}; 1: mov ${table}, %eax; ret",
    "mov ${table}, %eax; ret; {table}: {data}",
    "call 1f; {table}: {data}; 1: pop %rax; ret",
    "call Caller; {table}: {data}",
    "mov ${table}, %eax; jz 1f; jnz 1f; {table}: {data}; 1: ret",
    "lea {table}(%rip), %rax; stc; jc 1f; {table}: {data}; 1: ret",
    "mov $1f, %eax; jmp *%rax; {table}: {data}; 1: mov ${table}, %eax; ret",
    "push %rbx; call Idle; xor %eax, %eax; cpuid; pop %rbx; mov ${table}, %eax; ret; {table}: {data}",
    "jmp 1f; {table}: {data}; 1: push %rbx; xor %eax, %eax; cpuid; pop %rbx; mov ${table}, %eax; ret",
)


def arithmetic(seed):
    draw, functions = random.Random(seed), []
    for number in range(120):
        width = WIDTHS[number % len(WIDTHS)]
        steps = []
        for _ in range(draw.randint(1, 4)):
            a, b, c = (f"v[{i}]" for i in draw.sample(range(3), 3))
            value = draw.choice(EXPRESSIONS).format(a=a, b=b, c=c, n=draw.randrange(1, width), k=f"T({draw.getrandbits(width)}ull)")
            steps.append(f"{a} = T({value});")
        functions.append(f"""[[gnu::noinline]] void f{number}(uint{width}_t* v) {{
            using T = uint{width}_t; using S = int{width}_t; using D = uint{2 * width}_t; constexpr int W = {width};
            {" ".join(steps)} }}""")
    calls = "".join(f"Try(f{number});" for number in range(len(functions)))
    return PRELUDE + "\n".join(functions) + """
        template <class T> [[gnu::noinline]] void Try(void (*function)(T*)) {
          U hash = 1;
          for (int i = 0; i < 200; ++i) {
            T v[3] = {T(hash * 0x9e3779b97f4a7c15 >> i % 64), T(hash >> 7), T(i)};
            function(v);
            for (const T each : v) hash = hash * 1099511628211 + each + 1;
          }
          std::printf("%lx\\n", hash);
        }
        int main() { """ + calls + "}"


def tables(seed):
    draw, assembly, calls = random.Random(seed), ["Caller: .cfi_startproc; pop %rax; Idle: ret; .cfi_endproc"], []
    for number in range(300):
        pieces = [draw.choice(LOOKALIKES) if draw.random() < 0.6 else draw.randbytes(1).hex() for _ in range(draw.randint(1, 6))]
        data = bytes.fromhex(" ".join(pieces))
        body = draw.choice(LAYOUTS).format(table=f"t{number}", data=".byte " + ", ".join(map(str, data)))
        assembly.append(f".p2align {draw.choice((0, 4, 12))}; f{number}: .cfi_startproc; {body}; .cfi_endproc")
        calls.append(f"extern unsigned char* f{number}(void); show(f{number}(), {len(data)});")
    return "".join(f'asm(".text; {line}");\n' for line in assembly) + """#include <stdio.h>
        void show(unsigned char* table, int size) { while (size--) printf("%02x", *table++); puts(""); }
        int main(void) { """ + "\n".join(calls) + "}"


def check_as_command(tine, folder, name, source, *compiler):
    folder.mkdir()
    (folder / name).write_text(source)
    subprocess.run([*compiler, "-w", name, "-o", "program"], cwd=folder, check=True)
    native = subprocess.check_output([folder / "program"], text=True)
    ran = tine.run("--tests", write_list(folder, {"t": {"command": ["./program"]}}, image=str(tools_image())))
    assert ran.code == 0, ran
    assert ran.files["t/stdout.log"].decode().splitlines() == native.splitlines()
    in_place, translated = (end_of_run([], folder, "", "--hash-memory", engine, str(folder / "program"))
                            for engine in ("--check-sweep", "--translate-only"))
    assert in_place == translated
    return native


@pytest.mark.parametrize(("seed", "flags"), enumerate([["-O2"], ["-Os"], ["-O3", "-march=x86-64-v3"]]))
def test_arithmetic_of_every_width(seed, flags, tine, tmp_path, compile_program):
    source = arithmetic(seed)
    native = check_as_command(tine, tmp_path / "bench", "a.cc", source, "clang++-19", "-std=c++23", "-static", *flags)
    listing = subprocess.check_output(["objdump", "-d", tmp_path / "bench/program"], text=True)
    assert re.search(r"\t66 .*\tsh[lr]d +%cl", listing), "it has no funnel shift of 16 bits"
    ran = tine.run(compile_program(source, "-std=c++23", "-w", *flags))
    assert (ran.code, ran.stdout) == (0, native), ran


@pytest.mark.parametrize("seed", range(4))
def test_data_among_code(seed, tine, tmp_path):
    check_as_command(tine, tmp_path / "bench", "a.c", tables(seed), "gcc", "-static", "-no-pie")


def test_a_benchs_own_assembly_cannot_shift_16_bits_out_of_range(tine, compile_program):
    ran = tine.run(compile_program('int main(int n, char**) { asm volatile("shld %%cl, %%dx, %%ax" : : "c"(n + 20) : "ax"); }'))
    assert ran.code == 1 and "shld" in ran.stderr, ran
