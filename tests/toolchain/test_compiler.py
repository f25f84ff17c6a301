"""tine-c++ fits where clang++ does: in other build systems, and with the flags that people pass."""

import subprocess

import pytest

from harness.build import COMPILER

# Two children store the value that is already there. Only marks can tell.
SAME_VALUE_RACE = """
#include <tine/tine.h>
int shared;
void Store(int* place);
int main() { tine::parallel_for(2, [](std::size_t) { Store(&shared); }); }
"""
STORE = "void Store(int* place) { *place = 0; }\n"


def sh(folder, *command):
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=600)
    assert done.returncode == 0, done.stdout + done.stderr
    return done


@pytest.fixture
def sources(tmp_path):
    (tmp_path / "main.cc").write_text(SAME_VALUE_RACE)
    (tmp_path / "store.cc").write_text(STORE)
    return tmp_path


@pytest.mark.parametrize("flags", ["-O3 -flto -march=native", "-Os -fPIC -pie -s", "-O2 -mcmodel=medium -g3"])
def test_no_flag_loses_the_marks(tine, sources, flags):
    sh(sources, COMPILER, *flags.split(), "main.cc", "store.cc", "-o", "prog")
    assert tine.run(sources / "prog").result["status"] == "conflict"


@pytest.mark.parametrize("setting, named", [
    ("#pragma pack(1)", "pragma pack"),
    ("#pragma pack(push, 4)\n#include <vector>\n#pragma pack(pop)", "pragma pack"),
    ("#define _GLIBCXX_DEBUG", "_GLIBCXX_ASSERTIONS"),
    ("#define _GLIBCXX_USE_CXX11_ABI 0", "changes std::string"),
])
def test_a_layout_that_the_runtime_would_misread_is_refused(setting, named):
    done = subprocess.run([COMPILER, "-fsyntax-only", "-x", "c++", "-"], input=setting + SAME_VALUE_RACE,
                          capture_output=True, text=True, timeout=600)
    assert done.returncode != 0 and named in done.stderr, done.stderr


def test_each_stage_runs_by_itself_without_a_warning(tine, sources):
    (sources / "arguments").write_text("-fno-tine-marks -c store.s")
    for stage in ["-M main.cc", "-E main.cc -o main.ii", "-c main.ii", "-S store.cc", "@arguments", "main.o store.o"]:
        assert sh(sources, COMPILER, "-Werror", *stage.split()).stderr == ""
    assert tine.run(sources / "a.out").result["status"] == "conflict"


def test_the_links_on_the_way_leave_no_trace(tmp_path):
    (tmp_path / "main.cc").write_text("int Missing(); int main() { return BODY; }")
    sh(tmp_path, COMPILER, "-DBODY=0", "main.cc", "-o", "prog", "-Wl,--dependency-file=prog.d")
    dependencies = (tmp_path / "prog.d").read_text()
    assert dependencies.startswith("prog:") and "labels" not in dependencies, dependencies
    for flags, error in [(["-DBODY=Missing()"], "undefined symbol"), (["-DBODY=0", "-Wl,--shuffle-sections=.text*=0"], "different places")]:
        done = subprocess.run([COMPILER, *flags, "main.cc", "-o", "prog"], cwd=tmp_path, capture_output=True, text=True, timeout=600)
        assert done.returncode != 0 and error in done.stderr and not (tmp_path / "prog").exists(), done


def test_compiles_c(tine, tmp_path):
    (tmp_path / "prog.c").write_text('#include <stdio.h>\nint main(void) { int new = 7; printf("%d", new); }\n')
    sh(tmp_path, COMPILER, "-x", "c", "prog.c", "-o", "prog")
    assert tine.run(tmp_path / "prog").stdout == "7"


@pytest.mark.parametrize("alignment", [16, 64, 4096])
def test_an_aligned_thread_local_displaces_no_other(tine, compile_program, alignment):
    program = compile_program(f"""
        #include <cstdio>
        thread_local int first = 7;
        alignas({alignment}) thread_local char second[3];
        int main() {{ std::printf("%d %zu %g", first, reinterpret_cast<size_t>(second) % {alignment}, 1.5 + *second); }}
    """, "-O0")
    assert tine.run(program).stdout == "7 0 1.5"


@pytest.mark.parametrize("flags", ["-O0", "-O2 -fno-tine-marks"])
def test_a_function_has_one_address_and_keeps_its_marks(tine, tmp_path, flags):
    (tmp_path / "shared.h").write_text("""
        #include <any>
        inline void Store(int* place) { *place = 0; }
        template <class T> void Tag() {}
        bool Knows(void (*store)(int*), void (*tag)(), const std::any& number);
    """)
    (tmp_path / "other.cc").write_text("""
        #include "shared.h"
        template void Tag<int>();
        bool Knows(void (*store)(int*), void (*tag)(), const std::any& number) {
          return store == Store && tag == Tag<int> && std::any_cast<int>(&number);
        }
    """)
    (tmp_path / "main.cc").write_text("""
        #include <tine/tine.h>
        #include <cassert>
        #include "shared.h"
        int shared;
        void (*volatile store)(int*) = Store;
        int main() {
          assert(Knows(Store, Tag<int>, 5));
          tine::parallel_for(2, [](std::size_t) { store(&shared); });
        }
    """)
    sh(tmp_path, COMPILER, "-fno-rtti", *flags.split(), "-c", "other.cc")
    sh(tmp_path, COMPILER, "-fno-rtti", "-O2", "other.o", "main.cc", "-o", "prog")
    assert tine.run(tmp_path / "prog").result["status"] == "conflict"


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_an_unmarked_file_never_supplies_what_a_marked_one_has(tine, tmp_path, level):
    (tmp_path / "shared.h").write_text("""
        #include <cstdarg>
        template <class T> [[gnu::noinline]] void Store(T* place, T value) { *place = value; }
        template <class T> struct Virtual { virtual void Store(T* place, T value) { *place = value; } };
        template <class T> struct Made { [[gnu::noinline]] Made(T* place, T value) { *place = value; } };
        extern "C" inline void StoreInC(int* place, int value) { *place = value; }
        extern "C" inline void StoreNext(int* place, ...) {
          va_list rest;
          va_start(rest, place);
          *place = va_arg(rest, int);
          va_end(rest);
        }
    """)
    (tmp_path / "unmarked.cc").write_text("""
        #include "shared.h"
        template struct Virtual<int>;
        template struct Made<int>;
        void (*taken[])(int*, int) = {Store<int>, StoreInC};
        auto* taken_too = StoreNext;
    """)
    (tmp_path / "instances.cc").write_text('#include "shared.h"\ntemplate void Store(int*, int); template struct Made<int>;')
    (tmp_path / "main.cc").write_text("""
        #include <tine/tine.h>
        #include <cassert>
        #include "shared.h"
        extern template void Store(int*, int);
        extern template struct Made<int>;
        extern void (*taken[])(int*, int);
        int shared;
        Virtual<int>* volatile object = new Virtual<int>;
        auto* volatile in_c = StoreInC;
        auto* volatile variadic = StoreNext;
        int main(int, char** argv) {
          assert(taken[0] == Store<int> && taken[1] == in_c);
          tine::parallel_for(2, [way = *argv[1]](std::size_t i) {
            const int value = i == 0 ? 1 : 256;
            if (way == 'e') Store(&shared, value);
            if (way == 'v') object->Store(&shared, value);
            if (way == 'm') Made<int>(&shared, value);
            if (way == 'c') in_c(&shared, value);
            if (way == '.') variadic(&shared, value);
            assert(shared == value);
          });
        }
    """)
    sh(tmp_path, COMPILER, level, "-fno-tine-marks", "-c", "unmarked.cc")
    sh(tmp_path, COMPILER, level, "unmarked.o", "instances.cc", "main.cc", "-o", "prog")
    ways = ["explicit", "virtual", "made", "c", "..."]
    statuses = {way: tine.run(tmp_path / "prog", "--", way).result["status"] for way in ways}
    assert statuses == dict.fromkeys(ways, "conflict")


def test_a_program_may_have_its_own_read(tine, tmp_path):
    declarations = 'extern "C" { unsigned read(unsigned address); unsigned swab(unsigned word); }\n'
    (tmp_path / "bus.cc").write_text(declarations + """
        unsigned read(unsigned address) { return 0x11223340 + address; }
        unsigned swab(unsigned word) { return __builtin_bswap32(word); }
    """)
    (tmp_path / "main.cc").write_text(declarations + 'int main() { __builtin_printf("%x", swab(read(4))); }')
    sh(tmp_path, COMPILER, "-O2", "bus.cc", "main.cc", "-o", "prog")
    assert tine.run(tmp_path / "prog").stdout == "44332211"


def test_the_librarys_own_read_and_its_like_are_still_marked(tmp_path):
    names = "asprintf bcopy bzero explicit_bzero gcvt getdelim getline pread pread64 read readv swab vasprintf".split()
    headers = "".join(f"#include <{name}.h>\n" for name in ("stdio", "stdlib", "string", "sys/uio", "unistd"))
    (tmp_path / "all.cc").write_text(headers + "".join(f"auto* to_{name} = {name};\n" for name in names))
    assembly = sh(tmp_path, COMPILER, "-S", "all.cc", "-o", "-").stdout
    assert [name for name in names if f"__tine_marked_{name}\n" not in assembly] == []


def test_the_undefined_behaviour_sanitizer_passes_a_correct_program(tine, compile_program):
    program = compile_program("""
        #include <iostream>
        int main() { std::cout << 7 << std::flush; }
    """, "-fsanitize=undefined")
    outcome = tine.run(program)
    assert outcome.code == 0 and outcome.stdout == "7", outcome


def test_the_same_command_makes_the_same_file(sources):
    for name in ("first", "second"):
        sh(sources, COMPILER, "-O2", "-g", "main.cc", "store.cc", "-o", name)
    assert (sources / "first").read_bytes() == (sources / "second").read_bytes()


def test_fast_math_uses_no_estimates(tmp_path):
    (tmp_path / "scale.cc").write_text(
        "void Scale(float* x) { for (int i = 0; i < 64; ++i) x[i] = x[i + 64] / __builtin_sqrtf(x[i]) / x[i + 128]; }"
    )
    assembly = sh(tmp_path, COMPILER, "-O3", "-ffast-math", "-S", "scale.cc", "-o", "-").stdout
    assert "vsqrtps" in assembly and "vrsqrt" not in assembly and "vrcp" not in assembly


def test_cmake_can_use_it(tine, sources):
    (sources / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(p CXX)\nfind_package(Threads REQUIRED)\n"
        "add_library(store store.cc)\nadd_executable(prog main.cc)\n"
        "target_link_libraries(prog store Threads::Threads)\n"
    )
    sh(sources, "cmake", "-B", "build", "-G", "Ninja", f"-DCMAKE_CXX_COMPILER={COMPILER}")
    sh(sources, "cmake", "--build", "build")
    assert tine.run(sources / "build/prog").result["status"] == "conflict"


def test_verilator_can_use_it_for_a_whole_timed_testbench(tine, tmp_path):
    (tmp_path / "top.v").write_text(
        "module top; reg [3:0] count = 0; always #1 count <= count + 1;\n"
        'initial begin $dumpfile("/out/top.vcd"); $dumpvars; wait (count == 9); $display("at %0t", $time); $finish;\n'
        "end endmodule\n"
    )
    make_flags = f"CXX={COMPILER} LINK={COMPILER}"
    sh(tmp_path, "verilator", "--binary", "--trace", "-j", "2", "-MAKEFLAGS", make_flags, "top.v")
    outcome = tine.run(tmp_path / "obj_dir/Vtop")
    assert outcome.code == 0 and outcome.stdout.startswith("at 9\n"), outcome
    assert b"b1000 " in outcome.files["top.vcd"]


@pytest.mark.parametrize("shuffle", ["*=7", "*=-1", ".text*=7"])
def test_a_program_may_have_its_sections_shuffled(shuffle, tine, compile_program):
    source = 'int main(int n, char**) { static void* const places[] = {&&bad, &&good}; goto *places[n]; bad: return 1; good: return 0; }'
    assert tine.run(compile_program(source, f"-Wl,--shuffle-sections={shuffle}")).code == 0


def test_a_response_file_may_be_longer_than_a_command_line(tine, tmp_path):
    (tmp_path / "main.cc").write_text("int main() {}")
    (tmp_path / "an empty.a").write_text("!<arch>\n")
    (tmp_path / "arguments").write_text(f"'{'./' * 1000}an empty.a'\n" * 3500)  # Linux takes 6 MiB at most.
    sh(tmp_path, COMPILER, "main.cc", "@arguments")
    assert tine.run(tmp_path / "a.out").code == 0


def test_a_long_link_keeps_an_empty_argument_and_has_the_start_of_bss(tmp_path):
    (tmp_path / "main.c").write_text("extern char __bss_start; char* volatile p = &__bss_start; int main() { return !p; }")
    (tmp_path / "empty.a").write_text("!<arch>\n")
    (tmp_path / "arguments").write_text(f"{'./' * 500}empty.a\n" * 8_000)
    subprocess.run([COMPILER.with_name("tine-cc"), "-I", "", "main.c", "@arguments"], cwd=tmp_path, check=True, timeout=600)


def test_the_linkers_usual_symbols_exist(tine, compile_program):
    source = """#include <cstdint>
    extern char etext, edata, end;
    int given = 1, zero;
    void Function() {}
    int main() {
      void* volatile in_order[] = {(void*)Function, &etext, &given, &edata, &zero, &end};
      for (int i = 0; i < 5; ++i) if (std::uintptr_t(in_order[i]) > std::uintptr_t(in_order[i + 1])) return 1;
    }"""
    assert tine.run(compile_program(source)).code == 0


RISING_EDGE = """
struct Model { int state; unsigned char clock, unused[3], last_clock, again; };
bool Rose(const Model& model) { return unsigned{model.clock} & ~unsigned{model.last_clock}; }
"""


def test_a_load_of_one_signal_does_not_take_in_its_neighbours(tmp_path):
    (tmp_path / "edge.cc").write_text(RISING_EDGE)
    assembly = sh(tmp_path, COMPILER, "-O2", "-g0", "-S", "edge.cc", "-o", "-").stdout
    assert [line.split()[0] for line in assembly.splitlines() if "(%rdi)" in line] == ["movzbl", "movzbl"], assembly
