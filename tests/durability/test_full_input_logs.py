"""One of three disks fills while a job makes logged calls, or ends."""

import contextlib
import os
import shutil
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from harness.build import REPO, TINE
from harness.disks import can_mount, fill
from harness.etcd import SiteEtcd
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


READS_THEN_WRITES = """
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
#include <random>
int main(int, char** argv) {
  static char piece[64 << 10];
  size_t total = read(0, piece, 1);
  tine::fork([] { puts("begun"); }).join();
  for (ssize_t size; (size = read(0, piece, sizeof piece)) > 0;) total += size;
  printf("%zu\\n", total);
  std::vector<std::uint64_t> words(atoi(argv[1]) << 17);
  std::generate(words.begin(), words.end(), std::mt19937_64());
  tine::output("words", std::as_bytes(std::span(words)));
}
"""

LARGE_LOG = 8 << 20  # More than a node can free by itself on a disk that has been filled.


@pytest.fixture
def small_disk(start_cluster, tmp_path):
    """A cluster of three, and n0's data folder, which is on a disk of 96 MiB."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 4, "--memory", "512M", *site.flags)
        data_dir = cluster.kill("n0")
        script = 'mount -t tmpfs -o size=96m disk "$1" && exec "$0" cluster restart --node n0'
        subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, data_dir], env=cluster.env, check=True)
        yield cluster, Path(f"/proc/{cluster.node('n0')['pid']}/root{data_dir}")


def begin(cluster, leads, *args):
    """A job that one of `leads` leads, and that waits for the rest of its stdin."""
    while True:
        client = cluster.start_run(*args, stdin=subprocess.PIPE)
        os.write(client.process.stdin.fileno(), b"x")
        wait_until(client.text_so_far, "the job is under way")
        if cluster.lead_of(client.run_id()) in leads:
            return client
        cluster.check("cancel", client.run_id())


def end(client, stdin_bytes=0):
    def feed():  # A job whose log waits reads no more.
        with contextlib.suppress(BrokenPipeError), client.process.stdin as stdin:
            stdin.write(b"x" * stdin_bytes)

    threading.Thread(target=feed, daemon=True).start()


def await_wait(cluster, client):
    wait_until(lambda: "waits for room" in cluster("logs", client.run_id()).stderr, "it says what it waits for")


def test_jobs_wait_for_as_long_as_a_disk_is_full(small_disk, compile_program):
    cluster, disk = small_disk
    program = compile_program(READS_THEN_WRITES)
    saves_log, saves_answer = (begin(cluster, ("n1", "n2"), program, "--", size) for size in (0, 8))
    on_full_disk = begin(cluster, ("n0",), program, "--", 0)
    filler = fill(disk)
    end(saves_log, LARGE_LOG), end(saves_answer), end(on_full_disk, LARGE_LOG)
    for client in saves_log, saves_answer:
        await_wait(cluster, client)
    # That takes a minute, and the others were given no longer.
    wait_until(lambda: cluster.lead_of(on_full_disk.run_id()) != "n0", "the full node hands its run over", 150)
    await_wait(cluster, on_full_disk)
    assert len(list(cluster.dir.glob(f"nodes/n1/data/input-logs/{saves_log.run_id()}*"))) <= 4  # And not one for each try.
    filler.unlink()
    for client, total in (saves_log, LARGE_LOG + 1), (saves_answer, 1):
        outcome = client.wait()
        assert (outcome.code, outcome.stdout) == (0, f"begun\n{total}\n"), outcome
    assert on_full_disk.wait().result["acknowledged"]


@pytest.mark.parametrize("stdin_bytes, output_mib", [(LARGE_LOG, 0), (0, 8)], ids=["log", "answer"])
def test_a_wait_for_room_can_be_cancelled_and_outlasts_its_lead(small_disk, compile_program, stdin_bytes, output_mib):
    cluster, disk = small_disk
    job = compile_program(READS_THEN_WRITES), "--", output_mib
    cancelled, orphan = begin(cluster, ("n1", "n2"), *job), begin(cluster, ("n1", "n2"), *job)
    filler = fill(disk)
    for client in cancelled, orphan:
        end(client, stdin_bytes)
        await_wait(cluster, client)
    cluster.check("cancel", cancelled.run_id())
    assert cancelled.wait().result["reason"] == "cancelled"
    cluster.check("cluster", "restart", "--node", cluster.lead_of(orphan.run_id()))
    await_wait(cluster, orphan)
    filler.unlink()
    assert orphan.wait().result["acknowledged"]


@pytest.mark.parametrize("stdin_bytes, output_mib", [(LARGE_LOG, 0), (0, 8)], ids=["log", "answer"])
def test_a_timeout_ends_a_wait_for_room(small_disk, compile_program, stdin_bytes, output_mib):
    cluster, disk = small_disk
    client = begin(cluster, ("n1", "n2"), "--timeout", 30, compile_program(READS_THEN_WRITES), "--", output_mib)
    fill(disk)
    end(client, stdin_bytes)
    assert "--timeout" in client.wait().result["reason"]


def test_a_purge_ends_a_wait_for_room(small_disk, compile_program):
    cluster, disk = small_disk
    program = compile_program(READS_THEN_WRITES)
    client = begin(cluster, ("n1", "n2"), program, "--", 0)
    large = cluster.run(program, "--", 32).result["run"]
    fill(disk)
    end(client, LARGE_LOG)
    await_wait(cluster, client)
    cluster.check("rm", large)
    cluster.check("bin", "purge", large)
    assert client.wait().result["acknowledged"]


def test_a_job_that_is_too_large_for_a_disk_does_not_wait_for_ever(small_disk, compile_program):
    cluster, _ = small_disk
    client = begin(cluster, ("n1", "n2"), compile_program(READS_THEN_WRITES), "--", 100)
    end(client)
    assert "too few nodes have one of that size" in client.wait(240).result["reason"]


def test_a_job_that_waits_for_room_leaves_what_there_is_to_small_jobs(small_disk, compile_program):
    cluster, disk = small_disk
    program = compile_program(READS_THEN_WRITES)
    client = begin(cluster, ("n1", "n2"), program, "--", 40)
    filler = fill(disk)
    os.truncate(filler, filler.stat().st_size - (25 << 20))
    end(client)
    await_wait(cluster, client)
    for _ in range(5):
        assert cluster.run(program, "--", 1, stdin=b"x", timeout_s=30).code == 0


WRITES = """
#include <tine/tine.h>
#include <random>
int main(int, char** argv) {
  std::vector<std::uint64_t> words(atoi(argv[1]) << 17);
  std::generate(words.begin(), words.end(), std::mt19937_64(words.size()));
  tine::output("words", std::as_bytes(std::span(words)));
}
"""


def test_a_job_waits_for_room_if_no_lead_can_save_its_answer(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(1, "--slots", 1, "--memory", "512M", *site.flags)
        data_dir = cluster.kill("n0")
        script = 'mount -t tmpfs -o size=96m disk "$1" && exec "$0" cluster restart --node n0'
        subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, data_dir], env=cluster.env, check=True)
        program = compile_program(WRITES)
        assert cluster.run(program, "--", 1).code == 0
        filler = fill(Path(f"/proc/{cluster.node('n0')['pid']}/root{data_dir}"))
        os.truncate(filler, filler.stat().st_size - (12 << 20))
        client = cluster.start_run(program, "--", 32)
        wait_until(lambda: "waits for room" in cluster.node_logs() or client.process.poll() is not None, "it has its answer")
        filler.unlink()
        assert client.wait().code == 0, client.wait()


@pytest.mark.parametrize("stdin_mib, output_mib", [
    (0, 52),
    pytest.param(52, 0, marks=pytest.mark.xfail(reason="NNI2: a log is copied afresh beside its old copy", strict=False)),
], ids=["answer", "log"])
def test_a_job_that_needs_over_half_of_a_disk_waits_for_it(small_disk, compile_program, stdin_mib, output_mib):
    cluster, disk = small_disk
    client = begin(cluster, ("n1", "n2"), compile_program(READS_THEN_WRITES), "--", output_mib)
    client.process.stdin.write(b"x" * (stdin_mib << 20))
    filler = fill(disk)
    end(client, LARGE_LOG if stdin_mib else 0)
    await_wait(cluster, client)
    with contextlib.suppress(subprocess.TimeoutExpired):
        client.process.wait(70)  # Whether it can fit is asked after 63 s.
    filler.unlink()
    assert client.wait().code == 0, client.wait()


def test_a_lead_lets_go_of_a_waiting_answer_that_may_be_in_the_way_of_another(small_disk, compile_program):
    """Or two leads could each keep the room that the other waits for."""
    cluster, disk = small_disk
    data_dir = cluster.kill("n1")
    script = 'mount -t tmpfs -o size=96m disk "$1" && exec "$0" cluster restart --node n1'
    subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, data_dir], env=cluster.env, check=True)
    client = begin(cluster, ("n0",), compile_program(READS_THEN_WRITES), "--", 52)
    filler = fill(Path(f"/proc/{cluster.node('n1')['pid']}/root{data_dir}"))
    os.truncate(filler, filler.stat().st_size - (25 << 20))
    end(client)
    await_wait(cluster, client)
    wait_until(lambda: shutil.disk_usage(disk).free > 60 << 20, "the lead has freed its copy", 300)
    filler.unlink()
    assert client.wait(240).result["acknowledged"]


def test_a_lead_that_has_let_go_of_its_answer_hands_over_once_other_disks_have_room(start_cluster, compile_program, tmp_path):
    def on_small_disk(node_id):
        data_dir = cluster.kill(node_id)
        script = 'mount -t tmpfs -o size=96m disk "$1" && exec "$0" cluster restart --node "$2"'
        subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, data_dir, node_id], env=cluster.env, check=True)
        return Path(f"/proc/{cluster.node(node_id)['pid']}/root{data_dir}")

    def leave_too_little(disk):
        filler = fill(disk)
        os.truncate(filler, max(0, filler.stat().st_size - (25 << 20)))
        return filler

    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(4, "--slots", 4, "--memory", "512M", *site.flags)
        own, *others = map(on_small_disk, ("n0", "n1", "n2"))
        client = begin(cluster, ("n0",), compile_program(READS_THEN_WRITES), "--", 52)
        fillers = [leave_too_little(disk) for disk in others]
        end(client)
        await_wait(cluster, client)
        wait_until(lambda: shutil.disk_usage(own).free > 60 << 20, "the lead has freed its copy", 300)
        leave_too_little(own)
        for filler in fillers:
            filler.unlink()
        assert client.wait(240).result["acknowledged"]


PIECES = """
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
#include <random>
int main() {
  char byte;
  (void)!read(0, &byte, 1);
  tine::fork([] { puts("begun"); }).join();
  (void)!read(0, &byte, 1);
  for (int i = 0; i < 10; ++i) tine::fork([=] {
    std::vector<std::uint64_t> words(5 << 17);
    std::generate(words.begin(), words.end(), std::mt19937_64(i));
    tine::output("words" + std::to_string(i), std::as_bytes(std::span(words)));
  }).join();
}
"""


def test_a_job_does_not_wait_for_good_for_room_that_its_own_spill_takes(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 2, "--memory", "64M", *site.flags)
        script = 'mount -t tmpfs -o size=96m disk "$1" && exec "$0" cluster restart --node n0'
        subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, cluster.kill("n0")], env=cluster.env, check=True)
        client = begin(cluster, ("n0",), compile_program(PIECES))
        end(client)
        assert client.wait(170).result["acknowledged"]


@pytest.mark.skipif(not os.environ.get("TINE_TEST_REAL_DISKS"), reason="it mounts ext4, which takes root")
def test_small_jobs_are_saved_in_roots_reserve(tmp_path):
    flags = "--seed 11015 --nodes 3 --seconds 100 --faults crowding,full_disks_and_a_restart --real-disks --writers 1"
    subprocess.run([sys.executable, REPO / "tests/outside_check/record.py", *flags.split(), "--folder", tmp_path / "record"], check=True)
