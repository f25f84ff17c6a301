"""`blame` lists every line that assigns to a signal in the design that was built, and no other.

TINE_DESIGN_SEEDS=FIRST:END tries other designs.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.looking import SavedTest
from harness.verilated import verilate_text
from harness.writers import BENCH, WrittenDesign

SEEDS = range(*map(int, os.environ.get("TINE_DESIGN_SEEDS", "0:3").split(":")))
BUILDS = [["--trace"], ["--public-flat-rw"], ["--public-flat-rw", "-fno-inline"]]


def lines_of(test, name):
    return {int(line) for line in re.findall(r"tb\.sv:(\d+)", test.blame(None, name)["source"])}


@pytest.mark.parametrize("seed", SEEDS)
def test_the_lines_are_those_that_really_assigned(tine, seed):
    design = WrittenDesign(seed)
    test = SavedTest(tine, verilate_text({"tb.sv": design.text, "main.cpp": BENCH}, *BUILDS[seed % len(BUILDS)]))
    taken = {name: {value for _, value in changes} - {0} for name, changes in test.wave("--from", 0).items()
             if name.split(".")[-1].startswith("v_")}
    written = {name: lines for name, lines in taken.items() if lines}
    assert len(written) > 15 and len(written["tb.v_shared"]) > 12
    with ThreadPoolExecutor(3) as pool:
        listed = dict(zip(written, pool.map(lambda name: lines_of(test, name), written), strict=True))
    assert {name: lines - design.connections for name, lines in listed.items()} == written
    assert {name: len(lines & design.connections) for name, lines in listed.items()} == {name: int("v_of_" in name) for name in written}


ARRAYS = """interface bus; int data; endinterface
module driver(input clk, bus ports[1:2]);
  always @(posedge clk) ports[1].data <= 3;
  always @(posedge clk) ports[2].data <= 4;
endmodule
module counter(input clk, output logic [7:0] count); always @(posedge clk) count <= 6; endmodule
package pkg; class item; static int made; endclass endpackage
module tb(input clk, input int cycle);
  bus wires[4:5](), idle();
  driver unit(clk, wires);
  logic [15:0] counts;
  counter counters[1:0](clk, counts);
  always @(posedge clk) idle.data <= 13;
  always @(posedge clk) pkg::item::made = 14;
  always @(negedge clk) $display(wires[4].data, wires[5].data, idle.data, counts, pkg::item::made);
endmodule
"""


def test_arrays_of_instances_and_of_ports_are_told_apart(tine):
    test = SavedTest(tine, verilate_text({"tb.sv": ARRAYS, "main.cpp": BENCH}, "--public-flat-rw"))
    for name in "tb.wires[4].data", "tb.wires[5].data", "tb.idle.data", "tb.counters[1].count", "pkg::item__Vclpkg.made":
        assert lines_of(test, name) == {test.peek(None, name)}, name
    assert lines_of(test, "tb.counts") == {6, 12}
