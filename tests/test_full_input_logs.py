"""One of three disks fills while a job makes logged calls, or ends."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from harness.build import TINE
from harness.disks import can_mount, fill
from harness.processes import wait_until

pytestmark = pytest.mark.skipif(not can_mount(), reason="needs user namespaces")

ECHO = """
#include <iostream>
#include <string>
int main() {
  for (std::string line; std::getline(std::cin, line);) std::cout << line.size() << std::endl;
}
"""


def test_a_job_under_way_outlasts_a_disk_that_is_full_for_five_seconds(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    data_dir = cluster.kill("n0")
    script = 'mount -t tmpfs -o size=256m disk "$1" && exec "$0" cluster restart --node n0'
    subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, data_dir], env=cluster.env, check=True)
    client = cluster.start_run(compile_program(ECHO), stdin=subprocess.PIPE)
    os.write(client.process.stdin.fileno(), b"first\n")
    wait_until(lambda: client.text_so_far() == "5\n", "the job is under way")

    filler = fill(Path(f"/proc/{cluster.node('n0')['pid']}/root{data_dir}"))
    os.write(client.process.stdin.fileno(), b"x" * 20_000 + b"\n")  # More than the log's last page has room for.
    with contextlib.suppress(subprocess.TimeoutExpired):
        client.process.wait(5)
    filler.unlink()
    client.process.stdin.close()
    outcome = client.wait()
    assert (outcome.code, outcome.stdout) == (0, "5\n20000\n"), outcome


ENDS_LATER = """
#include <tine/tine.h>
#include <cstdio>
#include <random>
int main() {
  tine::fork([] { puts("begun"); }).join();
  tine::fork([] { for (volatile long i = 0; i < 2'000'000'000; i = i + 1) continue; }).join();
  std::vector<std::uint64_t> words(1 << 20);
  std::generate(words.begin(), words.end(), std::mt19937_64());
  tine::output("words", std::as_bytes(std::span(words)));
}
"""


def test_a_job_that_ends_while_a_disk_is_full_waits_for_room(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    data_dir = cluster.kill("n0")
    script = 'mount -t tmpfs -o size=256m disk "$1" && exec "$0" cluster restart --node n0'
    subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, data_dir], env=cluster.env, check=True)
    client = cluster.start_run(compile_program(ENDS_LATER))
    wait_until(client.text_so_far, "the job is under way")

    filler = fill(Path(f"/proc/{cluster.node('n0')['pid']}/root{data_dir}"))
    wait_until(lambda: "waits for room" in cluster.node_logs() or client.process.poll() is not None, "it has its answer")
    filler.unlink()
    assert client.wait().result["acknowledged"], client.wait()
