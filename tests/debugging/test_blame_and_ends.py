"""`blame` and going back give the true time and line, and a test with no end or a full disk gets a refusal."""

import os
import re
import shutil
import subprocess

import pytest

from harness.build import COMPILER, TINE
from harness.disks import can_mount
from harness.looking import SavedTest
from harness.verilated import VERILATOR, verilate_text
from harness.waves import read_wave

WRITERS = """module stage(input logic clk, output logic [7:0] tag);
  always @(posedge clk) tag <= tag + 1;
endmodule
module tb;
  logic clk = 0;
  logic [7:0] count, index, fetched, state, result, read;
  struct {logic [7:0] tag; logic valid;} entry;
  always #5 clk = ~clk;
  task fetch(input logic [7:0] from, output logic [7:0] word); word = from; endtask
  initial #92 begin $display(count, index, fetched, state, result, entry.tag, read); $finish; end
  always @(posedge clk) ++count;
  initial for (index = 0; index <= 5; index++) @(posedge clk);
  always @(posedge clk) fetch(count, fetched);
  `include "states.vh"
  stage unit(clk, result);
  always @(posedge clk) entry.tag = count;
  initial #7 if ($sscanf("3", "%d", read) != 1) $stop;
endmodule
"""


def test_blame_lists_each_kind_of_writer_and_no_other_line(tine, tmp_path):
    (tmp_path / "states.vh").write_text("always @(posedge clk) state <= state + 9;\n")
    test = SavedTest(tine, verilate_text({"tb.sv": WRITERS}, f"-I{tmp_path}"))
    lines = {"count": "tb.sv:11", "index": "tb.sv:12", "fetched": "tb.sv:13", "state": "states.vh:1", "result": "tb.sv:15, tb.sv:2",
             "entry.tag": "tb.sv:16", "read": "tb.sv:17"}
    assert {name: test.blame(None, f"tb.{name}")["source"].split(";")[0].removeprefix("assigned at ") for name in lines} == lines


DISTANT_WRITERS = """`define FLOP(q, d = 0) always @(posedge clk) \\
    q <= d;
`define COUNTER(name) `FLOP(name``_count, name``_count + {1'b0, 1'b1})
package totals; int all; endpackage
interface bus; int data; modport out(output data); endinterface
module driver(input logic clk, bus.out port);
  int data;
  always @(posedge clk) port.data <= port.data + 1;
  always @(posedge clk) tb.above++;
endmodule
module tb;
  logic clk = 0;
  int flopped, beat_count, above, all;
  bus wires();
  driver unit(clk, wires);
  `FLOP(flopped,
        beat_count)
  `COUNTER(beat)
  always @(posedge clk) unit.data <= flopped;
  always @(posedge clk) totals::all += 2;
  always @(posedge clk) all += 3;
  always #5 clk = ~clk;
  initial #92 begin $display(flopped, above, unit.data, wires.data, totals::all, all); $finish; end
endmodule
"""


def test_blame_lists_assignments_in_macros_and_by_hierarchical_names(tine):
    test = SavedTest(tine, verilate_text({"tb.sv": DISTANT_WRITERS}))
    lines = {"tb.flopped": 17, "tb.beat_count": 18, "tb.above": 9, "tb.wires.data": 8, "tb.unit.data": 19, "totals::all": 20, "tb.all": 21}
    assert {name: test.blame(None, name)["source"].split(";")[0] for name in lines} == {
        name: f"assigned at tb.sv:{line}" for name, line in lines.items()}


POKED = """module tb(input logic clk, input logic [7:0] stdin);
  import "DPI-C" context function void poke();
  export "DPI-C" function load;
  int poked /*verilator public_flat_rw*/ = 0, loaded /*verilator public_flat_rw*/;
  function void load(int value); loaded = value; endfunction
  always @(posedge clk) poke();
endmodule
"""
POKER = """#include "Vtb.h"
#include "Vtb__Dpi.h"
#include "Vtb___024root.h"
Vtb* top;
std::map<int, int> counts = {{0, 0}};
struct { std::deque<int> recent = {0}; } board; std::vector<int> history = {7};
void poke() { ++top->rootp->tb__DOT__poked; }
int main() {
  top = new Vtb;
  svSetScope(svGetScopeFromName("TOP.tb"));
  for (int i = 0; i < 20; ++i, top->contextp()->timeInc(1)) {
    top->clk = i & 1;
    top->stdin = counts[0] = board.recent[0] = i;
    top->eval();
    load(i);
    history.push_back(i);
  }
}
"""


def test_blame_tells_the_benchs_stores_from_the_rtls_and_claims_nothing_of_a_container(tine):
    test = SavedTest(tine, verilate_text({"tb.sv": POKED, "main.cpp": POKER}))
    assert test.blame(None, "tb.poked")["source"] == "stored by poke at main.cpp:7"
    assert test.blame(None, "tb.loaded")["source"].startswith("assigned at tb.sv:5;")
    assert test.peek(7, "stdin") == 7
    for container in ("counts", "board"):
        assert "keeps elements elsewhere" in test.refusal("blame", "--end", container)
    assert "led history[0] to other bytes" in test.refusal("blame", "--end", "history[0]")
    assert test.blame(None, "history[19]")["time"] == 19


def test_blame_by_steps_says_that_it_leaves_out_a_nested_vector(tine, compile_program):
    source = """#include <tine/tine.h>\nstd::vector<std::vector<int>> rows = {{1}};
        int main() { tine::fork([] { rows[0][0] = 0; }).join(); return rows[0][0]; }"""
    run = tine.run(compile_program(source)).result["run"]
    outcome = tine("blame", run, "rows")
    assert outcome.code == 2 and "holds elements elsewhere" in outcome.stderr, outcome
    assert "0.0" in tine.check("blame", run, "rows[0]")


CHECKED = """
module tb(input logic clk, output logic error);
  import "DPI-C" function void check(input int result);
  int count = 0, result = 0;
  assign error = clk && count % 8 == 5;
  always @(posedge clk) begin
    count <= count + 1;
    if (count == 20) result = 7;
    check(result);
  end
endmodule
"""
CHECKER = """
#include "Vtb.h"
std::string mode;
extern "C" void check(int result) { if (result != 0 && mode == "throws") throw result; }
int main(int, char** argv) try {
  mode = argv[1];
  VerilatedContext other, context;
  Vtb top(&context);
  for (long i = 0; i < (mode == "long" ? 100000 : 100) || mode == "hangs"; ++i) {
    top.clk = i & 1;
    top.eval();
    context.timeInc(5);
    if (mode == "contexts") other.timeInc(1);
    if (i == 41 && mode == "aborts") std::abort();
  }
} catch (int) {
  return 1;
}
"""


def checked(tine, mode, *flags):
    return SavedTest(tine, verilate_text({"tb.sv": CHECKED, "main.cpp": CHECKER}), mode, flags=flags)


def test_an_evaluation_that_throws_is_seen(tine):
    test = checked(tine, "throws")
    assert (test.blame(None, "tb.result")["time"], test.peek(None, "tb.result")) == (205, 7) == test.wave()["tb.result"][-1]


def test_reverse_until_counts_the_latest_evaluation_once_the_time_has_moved_on(tine):
    back = ["-ex", "tine reverse-until tb.error"]
    shown = checked(tine, "aborts")("debug", "--end", "--", "-batch", *back, *back).stdout
    assert re.findall(r"after its evaluation at time (\d+)", shown) == ["205", "125"]


def test_a_model_has_the_time_of_its_own_context(tine):
    assert checked(tine, "contexts").blame(None, "tb.result")["time"] == 205


def test_objects_from_another_checkout_do_not_bring_its_rtl(tine, tmp_path):
    """The copy does what a compiler's cache would."""
    make = ["make", "-j2", "-f", "Vtb.mk", f"CXX={COMPILER}", f"LINK={COMPILER}", "AR=ar", "OPT_GLOBAL=-O0"]
    for low in (1, 2):
        (folder := tmp_path / str(low)).mkdir()
        (folder / "tb.sv").write_text(
            f"module tb; int a [{low}:{low}+1]; initial begin a[{low}] = 5;"
            f" #1 $display(a[{low} + ($random & 1)]); $finish; end endmodule\n")
        subprocess.run([VERILATOR, "--cc", "--exe", "--main", "--timing", "-Wno-fatal", "tb.sv"], cwd=folder, check=True)
        for made in sorted(tmp_path.glob("1/obj_dir/*.[ao]"), key=os.path.getmtime):
            shutil.copy(made, folder / "obj_dir")
        subprocess.run([*make, "-o", "Vtb__ALL.a"] if low == 2 else make, cwd=folder / "obj_dir", check=True)
    assert SavedTest(tine, folder / "obj_dir/Vtb").peek(None, "tb.a[2]") == 5


def test_a_test_that_never_ended_needs_a_time(tine, tmp_path):
    hung, good = checked(tine, "hangs", "--timeout", 2), checked(tine, "passes")
    for words in [("peek", "--end", "tb.count"), ("blame", "--end", "tb.count"), ("wave", "--from", 5, "-o", tmp_path / "a.fst"),
                  ("diff", hung.run)]:
        assert "did not end in the run" in hung.refusal(*words)
    assert hung.peek(10000, "tb.count") == 1000 == hung.wave("--to", 10000)["tb.count"][-1][1]
    assert "same until time 495" in hung("diff", good.run, "--scope", "tb.result").stdout


@pytest.mark.skipif(not can_mount(), reason="this host allows no private mounts")
def test_a_waveform_is_whole_or_refused_when_a_disk_is_full(tine, tmp_path):
    test = checked(tine, "long")
    (tmp_path / "small").mkdir()

    def wave(mounts, file):
        script = f"mount -t tmpfs -o size=8k none small && {mounts} && cd {tmp_path} && "
        script += f"exec {TINE} wave {test.run} --task t --from 0 -o {file}"
        return subprocess.run(["unshare", "-rm", "sh", "-c", script], cwd=tmp_path, env=tine.env | {"TMPDIR": str(tmp_path)},
                              timeout=120).returncode

    kept = [folder for folder in (tmp_path, tine.folder, TINE.parents[1]) if folder.is_relative_to("/tmp")]
    binds = [f"mkdir -p small/{each.relative_to('/tmp')} && mount --bind {each} small/{each.relative_to('/tmp')}" for each in kept]
    assert wave(" && ".join([*binds, "mount --rbind small /tmp"]), "wave.fst") == 0
    assert read_wave(tmp_path / "wave.fst") == test.wave("--from", 0)
    assert wave("true", "small/wave.fst") == 4
