"""Random trees of tasks that share writers, or rename open files, leave what a plain build of them leaves."""

import gzip
import re
import subprocess
from pathlib import Path

import pytest

from harness.build import compile_tool
from harness.verilated import verilate_text

HERE = Path(__file__).parent


def run_plain(source, folder, *arguments):
    """Returns its text and its files."""
    folder.mkdir()
    program = compile_tool(source, "-DPLAIN", "-lz")
    text = subprocess.check_output([program, *map(str, arguments)], cwd=folder, text=True)
    return text, {file.name: file.read_bytes() for file in folder.iterdir()}


def decompressed(files):
    return {name: gzip.decompress(data) if name.endswith(".gz") else data for name, data in files.items()}


@pytest.mark.parametrize("first_seed", [0, 1000])
def test_a_shared_gzfile_has_every_byte_once(tine, compile_program, tmp_path, first_seed):
    source, words = HERE / "random_writers.cc", (first_seed, 60)
    outcome = tine.run("--no-backtrace", "--slots", 2, compile_program(source, "-lz"), "--", *words)
    assert outcome.code == 0, outcome
    got, wanted = decompressed(outcome.files), decompressed(run_plain(source, tmp_path / "plain", *words)[1])
    assert [name for name in wanted if got[name] != wanted[name]] == []


@pytest.mark.parametrize("first_seed", [0, 1000])
def test_a_renamed_file_has_every_byte_or_the_task_fails_by_name(tine, compile_program, tmp_path, first_seed):
    source, words = HERE / "random_renames.cc", (first_seed, 200)
    outcome = tine.run("--no-backtrace", "--slots", 2, compile_program(source), "--", "/tmp", *words)
    assert outcome.code == 0, outcome
    (tmp_path / "scratch").mkdir()
    text, files = run_plain(source, tmp_path / "plain", tmp_path / "scratch", *words)
    refused = 0
    for line, wanted in zip(outcome.stdout.splitlines(), text.splitlines(), strict=True):
        if "refused" in line:
            assert re.search("a child (renamed|changed|moved on in) /tmp/", line), line
            refused += 1
            continue
        assert line == wanted
        for name in (f"{line.split()[0]}-{file}-3" for file in (0, 1)):
            assert outcome.files.get(name) == files.get(name), name
    assert 20 < refused < 140


TRACED = {
    "tb.sv": "module tb(input clk); endmodule",
    "main.cpp": (HERE / "forks_or_calls.h").read_text() + r"""
#include <verilated_vcd_c.h>
#include <random>
#include "Vtb.h"
// It dumps, and prints, times from `time` on. Its children share each step of `span` among them.
void Task(Vtb& top, VerilatedVcdC& wave, unsigned seed, uint64_t time, uint64_t span) {
  std::mt19937 random(seed);
  for (int steps = 2 + random() % 6; steps > 0; --steps, time += span) {
    const unsigned choice = random() % 8, first = random();
    const auto child = [&, time](size_t i) { Task(top, wave, first + i, time + i * span / 4, span / 32); };
    if (choice < 2 && span > 1) Children(choice == 0 ? 1 : 3, choice == 0, child, [] {});
    else if (choice == 2 && span < 32768) AbortTask();
    else top.clk = !top.clk, top.eval(), wave.dump(time), printf("#%lu\n", time);
  }
}
int main() {
  Verilated::traceEverOn(true);
  Vtb top;
  VerilatedVcdC wave;
  top.trace(&wave, 9), wave.open("wave.vcd");
  for (unsigned seed = 0; seed < 40; ++seed) Task(top, wave, seed, 1 + seed * 8 * 32768, 32768);
}""",
}


def test_a_shared_vcd_has_every_time_once(tine):
    outcome = tine.run("--no-backtrace", "--slots", 2, verilate_text(TRACED, "--trace", "-CFLAGS", "-std=c++20"))
    assert outcome.code == 0, outcome
    wave = outcome.files["wave.vcd"].decode()
    assert wave.count("$enddefinitions") == 1
    assert re.findall(r"^#\d+$", wave, re.M) == outcome.stdout.split() != []
