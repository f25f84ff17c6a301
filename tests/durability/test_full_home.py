"""A TINE_HOME on a full disk can be freed."""

import os
import subprocess

import pytest

from harness.build import TINE
from harness.disks import can_mount

MANY_OUTPUTS = """
#include <tine/tine.h>
#include <string>
int main() {
  for (long i = 0; i < 20'000; ++i) tine::output(std::to_string(i), std::as_bytes(std::span(&i, 1)));
}
"""


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_a_large_run_can_be_removed_from_a_full_disk(tine, compile_program):
    script = """
        mount -t tmpfs -o size=128m disk "$TINE_HOME" && run=$("$0" run "$1" 2>&1 | sed -n 's/^tine: run \\(.*\\): ok,.*/\\1/p')
        cat /dev/zero >"$TINE_HOME/filler" 2>/dev/null
        "$0" rm "${run:?}" && test "$(du -sk "$TINE_HOME/vault" | cut -f1)" -lt 1500
    """
    tine.home.mkdir()
    done = subprocess.run(["unshare", "-rm" if os.geteuid() else "-m", "sh", "-c", script, TINE, compile_program(MANY_OUTPUTS)],
                          env=tine.env, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stderr
