"""A profile-guided build takes the folder of a training run as it is, whether that ran a list or forked its own tests."""

import re
import subprocess

import pytest

from harness.build import TINE, compile_program

SOURCE = """#include <tine/tine.h>
#include <cstdio>
#include <string>
int sums[3];
extern "C" [[gnu::noinline]] void Cycle(std::size_t test) { ++sums[test]; }
void (*volatile cycle)(std::size_t) = Cycle;
void Test(std::size_t test) {
  for (int i = 0; i < 100; ++i) cycle(test);
}
int main(int argc, char** argv) {
  Test(0);
  if (argc > 1) tine::parallel_for(3, Test, {.keep = argv[1] == std::string("only") ? tine::only(sums) : tine::everything()});
  std::printf("%d %d %d\\n", sums[0], sums[1], sums[2]);
}
"""


def compile_with(folder, *flags):
    command = [TINE, "c++", "-O2", f"-fprofile-use={folder}", "-x", "c++", "-", *flags]
    return subprocess.run(command, input=SOURCE, text=True, capture_output=True)


def cycles_counted_in(folder):
    compiled = compile_with(folder, "-S", "-emit-llvm", "-o", "-")
    assert compiled.returncode == 0, compiled.stderr
    number = re.search(r"^define .*@Cycle\(.* !prof (!\d+)", compiled.stdout, re.M)[1]
    return int(re.search(number + r' = !\{!"function_entry_count", i64 (\d+)', compiled.stdout)[1])


def train(tine, folder, *flags, arguments=()):
    outcome = tine("run", "--out", folder, *flags, compile_program(SOURCE, "-fprofile-generate"), "--", *arguments)
    assert outcome.code == 0 and "warning" not in outcome.stderr, outcome


@pytest.mark.parametrize("keep", ["only", "everything"])
def test_each_childs_work_counts_once_and_the_answer_stays(tine, tmp_path, keep):
    train(tine, tmp_path / "training", arguments=[keep])
    assert cycles_counted_in(tmp_path / "training") == 400
    compiled = compile_with(tmp_path / "training", "-o", tmp_path / "guided")
    assert (compiled.returncode, compiled.stderr) == (0, "")
    outcome = tine.run(tmp_path / "guided", "--", keep)
    assert outcome.stdout == "200 100 100\n", outcome


def test_each_listed_test_counts_and_so_does_a_later_run(tine, tmp_path):
    (tmp_path / "tests.toml").write_text("".join(f'[[test]]\nname = "a,b-{i}"\n' for i in range(5)))
    train(tine, tmp_path / "training/first", "--tests", tmp_path / "tests.toml")
    assert cycles_counted_in(tmp_path / "training") == 500
    train(tine, tmp_path / "training/second")
    assert cycles_counted_in(tmp_path / "training") == 600


def test_a_folder_with_no_profile_or_a_damaged_one_is_refused_by_name(tmp_path):
    compiled = compile_with(tmp_path, "-fsyntax-only")
    assert compiled.returncode == 2 and f"{tmp_path} has no profile" in compiled.stderr, compiled
    (tmp_path / "damaged.profraw").write_bytes(b"\xff" * 100)
    compiled = compile_with(tmp_path, "-fsyntax-only")
    assert compiled.returncode == 2 and "damaged.profraw" in compiled.stderr, compiled
    assert [file.name for file in tmp_path.iterdir()] == ["damaged.profraw"]
