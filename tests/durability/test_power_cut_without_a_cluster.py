"""L460: what a run without a cluster has shown is on its disk."""

import subprocess

from harness.build import REPO, compile_tool
from harness.listed import verdicts
from harness.processes import wait_until

CODE = r"""#include <tine/tine.h>
#include <cstdio>
int main() {
  tine::fork([] { std::puts("the child"); }).join();
  std::puts("the root"), std::fflush(stdout);
  return std::getchar();
}"""


def test_text_and_verdicts_that_were_shown_outlast_a_power_cut(tine, compile_program, tmp_path):
    """The index and its log go back to what each was when it was last synced."""
    copies, vault = tmp_path / "copies", tine.home / "vault"
    preload = compile_tool(REPO / "tests/faults/copy_each_write.cc", "-shared", "-fPIC")
    program = compile_program(CODE)
    tine.check("ls")
    running = tine.start_run(program, stdin=subprocess.PIPE, env={"LD_PRELOAD": str(preload), "COPIES": str(copies)})
    wait_until(lambda: "the root" in running.text_so_far(), "its text is shown")
    run = running.run_id()
    wait_until(lambda: verdicts(tine, run).get("0.0") == "passed", "its verdict is shown")
    running.kill()

    (vault / "index.db-shm").unlink(missing_ok=True)
    for name in "index.db", "index.db-wal":
        last = max(copies.glob(f"* sync {name}"), key=lambda copy: int(copy.name.split()[0]))
        (vault / name).write_bytes((last / name).read_bytes())
    assert tine.wait(run).stdout == "the child\nthe root\n"
    assert verdicts(tine, run)["0.0"] == "passed"
