"""Rule 17 for a run with no standing cluster, whose processes are signalled."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest

from harness.listed import SUBJECT, verdicts, write_list
from harness.processes import descendants, is_running, send_signal, wait_until

TESTS = {"before": ["say=before"], "soak": ["spin=999999999999999"], "after": ["say=after", "exit=1"]}
ENDED = {"before": "passed", "after": "failed"}


@pytest.fixture
def job(compile_program, tmp_path):
    return "--slots", 2, "--memory", "256M", "--tests", write_list(tmp_path, TESTS), compile_program(SUBJECT)


term_and_kill = pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL], ids=["TERM", "KILL"])


def host_of(tine, run):
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if str(tine.home / f"scratch/{run}.host") in map(os.readlink, (process / "fd").iterdir()):
                return int(process.name)
    return None


def is_etcd(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_text() == "etcd\n"
    return False


def check_kept(tine, run):
    outcome = tine.wait(run)
    assert {name: outcome.files.get(f"{name}/stdout.log") for name in ENDED} == {name: f"{name}\n".encode() for name in ENDED}, outcome
    assert verdicts(tine, run) == ENDED | {"soak": "unfinished"}


@term_and_kill
def test_a_submitted_run_keeps_its_ended_tests(number, tine, job):
    run = tine.submit(*job)
    wait_until(lambda: verdicts(tine, run) == ENDED | {"soak": "running"}, "two tests have ended")
    os.kill(wait_until(lambda: host_of(tine, run), "its host is found"), number)
    check_kept(tine, run)


@pytest.mark.cluster
@term_and_kill
def test_a_run_on_private_nodes_keeps_its_ended_tests(number, tine, job):
    running = tine.start_run("--nodes", 3, *job)
    run = wait_until(running.run_id, "the run is accepted")
    logs = list(tine.home.glob("run-nodes/*.cluster/nodes/*/log"))
    wait_until(lambda: any("is saved, with 2 tasks" in log.read_text() for log in logs), "two tests are saved")
    below = descendants(running.pid)
    etcd = [pid for pid in below if is_etcd(pid)]
    for pid in below:
        send_signal(pid, number)
    # As with a large run, the command is slower to act than the nodes.
    wait_until(lambda: not any(map(is_running, etcd)), "etcd has obeyed")
    send_signal(running.pid, number)
    running.wait()
    check_kept(tine, run)


@pytest.mark.cluster
def test_other_commands_follow_and_cancel_a_run_on_private_nodes(tine, job):
    running = tine.start_run("--nodes", 3, *job)
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: verdicts(tine, run) == ENDED | {"soak": "running"}, "two tests have ended")
    assert tine.check("logs", run, "--task", "after") == "after\n"
    assert run in tine.check("ls", "--json")
    tine.check("cancel", run)
    assert running.wait().code == 4
    check_kept(tine, run)
    assert not list(tine.home.glob("run-nodes/*.cluster"))


@pytest.mark.cluster
def test_the_disks_of_private_nodes_stay_until_their_run_is_ended(tine, job):
    other = tine.submit(*job)
    running = tine.start_run("--nodes", 2, *job)
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: verdicts(tine, run) == ENDED | {"soak": "running"}, "two tests have ended")
    send_signal(running.pid, signal.SIGKILL)
    running.wait()
    tine.check("rm", other)  # It collects the garbage.
    check_kept(tine, run)
    assert not list(tine.home.glob("run-nodes/*.cluster"))


@pytest.mark.cluster
def test_the_disks_of_private_nodes_outlast_an_earlier_releases_collection(tine, job):
    running = tine.start_run("--nodes", 2, *job)
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: verdicts(tine, run) == ENDED | {"soak": "running"}, "two tests have ended")
    below = descendants(running.pid)
    send_signal(running.pid, signal.SIGKILL)
    running.wait()
    wait_until(lambda: not any(map(is_running, below)), "the nodes have ended")
    shutil.rmtree(tine.home / "scratch")  # As 0.5.0 empties it.
    check_kept(tine, run)
