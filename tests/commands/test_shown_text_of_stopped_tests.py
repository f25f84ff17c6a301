"""What `tine logs` has shown of a running test should outlast the attempt that printed it."""

import pytest

from harness.listed import write_list
from harness.live import TALKER, await_text
from harness.processes import wait_until


class TextIsGone(AssertionError):
    pass


@pytest.mark.xfail(reason="L970: shown text is saved only when its test is stopped", strict=True, raises=TextIsGone)
def test_a_run_that_lost_its_process_keeps_the_text_that_was_shown(tine, compile_program, tmp_path):
    running = tine.start_run("--tests", write_list(tmp_path, {"hangs": ["1", "5", "hang"]}), compile_program(TALKER))
    run = wait_until(running.run_id, "the run is accepted")
    shown = await_text(tine, run, "hangs").stdout
    running.kill()
    tine.check("cancel", run)
    ended = tine.wait(run)
    assert ended.result["status"] == "aborted"
    if ended.files.get("hangs/stdout.log") != shown.encode():
        raise TextIsGone(ended)
