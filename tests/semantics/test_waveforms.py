"""A Verilator bench that knows nothing of Tine delivers the log and the waveform that a plain build writes."""

import subprocess

import pytest

from harness.build import BUILD

MODEL = """
module top(input clk, output reg [7:0] count = 0);
  integer log;
  initial log = $fopen("sim.log", "w");
  always @(posedge clk) begin
    count <= count + 1;
    $fdisplay(log, "count %0d", count);
  end
endmodule
"""

BENCH = """
#include <ctime>

#include "Vtop.h"
#include "verilated_{kind}_c.h"

extern "C" time_t time(time_t* result) noexcept {{ return *result = 0; }}  // A waveform has its date.

int main() {{
  Verilated::traceEverOn(true);
  Vtop top;
  Verilated{Kind}C waveform;
  top.trace(&waveform, 99);
  waveform.open("dump.{kind}");
  for (int time = 0; time < 2000; ++time) {{
    top.clk = !top.clk;
    top.eval();
    waveform.dump(time);
    if (time == 1000) waveform.flush();
  }}
  waveform.close();
}}
"""


@pytest.mark.parametrize("kind, flag", [("vcd", "--trace"), ("fst", "--trace-fst")])
def test_log_and_waveform_at_relative_paths_are_outputs(kind, flag, tine, tmp_path):
    (tmp_path / "top.v").write_text(MODEL)
    (tmp_path / "bench.cc").write_text(BENCH.format(kind=kind, Kind=kind.title()))
    for folder, compiler in [("plain", "clang++-19"), ("tine", BUILD / "bin/tine-c++")]:
        command = ["verilator", "--cc", "--exe", "--build", "-j", "2", flag, "--Mdir", folder, "top.v", "bench.cc"]
        command += ["-MAKEFLAGS", f"CXX={compiler} LINK={compiler} OPT_FAST=-O0 OPT_GLOBAL=-O0"]
        subprocess.run(command, cwd=tmp_path, check=True, stdout=subprocess.DEVNULL, timeout=600)
    subprocess.run([tmp_path / "plain/Vtop"], cwd=tmp_path, env={"TZ": "UTC0"}, check=True, timeout=60)

    outcome = tine.run(tmp_path / "tine/Vtop")
    assert outcome.result["status"] == "ok", outcome
    assert outcome.files == {name: (tmp_path / name).read_bytes() for name in ["sim.log", f"dump.{kind}"]}
