"""W222: a model's names never come from what Verilator has since written into its folder."""

import os
import shutil
import subprocess

import pytest

from harness.build import COMPILER
from harness.looking import SavedTest
from harness.open_bugs import BrokenPromise, promise
from harness.verilated import VERILATOR

DESIGN = """
module tb #(parameter BASE = 0);
  logic [7:0] mem [BASE:BASE+15];
  initial begin
    for (int i = 0; i < 16; i++) mem[BASE+i] = 8'(BASE+i);
    #1 $display(mem[BASE + $urandom % 16]);
    $finish;
  end
endmodule
"""


def verilate(folder, *flags):
    subprocess.run([VERILATOR, "--cc", "--exe", "--main", "--timing", "-Wno-fatal", "tb.sv", *flags], cwd=folder, check=True)


def link(tine, folder, archive):
    runtime = sorted((folder / "obj_dir").glob("verilated*.o"))
    subprocess.run([COMPILER, archive, *runtime, "-o", "sim"], cwd=folder, check=True)
    return SavedTest(tine, folder / "sim")


def build_archive(folder, design, *flags):
    (folder / "tb.sv").write_text(design)
    make = f"CXX={COMPILER} LINK={COMPILER} AR=ar OPT_FAST=-O0 OPT_GLOBAL=-O0"
    verilate(folder, "-GBASE=8", "--build", "-j", "2", "-MAKEFLAGS", make, *flags)
    return shutil.copy2(folder / "obj_dir/Vtb__ALL.a", folder / "libfirst.a")


@pytest.fixture
def archive(tmp_path):
    return build_archive(tmp_path, DESIGN)


@pytest.mark.parametrize("how", ["kept", "copied afterwards"])
def test_an_earlier_archive_gets_no_names_from_another_configuration(tine, tmp_path, archive, how):
    verilate(tmp_path, "-GBASE=0")
    test = link(tine, tmp_path, archive if how == "kept" else shutil.copy(archive, tmp_path / "libcopy.a"))
    assert "wrote its output again after" in test.refusal("peek", "--end", "tb.mem[9]")


def test_dates_that_only_copying_has_changed_cost_no_names(tine, tmp_path, archive):
    made = archive.stat().st_mtime
    verilate(tmp_path, "-GBASE=0", "--Mdir", "other")
    assert link(tine, tmp_path, archive).peek(None, "tb.mem[9]") == 9
    for file in (tmp_path / "obj_dir").iterdir():
        os.utime(file)
    for date in made, int(made), 1:
        os.utime(archive, (date, date))
        assert link(tine, tmp_path, archive).peek(None, "tb.mem[9]") == 9


@pytest.mark.parametrize("flag", ["-gdwarf-5", "-gdwarf-4"])
def test_the_same_output_written_again_costs_no_names(tine, tmp_path, flag):
    archive = build_archive(tmp_path, DESIGN, "-CFLAGS", flag)
    verilate(tmp_path, "-GBASE=8", "--no-skip-identical")
    assert link(tine, tmp_path, archive).peek(None, "tb.mem[9]") == 9


SHIFTER = """
module tb #(parameter BASE = 0);
  logic [7:0] mem [BASE:BASE+1];
  initial begin mem[BASE] = $urandom; mem[BASE+1] = $urandom; #1 $display(mem[BASE + ($urandom & 1)]); $finish; end
endmodule
"""


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="W222: the bounds are read from the folder at the link")
def test_a_configuration_with_the_very_same_cxx_lends_no_bounds(tine, tmp_path):
    archive = build_archive(tmp_path, SHIFTER)
    first = link(tine, tmp_path, archive).peek(None, "tb.mem[9]")
    verilate(tmp_path, "-GBASE=4")
    outside = link(tine, tmp_path, archive)("peek", "--end", "tb.mem[5]")
    promise(outside.code != 0 or int(outside.stdout, 0) != first, outside)
    assert outside.code == 2, outside
