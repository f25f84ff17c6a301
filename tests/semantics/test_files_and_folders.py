"""Inputs show in the working folder (rule 14), and no call on a file or a folder pretends (rule 15)."""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

LIKE_LINUX = Path(__file__).parents[1] / "calls/files_like_linux.cc"

WALKS_INPUTS = r"""
#include <filesystem>
#include <fstream>
#include <iostream>
int main() {
  for (const auto& entry : std::filesystem::recursive_directory_iterator("/in")) {
    const auto name = entry.path().lexically_relative("/in");
    if (!entry.is_directory()) std::cout << name.string() << '=' << std::ifstream(name).rdbuf() << ' ';
  }
}
"""


def make_files(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def test_calls_on_files_answer_as_in_a_plain_build(tine, compile_program, tmp_path):
    given = {"given/one.txt": "one", "given/deep/two.txt": "two"}
    make_files(tmp_path, given)
    outcome = tine.run("--input", tmp_path / "given", compile_program(LIKE_LINUX, "-w"))
    subprocess.run(["clang++-19", "-std=gnu++20", "-w", LIKE_LINUX, "-o", tmp_path / "plain"], check=True)
    with tempfile.TemporaryDirectory() as folder:  # The program gives up root, and could not then reach tmp_path.
        make_files(Path(folder), given)
        for path in [Path(folder), *Path(folder).rglob("*")]:
            path.chmod(0o755 if path.is_dir() else 0o644)
            if os.geteuid() == 0:
                os.chown(path, 1000, 1000)
        plain = subprocess.run([tmp_path / "plain"], cwd=folder, check=True, capture_output=True, text=True)
        files = {str(path.relative_to(folder)): path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}
    assert outcome.stdout.splitlines() == plain.stdout.splitlines(), outcome.stderr
    assert (outcome.code, outcome.files) == (0, files)


def test_an_input_is_named_by_its_last_part_and_may_be_a_folder(tine, compile_program, tmp_path):
    make_files(tmp_path, {"a/rom.hex": "1", "tests/alu/add.hex": "2", "tests/x": "3"})
    (tmp_path / "tests/linked").symlink_to("../a")
    (tmp_path / "tests/dangling").symlink_to("none")
    flags = ["--input", "a/rom.hex", "--input", "tests/", "--input", "more/of=a"]
    outcome = tine.run(*flags, compile_program(WALKS_INPUTS), cwd=tmp_path)
    assert outcome.stdout == "more/of/rom.hex=1 rom.hex=1 tests/alu/add.hex=2 tests/linked/rom.hex=1 tests/x=3 ", outcome
    assert outcome.files == {}


@pytest.mark.parametrize("inputs, message", [
    (["x=a/x", "x/y=a/x"], "both a file and the folder"),
    (["a", "a/x=a/x"], "twice"),
    (["a/x", "b/x"], "twice"),
    (["empty"], "no files"),
    (["piped"], "piped/fifo is neither a file nor a folder"),
    (["looped"], "looped/self"),
    (["absent"], "absent"),
])
def test_inputs_that_cannot_be_shown_are_refused(tine, compile_program, tmp_path, inputs, message):
    make_files(tmp_path, {"a/x": "", "b/x": "", "piped/x": "", "looped/x": ""})
    (tmp_path / "empty").mkdir()
    os.mkfifo(tmp_path / "piped/fifo")
    (tmp_path / "looped/self").symlink_to(".")
    refused = tine("run", *(f"--input={value}" for value in inputs), compile_program(WALKS_INPUTS), cwd=tmp_path)
    assert refused.code == 2 and message in refused.stderr, refused


def test_files_that_could_not_be_opened_and_calls_that_were_declined_are_warned_of(tine, compile_program):
    outcome = tine.run(compile_program(r"""#include <unistd.h>
    #include <cerrno>
    #include <cstdio>
    #include <ctime>
    int main() {
      fopen("program.hex", "r"), fopen("/etc/passwd", "r"), tzset(), fopen("/scratch/sim.log", "w"), fopen("log", "w");
      return link("log", "twin") != -1 || errno != EPERM || symlink("log", "latest") != 0;
    }"""))
    assert outcome.code == 0, outcome
    warnings = str(outcome.result["warnings"])
    assert len(outcome.result["warnings"]) == 4, warnings
    for text in "program.hex: No such file", "/scratch/sim.log: Read-only", "link is not supported", "/out/latest is a symbolic link":
        assert text in warnings


def test_the_maker_of_a_file_that_was_appended_to_replays(tine, compile_program):
    outcome = tine.run(compile_program(r"""#include <tine/tine.h>
    #include <fstream>
    int main() {
      for (const char* word : {"boot", " test"}) tine::fork([=] { std::ofstream("log", std::ios::app) << word; }).join();
    }"""))
    assert outcome.files == {"log": b"boot test"}
    for flags in [], ["--task", "0.0"]:
        tine.check("replay", outcome.result["run"], *flags)
    appender = tine("replay", outcome.result["run"], "--task", "0.1")
    assert appender.code == 2 and "1 step matches" in appender.stderr and "not compared: what it appended" in appender.stderr, appender


def test_only_an_input_itself_can_be_copied_onto_its_name(tine, compile_program, tmp_path):
    make_files(tmp_path, {"config": "given", "roms/boot": "1"})
    outcome = tine.run("--input", tmp_path / "config", "--input", tmp_path / "roms", compile_program(r"""#include <filesystem>
    #include <fstream>
    #include <iostream>
    namespace fs = std::filesystem;
    int main() {
      std::ofstream("/tmp/defaults") << "usual";
      std::error_code error;
      std::cout << fs::copy_file("/tmp/defaults", "config", fs::copy_options::skip_existing);
      std::cout << fs::copy_file("/tmp/defaults", "config", error) << error.message() << std::ifstream("config").rdbuf();
      fs::copy("/in/roms", "roms", fs::copy_options::recursive);
    }"""))
    assert (outcome.code, outcome.stdout, outcome.files) == (0, "00File existsgiven", {"roms/boot": b"1"}), outcome
