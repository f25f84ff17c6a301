"""Looks at the signals of a test that a change of its arguments broke."""

import dataclasses
import json
from pathlib import Path

from harness.listed import write_list
from harness.verilated import verilate_text
from harness.waves import read_wave
from stopwatch import Stopwatch

IN_UNIT = 20


@dataclasses.dataclass(frozen=True)
class Size:
    signals: int = 1000
    cycles: int = 2000


def design(units: int) -> dict[str, str]:
    """Each unit is a counter and a shift register behind it. With +bug, the first counter skips a number at that cycle."""
    stages = "".join(f"  logic [31:0] r{i} = 0;\n  always @(posedge clk) r{i} <= r{i - 1};\n" for i in range(1, IN_UNIT))
    rtl = f"""
module unit(input clk, input skip, output [31:0] last);
  /*verilator no_inline_module*/
  logic [31:0] r0 = 0;
  always @(posedge clk) r0 <= r0 + (skip ? 2 : 1);
{stages}  assign last = r{IN_UNIT - 1};
endmodule
module tb;
  logic clk = 0, wrong = 0;
  int cycle = 0, cycles = 0, bug = -1;
  logic [31:0] lasts[{units}];
  for (genvar i = 0; i < {units}; ++i) begin : lane
    unit u(clk, i == 0 && cycle == bug, lasts[i]);
  end
  initial if ($value$plusargs("cycles=%d", cycles) && $value$plusargs("bug=%d", bug)) forever #5 clk = !clk;
  always @(posedge clk) begin
    cycle <= cycle + 1;
    if (cycle == cycles) begin
      foreach (lasts[i]) if (lasts[i] != cycle - {IN_UNIT - 1}) $fatal(1, "unit %0d is wrong", i);
      $finish;
    end
  end
endmodule
"""
    return {"tb.sv": rtl}


def measure(watch: Stopwatch, size: Size, folder: Path) -> None:
    units, bug = size.signals // IN_UNIT, size.cycles - 2 * IN_UNIT
    program = verilate_text(design(units), "--unroll-count", str(units))
    runs = []
    for code, at in enumerate([-1, bug]):
        listed = write_list(folder, {"t": [f"+cycles={size.cycles}", f"+bug={at}"]})
        watch.text("run", "run", *watch.slots, "--seed", 1, "--result", folder / "result.json", "--tests", listed, program, code=code)
        runs.append(json.loads((folder / "result.json").read_text())["run"])
    test, counter, time_of_bug = (runs[1], "--task", "t"), "tb.lane[0].u.r0", 10 * bug + 5
    assert int(watch.stdout("peek", "peek", *test, "--time", time_of_bug, counter), 0) == bug + 2
    assert "r0" in watch.text("peek, misspelt", "peek", *test, "--end", "tb.lane[0].u.rr0", code=2)
    assert watch.json("blame", "blame", *test, "--time", time_of_bug + 5, counter)["time"] == time_of_bug
    parting = watch.json("diff --task", "diff", runs[0], *test, "--from", 10, "--scope", "tb.lane[0]", code=1)
    assert parting["time"] <= time_of_bug
    assert watch.json("diff --task, alike", "diff", runs[1], *test)["signals"] == []
    for kind in "vcd", "fst":
        watch.text(f"wave, {kind}", "wave", *test, "-o", folder / f"all.{kind}")
        (folder / f"all.{kind}").unlink()
    watch.text("wave --scope", "wave", *test, "--scope", "tb.lane[0]", "-o", folder / "unit.vcd")
    assert (time_of_bug, bug + 2) in read_wave(folder / "unit.vcd")[counter]
    assert "#0" in watch.text("debug --end", "debug", *test, "--end", "--", "-nx", "-batch", "-ex", "backtrace")
    assert watch.json("why", "why", *test)["cause"] == "inputs"
    with watch.dashboard():
        assert watch.page("waveform", f"wave/{runs[1]}/0.0/time/end")["signals"].count("\n") >= size.signals
        assert watch.page("signals' changes", f"wave/{runs[1]}/0.0/time/end/changes/0,1,2,3,4,5,6,7")
