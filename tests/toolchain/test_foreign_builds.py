"""A project's own build works as it is, or is told in its own terms what it cannot have."""

import os
import shutil
import subprocess

import pytest

from harness import build

EXAMPLES = "/usr/share/verilator/examples"
COUNTER = """
module top;
  reg clk = 0;
  reg [7:0] count = 0;
  always #1 clk = ~clk;
  always @(posedge clk) if (count == 5) $finish; else count <= count + 1;
  initial begin $dumpfile("waves.fst"); $dumpvars; end
endmodule
"""
PROJECT = """
cmake_minimum_required(VERSION 3.10)
project(bench C CXX)
option(BUILD_SHARED_LIBS "Build shared libraries" ON)
find_package(ZLIB REQUIRED)
try_run(code compiled ${CMAKE_BINARY_DIR} ${CMAKE_SOURCE_DIR}/probe.c RUN_OUTPUT_VARIABLE printed)
message(STATUS "probe: ${code} [${printed}]")
add_library(usual usual.c)
add_library(insistent SHARED insistent.c)
target_link_libraries(insistent PRIVATE usual ZLIB::ZLIB)
add_executable(bench bench.c)
target_link_libraries(bench insistent)
add_custom_command(TARGET bench POST_BUILD COMMAND bench)
"""
SOURCES = {
    "probe.c": 'int printf(const char*, ...); int main(void) { printf("text"); return 42; }',
    "usual.c": "int Usual(void) { return 40; }",
    "insistent.c": "#include <zlib.h>\nint Usual(void); int Insistent(void) { return Usual() + adler32(0, 0, 0); }",
    "bench.c": 'int printf(const char*, ...); int Insistent(void); int main(void) { printf("bench: %d\\n", Insistent()); }',
}
WITH_TINE = "CXX=tine-c++ LINK=tine-c++ OPT_FAST=-O0 OPT_GLOBAL=-O0"


@pytest.fixture
def sh(tine, tmp_path):
    env = {name: value for name, value in tine.env.items() if not name.startswith("MAKE")}
    env["PATH"] = f"{os.path.dirname(build.TINE)}:{env['PATH']}"

    def run(command, succeeds=True):
        done = subprocess.run(command, shell=True, cwd=tmp_path, env=env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        assert (done.returncode == 0) == succeeds, done.stdout
        return done.stdout

    return run


def test_a_cmake_project_of_shared_libraries_builds_and_runs_its_programs(sh, tmp_path):
    for name, text in (SOURCES | {"CMakeLists.txt": PROJECT}).items():
        (tmp_path / name).write_text(text)
    assert "probe: 42 [text]" in sh(f"cmake -B b --toolchain {build.BUILD}/lib/tine/toolchain.cmake")
    assert "bench: 41" in sh("cmake --build b")


@pytest.mark.parametrize("example, said, made", [
    ("make_tracing_c", "*-* All Finished *-*", "logs/annotated/top.v"),
    ("make_protect_lib", "Verilog $finish", "logs/vlt_dump.vcd"),
])
def test_a_verilator_example_runs_by_its_own_makefile(sh, tine, tmp_path, example, said, made):
    shutil.copytree(f"{EXAMPLES}/{example}", tmp_path / example)
    assert said in sh(f"make -C {example} {WITH_TINE}")
    assert (tmp_path / example / made).stat().st_size > 0 and "Vtop" in tine.check("ls")


@pytest.mark.parametrize("flags", ["--threads 2", "--trace-fst --trace-threads 2"])
def test_a_bench_with_threads_is_told_which_flags_to_drop(sh, tmp_path, flags):
    (tmp_path / "top.v").write_text(COUNTER)
    sh(f"verilator --binary {flags} top.v -MAKEFLAGS '{WITH_TINE}'")
    assert "Verilate without --threads and --trace-threads" in sh("obj_dir/Vtop", succeeds=False)


def test_a_bench_with_a_shared_library_is_told_how_to_link_its_code(sh, tmp_path):
    (tmp_path / "dpi.c").write_text("int Model(void) { return 0; }")
    (tmp_path / "links.c").write_text("int Model(void); int main(void) { return Model(); }")
    (tmp_path / "loads.c").write_text('#include <dlfcn.h>\nint main(void) { return !dlopen("./libdpi.so", RTLD_NOW); }')
    sh("clang-19 -shared dpi.c -o libdpi.so")
    for command in "tine-cc -shared dpi.c", "tine-cc links.c libdpi.so", "tine-cc links.c -L. -ldpi", "tine-cc loads.c && ./a.out":
        assert "its sources to verilator" in sh(command, succeeds=False), command
