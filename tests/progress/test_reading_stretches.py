"""Tasks that read stretches of other nodes' data fetch little else, and get the right bytes whatever befalls the holders."""

import os
import signal
import subprocess

import pytest

from harness import build

PROGRAM = build.REPO / "bench/scale/stretches.cc"
SIZES = ("--bytes", 480_000_000, "--tasks", 60)
NODES = 4


def make_and_read(cluster, program, loop, before_reading=lambda run: None):
    """Returns the bytes that the program has read, and checked."""
    command = [str(word) for word in (build.TINE, "run", program, "--", *SIZES, "--loop", loop)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, env=cluster.env, text=True, **pipes) as job:
        run = job.stderr.readline().split()[-1]
        assert job.stdout.readline().startswith("phase make")
        before_reading(run)
        job.stdin.close()
        text, errors = job.stdout.read(), job.stderr.read()
    assert job.returncode == 0, errors
    return int(text.split()[-1])


@pytest.mark.parametrize("loop", [0, 1], ids=["accumulate", "copy"])
def test_little_is_fetched_beyond_the_end_of_a_stretch(start_cluster, compile_program, loop):
    cluster = start_cluster(NODES, "--slots", 1, "--memory", "1G")

    def sent_bytes():
        return sum(cluster.metric(node["id"], "tine_sent_blob_bytes_total") for node in cluster.nodes())

    def sent_for_each_read():
        before = []
        read_bytes = make_and_read(cluster, compile_program(PROGRAM), loop, lambda run: before.append(sent_bytes()))
        return (sent_bytes() - before[0]) / read_bytes

    # About three quarters of what is read lies on other nodes, by the luck of placement. To guess the ends sends 0.9 to 1.
    assert any(sent_for_each_read() < 0.84 for _ in range(3))


def test_the_answer_is_right_though_one_holder_has_restarted_and_another_is_paused(start_cluster, compile_program):
    cluster = start_cluster(NODES + 1, "--slots", 1, "--memory", "1G")
    paused = []

    def strike(run):
        lead = cluster.lead_of(run)
        first, second = [node for node in cluster.nodes() if node["id"] != lead][-2:]
        cluster.kill(first["id"])
        cluster.restart(first["id"])
        paused.append(second["pid"])
        os.killpg(second["pid"], signal.SIGSTOP)

    try:
        assert make_and_read(cluster, compile_program(PROGRAM), 0, strike) > 0
    finally:
        for pid in paused:
            os.killpg(pid, signal.SIGCONT)
