"""Too much work, and jobs that want everything, on nodes with little memory. See docs/limits.md."""

import collections
import contextlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wire
from harness.build import REPO
from harness.processes import descendants, is_running, memory_bytes, sampling, wait_until

BUDGET_MIB = 128
RUNS_AT_ONCE = 8  # That a node of one slot leads.
WAITING_PER_USER = 2000

# Each fills a quarter of a node's budget with data that no other has.
SUMS = """
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <numeric>
int main(int, char** argv) {
  std::vector<unsigned long> numbers(4 << 20);
  std::iota(numbers.begin(), numbers.end(), atol(argv[1]));
  unsigned long sum = 0;
  const auto add = [&](size_t i) { sum += std::reduce(&numbers[i << 19], &numbers[i << 19] + (1 << 19)); };
  tine::parallel_for(8, add, {.reduce = {tine::sum(sum)}});
  printf("%lu", sum);
}"""


def sum_from(first):
    return str(first * (4 << 20) + (4 << 20) * ((4 << 20) - 1) // 2)


@contextlib.contextmanager
def staying_within_budget(cluster):
    """By samples taken from outside, and by the nodes' own count, which they take whenever their memory grows."""
    pids = [node["pid"] for node in cluster.nodes()]
    with sampling(lambda: max(map(memory_bytes, pids))) as samples:
        yield
    assert max(samples) <= BUDGET_MIB << 20
    assert max(node["peak_memory_bytes"] for node in cluster.nodes()) <= BUDGET_MIB << 20


def test_at_ten_times_capacity_jobs_wait_and_memory_stays_within_budget(start_cluster, compile_program):
    cluster, program = start_cluster(3, "--slots", 1, "--memory", f"{BUDGET_MIB}M"), compile_program(SUMS)
    with staying_within_budget(cluster):
        runs = list(ThreadPoolExecutor(8).map(lambda job: cluster.submit(program, "--", job), range(10 * 3 * RUNS_AT_ONCE)))
        for job, run in enumerate(runs):
            outcome = cluster.wait(run)
            assert outcome.code == 0 and outcome.stdout == sum_from(job), outcome
    for pid in (node["pid"] for node in cluster.nodes()):
        wait_until(lambda: memory_bytes(pid) < BUDGET_MIB << 19 and len(descendants(pid)) == 1, "only etcd is left")


def test_one_node_keeps_to_its_budget_with_ten_times_as_many_clients_waiting(start_cluster, compile_program):
    cluster, program = start_cluster(1, "--slots", 1, "--memory", f"{BUDGET_MIB}M"), compile_program(SUMS)
    with staying_within_budget(cluster):
        clients = [cluster.start_run(program, "--", job) for job in range(10 * RUNS_AT_ONCE)]
        for job, client in enumerate(clients):
            outcome = client.wait()
            assert outcome.code == 0 and outcome.stdout == sum_from(job), outcome


@pytest.mark.parametrize("flags", [["--memory", "32M"], ["--memory", "128M", "--slots", 64]])
def test_too_small_a_budget_is_refused(flags, tine, compile_program, tmp_path):
    run = tine("run", *flags, compile_program(SUMS))
    up = tine("cluster", "up", "--cluster", tmp_path / "c", "--nodes", 1, *flags)
    for outcome in (run, up):
        assert outcome.code == 2 and "give it at least" in outcome.stderr, outcome


def test_a_user_who_floods_the_queue_is_refused_and_others_are_not(start_cluster, compile_program):
    cluster = start_cluster(1, "--slots", 1, "--memory", f"{BUDGET_MIB}M")
    cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", "bob")
    address = cluster.node("n0")["address"]

    def ask(kind, run, fields=b""):  # Far quicker than starting `tine`.
        with wire.dial(address, wire.identity_in(cluster.dir)) as connection:
            return wire.ask(connection, wire.request(kind, wire.number(run) + fields))

    def statuses():
        return collections.Counter(run["status"] for run in json.loads(cluster.check("ls", "--json")))

    endless = compile_program("int main() { for (volatile int i;;) i = 0; }")
    first = int(cluster.submit(endless), 16)
    size = wire.number(endless.stat().st_size)
    entry = ask(wire.FIND_RUN, first, b"\0")
    # The same program, and every other field empty, however many there are.
    jobs = (entry[entry.index(size) :][: len(size) + 32] + bytes(fields) for fields in range(64))
    same_job = next(job for job in jobs if b"malformed" not in ask(wire.SUBMIT_RUN, 1, job))
    flood = range(1, RUNS_AT_ONCE + WAITING_PER_USER + 10)
    with ThreadPoolExecutor(8) as pool:
        for reply in pool.map(lambda run: ask(wire.SUBMIT_RUN, run, same_job), flood):
            assert reply[0] == 0, reply
        wait_until(lambda: statuses() == {"running": RUNS_AT_ONCE, "queued": WAITING_PER_USER, "refused": 10}, "it is full")

        job = [compile_program(SUMS), "--", 1]
        refused = cluster.run(*job)
        assert refused.result["status"] == "refused" and "too many runs waiting" in refused.stderr, refused
        assert cluster.run(*job, env={"TINE_CLUSTER": str(cluster.dir / "users/bob")}).stdout == sum_from(1)

        list(pool.map(lambda run: ask(wire.STOP_RUN, run, b"\0\0"), [*reversed(flood), first]))
    assert cluster.run(*job).stdout == sum_from(1)


@pytest.mark.parametrize("resource", ["tasks", "forks", "failures", "memory", "dense_memory", "log", "fresh_text", "childrens_text"])
def test_a_hog_harms_only_its_own_job(resource, small_disks, compile_program):
    cluster, program = small_disks, compile_program(SUMS)
    hog = compile_program(Path(__file__).parents[1] / "hostile/exhaust.cc", f"-I{REPO}/src")
    nodes = cluster.nodes()
    disks = [f"/proc/{node['pid']}/root{node['data_dir']}" for node in nodes]
    is_bomb = resource in ("tasks", "forks")  # These take hours to reach a limit.
    with (
        staying_within_budget(cluster),
        sampling(lambda: min(shutil.disk_usage(disk).free for disk in disks)) as free,
    ):
        greedy = cluster.start_run(*(["--timeout", 10] if is_bomb else []), hog, "--", resource, keep_stdout=False)
        wait_until(greedy.run_id, "the hog is accepted")
        job, was_running = 0, True
        while was_running:
            job, was_running = job + 1, greedy.process.poll() is None
            neighbour = cluster.run(program, "--", job)
            assert neighbour.stdout == sum_from(job) and neighbour.result["acknowledged"], neighbour
    outcome = greedy.wait()
    assert outcome.code == 4, outcome
    assert min(free) > 0
    assert all(is_running(node["pid"]) for node in nodes)
