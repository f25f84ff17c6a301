"""Verilator records its command line without quoting. Bounds are those of a design with the same C++, or else there are none."""

import os
import re
import shutil
import subprocess
from pathlib import Path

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


def link_again(folder, makefile="Vtb.mk", keeps_tree=False, **options):
    """With no Verilator above it to ask."""
    (folder / "obj_dir/Vtb").unlink()
    if not keeps_tree:
        (folder / "obj_dir/Vtb__tine.dat").unlink(missing_ok=True)
    command = ["make", "-C", folder / "obj_dir", "-f", makefile, *MAKE.split()]
    return subprocess.run(command, check=True, capture_output=True, text=True, **options).stderr


CERTAIN = {
    "spaces": ["-DBASE=1 << 4"],
    "signs": ["+define+BASE=4 * 4 - 1", "-DOTHER=a b", "-DRST=_n"],
    "strings": ['-DTEXT="x  y"', '-DUNUSED="q"', '-GNAME="a_ b -c"'],
    "several macros": ['+define+TEXT="d/x.hex"+BASE=8+PFX=u_'],
    "flags of make": ["-MAKEFLAGS", "-s -k -j 2 --no-print-directory"],
    "flags of the compiler": ["-CFLAGS", " -w -DBASE=1", "-LDFLAGS", "", "-DTEXT=0"],
}
DOUBTFUL = [["-DRST=_n", "-DBASE=8", "-DPFX=u_"], ["+define+RST=_n+BASE=8+PFX=u_"], ["-DBASE=_L_"], ["-DBASE=1 +_L_"],
            ["-MAKEFLAGS", 'X="-Ia"/b', "-DBASE=8", '-DF="x"'], ["-MAKEFLAGS", "A=it\\'s", "-DBASE=8", "-DF=8'd3"],
            ["-MAKEFLAGS", "-s OPT='-w -DBASE=1 -march=x86-64-v2' X=\"-w -DBASE=2\" Y=-w\\ -DBASE=3 -k"], ["-DBASE=20 -DEPTH"]]


@pytest.mark.parametrize("case", CERTAIN)
def test_a_command_line_that_has_one_reading_gives_bounds(tine, tmp_path, case):
    assert "will not know" not in build(tmp_path, *CERTAIN[case]) + link_again(tmp_path)
    test = SavedTest(tine, tmp_path / "obj_dir/Vtb")
    assert test.peek(None, "tb.mem[80]") == test.printed()["word"] == 80


@pytest.mark.parametrize("flags", DOUBTFUL)
def test_one_that_is_in_doubt_gives_bounds_under_build_and_never_another_word(tine, tmp_path, flags):
    assert "will not know" not in build(tmp_path, *flags) + link_again(tmp_path, keeps_tree=True)
    assert SavedTest(tine, tmp_path / "obj_dir/Vtb").peek(None, "tb.mem[80]") == 80
    printed = link_again(tmp_path)
    test = SavedTest(tine, tmp_path / "obj_dir/Vtb")
    if "will not know the indices" in printed:
        assert "write [#N]" in test.refusal("peek", "--end", "tb.mem[80]")
    else:
        assert test.peek(None, "tb.mem[80]") == 80


@pytest.mark.parametrize("name", ["v", "unit"])
def test_the_top_may_have_another_name(tine, tmp_path, name):
    build(tmp_path, "--l2-name", name)
    assert SavedTest(tine, tmp_path / "obj_dir/Vtb").peek(None, f"{name}.mem[80]") == 80


def test_after_a_separate_make_a_wrong_reading_gives_no_bounds_and_no_lines(tine, tmp_path):
    build(tmp_path, "-DBASE=20 -DEPTH")
    assert "Verilator wrote another" in link_again(tmp_path)
    outcome = SavedTest(tine, tmp_path / "obj_dir/Vtb")("blame", "--end", "tb.mem[#70]")
    assert outcome.code == 2 and "the lines of RTL are not known" in outcome.stderr and "assigned at" not in outcome.stdout, outcome


SHIFTER = """module tb(input clk);
  localparam int DEPTH = 4, L = `BASE;
  logic [7:0] mem [L:L+1];
  initial begin mem[L] = $urandom; mem[L+1] = $urandom; $display("word=%h", mem[L]); end
  always @(posedge clk) $display(mem[L + ($urandom & 1)]);
endmodule
"""


def test_after_a_separate_make_two_readings_with_the_same_cxx_are_not_told_apart(tine, tmp_path):
    """A limit."""
    (tmp_path / "my rtl").mkdir()
    (tmp_path / "my rtl/tb.sv").write_text(SHIFTER)
    (tmp_path / "main.cpp").write_text(MAIN)
    build(tmp_path, "-DBASE=20 -DEPTH")
    test = SavedTest(tine, tmp_path / "obj_dir/Vtb")
    assert test.peek(None, "tb.mem[16]") == test.printed()["word"]
    assert "will not know" not in link_again(tmp_path)
    test = SavedTest(tine, tmp_path / "obj_dir/Vtb")
    assert test.peek(None, "tb.mem[20]") == test.printed()["word"]


def test_a_tree_that_was_kept_serves_only_its_own_verilation_and_only_whole(tine, tmp_path):
    build(tmp_path, "-DBASE=8")
    kept = tmp_path / "obj_dir/Vtb__tine.dat"
    earlier = kept.read_bytes()
    build(tmp_path, "-DBASE=9")
    for contents in earlier, kept.read_bytes()[:-9], b"":
        kept.write_bytes(contents)
        assert "will not know" not in link_again(tmp_path, keeps_tree=True)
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


def test_the_link_finds_a_verilator_that_is_not_on_the_path(tmp_path):
    build(tmp_path)
    record = tmp_path / "obj_dir/Vtb__verFiles.dat"
    record.write_text(re.sub(r'"[^"\n]*/verilator_bin"', '"verilator_bin"', record.read_text()))  # As 5.052 does under CMake.
    (other := tmp_path / "other").mkdir()
    (other / "verilator_bin").symlink_to("/bin/false")
    assert "will not know" not in link_again(tmp_path, env=os.environ | {"PATH": f"{other}:{os.environ['PATH']}"})


def test_with_another_verilator_the_link_says_what_will_be_missing(tine, tmp_path):
    root = Path(subprocess.check_output([VERILATOR, "--getenv", "VERILATOR_ROOT"], text=True).strip())
    shutil.copytree(root, other := tmp_path / "other", ignore=lambda folder, names: [
        name for name in names if Path(folder) == root and name not in ("bin", "include")])
    (other / "bin/verilator_bin").write_text("#!/bin/sh\necho Verilator 6.002 2030-01-01\n")
    (other / "bin/verilator_bin").chmod(0o755)
    printed = build(tmp_path, "-MAKEFLAGS", f"VERILATOR_ROOT={other}")
    assert "indices of Vtb's signals, nor `tine blame` their lines: Tine knows Verilator 5.006 to 5.054, and with 6.002" in printed
    assert SavedTest(tine, tmp_path / "obj_dir/Vtb").peek(None, "tb.mem[#64]") == 80


def test_the_link_says_when_a_model_will_have_no_names(tmp_path):
    assert "will not know Vtb's signals: " in build(tmp_path, "--protect-ids")


def test_a_hierarchical_block_has_its_own_bounds(tine, tmp_path):
    (tmp_path / "tb.sv").write_text(DESIGN.replace("no_inline_module", "hier_block").replace("[0:127]", "[1:128]"))
    (tmp_path / "main.cpp").write_text(MAIN)
    command = [VERILATOR, "--cc", "--exe", "--build", "-j", "2", "-Wno-fatal", "--hierarchical", "-MAKEFLAGS", MAKE, "tb.sv"]
    assert "will not know" not in subprocess.run([*command, tmp_path / "main.cpp"], cwd=tmp_path, check=True, capture_output=True,
                                                 text=True).stderr
    assert "from 1 to 128" in SavedTest(tine, tmp_path / "obj_dir/Vtb").refusal("peek", "--end", "unit.mem[0]")
