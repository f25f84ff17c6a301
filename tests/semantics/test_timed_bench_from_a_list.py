"""A bench with `--binary --timing`, DPI and FST gives, for each seed of a list, what its g++ build does."""

import re
import subprocess

import pytest

from harness.build import COMPILER
from harness.listed import by_name, write_list

BENCH = """
module tb;
  import "DPI-C" function int model(input int value);
  logic clk = 0;
  int memory[4], sum = 0, file;
  always #5 clk = ~clk;
  initial begin
    $readmemh("program.hex", memory);
    $dumpfile("dump.fst");
    $dumpvars;
    file = $fopen("sim.log", "w");
    repeat (500) begin
      @(posedge clk) sum += model(memory[$urandom % 4]);
      $fdisplay(file, "%0t %0d", $time, sum);
    end
    if ($test$plusargs("break")) $fatal(1, "the sum is wrong");
    $display("TEST PASSED with %0d", sum);
    $finish;
  end
endmodule
"""

MODEL = """
#include <cstdio>
#include <ctime>

extern "C" time_t time(time_t* result) noexcept { return result ? *result = 0 : 0; }  // A waveform has its date.

static struct Counter {
  ~Counter() { std::printf("%d calls\\n", calls); }
  int calls = 0;
} counter;

extern "C" int model(int value) { return value * ++counter.calls; }
"""


def without_speed(text):
    """A later Verilator reports it."""
    return re.sub(rb"- Verilator: .*(walltime|cpu).*", b"", text)


def test_each_seed_gives_its_native_text_log_and_waveform(tine, tmp_path):
    for name, text in {"tb.sv": BENCH, "model.cc": MODEL, "program.hex": "1 2 3 4\n"}.items():
        (tmp_path / name).write_text(text)
    for folder, compiler in [("native", "g++"), ("ours", COMPILER)]:
        command = ["verilator", "--binary", "--timing", "--trace-fst", "-j", "2", "--Mdir", folder, "tb.sv", "model.cc"]
        command += ["-MAKEFLAGS", f"CXX={compiler} LINK={compiler} OPT_FAST=-O0 OPT_GLOBAL=-O0"]
        subprocess.run(command, cwd=tmp_path, check=True, stdout=subprocess.DEVNULL, timeout=900)
    tests = {"random": {"seeds": [7, 99]}, "breaks": ["+break"]}
    top = {"args": ["+verilator+seed+{seed}"], "files": {"program.hex": "program.hex"}, "pass": "TEST PASSED", "timeout": 900}
    outcome = tine.run("--slots", 2, "--tests", write_list(tmp_path, tests, **top), tmp_path / "ours/Vtb")

    listed = by_name(tine, outcome.result["run"])
    assert [test["verdict"] for test in listed.values()] == ["passed", "passed", "failed"]
    assert "the sum is wrong" in listed["breaks"]["reason"]
    assert outcome.files["random-7/sim.log"] != outcome.files["random-99/sim.log"]
    for seed in [7, 99]:
        text = subprocess.check_output(["native/Vtb", f"+verilator+seed+{seed}"], cwd=tmp_path, env={"TZ": "UTC0"}, timeout=300)
        assert without_speed(outcome.files[f"random-{seed}/stdout.log"]) == without_speed(text)
        for name in ["sim.log", "dump.fst"]:
            assert outcome.files[f"random-{seed}/{name}"] == (tmp_path / name).read_bytes()


@pytest.mark.xfail(reason="NQK1: clang evaluates arguments from the left, and g++ from the right", strict=True, raises=AssertionError)
def test_two_draws_in_one_call_come_in_the_order_of_a_gcc_build(tine, tmp_path, compile_program):
    source = '#include <cstdio>\n#include <cstdlib>\nint main() { std::printf("%d %d", std::rand(), std::rand()); }'
    subprocess.run(["g++", "-xc++", "-", "-o", tmp_path / "native"], input=source, text=True, check=True)
    assert tine.run(compile_program(source)).stdout == subprocess.check_output([tmp_path / "native"], text=True)
