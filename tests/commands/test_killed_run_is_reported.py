"""W143: a long run is in the morning report however it ended."""

import os
import signal
import time

import pytest

from harness.listed import SUBJECT, write_list
from harness.processes import wait_until


@pytest.mark.parametrize("flags", [[], ["--nodes", 1]])
@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_ls_lists_a_long_run_whose_host_has_just_died(tine, compile_program, tmp_path, how, flags):
    tests = {"bad": ["say=%Error: tb.sv:29: wrong sum"], "soak": ["hang"]}
    running = tine.start_run(*flags, "--slots", 2, "--tests", write_list(tmp_path, tests), compile_program(SUBJECT))
    wait_until(running.run_id, "it has begun")
    run = running.run_id()
    time.sleep(15)  # Longer than the report looks back.
    killed = time.time()
    os.kill(running.pid, how)
    running.wait()
    for _ in range(2):  # The first may clear away what the host left.
        assert run in tine.check("ls", "--since", f"{int(time.time() - killed) + 10}s")
