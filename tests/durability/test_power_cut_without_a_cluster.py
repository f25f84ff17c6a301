"""L460: what a run without a cluster has shown is on its disk."""

import subprocess

from harness.build import REPO, compile_tool
from harness.listed import verdicts, write_list
from harness.live import TALKER, await_text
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


def test_so_does_the_text_of_a_running_test(tine, compile_program, tmp_path):
    """L2504. Each file of that text goes back to what it held when it was synced, or to nothing."""
    (synced := tmp_path / "synced").mkdir()
    preload = compile_tool(REPO / "tests/faults/note_syncs.cc", "-std=c++20", "-shared", "-fPIC")
    tests = write_list(tmp_path, {"hangs": ["1", "5", "hang"]})
    running = tine.start_run("--tests", tests, compile_program(TALKER), env={"LD_PRELOAD": str(preload), "SYNCED": str(synced)})
    run = wait_until(running.run_id, "the run is accepted")
    shown = await_text(tine, run, "hangs").stdout
    running.kill()

    files = list(tine.home.glob("run-nodes/*.shown/*"))
    assert shown and files
    for file in files:
        copy = synced / str(file.stat().st_ino)
        file.write_bytes(copy.read_bytes() if copy.exists() else b"")
    assert tine.wait(run).files.get("hangs/stdout.log") == shown.encode()
