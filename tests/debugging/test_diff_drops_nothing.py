"""W200 to W202, W205 and B174: what a model holds is compared, or named as not compared."""

import json
import subprocess

import pytest

from harness.looking import SavedTest
from harness.verilated import VERILATOR, verilate_text


def diff(tine, rtl, *flags, build=()):
    program = verilate_text({"tb.sv": rtl}, *build)
    good, bad = (SavedTest(tine, program, argument) for argument in ("+good", "+bad"))
    outcome = good("diff", bad.run, "--json", *flags)
    return outcome.code, json.loads(outcome.stdout)


def need_current_verilator():
    if subprocess.check_output([VERILATOR, "--version"], text=True).split()[1] < "5.020":
        pytest.skip("this Verilator cannot build that; set VERILATOR to a current one")


NETLIST = """module dff(input CK, D, output reg Q); always @(posedge CK) Q <= D; endmodule
module tb;
  logic clk = 0, in = 0;
  wire [3:0] r;
  dff _0_(.CK(clk), .D(in), .Q(r[0]));
  dff \\r_reg[1] (.CK(clk), .D(r[0]), .Q(r[1]));
  dff placed(clk, r[1], r[2]);
  dff _3_(.CK(clk), .D(r[2]), .Q(r[3]));
  always #5 clk = ~clk;
  always @(posedge clk) begin in <= $time == 5 && $test$plusargs("bad"); $display(r[3]); end
  initial #100 $finish;
endmodule
"""


@pytest.mark.parametrize("time, name", [(20, ("tb._0_.Q", "tb.r#0")), (30, "tb.r_reg[1].Q"), (40, "tb.placed.")])
def test_a_netlists_flip_flops_are_compared(tine, time, name):
    code, parting = diff(tine, NETLIST, "--from", time)
    assert code == 1 and any(signal.startswith(name) for signal in parting["signals"]), parting


def test_a_netlist_is_the_same_once_the_difference_has_left_it(tine):
    assert diff(tine, NETLIST, "--from", 70) == (0, {"time": None, "signals": []})


def test_a_virtual_interface_is_named_as_not_compared(tine):
    rtl = """interface bus; int data = 0; endinterface
    module tb;
      bus a(), b();
      virtual bus chosen;
      initial begin a.data = 1; if ($test$plusargs("bad")) chosen = a; else chosen = b; end
      initial #5 begin $display(chosen.data); $finish; end
    endmodule"""
    assert diff(tine, rtl) == (2, {"time": None, "signals": [], "uncompared": ["tb.chosen"]})


def test_an_untraced_member_of_traced_structs_is_compared(tine):
    need_current_verilator()
    rtl = """module tb;
      typedef struct { logic [7:0] tag; logic [7:0] data[64]; } line_t;
      line_t cache[4];
      initial #5 cache[1].data[3] = $test$plusargs("bad");
      initial #9 begin $display(cache[1].data[3]); $finish; end
    endmodule"""
    assert diff(tine, rtl, build=["--trace"]) == (1, {"time": 5, "signals": ["tb.cache[1].data[3]"]})


def test_a_functions_static_variable_is_compared(tine):
    need_current_verilator()
    rtl = """module tb;
      function int count(int more); static int total = 0; total += more; return total; endfunction
      logic clk = 0;
      always #5 clk = ~clk;
      always @(posedge clk) $display(count($test$plusargs("bad")));
      initial #19 $finish;
    endmodule"""
    assert diff(tine, rtl) == (1, {"time": 5, "signals": ["tb.count.total"]})


def test_a_ram_that_first_differs_at_from_is_the_parting(tine):
    rtl = """module tb;
      int later = 0, ram[8192];
      initial #20 ram[7] = $test$plusargs("bad");
      initial #30 later = ram[7];
      initial #40 begin $display(later); $finish; end
    endmodule"""
    assert diff(tine, rtl, "--from", 20) == (1, {"time": 20, "signals": ["tb.ram[7]"]})
    assert diff(tine, rtl, "--from", 21) == (1, {"time": 30, "signals": ["tb.later"], "already_differ": ["tb.ram"]})


def test_a_classs_static_can_be_looked_at_by_the_name_that_is_given(tine):
    need_current_verilator()
    rtl = """package pkg; class item; static int count = 0; endclass endpackage
    module tb;
      import pkg::*;
      item one = new;
      initial #5 one.count = 3 + $test$plusargs("bad");
      initial #9 begin $display(one.count); $finish; end
    endmodule"""
    [name] = diff(tine, rtl)[1]["signals"]
    assert SavedTest(tine, verilate_text({"tb.sv": rtl})).peek(5, name) == 3
