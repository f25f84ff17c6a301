"""L3549: "Text is saved before it is shown, so a stopped test keeps it", also that of `logs --file` (docs/running-tests.md)."""

import subprocess

import pytest

from harness.build import TINE
from harness.disks import can_mount
from harness.listed import write_list

pytestmark = pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
BENCH = r"""
#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main(int argc, char** argv) {
  FILE* const log = fopen("sim.log", "w");
  fputs("logged\n", log), fflush(log);
  while (argc == 1 || tine::io::read("gate", 0, 1).at(0) == std::byte{'0'}) usleep(100'000);
  return ftruncate(creat("disk.img", 0666), 1 << 30);
}"""
SCRIPT = """mount -t tmpfs -o size=200m,mode=700 disk "$TINE_HOME" || exit
printf 0 >gate
"$0" run --slots 2 --live gate=gate --tests tests.toml --out out "$1" &
until run=$("$0" ls --json | grep -Po '"run": *"\\K\\w+') && "$0" logs $run --task a --file sim.log || [ $SECONDS -gt 60 ]; do
  sleep 0.2
done
printf 1 1<>gate
while "$0" logs $run --task a --file sim.log >/dev/null && [ $SECONDS -lt 20 ]; do sleep 0.2; done
"$0" cancel $run; wait"""


def log_after_cancel(tine, program, folder):
    tine.home.mkdir()
    write_list(folder, {"a": ["ends"], "hangs": []})
    command = ["unshare", "-rm", "bash", "-c", SCRIPT, TINE, program]
    done = subprocess.run(command, env=tine.env, cwd=folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=180)
    assert done.stdout == "logged\n", done
    return [log.read_text() for log in folder.glob("out/a/sim.log")]


def test_the_log_is_kept_though_the_tests_other_files_do_not_fit(tine, compile_program, tmp_path):
    assert log_after_cancel(tine, compile_program(BENCH), tmp_path) == ["logged\n"]
