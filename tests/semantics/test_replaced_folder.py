"""A join brings all that a child did to names, also where it put a folder in the place of something else."""

import pytest

SOURCE = r"""
#include <tine/tine.h>
#include <cassert>
#include <filesystem>
#include <fstream>
namespace fs = std::filesystem;
int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "file") std::ofstream("/tmp/work") << "x";
  if (how == "folder") fs::create_directory("/tmp/work");
  const auto renew = [] { fs::remove_all("/tmp/work"), fs::create_directories("/tmp/work/failed"); };
  tine::fork([&] {
    tine::fork(renew).join();
    assert(fs::exists("/tmp/work/failed"));
    fs::remove_all("/tmp/work");
  }).join();
  assert(!fs::exists("/tmp/work"));
}"""


@pytest.mark.parametrize("how", ["control", "file", "folder"])
def test_the_parent_sees_what_the_child_left(tine, compile_program, how):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", how)
    assert outcome.code == 0, outcome
