"""A program prints what a plain clang build of it prints, with real libraries, old archives and functions of its own."""

import subprocess
from pathlib import Path

import pytest

from harness.build import COMPILER

LIBRARIES = Path(__file__).parents[1] / "libraries"
PLAIN = "clang++-19"


def sh(folder, *command):
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=600)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def compare(tine, folder, *arguments):
    """Links the same arguments both ways, and returns the text that both print."""
    sh(folder, PLAIN, "-std=gnu++20", "-O1", "-w", *arguments, "-o", "plain")
    sh(folder, COMPILER, "-O1", "-w", *arguments, "-o", "program")
    expected = sh(folder, folder / "plain")
    for slots in (1, 3):
        outcome = tine.run("--slots", slots, folder / "program")
        assert (outcome.code, outcome.stdout) == (0, expected), outcome
    return expected


@pytest.mark.parametrize("name, flag, known", [
    ("crypto", "-l:libcrypto.a", "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"),
    ("zlib", "-l:libz.a", "cbf43926"),
    ("eigen", "-I/usr/include/eigen3", "determinant -306"),
], ids=["crypto", "zlib", "eigen"])
def test_a_library_works_before_a_fork_in_children_and_after_the_join(tine, tmp_path, name, flag, known):
    assert known in compare(tine, tmp_path, LIBRARIES / f"{name}.cc", flag)


def test_a_column_of_a_matrix_is_no_place():
    source = """
        #include <tine/tine.h>
        #include <Eigen/Core>
        void Keep(Eigen::MatrixXd& results) { auto column = results.col(1); tine::only(column); }
    """
    done = subprocess.run([COMPILER, "-fsyntax-only", "-I/usr/include/eigen3", "-x", "c++", "-"], input=source,
                          capture_output=True, text=True, timeout=600)
    assert done.returncode != 0 and "HoldsItsValue" in done.stderr, done.stderr


@pytest.mark.parametrize("more", [[], ["-Wl,-Map=map"]])
def test_old_constructors_run_in_their_order(tine, tmp_path, more):
    for name, flags in [("old", ["-fno-use-init-array"]), ("new", []), ("older", ["-fno-use-init-array"])]:
        early = "(200)" if flags else "(250)"  # Nothing orders one priority between the two kinds of section.
        priorities = ["", "", early, early, "(300)" if flags else "(150)"]
        hooks = [kind + priority for kind in ("constructor", "destructor") for priority in priorities]
        (tmp_path / f"{name}.c").write_text("int puts(const char*);\n" + "".join(
            f'__attribute__(({hook})) static void hook{n}(void) {{ puts("{name} {hook} {n}"); }}\n' for n, hook in enumerate(hooks)))
        sh(tmp_path, "clang-19", *flags, "-c", f"{name}.c")
    (tmp_path / "main.cc").write_text('#include <cstdio>\nint main() { puts("main"); }')
    lines = compare(tine, tmp_path, "main.cc", "old.o", "new.o", "older.o", *more).splitlines()
    assert len(lines) == 31
    assert (tmp_path / "map").exists() == bool(more)


@pytest.mark.parametrize("flag, more", [("-fno-common", []), ("-fcommon", ["-s", "-Wl,-Map=map"])])
def test_a_variable_may_have_the_name_of_a_wrapped_function(tine, tmp_path, flag, more):
    names = ["quick_exit", "on_exit", "gzread", "tzset", "opendir", "fnmatch", "strcasestr"]
    (tmp_path / "own.c").write_text("int printf(const char*, ...);\n" + "".join(
        f"int {name};\n" for name in names) + "int main(void) {" + "".join(
        f'printf("%d", {name} + {n});' for n, name in enumerate(names)) + "}")
    sh(tmp_path, "clang-19", "-w", flag, "-c", "own.c")
    assert compare(tine, tmp_path, "own.o", *more) == "0123456"


def test_a_function_may_have_the_name_of_one_of_another_library(tine, tmp_path):
    (tmp_path / "own.c").write_text("""
        int printf(const char*, ...);
        int quick_exit(const char* why) { return printf("%s", why); }
        double gzread(int a, int b, int c, int d, int e, int f, int g, double h) { return a + b + c + d + e + f + g + h; }
        int gzopen(int a) { return a + 1; }
        int main(void) { quick_exit("on "), printf("%g %d", gzread(1, 2, 3, 4, 5, 6, 7, 0.5), gzopen(1)); }
    """)
    sh(tmp_path, "clang-19", "-w", "-c", "own.c")
    assert compare(tine, tmp_path, "own.o") == "on 28.5 2"


def test_a_function_may_have_the_name_of_one_of_zlibs_though_that_is_linked(tine, tmp_path):
    (tmp_path / "own.c").write_text("int gzopen(int a) { return a + 1; }")
    (tmp_path / "main.c").write_text('int printf(const char*, ...), gzopen(int);\nint main(void) { printf("%d", gzopen(1)); }')
    sh(tmp_path, "clang-19", "-w", "-c", "own.c", "main.c")
    assert compare(tine, tmp_path, "main.o", "own.o", "-lz") == "2"


@pytest.mark.parametrize("own, use", [("int quick_exit(int a) { return a + 1; }", "quick_exit(1)"), ("int on_exit = 2;", "on_exit")],
                         ids=["function", "variable"])
def test_a_namesake_may_be_in_an_archive_with_the_name_of_the_c_library(tine, tmp_path, own, use):
    (tmp_path / "own.c").write_text(own)
    (tmp_path / "main.c").write_text(
        f'extern int printf(const char*, ...), quick_exit(int), on_exit;\nint main(void) {{ printf("%d", {use}); }}')
    sh(tmp_path, "clang-19", "-w", "-c", "own.c", "main.c")
    sh(tmp_path, "ar", "rc", "libc.a", "own.o")
    assert compare(tine, tmp_path, "main.o", tmp_path / "libc.a") == "2"


@pytest.mark.parametrize("own, use", [
    ("int gzread = 2;", 'gzclose_w(gzopen("/dev/null", "w")) + gzread'),
    ("int gzread = 1, gz_error = 1;", "gzread + gz_error"),
], ids=["beside_zlib", "with_its_own_gz_error"])
def test_one_of_zlibs_names_does_not_make_another_zlibs(tine, tmp_path, own, use):
    (tmp_path / "main.c").write_text(
        f'int printf(const char*, ...), gzclose_w(void*);\nvoid* gzopen(const char*, const char*);\n{own}\n'
        f'int main(void) {{ printf("%d", {use}); }}')
    sh(tmp_path, "clang-19", "-w", "-c", "main.c")
    assert compare(tine, tmp_path, "main.o", "-lz") == "2"


@pytest.mark.parametrize("name", ["gzread", "on_exit", "memmem"])
@pytest.mark.parametrize("more", [[], ["-Wl,--no-gc-sections"]], ids=["usual", "all_sections"])
def test_a_namesake_that_nothing_uses_stays_in_its_archive(tine, tmp_path, name, more):
    (tmp_path / "own.c").write_text(
        f'int puts(const char*), {name} = 1;\n__attribute__((constructor)) static void hook(void) {{ puts("linked"); }}')
    (tmp_path / "main.cc").write_text('#include <cstdio>\nint main() { printf("main"); }')
    sh(tmp_path, "clang-19", "-w", "-c", "own.c")
    sh(tmp_path, "ar", "rc", "libown.a", "own.o")
    assert compare(tine, tmp_path, "main.cc", "libown.a", *more) == "main"


def test_a_program_with_a_long_map_is_linked(tine, tmp_path):
    names = [f"signal{n}_" + "x" * 4000 for n in range(9000)]
    (tmp_path / "signals.s").write_text(
        '.data\n.globl first\nfirst:\n' + "".join(f"{name}: .byte 7\n" for name in names) + '.section .note.GNU-stack, ""\n')
    (tmp_path / "main.cc").write_text("extern char first;\nint main() { return first - 7; }")
    sh(tmp_path, COMPILER, "main.cc", "signals.s", "-o", "program")
    assert tine.run(tmp_path / "program").code == 0


def test_an_archive_that_refers_weakly_to_mutexes_finds_them(tine, tmp_path):
    """As libgfortran does. It calls them all if it finds __pthread_key_create."""
    (tmp_path / "weak.c").write_text("""
        #include <pthread.h>
        #pragma weak pthread_mutex_init
        #pragma weak pthread_mutex_trylock
        #pragma weak pthread_mutex_unlock
        #pragma weak pthread_mutex_destroy
        int main(void) {
          pthread_mutex_t m;
          return pthread_mutex_init(&m, 0) || pthread_mutex_trylock(&m) || pthread_mutex_unlock(&m) || pthread_mutex_destroy(&m);
        }
    """)
    sh(tmp_path, "clang-19", "-c", "weak.c")
    sh(tmp_path, COMPILER, "weak.o", "-o", "program")
    assert tine.run(tmp_path / "program").code == 0


def test_assembly_that_depends_on_its_own_text_is_left_alone(tine, tmp_path):
    (tmp_path / "main.cc").write_text(r"""
        #include <cstdio>
        int main() {
          for (long i = 0, value; i < 3; ++i) {
            asm("lea 2f(%%rip), %%rax; lea (%%rax, %1, 2), %%rax; jmp *%%rax;"
                "3: mov $30, %0; jmp 9f; 4: mov $40, %0; jmp 9f; 2: jmp 3b; jmp 4b; jmp 5f; 5: mov $50, %0; 9:"
                : "=r"(value) : "r"(i) : "rax");
            std::printf("%ld ", value);
          }
          const char* text;
          asm(".pushsection .rodata; 7: .asciz \"go: jmp go\"; .popsection; lea 7b(%%rip), %0" : "=r"(text));
          asm volatile("1: nop # then: jnz 1b if need be");
          std::printf("%s", text);
        }
    """)
    assert compare(tine, tmp_path, "main.cc") == "30 40 50 go: jmp go"


IMAGE = "mov $5, %ecx; 1: dec %ecx; jnz 1b; hlt"
PRINT_IMAGE = 'for (unsigned char* at = image; at < image_end; ++at) std::printf("%02x", *at);'


@pytest.mark.parametrize("outside, inside", [
    (f'asm(".pushsection .rodata; .type image, @function; image: {IMAGE}; image_end: .popsection");', ""),
    (f'asm(".text; image: {IMAGE}; image_end:");', ""),
    ("", f'asm(".pushsection .data; image: {IMAGE}; image_end: .popsection");'),
    ("", f'unsigned char *image, *image_end; asm("jmp 3f; 2: {IMAGE.replace("%", "%%")}; 3: lea 2b(%%rip), %0; lea 3b(%%rip), %1"'
     ': "=r"(image), "=r"(image_end));'),
], ids=["constants", "text", "inline_data", "inline_text"])
def test_assembly_that_is_read_keeps_its_bytes(tine, tmp_path, outside, inside):
    (tmp_path / "main.cc").write_text(
        f'#include <cstdio>\nextern "C" unsigned char image[], image_end[];\n{outside}\nint main() {{ {inside} {PRINT_IMAGE} }}')
    assert compare(tine, tmp_path, "main.cc") == "b905000000ffc975fcf4"


@pytest.mark.parametrize("leave", ["mov %edi, %eax; ret", "jmp Same"])
def test_stubs_of_assembly_keep_their_places(tine, tmp_path, leave):
    stubs = "".join(f"mov ${n}, %edi; jmp common; .balign 16;" for n in (1, 2, 3))
    (tmp_path / "main.cc").write_text(f"""
        #include <cstdio>
        asm(".text; .type common, @function; common: {leave}; .balign 16; stubs: {stubs}");
        extern "C" char stubs[];
        extern "C" int Same(int n) {{ return n; }}
        int main() {{ for (int i = 0; i < 3; ++i) std::printf("%d", reinterpret_cast<int (*)()>(stubs + 16 * i)()); }}
    """)
    assert compare(tine, tmp_path, "main.cc") == "123"


def test_strtok_has_one_position_in_marked_and_prebuilt_code(tine, tmp_path):
    (tmp_path / "next.cc").write_text('#include <cstring>\nchar* Next() { return std::strtok(nullptr, " "); }')
    (tmp_path / "main.cc").write_text("""
        #include <cstdio>
        #include <cstring>
        #include <initializer_list>
        char* Next();
        int main() {
          char line[] = "add r1 r2 r3";
          std::puts(std::strtok(line, " "));
          for (char* word : {Next(), std::strtok(nullptr, " "), Next()}) std::puts(word ? word : "none");
        }
    """)
    sh(tmp_path, PLAIN, "-c", "next.cc")
    assert compare(tine, tmp_path, "main.cc", "next.o").split() == ["add", "r1", "r2", "r3"]


@pytest.mark.parametrize("own", ["snprintf", "vsnprintf", "sprintf", "printf", "fgets", "strcat", "getline"])
def test_a_function_of_the_programs_is_the_one_that_is_called(tine, tmp_path, own):
    (tmp_path / "own.c").write_text(f'int puts(const char*);\nlong {own}() {{ puts("own"); return 0; }}\n')
    (tmp_path / "main.cc").write_text("""
        #include <cstdarg>
        #include <cstdio>
        #include <cstring>
        char text[16], contents[] = "a\\nb\\n", *line;
        const char* volatile format = "<%d>";
        size_t size;
        void Format(const char* format, ...) { va_list rest; va_start(rest, format); vsnprintf(text, 16, format, rest); }
        int main() {
          FILE* file = fmemopen(contents, 4, "r");
          snprintf(text, 16, format, 1), puts(text);
          Format(format, 2), puts(text);
          sprintf(text, format, 3), puts(text);
          printf(format, 4);
          fgets(text, 16, file), puts(text);
          strcat(text, format), puts(text);
          getline(&line, &size, file), puts(line ? line : "none");
        }
    """)
    sh(tmp_path, "clang-19", "-w", "-fno-builtin", "-c", "own.c")
    sh(tmp_path, "ar", "rc", "libown.a", "own.o")
    assert compare(tine, tmp_path, "-fno-builtin", "-fno-inline", "main.cc", "libown.a").count("own") == 1


@pytest.mark.parametrize("name", ["setenv", "on_exit"])
def test_what_a_namesake_allocates_is_merged(tine, tmp_path, name):
    (tmp_path / "own.c").write_text(f"void* calloc(unsigned long, unsigned long);\nint* {name}(int n) {{ return calloc(n, 4); }}")
    (tmp_path / "prepare.c").write_text(f"int* {name}(int n);\nint* prepare(void) {{ return {name}(4); }}")
    (tmp_path / "main.cc").write_text("""
        #include "stages.h"
        extern "C" int* prepare();
        int main() {
          int* scores = prepare();
          ForEach(4, [&](size_t i) { scores[i] = 7; });
          std::printf("%d", scores[1]);
        }
    """)
    sh(tmp_path, "clang-19", "-c", "own.c", "prepare.c")
    assert compare(tine, tmp_path, f"-I{LIBRARIES}", "main.cc", "own.o", "prepare.o") == "7"
