"""What `tine logs` has shown of a running test should outlast the attempt that printed it."""

import pytest

from harness.listed import write_list
from harness.live import TALKER, await_text
from harness.processes import wait_until


class TextIsGone(AssertionError):
    pass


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


def test_a_home_keeps_shown_text_until_its_run_is_gathered_and_no_longer(tine, compile_program, tmp_path):
    running = tine.start_run("--tests", write_list(tmp_path, {"hangs": ["2", "40", "hang"]}), compile_program(TALKER))
    run = wait_until(running.run_id, "the run is accepted")
    shown = read_logs(tine, run, "hangs")
    running.kill()
    files = tine.wait(run).files
    assert {log: files.get(f"hangs/{log}") for log in shown} == shown
    assert not list(tine.home.glob("run-nodes/*.shown"))


def read_logs(service, run, name):
    """All that a talker which hangs has written."""
    wait_until(lambda: service("logs", run, "--task", name, "--file", "sim.log").stdout.endswith("done\n"), "it has logged")
    log = service.check("logs", run, "--task", name, "--file", "sim.log")
    text = await_text(service, run, name)
    return {"stdout.log": text.stdout.encode(), "stderr.log": text.stderr.encode(), "sim.log": log.encode()}


@pytest.mark.parametrize("loses_lead", [False, True])
def test_preempted_tests_keep_the_text_that_was_shown(loses_lead, start_cluster, compile_program, tmp_path):
    """No attempt is left to take a parting look at."""
    cluster = start_cluster(4, "--slots", 1)
    program = compile_program(TALKER)
    run = cluster.submit("--tests", write_list(tmp_path, {"one": ["1", "40", "hang"], "two": ["2", "40", "hang"]}), program)
    shown = {name: read_logs(cluster, run, name) for name in ["one", "two"]}
    urgent = write_list(cluster.new_folder(), {"urgent": {"args": ["{seed}", "1", "hang"], "seeds": 4}})
    other = cluster.submit("--priority", 1, "--tests", urgent, program)
    for number in range(1, 5):
        await_text(cluster, other, f"urgent-{number}")
    if loses_lead:
        cluster.destroy(cluster.lead_of(run))
        cluster.check("cancel", run)
    else:
        for name in shown:
            cluster.check("cancel", run, "--task", name)
    cluster.check("cancel", other)

    ended = cluster.wait(run)
    assert ended.result["status"] == ("aborted" if loses_lead else "failed")
    assert {name: {log: ended.files.get(f"{name}/{log}") for log in logs} for name, logs in shown.items()} == shown
    if not loses_lead:
        cluster.check("replay", run)
