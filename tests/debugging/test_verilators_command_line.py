"""Verilator records its command line without quoting. Bounds are those of the design that it built, or else there are none."""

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


def build(folder, *flags):
    """What the link printed. The flags come just before a path with a space."""
    (folder / "my rtl").mkdir(exist_ok=True)
    if not (folder / "main.cpp").exists():
        (folder / "my rtl/tb.sv").write_text(DESIGN)
        (folder / "main.cpp").write_text(MAIN)
    command = [VERILATOR, "--cc", "--exe", "--build", "-j", "2", "-Wno-fatal", "-MAKEFLAGS", MAKE, *flags, "my rtl/tb.sv", "main.cpp"]
    return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stderr


CERTAIN = {
    "spaces": ["-DBASE=1 << 4"],
    "signs": ["+define+BASE=4 * 4 - 1", "-DOTHER=a b", "-DRST=_n"],
    "strings": ['-DTEXT="x  y"', '-DUNUSED="q"', '-GNAME="a_ b -c"'],
    "several macros": ['+define+TEXT="d/x.hex"+BASE=8+PFX=u_'],
    "flags of make": ["-MAKEFLAGS", "-s OPT='-w -DBASE=1 -march=x86-64-v2' X=\"-w -DBASE=2\" Y=-w\\ -DBASE=3 -k"],
    "flags of the compiler": ["-CFLAGS", " -w -DBASE=1", "-LDFLAGS", "", "-DTEXT=0"],
}
DOUBTFUL = [["-DRST=_n", "-DBASE=8", "-DPFX=u_"], ["+define+RST=_n+BASE=8+PFX=u_"], ["-DBASE=_L_"], ["-DBASE=1 +_L_"]]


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
