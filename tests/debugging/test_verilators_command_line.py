"""Verilator records its command line without quoting. Bounds are those of the design that it built, or else there are none."""

import os
import re
import subprocess

import pytest

from harness.build import COMPILER
from harness.looking import SavedTest
from harness.verilated import VERILATOR

DESIGN = """
`ifndef BASE
`define BASE 16
`endif
`ifndef TEXT
`define TEXT ""
`endif
module unit(input clk);
  /*verilator no_inline_module*/
  logic [7:0] mem [0:127];
  always @(posedge clk) begin mem[$urandom % 128] <= 1; $display(mem[$urandom % 128]); end
endmodule
module tb #(parameter NAME = "") (input clk);
  localparam int _L_ = 8, DEPTH = 4;
  localparam int L = `BASE + (NAME == "a_ b -c" ? 1 : 0) + (`TEXT == "x  y" ? 2 : 0) + (`TEXT == "d/x.hex" ? 3 : 0);
  logic [7:0] mem [L:L+127];
  unit u(clk);
  initial begin
    for (int i = 0; i < 128; i++) mem[L+i] = 8'(L+i);
    $display("word=%h other=%h", mem[80], mem[L + $urandom % 128]);
  end
endmodule
"""
MAIN = '#include "Vtb.h"\nint main() { Vtb tb; for (int i = 0; i < 3; ++i) { tb.eval(); Verilated::timeInc(1); } }\n'
MAKE = f"CXX={COMPILER} LINK={COMPILER} AR=ar OPT_FAST=-O0 OPT_GLOBAL=-O0"


def build(folder, *flags, **options):
    """What the link printed. The flags come just before a path with a space."""
    (folder / "my rtl").mkdir(exist_ok=True)
    if not (folder / "main.cpp").exists():
        (folder / "my rtl/tb.sv").write_text(DESIGN)
        (folder / "main.cpp").write_text(MAIN)
    command = [VERILATOR, "--cc", "--exe", "--build", "-j", "2", "-Wno-fatal", "-MAKEFLAGS", MAKE, *flags, "my rtl/tb.sv", "main.cpp"]
    return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True, **options).stderr


def link_again(folder, makefile="Vtb.mk", **options):
    (folder / "obj_dir/Vtb").unlink()
    command = ["make", "-C", folder / "obj_dir", "-f", makefile, *MAKE.split()]
    return subprocess.run(command, check=True, capture_output=True, text=True, **options).stderr


CERTAIN = {
    "spaces": ["-DBASE=1 << 4"],
    "signs": ["+define+BASE=4 * 4 - 1", "-DOTHER=a b", "-DRST=_n"],
    "strings": ['-DTEXT="x  y"', '-DUNUSED="q"', '-GNAME="a_ b -c"'],
    "several macros": ['+define+TEXT="d/x.hex"+BASE=8+PFX=u_'],
    "flags of make": ["-MAKEFLAGS", "-s OPT='-w -DBASE=1 -march=x86-64-v2' X=\"-w -DBASE=2\" Y=-w\\ -DBASE=3 -k"],
    "jobs of make": ["-MAKEFLAGS", "-j 2"],
    "flags of the compiler": ["-CFLAGS", " -w -DBASE=1", "-LDFLAGS", "", "-DTEXT=0"],
}
DOUBTFUL = [["-DRST=_n", "-DBASE=8", "-DPFX=u_"], ["+define+RST=_n+BASE=8+PFX=u_"], ["-DBASE=_L_"], ["-DBASE=1 +_L_"],
            ["-MAKEFLAGS", 'X="-Ia"/b', "-DBASE=8", '-DF="x"'], ["-MAKEFLAGS", "A=it\\'s", "-DBASE=8", "-DF=8'd3"]]


@pytest.mark.parametrize("case", CERTAIN)
def test_a_command_line_that_has_one_reading_gives_bounds(tine, tmp_path, case):
    assert "will not know" not in build(tmp_path, *CERTAIN[case])
    test = SavedTest(tine, tmp_path / "obj_dir/Vtb")
    assert test.peek(None, "tb.mem[80]") == test.printed()["word"] == 80


@pytest.mark.parametrize("flags", DOUBTFUL)
def test_one_that_is_in_doubt_gives_no_other_word(tine, tmp_path, flags):
    printed = build(tmp_path, *flags)
    test = SavedTest(tine, tmp_path / "obj_dir/Vtb")
    if "will not know the indices" in printed:
        assert "write [#N]" in test.refusal("peek", "--end", "tb.mem[80]")
    else:
        assert test.peek(None, "tb.mem[80]") == 80


@pytest.mark.parametrize("name", ["v", "unit"])
def test_the_top_may_have_another_name(tine, tmp_path, name):
    build(tmp_path, "--l2-name", name)
    assert SavedTest(tine, tmp_path / "obj_dir/Vtb").peek(None, f"{name}.mem[80]") == 80


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W221: Verilator's record is the same as for two options")
def test_a_macro_may_have_what_looks_like_an_option(tine, tmp_path):
    if "will not know the indices" not in build(tmp_path, "-DBASE=20 -DEPTH"):
        assert SavedTest(tine, tmp_path / "obj_dir/Vtb").peek(None, "tb.mem[80]") == 80


def test_a_source_that_the_link_cannot_find_is_not_left_out(tmp_path):
    (tmp_path / "defs.vh").write_text("`define BASE 8\n")
    assert "will not know" not in build(tmp_path, "--top-module", "tb", "$CFG/defs.vh", env=os.environ | {"CFG": "."})
    assert "will not know the indices" in link_again(tmp_path)


def test_options_that_came_through_a_pipe_give_no_bounds(tmp_path):
    assert "will not know the indices" in build(tmp_path, "-f", "/dev/stdin", input="-DBASE=8\n")


def test_with_no_makefile_a_macro_for_the_compiler_gives_no_bounds(tmp_path):
    """As under CMake."""
    build(tmp_path, "-CFLAGS", "-w -DBASE=8")
    makefile = tmp_path / "obj_dir/Vtb.mk"
    makefile.rename(makefile.with_name("other.mk"))
    makefile.touch()
    assert "will not know the indices" in link_again(tmp_path, "other.mk")


@pytest.mark.parametrize("flags", [["--waiver-output", "w.vlt"], ["-f", "options.f"]])
def test_the_link_writes_none_of_verilators_files_again(tmp_path, flags):
    (tmp_path / "options.f").write_text("--waiver-output w.vlt\n")
    build(tmp_path, *flags)
    (tmp_path / "w.vlt").write_text("// edited\n")
    assert "will not know" not in link_again(tmp_path)
    assert (tmp_path / "w.vlt").read_text() == "// edited\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B192: a bare name is looked for on the PATH")
def test_the_link_finds_a_verilator_that_is_not_on_the_path(tmp_path):
    build(tmp_path)
    record = tmp_path / "obj_dir/Vtb__verFiles.dat"
    record.write_text(re.sub(r'"[^"\n]*/verilator_bin"', '"verilator_bin"', record.read_text()))  # As 5.052 does under CMake.
    (other := tmp_path / "other").mkdir()
    (other / "verilator_bin").symlink_to("/bin/false")
    assert "will not know" not in link_again(tmp_path, env=os.environ | {"PATH": f"{other}:{os.environ['PATH']}"})
