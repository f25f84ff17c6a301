"""W203: blame lists the line that wrote, whichever way that reaches the variable."""

import re

import pytest

from harness.looking import SavedTest
from harness.verilated import verilate_text

RTL = """interface bus(input clk);
  logic [7:0] clocked = 0, driven = 0, handled = 0, typed = 0;
  clocking cb @(posedge clk); output clocked; endclocking
  initial #12 cb.clocked <= 5; // tb.b.clocked
endinterface
typedef virtual bus bus_t;
class settings; virtual bus vif; endclass
module flop(input clk, input [7:0] d, output logic [7:0] q); always @(posedge clk) q <= d; endmodule
module star(input clk, input [7:0] n, output logic [7:0] y);
  always @(posedge clk) y <= n + 1; // tb.y
endmodule
module ram; int word = 0; endmodule
module tb;
  parameter ON = 1;
  logic clk = 0;
  logic [7:0] n = 0, y;
  always #5 clk = ~clk;
  always @(posedge clk) n <= n + 1;
  bus b(clk);
  ram r();
  settings given = new;
  bus_t named;
  if (ON) begin : on star u(.*); end
  else begin : off assign y = 0; end
  flop f(.clk(clk), .d(n), .q(b.driven)); // tb.b.driven
  initial begin
    given.vif = b;
    named = b;
    #10 void'($sscanf("7", "%d", r.word)); // tb.r.word
    given.vif.handled = 1; // tb.b.handled
    named.typed = 1; // tb.b.typed
    #50 $finish;
  end
endmodule
"""
WRITERS = [(line.split("// ")[1], number) for number, line in enumerate(RTL.splitlines(), 1) if "// " in line]


@pytest.mark.parametrize("name, line", WRITERS)
def test_blame_lists_the_line_that_wrote(tine, name, line):
    blamed = SavedTest(tine, verilate_text({"tb.sv": RTL}, "--public-flat-rw")).blame(None, name)
    assert re.search(rf"tb.sv:{line}\b", blamed["source"].split(";")[0]), blamed


IMPORTED = """package pkg; int errors = 0; endpackage
package other; int errors = 0; endpackage
import pkg::*;
module by_unit(input clk); always @(negedge clk) errors++; endmodule
module by_name import other::errors; (input clk); always @(posedge clk) errors <= errors + 2; endmodule
module own(input clk); int errors = 0; always @(posedge clk) errors <= errors + 3; endmodule
module tb; import pkg::*; logic clk = 0; always #5 clk = ~clk;
  by_unit u(clk); by_name n(clk); own o(clk);
  always @(posedge clk) errors = errors + 1;
  initial begin #32 $display(errors, other::errors, o.errors); $finish; end
endmodule
"""


@pytest.mark.parametrize("name, lines", [("pkg::errors", {1, 4, 9}), ("other::errors", {2, 5})])
def test_blame_follows_an_import(tine, name, lines):
    blamed = SavedTest(tine, verilate_text({"tb.sv": IMPORTED}, "--public-flat-rw")).blame(None, name)
    assert {int(line) for line in re.findall(r"tb.sv:(\d+)", blamed["source"])} == lines, blamed


def test_blame_follows_an_import_past_a_local_name(tine):
    rtl = IMPORTED.replace("own o(clk);", "own o(clk); function int same(int errors); return errors; endfunction")
    blamed = SavedTest(tine, verilate_text({"tb.sv": rtl}, "--public-flat-rw")).blame(None, "pkg::errors")
    assert re.search(r"tb.sv:9\b", blamed["source"]), blamed
