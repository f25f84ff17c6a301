"""L3003, L3540, L3761: any ending, at any moment, of a test with files of any size keeps all that a plain run had written by then."""

import os
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.images import shell_image
from harness.listed import by_name, write_list
from harness.live import await_text, hung_command
from harness.processes import wait_until

WRITER = Path(__file__).resolve().parents[1] / "lists/random_writer.cc"
KINDS = ["bench", "command", "before", "after"]
ENDINGS = ["cancel_test", "cancel_run", "signal", "gave_way_test", "gave_way_run", "lead_lost_test"]
FIRST_SEED = int(os.environ.get("TINE_FIRST_SEED", 0))


@pytest.fixture(scope="module")
def plain_writer(tmp_path_factory):
    program = tmp_path_factory.mktemp("plain") / "writer"
    subprocess.run(["g++", "-O2", "-static", WRITER, "-o", program], check=True)
    return program


def plain_files(plain_writer, folder, *arguments):
    folder.mkdir()
    ran = subprocess.run([plain_writer, *arguments, "end"], cwd=folder, capture_output=True, check=True)
    return {file.name: file.read_bytes() for file in folder.iterdir()} | {"stdout.log": ran.stdout}


def job_of(kind, folder, arguments, plain_writer, compile_program):
    folder.mkdir()
    if kind == "bench":
        return "--tests", write_list(folder, {"t": arguments}), compile_program(WRITER)
    (folder / "writer").write_bytes(plain_writer.read_bytes())
    (folder / "writer").chmod(0o755)
    tests = write_list(folder, {"t": {kind: ["./writer", *arguments]}}, image=[str(shell_image())])
    return ("--tests", tests) if kind == "command" else ("--tests", tests, compile_program("int main() {}"))


def case_of(seed):
    kind, ending = KINDS[seed % len(KINDS)], ENDINGS[seed // len(KINDS) % len(ENDINGS)]
    is_alone = ending == "signal" or (ending.startswith("cancel") and random.Random(seed).random() < 0.5)
    return pytest.param(seed, kind, ending, is_alone, id=f"{seed}-{kind}-{ending}", marks=[] if is_alone else [pytest.mark.cluster])


@pytest.mark.parametrize("seed, kind, ending, is_alone", map(case_of, range(FIRST_SEED, FIRST_SEED + len(KINDS) * len(ENDINGS))))
def test_a_stopped_test_keeps_what_a_plain_run_had_written(seed, kind, ending, is_alone, tine, start_cluster, compile_program, plain_writer,
                                                           tmp_path):
    draw = random.Random(seed)
    count = draw.choice([3, 60, 120])
    mark = draw.choice([count, draw.randrange(count + 1)])
    arguments = [str(seed), str(count), str(draw.choice([1000, 100_000, 3_000_000, 3_000_000])), str(mark)]
    least = plain_files(plain_writer, tmp_path / "least", *arguments)
    most = plain_files(plain_writer, tmp_path / "most", *arguments[:3], str(count))
    job = job_of(kind, tmp_path / "list", arguments, plain_writer, compile_program)

    service = tine if is_alone else start_cluster(1 if ending.startswith("gave_way") else 4, "--slots", 1)
    running = tine.start_run(*job) if ending == "signal" else None
    run = wait_until(running.run_id, "the run is accepted") if running else service.submit(*job)
    wait_until(lambda: "reached" in service("logs", run, "--task", "t", "--file", "stderr.log").stdout, "it has come so far")
    urgent = None
    if ending.startswith("gave_way"):
        leaves = kind in ("bench", "command")  # A step only stands still, and so does a test in its first seconds.
        time.sleep(2 if leaves else 0)
        urgent = service.submit("--priority", 5, "--tests", write_list(tmp_path, {"urgent": hung_command()}))
        await_text(service, urgent, "urgent")
        wait_until(lambda: not leaves or by_name(service, run)["t"]["verdict"] == "waiting", "it has left its node", timeout_s=30)
    if running:
        os.kill(running.pid, signal.SIGTERM)
        running.wait()
    else:
        lead = service.lead_of(run) if ending == "lead_lost_test" else None
        service.check("cancel", run, *(["--task", "t"] if ending.endswith("_test") else []))
        if lead:
            service.kill(lead)
    if urgent:
        service.check("cancel", urgent)

    ended = service.wait(run)
    kept = {name.removeprefix("t/"): contents for name, contents in ended.files.items()}
    assert by_name(service, run)["t"]["verdict"] == "unfinished"
    assert kept.pop("stderr.log") == b"reached\n"
    assert [name for name in least if name not in kept or not kept[name].startswith(least[name])] == []
    assert [name for name in kept if not most[name].startswith(kept[name])] == []
    if ending.endswith("_test"):
        again = service.run("--input-log", run, *job)
        assert again.files == ended.files and again.result["output_hash"] == ended.result["output_hash"]
        service.check("replay", run)
