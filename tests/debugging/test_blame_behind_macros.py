"""A25: blame lists a writer whose target is spelt with a macro."""

import pytest

from harness.looking import SavedTest
from harness.verilated import verilate_text

RTL = """`define CORE tb.unit
`define FLAG flag
`define BUMP(q = bumped) q = q + 1;
module core; int pc = 1, sp = 1, ra = 1; endmodule
module tb;
  int flag = 1, bumped = 1;
  core unit();
  initial #21 tb.unit.sp = 5;
  initial #21 `CORE.pc = 5;
  initial #21 $root.tb.unit.ra = 5;
  initial #21 `FLAG = 5;
  initial #21 `BUMP()
  initial #30 begin $display(unit.pc, unit.sp, unit.ra, flag, bumped); $finish; end
endmodule
"""


# The first is the control.
@pytest.mark.parametrize("name, line", [("unit.sp", 8), ("unit.pc", 9), ("unit.ra", 10), ("flag", 11), ("bumped", 12)])
def test_blame_lists_the_line_that_wrote(tine, name, line):
    blamed = SavedTest(tine, verilate_text({"tb.sv": RTL})).blame(None, f"tb.{name}")
    assert blamed["time"] == 21 and f"tb.sv:{line}" in blamed["source"], blamed


CHOSEN = """`ifdef GATES
`define CORE tb.spare
`else
`define CORE tb.unit
`endif
`define RA `CORE.ra
module core; int pc = 1, sp = 1, ra = 1; endmodule
module tb;
  core unit();
  initial #21 `CORE.pc = 5;
  initial #21 `GIVEN.sp = 5;
  initial #21 `RA = 5;
  initial #30 begin $display(unit.pc, unit.sp, unit.ra); $finish; end
endmodule
"""


@pytest.mark.parametrize("name, line", [("pc", 10), ("sp", 11), ("ra", 12)])
def test_blame_follows_a_path_that_the_build_chooses(tine, name, line):
    test = SavedTest(tine, verilate_text({"tb.sv": CHOSEN}, "+define+GIVEN=tb.unit"))
    assert f"tb.sv:{line}" in test.blame(None, f"tb.unit.{name}")["source"]


def test_blame_follows_a_macro_that_a_file_of_options_defines(tine, tmp_path):
    (tmp_path / "options.f").write_text("+define+GIVEN=tb.unit\n")
    test = SavedTest(tine, verilate_text({"tb.sv": CHOSEN}, "-f", str(tmp_path / "options.f")))
    assert test.blame(None, "tb.unit.sp")["source"].startswith("assigned at tb.sv:7, tb.sv:11;")
