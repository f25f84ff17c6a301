"""A child's removal of its copy of a scratch file does not take, in silence, what its parent has written since."""

import pytest

SOURCE = r"""
#include <tine/tine.h>
#include <cstdio>
#include <fstream>
int main(int, char** argv) {
  const std::string how = argv[1];
  std::ofstream("/tmp/errors") << "old";
  auto child = tine::fork([&] { if (how != "control") std::remove("/tmp/errors"); });
  if (how != "rewritten") std::remove("/tmp/errors");
  std::ofstream("/tmp/errors") << "FAIL";
  child.join();
  std::string verdict = "pass";
  std::ifstream("/tmp/errors") >> verdict;
  std::puts(verdict.c_str());
}"""


@pytest.mark.parametrize("how", ["control", "new", "rewritten"])
def test_the_parents_later_file_stays(tine, compile_program, how):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", how)
    assert outcome.stdout == "FAIL\n" or (how == "rewritten" and "never merged" in outcome.stderr), outcome
