"""An index means what it means in the RTL, however the bounds are written; or else it is refused."""

import os
import random
import re
import subprocess

import pytest

from harness.build import COMPILER
from harness.looking import SavedTest
from harness.verilated import VERILATOR, verilate_text
from harness.waves import read_wave


def generated_design(dice):
    """Its text, and the range of each vector. At time 92 it prints many words and bits, each by its name."""
    head, body, shown, ranges = [], [], [], {}

    def dimension():
        low = dice.randint(-5, 5)
        left, right = dice.sample([low, low + dice.randint(1, 3)], 2)
        name = f"N{len(head)}"
        head.append(f"`define {name} {left}:{right}")
        body.append(f"localparam int {name} = {-left};")
        return dice.choice([f"[`{name}]", f"[-{name}:{right}]", f"[{left}:{right + left}+{name}]", f"[{left}:{right}]"]), left, right

    def index(dimensions):
        return "".join(f"[{dice.randint(min(ends), max(ends))}]" for _, *ends in dimensions)

    for i in range(12):
        packed, unpacked = [dimension() for _ in range(1 + i % 2)], [dimension() for _ in range(i % 3)]
        word = index(unpacked)
        kind, words = "logic " + "".join(each[0] for each in packed), "".join(each[0] for each in unpacked)
        body.append(f"{kind} v{i} {words}; always @(posedge clk) v{i}{word} = v{i}{word} + (noise >> {i + 3});")
        body.append(f"for (genvar j = -1; j < 1; j++) begin : g{i} unit #({kind}, j + {i}) u(clk, noise); end")
        places = [f"v{i}{word}", f"g{i}[0].u.memory[{i + 1}]"]
        shown += [place + index(packed[:count]) for place in places for count in range(len(packed) + 1)]
        if len(packed) == 1:
            ranges |= {f"tb.{place}": "[{}:{}]".format(*packed[0][1:]) for place in places}
    return "\n".join(head) + """
typedef logic [3:0] T;
module unit #(type T = logic, int LOW = 0) (input clk, input [31:0] noise);
  T memory [LOW+2:LOW];
  always @(posedge clk) begin memory[LOW] <= noise >> 9; memory[LOW+1] <= memory[LOW] + 1; end
endmodule
module tb;
  typedef enum logic [2:1] {IDLE, BUSY, DONE} state_t;
  struct packed {logic [3:2] a; state_t b;} [1:2] pair;
  state_t state;
  logic clk = 0;
  logic [31:0] noise = 1;
  always #5 clk = ~clk;
  always @(posedge clk) begin noise <= noise * 1664525 + 1013904223; state <= BUSY; pair <= noise >> 7; end
""" + "\n".join(body) + "\ninitial begin #92;\n" + "".join(
        f'$display("{name}=%h", {name});\n' for name in [*shown, "state[1]", "state[2]"]
    ) + "$display(pair); #10 $finish; end\nendmodule\n", ranges


def declared_ranges(path):
    scopes, ranges = [], {}
    for words in map(str.split, path.read_text().splitlines()):
        if words[0] == "$scope":
            scopes.append(words[2])
        elif words[0] == "$upscope":
            scopes.pop()
        elif words[0] == "$var":
            ranges[".".join([*scopes, words[4]])] = "".join(words[5:-1])
    return ranges


@pytest.mark.parametrize("seed, flags", [(1, []), (2, ["-fno-inline"]), (3, ["--trace-fst", "--trace-structs"])])
def test_generated_designs_show_what_they_print(tine, seed, flags):
    text, ranges = generated_design(random.Random(seed))
    test = SavedTest(tine, verilate_text({"tb.sv": text}, *flags))
    printed = {f"tb.{name}": value for name, value in test.printed().items()}
    assert len(printed) == 62 and {name: test.peek(92, name) for name in printed} == printed
    file = test.wave_file("--to", 92)
    wave, declared = read_wave(file), declared_ranges(file)
    assert {name: declared[name] for name in ranges} == ranges
    assert [name for name in wave.keys() & printed.keys() if wave[name][-1][1] != printed[name]] == []


FORCED = """
module tb;
  logic clk = 0;
  logic [7:0] count = 0, step = 0;
  logic [1:0][3:0] lanes /*verilator split_var*/;
  logic [7:0] regs [1:3];
  logic [129:0] wide = 1;
  always #5 clk = ~clk;
  always @(posedge clk) begin step <= step + 8'h13; count <= step; wide <= wide * 48'hfedcba987653; regs[1 + step[0]] <= step; end
  for (genvar i = 0; i < 4; i++) always @(posedge clk) lanes[0][i] <= step[3 - i];
  always @(negedge clk) lanes[1] <= step[7:4];
  initial begin
    #22 $display("free=%h", wide);
    #10 force count = 8'hee;
    force wide = ~130'h5;
    #30 $display("forced=%h lane=%h word=%h other=%h", count, lanes[1], regs[1], lanes[0]);
    release count;
    #40 $finish;
  end
  initial #92 $display("released=%h", count);
endmodule
"""


@pytest.mark.parametrize("flags", [[], ["--trace"]])
def test_a_forced_or_split_signal_never_shows_other_bits(tine, flags):
    program = verilate_text({"tb.sv": FORCED}, *flags)
    test = SavedTest(tine, program)
    printed = test.printed()
    if flags or b"__VforceVec" not in program.read_bytes():
        assert [test.peek(time, "tb.count") for time in (60, 92)] == [0xEE, printed["released"]]
        assert [test.peek(time, "tb.wide") for time in (22, 60)] == [printed["free"], 2**130 - 6]
        assert test.blame(60, "tb.count")["time"] == 32 and (32, 0xEE) in test.wave()["tb.count"]
    else:
        assert "can be forced" in test.refusal("peek", "--time", 60, "tb.count") and "tb.count" not in test.wave()
    assert test.peek(62, "tb.lanes[1]") == printed["lane"] == test.wave("--to", 62)["tb.lanes"][-1][1] >> 4
    assert test.peek(62, "tb.lanes[0]") == printed["other"]


OPTIONS = """
`include "low.svh"
module tb #(parameter NAME = "", int STEP = 0);
`ifdef FOR_CXX
  localparam LOW = 0;
`else
  localparam LOW = `LOW + `MORE + STEP + (NAME == "a b" ? 8 : 0);
`endif
  logic [7:0] regs [LOW:LOW+1];
  initial begin regs[LOW] = $urandom; regs[LOW+1] = $urandom; end
  initial begin #1 $display("word=%h", regs[LOW], " ", regs[LOW + ($urandom & 1)]); $finish; end
endmodule
"""


def test_bounds_follow_verilators_options_and_are_not_taken_from_rtl_that_has_changed(tine, tmp_path):
    (rtl := tmp_path / "my rtl").mkdir()
    (rtl / "tb.sv").write_text(OPTIONS)
    (rtl / "low.svh").write_text("`define LOW 1\n")
    (tmp_path / "options.f").write_text("--binary --timing +define+MORE=2\n")
    make = f"CXX={COMPILER} -s LINK={COMPILER} --no-print-directory AR=ar OPT_GLOBAL=-O0"
    subprocess.run([VERILATOR, "-f", "options.f", "-j", "2", "-Wno-fatal", "-CFLAGS", "-w -DFOR_CXX", "-MAKEFLAGS", make,
                    "-GSTEP=4", '-GNAME="a b"',
                    "-Imy rtl", "my rtl/tb.sv"], cwd=tmp_path, check=True)
    test = SavedTest(tine, tmp_path / "obj_dir/Vtb")
    assert test.peek(None, "tb.regs[15]") == test.printed()["word"]

    (rtl / "low.svh").write_text("`define LOW 0\n")
    os.remove(tmp_path / "obj_dir/Vtb")
    os.remove(tmp_path / "obj_dir/Vtb__tine.dat")
    link = subprocess.run(["make", "-C", tmp_path / "obj_dir", "-f", "Vtb.mk", *make.split()], check=True, capture_output=True, text=True)
    assert "will not know the indices" in link.stderr
    test = SavedTest(tine, tmp_path / "obj_dir/Vtb")
    assert re.search(r"write \[#N\].*RTL was not found as", test.refusal("peek", "--end", "tb.regs[15]"))
    assert test.peek(None, "tb.regs[#0]") == test.printed()["word"]


def test_bounds_are_not_taken_from_another_environment(tine, tmp_path):
    (tmp_path / "tb.sv").write_text(OPTIONS)
    for low in "01":
        (tmp_path / low).mkdir()
        (tmp_path / low / "low.svh").write_text(f"`define LOW {low}\n")
    (tmp_path / "options.f").write_text("+incdir+$CHOICE +define+MORE=1\n")
    make = f"CXX={COMPILER} LINK={COMPILER} AR=ar OPT_GLOBAL=-O0"
    subprocess.run([VERILATOR, "--binary", "-f", "options.f", "-j", "2", "-Wno-fatal", "-MAKEFLAGS", make, "tb.sv"], cwd=tmp_path,
                   env=os.environ | {"CHOICE": "1"}, check=True)
    test = SavedTest(tine, tmp_path / "obj_dir/Vtb")
    assert test.peek(None, "tb.regs[2]") == test.printed()["word"]

    os.remove(tmp_path / "obj_dir/Vtb")
    os.remove(tmp_path / "obj_dir/Vtb__tine.dat")
    subprocess.run(["make", "-C", tmp_path / "obj_dir", "-f", "Vtb.mk", *make.split()], env=os.environ | {"CHOICE": "0"}, check=True)
    assert "0/low.svh in only one of its two runs" in SavedTest(tine, tmp_path / "obj_dir/Vtb").refusal("peek", "--end", "tb.regs[2]")
