"""A job that waits, for a node or for its turn, holds up nothing else and can be cancelled."""

import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.etcd import SiteEtcd
from harness.processes import is_running, wait_until

READS_STDIN = """
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main() {
  char byte;
  read(0, &byte, 1);
  tine::fork([] { puts("begun"); }).join();
  while (read(0, &byte, 1) > 0) continue;
}
"""


def begin(cluster, program, priority=0):
    """A job that has an input log, and goes on until its stdin is closed. One that outranks the rest is not queued."""
    client = cluster.start_run("--priority", priority, program, stdin=subprocess.PIPE)
    os.write(client.process.stdin.fileno(), b"x")
    wait_until(client.text_so_far, "the job is under way")
    return client


@pytest.fixture
def three(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        yield start_cluster(3, "--slots", 1, "--memory", "1G", *site.flags)


def make_them_wait(cluster, clients, comes_back, bring_three=("add", "--nodes", 3)):
    """Three nodes are added, and the first three, which have every log, lose power."""
    cluster.check("cluster", *bring_three)
    pids = [node["pid"] for node in cluster.nodes()[:3]]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in pids:
            os.killpg(pid, number)
    wait_until(lambda: not any(map(is_running, pids)), "they have ended")
    for node_id in comes_back:
        cluster.restart(node_id)
    for client in clients:
        wait_until(lambda: "copy of its input log on" in cluster("logs", client.run_id()).stderr, "it waits")


def test_jobs_that_wait_for_a_replica_leave_their_places_to_others(three, compile_program):
    program, quick = compile_program(READS_STDIN), compile_program("int main() {}")
    # The clients must know of the later nodes, since one that reaches none of those it knows gives up after 25 s.
    three.check("cluster", "add", "--nodes", 3)
    three.check("cluster", "drain", "--node", "n3,n4,n5")
    clients = [begin(three, program, priority) for priority in range(42)]
    # None comes back, or they would lead the new jobs.
    make_them_wait(three, clients, comes_back=(), bring_three=("resume", "--node", "n3,n4,n5"))
    with ThreadPoolExecutor(40) as pool:  # A job that came alone would get a head start.
        runs = list(pool.map(three.submit, [quick] * 40))
    for run in runs:
        assert three.wait(run, timeout_s=120).code == 0
    for node_id in "n0", "n1", "n2":
        three.restart(node_id)
    for client in clients:
        client.process.stdin.close()
    for client in clients:
        assert (client.wait().code, client.wait().stdout) == (0, "begun\n"), client.wait()


def check_that_a_purge_frees_space(cluster, node_id, program, data, timeout_s=120):
    def used_mib():
        packs = cluster.dir / "nodes" / node_id / "data/vault/packs"
        return int(subprocess.run(["du", "-sm", packs], capture_output=True).stdout.split()[0])

    while used_mib() < 64:  # Until that node is among the holders.
        data.write_bytes(random.randbytes(64 << 20))
        cluster.check("rm", cluster.run("--input", f"data={data}", program).result["run"])
    cluster.check("bin", "purge", "--all")
    wait_until(lambda: used_mib() < 32, f"{node_id} has freed the space", timeout_s)


def test_a_job_that_waits_for_a_replica_does_not_keep_its_leads_disk_full(three, compile_program, tmp_path):
    client = begin(three, compile_program(READS_STDIN))
    make_them_wait(three, [client], comes_back=("n0", "n1"))
    check_that_a_purge_frees_space(three, three.lead_of(client.run_id()), compile_program("int main() {}"), tmp_path / "data")


def test_a_long_job_does_not_keep_its_leads_disk_full(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 1, "--memory", "256M")
    begin(cluster, compile_program(READS_STDIN))
    check_that_a_purge_frees_space(cluster, "n0", compile_program("int main() {}"), tmp_path / "data", timeout_s=40)


PRINTS_THEN_WRITES = """
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
#include <random>
int main() {
  tine::fork([] { for (int i = 0; i < 100'000; ++i) printf("%d\\n", i); }).join();
  for (char byte; read(0, &byte, 1) > 0;) continue;
  std::vector<std::uint64_t> words(4 << 20);
  std::generate(words.begin(), words.end(), std::mt19937_64());
  tine::output("words", std::as_bytes(std::span(words)));
}
"""


def test_a_lead_frees_the_outputs_of_a_purged_run_and_keeps_the_text_of_an_older_one(start_cluster, compile_program):
    cluster = start_cluster(1, "--slots", 1, "--memory", "256M")
    program, text = compile_program(PRINTS_THEN_WRITES), "".join(f"{i}\n" for i in range(100_000))
    older = cluster.start_run(program, stdin=subprocess.PIPE)
    wait_until(lambda: older.text_so_far() == text, "the job has printed")
    packs = cluster.dir / "nodes/n0/data/vault/packs"

    def used_mib():
        return int(subprocess.run(["du", "-sm", packs], capture_output=True).stdout.split()[0])

    run = cluster.run(program, stdin=b"x").result["run"]
    before_mib = used_mib()
    cluster.check("rm", run)
    cluster.check("bin", "purge", run)
    wait_until(lambda: used_mib() < before_mib - 24, "the space is freed")
    cluster.check("cancel", older.run_id())
    older.wait()
    assert cluster("logs", older.run_id()).stdout == text


def test_a_job_that_waits_for_its_turn_on_a_new_lead_can_be_cancelled(start_cluster, compile_program):
    program = compile_program(READS_STDIN)
    cluster = start_cluster(1, "--slots", 1, "--memory", "2G")
    clients = [begin(cluster, program, priority) for priority in range(24)]  # As many as a lead takes up again.
    time.sleep(5)  # After a lull, one more gets a head start.
    runs = [client.run_id() for client in (*clients, begin(cluster, program))]
    cluster.restart("n0")

    def the_one_left_out():
        left_out = [run for run in runs if not cluster("logs", run).stdout]
        return len(left_out) == 1 and left_out[0]

    run = wait_until(the_one_left_out, "the others are under way again")
    cluster.check("cancel", run)
    assert cluster.wait(run).result["reason"] == "cancelled"
