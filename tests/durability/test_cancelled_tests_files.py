"""L3003: the input log has only the hashes of a cancelled test's files, so whatever runs it again must find them."""

from pathlib import Path

import pytest

from harness.listed import write_list
from harness.processes import wait_until

WRITER = Path(__file__).resolve().parents[1] / "lists/long_writer.cc"
WAVE_BYTES = 9_000_000


def cancel_when_done(service, run, name):
    wait_until(lambda: service("logs", run, "--task", name, "--file", "done.log").stdout == "done\n", f"{name} has written all")
    service.check("cancel", run, "--task", name)


@pytest.fixture
def job(compile_program, tmp_path):
    return "--tests", write_list(tmp_path, {"long": ["1000", str(WAVE_BYTES)]}), compile_program(WRITER)


@pytest.mark.cluster
def test_the_second_pass_of_a_verified_run_has_them(start_cluster, job):
    cluster = start_cluster(4, "--slots", 1)
    cancel_when_done(cluster, run := cluster.submit("--verify", *job), "long")
    ended = cluster.wait(run)
    assert (ended.result["status"], len(ended.files["long/wave.vcd"])) == ("failed", WAVE_BYTES), ended


def test_an_export_replays_without_its_run(tine, job, tmp_path):
    cancel_when_done(tine, run := tine.submit(*job), "long")
    assert len(tine.wait(run).files["long/wave.vcd"]) == WAVE_BYTES
    tine.check("export", run, tmp_path / "export")
    tine.check("rm", run)
    tine.check("replay", tine.check("import", tmp_path / "export").strip())


def test_they_outlast_the_runs_process(tine, compile_program, tmp_path):
    tests = write_list(tmp_path, dict.fromkeys(["holds", "long"], ["1000", str(WAVE_BYTES)]))
    running = tine.start_run("--slots", 2, "--tests", tests, compile_program(WRITER))
    cancel_when_done(tine, run := wait_until(running.run_id, "the run is accepted"), "long")
    running.kill()
    assert len(tine.wait(run).files["long/wave.vcd"]) == WAVE_BYTES
    tine.check("replay", run)
