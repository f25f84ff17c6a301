"""W230: a child whose files an abort could not keep is unfinished, whether it had passed or failed."""

from harness.listed import by_name
from harness.processes import wait_until

CODE = """#include <tine/tine.h>
#include <fcntl.h>
#include <unistd.h>
#include <cstdlib>
#include <string>
int main() {
  for (const int images : {0, 100}) {
    try {
      tine::fork([images] {
        for (int i = 0; i < images; ++i) ftruncate(creat(std::to_string(i).c_str(), 0644), (32L << 30) + i);
        exit(1);
      }).join();
    } catch (const tine::TaskFailed&) {
    }
  }
  for (volatile bool hangs = true; hangs;) continue;
}"""


def test_a_failed_child_whose_files_are_too_large_to_save_is_unfinished(tine, compile_program):
    run = tine.submit("--slots", 1, "--memory", "2G", compile_program(CODE))
    wait_until(lambda: len(tine.steps(run)) == 2, "both are joined")
    tine.check("cancel", run)
    tine.wait(run)
    tests = by_name(tine, run)
    assert [tests[task]["verdict"] for task in ("0.0", "0.1")] == ["failed", "unfinished"]
    assert "could not be kept" in tests["0.1"]["reason"] and "it had failed" in tests["0.1"]["reason"]
