"""Tine changes no byte that may be data, and misses no instruction that runs. What it cannot tell, it refuses at the link."""

import hashlib
import random
import re
import shutil
import subprocess

import pytest

from harness.build import COMPILER

CRYPTO = r"""
#include <tine/tine.h>
#include <openssl/aes.h>
#include <openssl/sha.h>
#include <cstdio>
void Show(const unsigned char* bytes, int size) {
  while (size-- > 0) printf("%02x", *bytes++);
  puts("");
}
void ShowAll() {
  unsigned char out[64], zeros[16] = {};
  SHA_CTX one;
  SHA1_Init(&one), SHA1_Update(&one, "abc", 3), SHA1_Final(out, &one), Show(out, 20);
  SHA256_CTX two;
  SHA256_Init(&two), SHA256_Update(&two, "abc", 3), SHA256_Final(out, &two), Show(out, 32);
  SHA512_CTX five;
  SHA512_Init(&five), SHA512_Update(&five, "abc", 3), SHA512_Final(out, &five), Show(out, 64);
  AES_KEY key;
  AES_set_encrypt_key(zeros, 128, &key), AES_encrypt(zeros, out, &key), Show(out, 16);
}
int main() {
  ShowAll();
  tine::fork(ShowAll).join();
}
"""
STRIP = pytest.mark.parametrize("flags", [(), ("-s",)], ids=["symbols", "stripped"])
TRUST = "-Wl,--tine-trust=program.o"


@pytest.fixture
def refusal(tmp_path):
    """refusal(code, *flags) -> what the link says, which must refuse it and name the file."""
    def link(source, *flags, file="program"):
        (tmp_path / "program.cc").write_text(source)
        done = subprocess.run([COMPILER, "-O2", "program.cc", *flags, "-o", "refused"], cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode != 0 and re.search(f"^.*{file}.*: the bytes at .* may be data", done.stderr, re.M), done.stderr
        assert not (tmp_path / "refused").exists()
        return done.stderr
    return link


@STRIP
def test_debians_libcrypto_gives_right_answers(flags, tine, compile_program):
    outcome = tine.run(compile_program(CRYPTO, "-w", "-lcrypto", *flags))
    digests = [hashlib.new(name, b"abc").hexdigest() for name in ["sha1", "sha256", "sha512"]]
    assert outcome.stdout.split() == 2 * [*digests, "66e94bd4ef8a2c3b884cfa59ca342b2e"], outcome


def test_a_copy_of_libcrypto_is_refused_by_name_until_it_is_trusted(tine, compile_program, refusal, tmp_path):
    copy = shutil.copy("/usr/lib/x86_64-linux-gnu/libcrypto.a", tmp_path / "libvendor.a")
    assert "-Wl,--tine-trust=libvendor.a" in refusal(CRYPTO, "-w", copy, file="libvendor.a")
    outcome = tine.run(compile_program(CRYPTO, "-w", str(copy), "-Wl,--tine-trust=libvendor.a"))
    assert outcome.stdout == tine.run(compile_program(CRYPTO, "-w", "-lcrypto")).stdout != "", outcome


def test_a_prebuilt_archive_with_nothing_to_trap_needs_no_trust(tine, compile_program, tmp_path):
    copy = shutil.copy("/usr/lib/x86_64-linux-gnu/libz.a", tmp_path)
    source = '#include <zlib.h>\nint main() { return crc32(0, (const Bytef*)"123456789", 9) != 0xcbf43926; }'
    program = compile_program(source, "-Wl,--no-gc-sections,--whole-archive", copy, "-Wl,--no-whole-archive")
    assert tine.run(program).code == 0


def test_the_sanitizer_passes_correct_calls_through_pointers(tine, compile_program):
    source = """
    int Add(int a, int b) { return a + b; }
    void Nothing() {}
    int (*volatile add)(int, int) = Add;
    void (*volatile nothing)() = Nothing;
    int main() { return nothing(), add(1, -1); }
    """
    outcome = tine.run(compile_program(source, "-fsanitize=undefined", "-fno-sanitize-recover=all"))
    assert outcome.code == 0, outcome


@STRIP
def test_tables_among_trusted_code_keep_their_bytes(flags, tine, compile_program, refusal):
    chance = random.Random(1)
    tables = [chance.randbytes(chance.choice([32, 64, 256, 1024])) for _ in range(300)]
    shapes = ["lea 1f(%rip), %rax; ret; .cfi_endproc; .balign 16; 1: BYTES",  # After a function.
              "lea 1f(%rip), %rax; ret; 1: BYTES; .cfi_endproc",  # At its end.
              "mov $1f, %eax; jmp 2f; 1: BYTES; 2: ret; .cfi_endproc",  # In its middle.
              "call 2f; BYTES; 2: pop %rax; ret; .cfi_endproc",
              "lea 1f+16(%rip), %rax; sub $16, %rax; ret; .cfi_endproc; 1: BYTES"]
    source, calls = "#include <cstdio>\n", ""
    for i, table in enumerate(tables):
        body = shapes[i % len(shapes)].replace("BYTES", ".byte " + ",".join(map(str, table)))
        source += f'asm(".text; .type t{i}, @function; t{i}: .cfi_startproc; {body}"); extern "C" unsigned char* t{i}();\n'
        calls += f"Show(t{i}(), {len(table)});\n"
    source += 'void Show(unsigned char* p, int n) { while (n--) printf("%02x", *p++); puts(""); }\nint main() {' + calls + "}"
    assert TRUST in refusal(source, *flags)
    outcome = tine.run(compile_program(source, TRUST, *flags))
    assert outcome.stdout.split() == [table.hex() for table in tables], outcome.stderr


def reader_of(shape, table):
    body = shape.replace("BYTES", ".byte " + ",".join(map(str, table)))
    return f"""
        #include <cstdio>
        asm(".text; .type table, @function; table: .cfi_startproc; {body}; .cfi_endproc");
        extern "C" unsigned char* table();
        int main() {{ for (int i = 0; i < {len(table)}; ++i) printf("%02x", table()[i]); }}"""


LIKE_CODE = {
    "after_a_call": "lea 1f(%rip), %rax; test %rax, %rax; jz 2f; ret; 2: call abort; 1: BYTES",
    "found_by_arithmetic": "call 2f; 2: pop %rax; add $1f-2b, %rax; ret; 1: BYTES",
    "found_from_an_absolute_address": "mov $2f, %eax; 2: add $1f-2b, %eax; jz 3f; ret; 3: call abort; 1: BYTES",
    "after_a_local_call": "call 2f; BYTES; 2: mov (%rsp), %rax; add $8, %rsp; ret",
    "after_a_local_call_that_pops_later": "call 2f; BYTES; 2: nop; pop %rax; push %rax; pop %rax; ret",
    "declared_a_function": "lea rows(%rip), %rax; ret; .type rows, @function; rows: BYTES",
    "after_a_call_by_its_address": "mov $1f, %eax; test %rax, %rax; jz 2f; ret; 2: call abort; 1: BYTES",
    "after_a_call_through_a_pointer": "mov 3f, %rax; test %rax, %rax; jz 2f; ret; 2: call 4f; 1: BYTES;"
                                      ".type stop, @function; stop: 4: ud2; .pushsection .rodata; .balign 8; 3: .quad 1b; .popsection",
    "declared_and_named_inside": "mov $rows+1, %eax; dec %eax; ret; .type rows, @function; rows: BYTES; .size rows, . - rows",
    "a_function_to_the_unwinder_too": "lea 1f(%rip), %rax; ret; .cfi_endproc; 1: .cfi_startproc; BYTES",
    "in_a_function_that_jumps_indirectly": "lea 1f(%rip), %rax; pop %rcx; jmp *%rcx; 1: BYTES",
}


@pytest.mark.parametrize("table", [random.Random(1).randbytes(256), bytes.fromhex("0fa2c3")], ids=["random", "cpuid"])
@pytest.mark.parametrize("shape", LIKE_CODE)
def test_a_table_that_spells_what_must_trap_is_refused(shape, table, refusal):
    refusal(reader_of(LIKE_CODE[shape], table))


@pytest.mark.parametrize("shape", LIKE_CODE)
def test_a_table_that_spells_nothing_to_patch_keeps_its_bytes(shape, tine, compile_program):
    table = bytes.fromhex("0f31c3")  # The kernel traps rdtsc.
    outcome = tine.run(compile_program(reader_of(LIKE_CODE[shape], table)))
    assert outcome.stdout == table.hex(), outcome


@pytest.mark.parametrize("data", [".byte 0x0f, 0xa2", ".LONG 0xa20f", "row"])
def test_a_table_in_a_compiled_function_is_refused(data, refusal):
    macro = 'asm(".macro row; .short 0xa20f; .endm");' * (data == "row")
    said = refusal(macro + f'int main() {{ char* p; asm("lea 1f(%%rip), %0; jmp 2f; 1: {data}; 2:" : "=r"(p)); return *p; }}')
    assert "(main+" in said and "the instruction cpuid" in said, said


def test_inline_assembly_with_harmless_directives_may_trap(tine, compile_program):
    source = 'int main() { int a = 0; asm(".p2align 4; .L%=: .rept 1; cpuid; .endr" : "+a"(a) :: "rbx", "rcx", "rdx"); return a == 0; }'
    assert tine.run(compile_program(source)).code == 0


@pytest.mark.parametrize("flags", [(), ("-fPIC",), ("-s",), ("-fno-exceptions", "-fno-asynchronous-unwind-tables")], ids=" ".join)
def test_a_short_function_with_a_trap_can_be_called_through_a_pointer(flags, tine, compile_program):
    source = """
    #include <xmmintrin.h>
    #include <cstdio>
    void Round(unsigned mode) { puts(""), _mm_setcsr(mode); }
    void (*volatile pointer)(unsigned) = Round;
    int main() { return pointer(0x7f80), _mm_getcsr() != 0x7f80; }
    """
    assert tine.run(compile_program(source, *flags)).code == 0


@pytest.mark.parametrize("subroutine", ["inc %edi", "push %rbx; jmp 2f; ud2; 2: inc %edi; pop %rbx"], ids=["plain", "pushes"])
def test_a_trap_can_follow_a_call_of_a_local_subroutine_in_trusted_code(subroutine, tine, compile_program, refusal):
    """As in mbed TLS's schedule of keys."""
    source = f"""
    asm(".text; .type Count, @function; Count: .cfi_startproc; push %rbx; xor %edi, %edi; jmp 3f; 1: {subroutine}; ret;"
        "3: call 1b; cpuid; call 1b; mov %edi, %eax; pop %rbx; ret; .cfi_endproc; .size Count, . - Count");
    extern "C" int Count();
    int main() {{ return Count() != 2; }}
    """
    assert "(Count+" in refusal(source)
    outcome = tine.run(compile_program(source, TRUST))
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("flags", [("-fPIC",), ("-fPIC", "-s"), ("-fPIC", "-mcmodel=large")], ids=" ".join)
def test_a_compiled_function_may_take_the_address_of_its_own_label(flags, tine, compile_program):
    source = """
    #include <xmmintrin.h>
    struct Rounding {
      Rounding() { _mm_setcsr(0x7f80); }
      ~Rounding() { _mm_setcsr(0x1f80); }
    };
    void* volatile place;
    [[gnu::noinline]] void Throw(int code) { if (code != 0) throw code; }
    [[gnu::noinline]] void Work(int code) {
      const Rounding rounding;
      here: place = &&here;
      Throw(code);
    }
    int main(int count, char**) {
      try { Work(count); } catch (int) {}
      return _mm_getcsr() != 0x1f80;
    }
    """
    outcome = tine.run(compile_program(source, *flags))
    assert outcome.code == 0, outcome


HIDDEN = {
    "after_a_tag": r'int main() { asm volatile("jmp 1f; .ascii \"tick\"; 1: BAD" ::: "rax", "rdx"); }',
    "in_a_case": r"""
        [[gnu::noinline]] void Choose(int count) {
          asm volatile("jmp *3f(,%q0,8); .byte 0x06, 0xb8; 4: BAD; 2:;"
                       ".pushsection .rodata; .balign 8; 3: .quad 2b, 4b; .popsection" :: "r"(long{count}) : "rax", "rdx");
        }
        int main(int count, char**) { Choose(count); }""",
    "after_a_table": r"""
        asm(".text; .byte 0x48, 0xb8; untyped: BAD; ret");
        extern "C" void untyped();
        int main() { untyped(); }""",
    "through_a_pointer": r"""
        asm(".text; .byte 0x48, 0xb8; untyped: .rept 20; inc %eax; .endr; BAD; ret; .type next, @function; next: ret");
        extern "C" void untyped();
        void (*volatile pointer)() = untyped;
        int main() { pointer(); }""",
    "in_an_immediate": r'int main() { asm volatile("xor %%eax, %%eax; jz 1f; .byte 0xb8; 1: BAD; nop; nop" ::: "rax", "rdx"); }',
}


def hidden(where, instruction):
    return HIDDEN[where].replace("BAD", instruction.replace("%", "%%") if "volatile(" in HIDDEN[where] else instruction)


@pytest.mark.parametrize("where", HIDDEN)
def test_an_instruction_that_follows_data_is_refused(where, refusal):
    first = {"after_a_tag": "jz", "in_a_case": "invalid"}.get(where, "rdrand")  # What their data spells.
    assert f"the instruction {first}," in refusal(hidden(where, "rdrand %eax"))


@pytest.mark.parametrize("where, instruction", [*((where, "rdtsc") for where in HIDDEN),
                                                *((where, "rdrand %eax") for where in HIDDEN if where != "in_an_immediate")])
def test_an_instruction_that_follows_trusted_data_still_traps(where, instruction, tine, compile_program):
    outcome = tine.run(compile_program(hidden(where, instruction), TRUST))
    assert outcome.code == 1 and f"instruction {instruction.split()[0]} " in outcome.result["failure"]["reason"], outcome


def test_an_instruction_within_another_is_refused_even_in_trusted_code(refusal):
    assert "the middle of an instruction" in refusal(hidden("in_an_immediate", "rdrand %eax"), TRUST)


def test_the_clock_cannot_be_read_even_by_a_computed_jump_into_an_instruction(tine, compile_program):
    source = 'int main() { asm volatile("lea 1f(%%rip), %%rax; inc %%rax; jmp *%%rax; 1: mov $0x9090310f, %%eax" ::: "rax", "rdx"); }'
    outcome = tine.run(compile_program(source))
    assert outcome.code == 1 and "instruction rdtsc " in outcome.result["failure"]["reason"], outcome


def test_an_undefined_flag_cannot_pass_through_a_table_to_a_label_that_is_run_into(refusal):
    source = """
    asm(".text; .type f, @function; f: imul %edi, %edi; jmp *2f(%rip); test %eax, %eax; 1: setz %al; ret; .size f, . - f;"
        ".pushsection .rodata; .balign 8; 2: .quad 1b; .popsection");
    extern "C" bool f(int);
    int main() { f(0); }
    """
    assert "an undefined flag may be read" in refusal(source)


def test_an_undefined_flag_cannot_pass_through_a_forged_return(refusal):
    source = """
    asm(".text; .type f, @function; f: test %edi, %edi; jnz 2f; push $1f; imul %edi, %edi; ret;"
        "2: test %eax, %eax; 1: setz %al; ret; .size f, . - f");
    extern "C" bool f(int);
    int main() { f(0); }
    """
    assert "an undefined flag may be read" in refusal(source)


READER = ".globl reader; .type g, @function; g: .cfi_startproc; test %eax, %eax; reader: setz %al; ret; .cfi_endproc;"
POINTER = ".pushsection .data; .balign 8; pointer: .quad TARGET; .popsection;"
COMPUTED = {
    "an_immediate": "mov $reader, %eax; imul %edi, %edi; jmp *%rax",
    "a_call": "mov $reader, %eax; imul %edi, %edi; call *%rax; ret",
    "a_variable": "imul %edi, %edi; call *pointer(%rip); ret;" + POINTER.replace("TARGET", "reader"),
    "an_odd_variable": "imul %edi, %edi; jmp *1f(%rip); .pushsection .data; .byte 0; 1: .long reader, 0; .popsection",
    "an_offset": "mov $g+2, %eax; imul %edi, %edi; jmp *%rax",
    "the_table_of_offsets": "imul %edi, %edi; push reader@GOTPCREL(%rip); pop %rax; jmp *%rax",
    "padding": "mov $1f, %eax; test %edi, %edi; jnz h; imul %edi, %edi; jmp *%rax; .cfi_endproc; 1: nop; nop;"
               ".type h, @function; h: .cfi_startproc; setz %al; ret",
    "a_changed_return": "call h; test %eax, %eax; setz %al; ret; .type h, @function; h: addq $2, (%rsp); imul %edi, %edi; ret",
    "a_pushed_sum": "mov $g, %eax; add $2, %eax; imul %edi, %edi; push %rax; ret",
    "a_sum": "mov $g, %eax; add $2, %eax; imul %edi, %edi; jmp *%rax",
    "a_case_of_another_function": "mov $1f, %eax; imul %edi, %edi; jmp *%rax;"
                   ".type h, @function; h: test %edi, %edi; jmp *%rsi; 1: setz %al; ret",
}


@pytest.mark.parametrize("way", COMPUTED)
def test_an_undefined_flag_cannot_pass_through_a_computed_address(way, refusal):
    reader = "" if way in ["padding", "a_changed_return", "a_case_of_another_function"] else READER
    source = f'asm(".text; {reader} .type f, @function; f: .cfi_startproc; {COMPUTED[way]}; .cfi_endproc");'
    if way not in ["a_sum", "the_table_of_offsets"]:
        source = source.replace(".globl reader;", "")  # That alone would get it refused.
    said = refusal(source + 'extern "C" bool f(int); int main() { f(0); }', *["-s"] * (way == "a_variable"))
    assert "an undefined flag may be read" in said, said


def test_a_jump_to_a_reader_that_nothing_names_is_linked_and_runs(tine, compile_program):
    """A22, a limit: the scan cannot follow a sum."""
    source = f'asm(".text; {READER} .type f, @function; f: .cfi_startproc; {COMPUTED["a_sum"]}; .cfi_endproc");'
    assert tine.run(compile_program(source.replace(".globl reader;", "") + 'extern "C" bool f(int); int main() { f(0); }')).code == 0


def test_a_thunk_may_forge_a_return(tine, compile_program):
    source = """
    int Square(int x) { return x * x; }
    int (*volatile square)(int) = Square;
    int main(int count, char**) { return square(count * count + count) != 4; }
    """
    assert tine.run(compile_program(source, "-O2", "-mretpoline")).code == 0


CALLS_OF_DATA = {
    "a_variable": "int (*volatile pointer)() = (int (*)())code; int main() { pointer(); }",
    "an_array": "const void* table[] = {0, code}; int main(int count, char**) { ((int (*)())table[count])(); }",
    "an_argument": "[[clang::optnone]] void Call(const void* f) { ((int (*)())f)(); } int main() { Call(code); }",
    "a_result": "const void* Get() { return code; } auto* volatile get = Get; int main() { ((int (*)())get())(); }",
}


@pytest.mark.parametrize("instructions", ["rdrand %eax", "xor %eax, %eax; rcpss %xmm0, %xmm0", "imul %edi, %edi; setz %al"])
@pytest.mark.parametrize("way", CALLS_OF_DATA)
def test_data_that_is_called_cannot_run_what_must_trap(way, instructions, refusal):
    source = f'asm(".text; .type code, @object; code: jmp 1f; 1: {instructions}; ret; .size code, . - code"); extern "C" const char code[];'
    assert "(code+" in refusal(source + CALLS_OF_DATA[way])


def test_data_that_has_nothing_to_trap_can_be_called(tine, compile_program):
    source = 'asm(".text; .type code, @object; code: imul %edi, %edi; ret; .size code, . - code"); extern "C" const char code[];'
    assert tine.run(compile_program(source + CALLS_OF_DATA["a_variable"])).code == 0


def test_bytes_that_may_be_either_are_refused_until_they_are_declared_and_trusted(tine, compile_program, refusal):
    source = """
    asm(".text; TYPE; either: .byte 0x0f, 0xc7, 0xf0, 0xc3; .size either, 4; .type next, @function; next: ret");
    extern "C" const unsigned char either[];
    const unsigned char* volatile pointer = either;
    int main() { return pointer[0] != 0x0f; }
    """
    declared = source.replace("TYPE", ".type either, @object")
    assert "the instruction rdrand" in refusal(declared)
    assert "the instruction rdrand" in refusal(source.replace("TYPE", ""), TRUST)
    assert tine.run(compile_program(declared, TRUST)).code == 0


@pytest.mark.parametrize("flag", ["-mcmodel=large", "-fsanitize=function"])  # What follows a function may be no padding.
def test_the_last_label_of_a_computed_goto_is_code(flag, tine, compile_program):
    source = """
    #include <xmmintrin.h>
    [[gnu::noinline]] float Run(const int* next, float x) {
      static const int distances[] = {0, int((char*)&&done - (char*)&&estimate)};
      goto*((char*)&&estimate + distances[*next++]);
    estimate:
      x = _mm_rcp_ps(_mm_set1_ps(x))[0];
      goto*((char*)&&estimate + distances[*next++]);
    done:
      return x;
    }
    int main(int count, char**) {
      const int labels[] = {count == 1, 1};
      return Run(labels, count) != 1;
    }
    """
    program = compile_program(source, "-O2", flag)
    assert tine.run(program).code == 0
    assert "instruction vrcp" in tine.run(program, "--", "estimate").result["failure"]["reason"]


def test_a_reserved_bit_of_mxcsr_fails_on_every_processor(tine, compile_program):
    source = """
    #include <xmmintrin.h>
    #include <cstdlib>
    int main(int, char** argv) { return _mm_setcsr(atoi(argv[1])), _mm_getcsr() != unsigned(atoi(argv[1])); }
    """
    program = compile_program(source)
    assert tine.run(program, "--", 0x7f80).code == 0
    reasons = {tine.run(program, "--", 0x1f80 | 1 << bit).result["failure"]["reason"] for bit in [16, 17, 31]}
    assert len(reasons) == 1, reasons


BY_CHANCE = {  # The program calls 2, and has a number that equals 1.
    "padding": "2: xor %eax, %eax; cmp %eax, %eax; jmp 3f; 1: nop; 3: sete %al; ret",
    "inside_an_instruction": "ret; 2: .byte 0xb8; 1: cpuid; nop; nop; ret",
}


@pytest.mark.parametrize("place", BY_CHANCE)
def test_a_number_is_no_way_into_padding_or_an_instruction_of_trusted_code(place, tine, compile_program):
    source = f"""
    asm(".text; .type f, @function; f: .cfi_startproc; {BY_CHANCE[place]}; .cfi_endproc; .size f, . - f;"
        ".section .rodata; .balign 8; number: .quad 1b - f + ADDRESS; pointer: .quad 2b; .text");
    extern "C" const volatile long number;
    extern "C" int (*const volatile pointer)();
    int main() {{ return number == 0 || pointer() == 0; }}
    """

    def address_of_f(program):
        return "0x" + re.search(r"^(\w+) t f$", subprocess.check_output(["nm", program], text=True), re.M)[1]

    address = address_of_f(compile_program(source.replace("ADDRESS", "0"), TRUST))  # So that the linker takes it for no address.
    program = compile_program(source.replace("ADDRESS", address), TRUST)
    assert address_of_f(program) == address
    outcome = tine.run(program)
    assert outcome.code == 0, outcome

    # A true address may be jumped to, with any flags. But none is a way into an instruction.
    outcome = tine.run(compile_program(source.replace("1b - f + ADDRESS", "1b"), TRUST))
    assert outcome.code == (1 if place == "padding" else 0), outcome


@pytest.mark.parametrize("step", [1, 20])
def test_numbers_that_look_like_addresses_of_code_get_no_program_refused(step, tine, compile_program):
    source = f"""
    #include <cmath>
    #include <iostream>
    asm(".section .rodata; .balign 8; numbers: n = 0x400000; .rept 0x200000 / {step}; .quad n; n = n + {step}; .endr; .text");
    extern "C" const long numbers[];
    int main(int count, char**) {{ std::cout << numbers[count] << ' ' << sin(count) + pow(count, count) + fmodl(count, 1); }}
    """
    outcome = tine.run(compile_program(source))
    assert outcome.code == 0 and outcome.stdout.startswith(f"{0x400000 + step} "), outcome
