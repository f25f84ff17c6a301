"""A24: "Random first values differ once the RTL has changed; --from skips the reset", also in a design that has a large RAM."""

import json

import pytest

from harness.looking import SavedTest
from harness.verilated import verilate_text

RTL = """module tb;
`ifdef NEW
  logic [31:0] added /*verilator public_flat_rd*/;
`endif
  logic [31:0] sum /*verilator public_flat_rd*/, ram[8192] /*verilator public_flat_rd*/;
  initial begin
    #1 sum = 0;
`ifdef NEW
    #49 sum = 2;
`else
    #49 sum = 1;
`endif
    #10 $display(sum);
    $finish;
  end
endmodule
"""


@pytest.mark.parametrize("reset", [0, 2])  # Zeros are the control.
def test_from_skips_random_first_values(tine, reset):
    old, new = (SavedTest(tine, verilate_text({"tb.sv": RTL}, flag), f"+verilator+rand+reset+{reset}") for flag in ("-DOLD", "-DNEW"))
    parting = json.loads(old("diff", new.run, "--from", 10, "--json").stdout)
    assert (parting["time"], len(parting["signals"])) == (50, 1)
    assert parting.get("already_differ") == (["tb.ram"] if reset else None)
