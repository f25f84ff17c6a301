"""No wait is endless: whatever data or processor a task has lost, its job goes on."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.command import TIMEOUT_S
from harness.etcd import SiteEtcd
from harness.half_working import HalfWorkingCluster
from harness.processes import descendants, is_running, send_signal, signalling, wait_until

FAULTS = Path(__file__).parents[1] / "faults"


@pytest.fixture
def gate(tmp_path):
    (tmp_path / "gate").write_text("0")
    return tmp_path / "gate"


@pytest.fixture
def cluster(tmp_path):
    with HalfWorkingCluster(tmp_path / "c") as cluster:
        yield cluster


def total(cluster, metric):
    return sum(cluster.metric(node["id"], metric) for node in cluster.nodes())


def open_gate(gate):
    with open(gate, "r+") as file:
        file.write("1")


def expect_no_stall(cluster):
    """The last guard would hide the bug."""
    assert "has stood still" not in cluster.node_logs()


def test_a_root_that_waits_for_lost_text_can_be_run_again(cluster, compile_program, gate):
    cluster.up(5, "--slots", 1, "--memory", "128M")
    running = cluster.start_run("--live", f"gate={gate}", compile_program(FAULTS / "lost_text.cc"))
    wait_until(lambda: "forked" in running.text_so_far(), "the printers have been forked", 280)
    run = running.run_id()
    wait_until(lambda: total(cluster, "tine_attempts_total") >= 12 + 300 + 12, "they have ended")
    for victim in [node["id"] for node in cluster.nodes() if node["id"] != cluster.lead_of(run)][:2]:
        cluster.kill(victim)
    open_gate(gate)
    outcome = running.wait()
    assert outcome.stdout == "begun\nforked\n" + "".join(f"{3 * i}\n" for i in range(0, 12 << 17, 64)), outcome
    expect_no_stall(cluster)


ENDLESS = """
#include <tine/tine.h>
int main() { tine::parallel_for(16, [](size_t) { for (volatile bool on = true; on;) continue; }); }"""


def test_a_new_root_leaves_its_seat_to_the_child_whose_text_it_waits_for(cluster, compile_program, gate):
    cluster.up(4, "--slots", 1, "--memory", "256M")
    endless = cluster.submit(compile_program(ENDLESS))
    wait_until(lambda: total(cluster, "tine_busy_slots") >= 4, "it has every slot")
    while True:
        running = cluster.start_run("--live", f"gate={gate}", compile_program(FAULTS / "child_prints.cc"))
        wait_until(lambda: "joined" in running.text_so_far("stderr"), "the child has been joined")
        if (lead := cluster.lead_of(running.run_id())) != cluster.lead_of(endless):
            break
        cluster.check("cancel", running.run_id())
    time.sleep(3)  # The lead sends the child's result to a neighbour. If it has yet to, the test is only easier.
    cluster.kill(lead)
    open_gate(gate)
    outcome = running.wait()
    assert outcome.stdout == "".join(f"{i}\n" for i in range(500_000)), outcome
    expect_no_stall(cluster)


def large_spill_file(pid):
    """It has no name, so it is reached through a descriptor."""
    for process in [pid, *descendants(pid)]:
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{process}/fd").iterdir():
                if "/spill-" in os.readlink(descriptor) and descriptor.stat().st_size > 60 << 20:
                    return descriptor
    return None


def test_a_task_that_has_not_forked_outlasts_a_wrong_bit_in_what_it_spilled(start_cluster, compile_program, gate):
    cluster = start_cluster(1, "--slots", 1, "--memory", "128M")
    pid = cluster.nodes()[0]["pid"]
    running = cluster.start_run("--live", f"gate={gate}", compile_program(FAULTS / "spilling_child.cc"))
    with open(wait_until(lambda: large_spill_file(pid), "the child has spilled"), "r+b") as file:
        at = 30 << 20
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
    open_gate(gate)
    outcome = running.wait()
    count = 200 << 17
    assert outcome.stdout == f"{count * (count - 1) // 2}\n", outcome
    assert re.search("an attempt at task 0.0 ended: a blob that it had made was damaged", cluster.node_logs())
    expect_no_stall(cluster)


HALF_OVERWRITTEN = """
#include <tine/tine.h>
#include <cstdio>
constexpr size_t kBlocks = 4096, kWords = 8192;
alignas(1 << 20) uint64_t blocks[kBlocks][kWords];
void Fill(size_t block, uint64_t salt) {
  for (size_t i = 0; i < kWords; ++i) blocks[block][i] = (block * kWords + i) * 6364136223846793005 + salt;
}
int main() {
  for (size_t block = 0; block < kBlocks; ++block) Fill(block, 1);
  tine::fork([] { for (auto& block : blocks) block[0] = 7; }).join();
  for (int round = 2; round < 4; ++round) {
    for (size_t block = 0; block < kBlocks; block += 2) Fill(block, round);
    tine::fork([] {}).join();
  }
  auto reader = tine::fork([] { return blocks[1][5] + blocks[101][0]; });
  for (volatile long i = 0; i < 4'000'000'000; i = i + 1) continue;  // So that another node gets the reader.
  printf("%lu", reader.join());
}"""


def test_reading_a_block_does_not_wait_for_what_lay_under_its_neighbours(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "1G")
    outcome = cluster.run(compile_program(HALF_OVERWRITTEN))
    assert outcome.stdout == str(((8192 + 5) * 6364136223846793005 + 1 + 7) % 2**64), outcome
    profile = json.loads(cluster.check("profile", outcome.result["run"], "--json"))
    stats = outcome.result["stats"]
    assert stats["attempts"] == stats["tasks"] or profile["critical_path"]["split"]["waiting_for_data"] < 10


LONG_CHILDREN = """
#include <tine/tine.h>
#include <cstdio>
int main() {
  tine::parallel_for(2, [](size_t) { for (volatile long i = 0; i < 4'000'000'000; i = i + 1) continue; });
  puts("done");
}"""


def busy_sandbox(pid):
    """One that has computed for a while."""
    for process in descendants(pid):
        with contextlib.suppress(OSError):
            name, _, rest = Path(f"/proc/{process}/stat").read_text().rpartition(")")
            if name.endswith("tine-sandbox") and rest.split()[0] == "R" and int(rest.split()[11]) > 20:
                return process
    return None


def test_a_task_whose_sandbox_is_stopped_runs_again(tine, compile_program):
    running = tine.start_run("--slots", 2, compile_program(LONG_CHILDREN))
    send_signal(wait_until(lambda: busy_sandbox(running.pid), "a child is running"), signal.SIGSTOP)
    outcome = running.wait()
    assert outcome.stdout == "done\n", outcome


def hold_back(sandbox, running, seconds):
    """It is never stopped for long, and yet its task would take many minutes."""
    deadline = time.monotonic() + seconds
    with signalling(sandbox) as send:
        while running.process.poll() is None and time.monotonic() < deadline:
            send(signal.SIGCONT)
            time.sleep(0.002)
            send(signal.SIGSTOP)
            time.sleep(0.7)


def finish_elsewhere(cluster, program, attempts_elsewhere):
    """Holds back the lead's sandbox. The wait for another attempt is bounded; how long that takes is up to the host."""
    nodes = [node["id"] for node in cluster.nodes()]

    def counts():
        return {node: sum(cluster.metric(node, name) for name in ("tine_attempts_total", "tine_busy_slots")) for node in nodes}

    def start():
        """Nothing if the lead got no task to hold back: other nodes may take every child before the root waits."""
        before, running = counts(), cluster.start_run(program)
        lead = cluster.node(cluster.lead_of(wait_until(running.run_id, "the run is accepted")))
        sandbox = wait_until(lambda: busy_sandbox(lead["pid"]) or running.process.poll() is not None, "the lead is busy")
        if sandbox is True:
            assert running.wait().code == 0
            return None
        return running, sandbox, lambda: sum(count - before[node] for node, count in counts().items() if node != lead["id"])

    running, sandbox, begun = wait_until(start, "a lead keeps a task")
    with ThreadPoolExecutor(1) as pool:
        holding = pool.submit(hold_back, sandbox, running, TIMEOUT_S)
        try:
            wait_until(lambda: begun() >= attempts_elsewhere, "another node has begun it", 27)
            holding.result()
            return running.wait(1)
        finally:
            running.kill()


def test_a_long_task_on_a_node_that_hardly_runs_is_backed_up(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    running = cluster.start_run(compile_program(LONG_CHILDREN))
    lead = cluster.lead_of(wait_until(running.run_id, "the run is accepted"))
    workers = [node["pid"] for node in cluster.nodes() if node["id"] != lead]
    sandbox = wait_until(lambda: next(filter(None, map(busy_sandbox, workers)), None), "a worker has a child")
    hold_back(sandbox, running, TIMEOUT_S)
    outcome = running.wait(1)
    assert outcome.stdout == "done\n", outcome
    assert outcome.result["stats"]["attempts"] > outcome.result["stats"]["tasks"]


def test_a_long_task_on_a_lead_that_hardly_runs_is_backed_up(cluster, compile_program):
    cluster.up(3, "--slots", 1, "--memory", "256M")
    outcome = finish_elsewhere(cluster, compile_program(LONG_CHILDREN), attempts_elsewhere=2)
    assert outcome.stdout == "done\n", outcome
    assert outcome.result["stats"]["attempts"] > outcome.result["stats"]["tasks"]


def test_a_long_root_on_a_lead_that_hardly_runs_is_moved(cluster, compile_program):
    cluster.up(3, "--slots", 1, "--memory", "256M")
    program = compile_program("int main() { for (volatile long i = 0; i < 4'000'000'000;) i = i + 1; }")
    assert finish_elsewhere(cluster, program, attempts_elsewhere=1).code == 0


READS_STDIN = """
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main() {
  static char piece[256 << 10];
  size_t total = 0;
  for (ssize_t size; (size = read(0, piece, sizeof piece)) > 0;) total += size;
  printf("%zu\\n", total), fflush(stdout);
  while (tine::io::read("gate", 0, 1).at(0) == std::byte{'0'}) {
    for (volatile int spin = 0; spin < 5'000'000; spin = spin + 1) continue;
  }
}"""


def test_a_new_lead_needs_no_more_memory_for_the_input_log_than_the_last(start_cluster, compile_program, gate):
    cluster = start_cluster(4, "--slots", 1, "--memory", "256M")
    size = 80 << 20
    running = cluster.start_run("--live", f"gate={gate}", compile_program(READS_STDIN), stdin=b"x" * size)
    wait_until(lambda: running.text_so_far() or running.process.poll(), "it has read all")
    cluster.kill(cluster.lead_of(running.run_id()))
    open_gate(gate)
    outcome = running.wait()
    assert (outcome.code, outcome.stdout) == (0, f"{size}\n"), outcome


def test_a_new_lead_needs_no_more_memory_for_copies_of_the_log_that_differ(start_cluster, compile_program, gate):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    size = 70 << 20
    running = cluster.start_run("--live", f"gate={gate}", compile_program(READS_STDIN), stdin=b"x" * size)
    wait_until(lambda: running.text_so_far() or running.process.poll(), "it has read all")
    nodes = cluster.nodes()
    processes = [pid for node in nodes for pid in (node["pid"], *descendants(node["pid"]))]
    for node in nodes:
        os.killpg(node["pid"], signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, processes)), "the power is off")
    for torn_bytes, log in enumerate(cluster.dir.glob("nodes/*/data/input-logs/*")):
        os.truncate(log, log.stat().st_size + torn_bytes)
    open_gate(gate)
    cluster.check("cluster", "up", "--cluster", cluster.dir)
    outcome = running.wait()
    assert (outcome.code, outcome.stdout) == (0, f"{size}\n"), outcome
    for node in cluster.nodes():
        assert int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) <= 256 << 10


WATCHES_THE_CLOCK = r"""
#include <tine/tine.h>
#include <cstdio>
int main() {
  const auto end = tine::io::now() + std::chrono::seconds(15);
  tine::fork([] { puts("started"); }).join();
  while (tine::io::now() < end) {
    for (volatile int i = 0; i < 50'000'000; i = i + 1) continue;
  }
}
"""


@pytest.mark.parametrize("way_on", ["restart", "cancel"])
def test_a_job_says_which_replica_of_its_input_log_it_waits_for(start_cluster, compile_program, tmp_path, way_on):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(6, "--slots", 1, "--memory", "256M", *site.flags)
        running = cluster.start_run(compile_program(WATCHES_THE_CLOCK))
        run = wait_until(running.run_id, "the run is accepted")
        wait_until(lambda: "started" in running.text_so_far(), "the job has used the time")
        replicas = {copy.parents[2].name for copy in cluster.dir.glob(f"nodes/*/data/input-logs/{run}*")}
        lead = cluster.lead_of(run)
        pids = {node["id"]: node["pid"] for node in cluster.nodes()}
        *restarted, late = stopped = [lead, *sorted(replicas - {lead})]
        for node_id in stopped:
            os.killpg(pids[node_id], signal.SIGKILL)
        wait_until(lambda: not any(is_running(pids[node_id]) for node_id in stopped), "they have ended")
        for node_id in restarted:
            cluster.restart(node_id)
        wait_until(lambda: f"input log on {late};" in cluster("logs", run).stderr, "it names the node", 50)
        wait_until(lambda: f"input log on {late};" in running.text_so_far("stderr"), "`tine run` names it too")
        cluster.restart(late) if way_on == "restart" else cluster.check("cancel", run)
        result = cluster.wait(run, timeout_s=120).result
        assert (result["status"], result["reason"]) == {"restart": ("ok", None), "cancel": ("aborted", "cancelled")}[way_on]


ROWS = """
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
#include <vector>
constexpr size_t kRows = 16, kWords = 1 << 19;
// One logged value, however long it waits. So every run has the same `steps_hash`.
void Await(char stage) { printf("stage %c\\n", stage), fflush(stdout), read(0, &stage, 1); }
int main() {
  std::vector<uint64_t> rows(kRows * kWords);
  Await('1');
  tine::parallel_for(kRows, [&](size_t row) {
    uint64_t x = row;
    for (size_t i = 0; i < 200 * kWords; ++i) rows[row * kWords + i % kWords] = x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9 + 1;
  });
  Await('2');
  uint64_t sum = 0;
  for (const uint64_t word : rows) sum = 3 * sum + word;
  printf("%lx\\n", sum);
}"""


def sandboxes_of(pids):
    found = set()
    for process in (process for pid in pids for process in descendants(pid)):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{process}/comm").read_text().strip().endswith("tine-sandbox"):
                found.add(process)
    return found


def test_remakes_outlast_seconds_in_which_every_sandbox_is_killed(start_cluster, compile_program):
    cluster = start_cluster(4, "--slots", 1, "--memory", "256M")
    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    program = compile_program(ROWS)
    control = cluster.run(program, stdin=b"xx")
    running = cluster.start_run(program, stdin=subprocess.PIPE)
    wait_until(lambda: "stage 1" in running.text_so_far(), "the root waits")
    lead = cluster.lead_of(running.run_id())
    roots = sandboxes_of([pids[lead]])
    running.process.stdin.write(b"x"), running.process.stdin.flush()
    wait_until(lambda: "stage 2" in running.text_so_far(), "the rows are filled")
    cluster.kill(next(node_id for node_id in pids if node_id != lead))
    running.process.stdin.write(b"x"), running.process.stdin.close()
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        for sandbox in sandboxes_of(pids.values()) - roots:
            send_signal(sandbox, signal.SIGKILL)
        time.sleep(0.005)
    outcome = running.wait()
    assert "could not be run in" not in cluster.node_logs()
    assert outcome.code == 0 and outcome.answer == control.answer, outcome
