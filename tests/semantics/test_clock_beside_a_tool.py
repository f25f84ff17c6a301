"""Rule 10: a clock is about 10 ms behind the host's at most."""

from harness.tools import write_script

SOURCE = r"""
#include <tine/tine.h>
#include <cstdio>
#include <ctime>
int main() {
  char line[64];
  std::fgets(line, sizeof line, popen("sleeper", "r"));
  tine::fork([] { std::printf("%ld ", std::time(nullptr)); }).join();
  std::printf("%ld", std::time(nullptr));
}
"""


def test_a_parents_clock_is_not_behind_its_joined_childs(tine, compile_program, tmp_path):
    tool = write_script(tmp_path / "sleeper", "echo ready; sleep 20")
    outcome = tine.run(compile_program(SOURCE), env={"TINE_TOOLS": str(tool)})
    childs, parents = map(int, outcome.stdout.split())
    assert parents >= childs - 1
