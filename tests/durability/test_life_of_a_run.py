"""A run's life on a cluster: its lead, its input log, its copies, and its removal."""

import json
import os
import random
import shutil
import signal
import time
from pathlib import Path

import pytest
from harness.processes import is_running, wait_until

# Says "started", then goes on for as long as the live file "gate" begins with 0. Its children read the clock, and the
# sum of their readings is in its text and its file: so a rerun from the log matches only if no entry was lost.
GATED = r"""
#include <tine/tine.h>
#include <cstdio>
#include <fstream>
#include <iostream>
int main() {
  long sum = 0;
  const auto round = [&] {
    tine::parallel_for(6, [&](std::size_t) { sum += tine::io::now().time_since_epoch().count() % 1000003; },
                       {.reduce = {tine::sum(sum)}});
  };
  round();
  std::string word;
  std::cin >> word;
  std::cout << "started " << word << " " << sum << std::endl;
  round();
  while (tine::io::read("gate", 0, 1) == std::vector{std::byte{'0'}}) round();
  std::cout << sum << std::endl;
  std::ofstream("/out/sum") << sum;
}
"""

COPY = r"""
#include <tine/tine.h>
#include <cstdio>
int main() {
  tine::parallel_for(3, [](std::size_t i) { std::printf("child %zu\n", i); });
  tine::output("head", tine::input("data").first(200000));
}
"""

ENDLESS = r"""
#include <tine/tine.h>
#include <cstdio>
int main() {
  tine::parallel_for(2, [](std::size_t i) { std::printf("child %zu\n", i); });
  tine::fork([] { for (volatile bool on = true; on;) {} }).join();
}
"""

SLOW = "int main() { for (volatile long left = 3'000'000'000; left > 0;) left = left - 1; }"


def packs(cluster):
    return list(cluster.dir.rglob("vault/packs/*"))


def saved_bytes(cluster):
    total = 0
    for pack in packs(cluster):
        try:
            total += pack.stat().st_blocks * 512
        except FileNotFoundError:
            pass
    return total


@pytest.fixture
def data(tmp_path):
    (tmp_path / "data").write_bytes(random.Random(1).randbytes(20 << 20))
    return tmp_path / "data"


@pytest.fixture
def gate(tmp_path):
    (tmp_path / "gate").write_text("0")
    return tmp_path / "gate"


def start_gated(cluster, program, gate):
    running = cluster.start_run("--live", f"gate={gate}", program, stdin="word\n")
    wait_until(lambda: "started" in running.text_so_far(), "the job has started")
    return running, running.run_id()


def open_gate(gate):
    with open(gate, "r+") as file:
        file.write("1")


def check_log_is_whole(cluster, program, outcome):
    assert outcome.code == 0 and outcome.result["acknowledged"], outcome
    assert outcome.stdout.startswith("started word ") and outcome.stdout.endswith(f"\n{int(outcome.files['sum'])}\n")
    assert cluster.run("--input-log", outcome.result["run"], program).answer == outcome.answer


def test_two_nodes_answer_but_never_acknowledge(start_cluster, compile_program, gate):
    open_gate(gate)
    outcome = start_cluster(2, "--slots", 1).run("--live", f"gate={gate}", compile_program(GATED))
    assert outcome.code == 0 and not outcome.result["acknowledged"] and "not acknowledged" in outcome.stderr


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_new_lead_goes_on_from_the_input_log(start_cluster, compile_program, gate, fault):
    cluster, program = start_cluster(5, "--slots", 1), compile_program(GATED)
    running, run = start_gated(cluster, program, gate)
    first = cluster.node(cluster.lead_of(run))
    os.killpg(first["pid"], fault)
    wait_until(lambda: cluster.lead_of(run) != first["id"], "another node leads")
    if fault == signal.SIGSTOP:
        os.killpg(first["pid"], signal.SIGCONT)
    open_gate(gate)
    check_log_is_whole(cluster, program, running.wait())


def test_a_job_in_flight_outlasts_down_and_up(start_cluster, compile_program, gate):
    cluster, program = start_cluster(3, "--slots", 1), compile_program(GATED)
    running, _ = start_gated(cluster, program, gate)
    cluster.down()
    cluster.up(3)
    open_gate(gate)
    check_log_is_whole(cluster, program, running.wait())


def test_a_run_whose_client_is_gone_is_aborted(start_cluster, compile_program, gate):
    cluster = start_cluster(3, "--slots", 1)
    running, run = start_gated(cluster, compile_program(GATED), gate)
    running.kill()
    outcome = cluster.wait(run)
    assert outcome.code == 4 and "is gone" in outcome.stderr and outcome.stdout.startswith("started")


def test_cancel_and_timeout_keep_the_transcript(start_cluster, compile_program):
    cluster, program = start_cluster(3, "--slots", 1), compile_program(ENDLESS)
    run = cluster.submit(program)
    wait_until(lambda: "child 1" in cluster.check("logs", run), "the first children are joined")
    cluster.check("cancel", run)
    outcome = cluster.wait(run)
    assert (outcome.code, outcome.stdout, outcome.result["steps"]) == (4, "child 0\nchild 1\n", 2)
    outcome = cluster.run("--timeout", 1, program)
    assert outcome.code == 4 and "--timeout" in outcome.stderr


def test_a_result_waits_for_its_third_copy(start_cluster, compile_program):
    cluster, program = start_cluster(3, "--slots", 1), compile_program(SLOW)
    third = cluster.node("n2")["pid"]
    run = cluster.submit(program)
    os.killpg(third, signal.SIGKILL)
    wait_until(lambda: "waits: fewer than 3" in cluster.node_logs(), "it waits")
    assert [(entry["status"], entry["acknowledged"]) for entry in json.loads(cluster.check("ls", "--json"))] == [
        ("running", False)
    ]
    cluster.restart("n2")
    assert cluster.wait(run).result["replicas"] == ["n0", "n1", "n2"]


@pytest.mark.parametrize("nodes", [3, 5])
def test_one_surviving_replica_returns_the_run(start_cluster, compile_program, data, nodes):
    cluster = start_cluster(nodes, "--slots", 1)
    before = cluster.run("--input", f"data={data}", compile_program(COPY))
    for name in before.result["replicas"][:2]:
        cluster.destroy(name)
    after = cluster.wait(before.result["run"])
    assert after.answer == before.answer and after.result["acknowledged"]
    assert len(cluster.steps(before.result["run"])) == 3


def test_repair_outruns_the_loss_of_every_first_replica(start_cluster, compile_program, data):
    cluster = start_cluster(5, "--slots", 1)
    before = cluster.run("--input", f"data={data}", compile_program(COPY))
    run = before.result["run"]
    for name in before.result["replicas"]:
        cluster.destroy(name)
        wait_until(lambda: name not in cluster.wait(run).result["replicas"], f"{name} is replaced")
        cluster.restart(name)
    assert cluster.wait(run).answer == before.answer


def test_a_damaged_copy_is_mended(start_cluster, compile_program, data):
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run("--input", f"data={data}", compile_program(COPY))
    damaged = list((Path(cluster.node("n0")["data_dir"]) / "vault/packs").iterdir())
    for pack in damaged:
        with open(pack, "r+b") as file:
            file.write(bytes(pack.stat().st_size))
    wait_until(lambda: "mended" in cluster.node_logs(), "n0 is mended")
    cluster.destroy("n1")
    cluster.destroy("n2")
    assert cluster.wait(before.result["run"]).answer == before.answer


def test_a_node_whose_index_is_broken_is_filled_again(start_cluster, compile_program, data):
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run("--input", f"data={data}", compile_program(COPY))
    for file in cluster.kill("n0").glob("vault/index.db*"):
        file.write_bytes(random.Random(2).randbytes(file.stat().st_size))
    cluster.restart("n0")
    wait_until(lambda: "repaired" in cluster.node_logs(), "n0 is filled again")
    cluster.destroy("n1")
    cluster.destroy("n2")
    assert cluster.wait(before.result["run"]).answer == before.answer


def test_an_input_is_stored_once_and_freed_with_its_last_run(start_cluster, compile_program, data):
    cluster, program = start_cluster(5, "--slots", 1), compile_program(COPY)
    outcomes = [cluster.run("--input", f"data={data}", program) for _ in range(5)]
    assert 3 * data.stat().st_size <= saved_bytes(cluster) < 4 * data.stat().st_size
    for outcome in outcomes[1:]:
        cluster.check("rm", outcome.result["run"])
        assert cluster.wait(outcome.result["run"]).code == 2
    cluster.check("bin", "purge", "--all")
    assert cluster.wait(outcomes[0].result["run"]).answer == outcomes[0].answer
    cluster.check("rm", outcomes[0].result["run"])
    cluster.check("bin", "purge", "--all")
    wait_until(lambda: not packs(cluster), "the space is freed")


def test_saved_runs_outlast_the_loss_of_etcd(start_cluster, compile_program, data):
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run("--input", f"data={data}", compile_program(COPY))
    folders = [Path(entry["data_dir"]) for entry in cluster.nodes()]
    cluster.down()
    for folder in folders:
        shutil.rmtree(folder / "etcd")
    cluster.up(3)
    wait_until(lambda: [entry["acknowledged"] for entry in json.loads(cluster.check("ls", "--json"))] == [True], "ls")
    assert cluster.wait(before.result["run"]).answer == before.answer


def test_a_node_leaves_cleanly_on_sigterm(start_cluster, compile_program, gate):
    cluster, program = start_cluster(5, "--slots", 1), compile_program(GATED)
    running, run = start_gated(cluster, program, gate)
    lead = cluster.node(cluster.lead_of(run))
    os.kill(lead["pid"], signal.SIGTERM)
    wait_until(lambda: not is_running(lead["pid"]), "the lead has ended")
    open_gate(gate)
    check_log_is_whole(cluster, program, running.wait())


def test_a_signal_at_any_point_of_a_submission_leaves_no_run_going(start_cluster, compile_program):
    cluster, program = start_cluster(3, "--slots", 1), compile_program("int main() { for (;;) {} }")
    needed_s = 0
    for share in [None, None, *(twentieths / 20 for twentieths in range(19, 7, -1))]:
        start = time.monotonic()
        running = cluster.start("run", program)
        if share:
            time.sleep(needed_s * share)
        else:
            while not running.run_id() and running.process.poll() is None:
                time.sleep(0.001)
            needed_s = min(time.monotonic() - start, 2)
        running.process.send_signal(signal.SIGTERM)
        running.wait()
    statuses = lambda: {run["status"] for run in json.loads(cluster.check("ls", "--json"))}
    wait_until(lambda: statuses() == {"aborted"}, "every run has been aborted")
