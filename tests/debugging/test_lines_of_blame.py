"""`blame` lists every line that assigns to a signal in the design that was built, and no other.

TINE_DESIGN_SEEDS=FIRST:END tries other designs.
"""

import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.build import COMPILER
from harness.looking import SavedTest
from harness.verilated import VERILATOR, verilate_text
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


FAR = """interface bus; int data; modport out(output data); task set; data = 1; endtask endinterface
module tree #(int DEPTH = 0) (input clk, output int value);
  if (DEPTH == 0) always @(posedge clk) value <= 3;
  else tree #(DEPTH - 1) below(clk, value);
endmodule
module watcher(input clk); always @(posedge clk) holder.seen = 6; endmodule
module holder #(int BIND = 0) (input clk); int seen; if (BIND != 0) watcher w(clk); endmodule
module driver(input clk, bus.out port); always @(posedge clk) port.data = 8; endmodule
module extra(input clk, output int count); always @(posedge clk) count <= 9; endmodule
module tb(input clk, input int cycle);
  int deep, bound, \\odd.name ;
  tree #(3) root(clk, deep);
  holder #(1) with_watcher(clk); holder #(1) other(clk); holder #(0) alone(clk);
  always @(posedge clk) alone.seen = 14;
  bus first(), second(); driver unit(clk, first.out);
  always @(posedge clk) second.data = 16;
  always @(posedge clk) \\odd.name = 17;
endmodule
bind tb extra added(clk, bound);
"""


def test_recursion_upward_names_modports_and_binds_are_followed(tine):
    test = SavedTest(tine, verilate_text({"tb.sv": FAR, "main.cpp": BENCH}, "--public-flat-rw"))
    lines = {"deep": {3, 4, 12}, "with_watcher.seen": {6}, "alone.seen": {14}, "first.data": {1, 8}, "second.data": {1, 16},
             "odd.name": {17}, "bound": {9, 19}}
    assert {name: lines_of(test, f"tb.{name}") for name in lines} == lines


TWO_WAY = """module pad(input clk, inout wire [7:0] io); assign io = clk ? 1 : 'z; endmodule
module far(input clk, inout wire [7:0] io); assign io = clk ? 'z : 2; endmodule
module adder(input clk, ref int count); always @(posedge clk) count = 3; endmodule
module tb(input clk, input int cycle);
  wire [7:0] net, apart; int count;
  assign net = cycle < 0 ? 6 : 'z;
  pad near(clk, net);
  far other(clk, net);
  pad alone(clk, apart);
  adder unit(clk, count);
  always @(negedge clk) count = 11;
endmodule
"""


def test_an_inout_or_ref_port_has_the_lines_of_both_its_sides(tine):
    test = SavedTest(tine, verilate_text({"tb.sv": TWO_WAY, "main.cpp": BENCH}, "--public-flat-rw"))
    net = {1, 2, 6, 7, 8}
    lines = {"net": net, "near.io": net, "other.io": net, "alone.io": {1, 9}, "count": {3, 10, 11}, "unit.count": {3, 10, 11}}
    assert {name: lines_of(test, f"tb.{name}") for name in lines} == lines


FILES = {
    "ip/alu/core.sv": "module alu(input clk, output int out);\nalways @(posedge clk) out <= 1;\nendmodule\n",
    "ip/fpu/core.sv": "module fpu(input clk, output int out);\nalways @(posedge clk) out <= 2;\nendmodule\n",
    "top/tb.sv": "module tb(input clk, input int cycle);\nwire [63:0] both;\n"
                 "alu a(clk, both[31:0]);\nfpu f(clk, both[63:32]);\nendmodule\n",
}


def make_and_run(tine, folder, line_end="\n", edit="", encoding="utf-8"):
    """`edit` is added to the RTL between Verilator and make."""
    for name, text in FILES.items():
        (folder / name).parent.mkdir(parents=True)
        (folder / name).write_text(text, encoding, newline=line_end)
    (folder / "main.cpp").write_text(BENCH)
    subprocess.run([VERILATOR, "--cc", "--exe", "-Wno-fatal", "--public-flat-rw", "--top-module", "tb", *FILES, folder / "main.cpp"],
                   cwd=folder, check=True)
    if edit:
        (folder / "top/tb.sv").write_text(edit + FILES["top/tb.sv"])
    subprocess.run(["make", "-j2", "-C", folder / "obj_dir", "-f", "Vtb.mk", f"CXX={COMPILER}", f"LINK={COMPILER}", "AR=ar",
                    "OPT_FAST=-O0", "OPT_GLOBAL=-O0"], check=True)
    return SavedTest(tine, folder / "obj_dir/Vtb")


@pytest.mark.parametrize("line_end,encoding", [("\n", "utf-8"), ("\r\n", "utf-8-sig")], ids=["LF", "CRLF and a byte order mark"])
def test_files_of_one_name_are_told_apart(tine, tmp_path, line_end, encoding):
    source = make_and_run(tine, tmp_path, line_end, encoding=encoding).blame(None, "tb.both")["source"]
    assert source.split(";")[0] == "assigned at tb.sv:3, alu/core.sv:2, tb.sv:4, fpu/core.sv:2"


def test_without_its_lines_blame_gives_the_change_and_exits_with_2(tine, tmp_path):
    test = make_and_run(tine, tmp_path, edit="// Every line moves down.\n")
    plain, as_json = test("blame", "--end", "tb.f.out"), test("blame", "--end", "tb.f.out", "--json")
    for outcome in plain, as_json:
        assert outcome.code == 2 and "the lines of RTL are not known" in outcome.stderr and "assigned at" not in outcome.stdout, outcome
    assert "changed at time 1 from 0x00000000 to 0x00000002" in plain.stdout
    assert json.loads(as_json.stdout)["new"] == "0x00000002"
