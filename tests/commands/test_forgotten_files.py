"""A bench fails for a file beside its list that it could not read, and not for one that it only clears away."""

import subprocess

import pytest

from harness.build import TINE
from harness.listed import verdicts, write_list

BENCH = r"""
#include <glob.h>
#include <cstdio>
#include <filesystem>
#include <string>
int main(int, char** argv) {
  const std::string way = argv[1];
  if (way == "absolute") fopen(FOLDER "/vectors.hex", "r");
  if (way == "relative") fopen("vectors.hex", "r");
  if (way == "verilog") fopen("program.v", "r");  // As objcopy -O verilog writes, for $readmemh.
  if (glob_t found; way == "glob") glob("*.hex", 0, nullptr, &found);
  if (way == "clear") std::filesystem::remove_all("waves"), std::filesystem::create_directory("waves");
}"""


def verdict(tine, tmp_path, way, has_litter=False):
    folder = tmp_path / "bench"
    folder.mkdir()
    (folder / "vectors.hex").write_text("12\n")
    (folder / "program.v").write_text("12\n")
    if has_litter:
        (folder / "waves").mkdir()  # From a plain run.
    (tmp_path / "b.cc").write_text(BENCH.replace("FOLDER", f'"{folder}"'))
    subprocess.run([TINE, "c++", "-std=c++17", "b.cc", "-o", "b"], cwd=tmp_path, check=True)
    return verdicts(tine, tine.run("--tests", write_list(folder, {"t": [way]}), tmp_path / "b").result["run"])["t"]


@pytest.mark.xfail(strict=True, reason="W3746: only relative names are known")
@pytest.mark.parametrize("way", ["absolute", "glob"])
def test_a_forgotten_file_in_the_lists_folder_fails_the_bench(tine, tmp_path, way):
    assert verdict(tine, tmp_path, way) == "failed"


def test_a_bench_may_clear_its_output_folder(tine, tmp_path):
    assert verdict(tine, tmp_path, "clear", has_litter=True) == "passed"


@pytest.mark.parametrize(("way", "wanted"), [("relative", "failed"), ("verilog", "failed"), ("clear", "passed")])
def test_only_a_file_that_is_there_fails_it(tine, tmp_path, way, wanted):
    assert verdict(tine, tmp_path, way) == wanted
