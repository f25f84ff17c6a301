"""Nodes' data, or TMPDIR, on a file server, as under `tine-slurm`."""

import random
import subprocess
import time

import pytest

from debugging.test_kept_checkpoints import rounds_in
from harness.build import REPO
from harness.command import Tine
from harness.debugger import gdb
from harness.examples import EXAMPLES
from harness.file_server import serve, served_cluster
from harness.listed import verdicts, write_list
from harness.noise import NOISE
from harness.processes import wait_until
from test_packed_results import await_saved


@pytest.fixture
def cluster(tmp_path):
    with served_cluster(tmp_path / "c") as served:
        yield served


def test_a_large_test_that_has_ended_outlasts_a_restart(cluster, compile_program, tmp_path):
    program = compile_program(NOISE)
    cluster.up(3, "--slots", 1, "--memory", "1G")
    tests = write_list(tmp_path, {"large": ["20", "1", str(2 * 10**9)], "hung": ["0", "2", str(10**18)]})
    for limit_s in 30, 90:  # The second only if the job's time ran out before the fault.
        earliest_end = time.monotonic() + limit_s
        run = cluster.submit("--timeout", limit_s, "--tests", tests, program)
        time_is_up = time.monotonic() + limit_s + 2
        wait_until(lambda: verdicts(cluster, run).get("large") == "passed", "the large test has ended", timeout_s=30)
        await_saved(cluster, run, 1)
        cluster.down()
        was_running = time.monotonic() < earliest_end
        time.sleep(max(0, time_is_up - time.monotonic()))  # So it is not run again, as if it took an hour.
        cluster.check("cluster", "up")
        if was_running:
            break
    outcome = cluster.wait(run)
    assert was_running and "--timeout" in outcome.result["reason"], outcome
    assert "large/wave.fst" in list(outcome.files), outcome


def test_recover_brings_back_an_acknowledged_run(cluster):
    cluster.up(5, "--slots", 1)
    run = cluster.submit(EXAMPLES / "hello")
    cluster.check("wait", run)
    for node in "n0", "n1", "n2":
        cluster.kill(node)
    cluster.check("cluster", "recover", timeout_s=35)
    cluster.check("cluster", "up")
    wait_until(lambda: run in cluster("ls").stdout, "the run is listed again")


@pytest.mark.xfail(reason="H113: a pack's dead chunks are freed only by punching holes", strict=True, raises=AssertionError)
def test_a_purge_frees_what_the_last_night_does_not_share(cluster, compile_program, tmp_path):
    def mebibytes_in_packs():
        sizes = subprocess.run("du -cm nodes/*/data/vault/packs", shell=True, cwd=cluster.dir, capture_output=True)
        return int(sizes.stdout.split()[-2])

    cluster.up(3, "--slots", 1, "--memory", "512M")
    chance = random.Random(1)
    chunks = [chance.randbytes(64 << 10) for _ in range(512)]
    runs = []
    for _ in range(6):
        chunks = [chunk if chance.random() < 0.5 else chance.randbytes(len(chunk)) for chunk in chunks]
        (tmp_path / "image").write_bytes(b"".join(chunks))
        runs.append(cluster.submit("--input", tmp_path / "image", compile_program("int main() {}")))
        cluster.check("wait", runs[-1])
    for run in runs[:-1]:
        cluster.check("rm", run)
    cluster.check("bin", "purge", "--all")
    wait_until(lambda: mebibytes_in_packs() < 2 * 3 * 32, "the nodes keep under twice what is left", timeout_s=30)


def test_an_export_into_a_pipe_has_the_trail(tine, compile_program, tmp_path):
    tests = write_list(tmp_path, {f"t{seed}": ["1", str(seed)] for seed in range(4)})
    run = tine.run("--trail", "64M", "--tests", tests, compile_program(NOISE)).result["run"]
    tine.check("export", run, tmp_path / "export")
    with serve(tmp_path / "scratch") as executable:
        env = tine.env | {"TMPDIR": str(tmp_path / "scratch")}
        piped_bytes = len(subprocess.run([executable, "export", run, "/dev/stdout"], env=env, capture_output=True, check=True).stdout)
    assert piped_bytes == (tmp_path / "export").stat().st_size


def test_a_failed_task_keeps_its_checkpoints(tine, compile_program, tmp_path):
    job = compile_program(REPO / "tests/debug/long_test.cc"), "--", rounds_in(tine, 4), "abort"
    with serve(tmp_path / "served") as executable, Tine(tmp_path / "served", executable) as served:
        run = served.run("--no-backtrace", *job).result["run"]
        assert "checkpoint after" in gdb(served, run, "0", "monitor checkpoints")
