"""No program, however hostile, crashes its node or touches the host. Standalone, `tine run` itself is the node."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness.build import REPO
from harness.command import TIMEOUT_S
from harness.processes import descendants, is_running, memory_bytes, peak_memory_bytes, sampling, wait_until

EXIT_CODES = {"ok": 0, "failed": 1, "conflict": 3, "aborted": 4}


@pytest.fixture
def hostile(compile_program):
    return lambda name: compile_program(Path(__file__).parents[1] / "hostile" / f"{name}.cc", f"-I{REPO}/src")


def assert_node_survived(outcome):
    assert outcome.result and outcome.code == EXIT_CODES[outcome.result["status"]], outcome


@pytest.mark.parametrize("route", ["plain", "hidden", "legacy", "monitor"])
def test_system_calls_never_reach_the_host(route, tine, hostile, tmp_path):
    folder = tmp_path / "host"
    folder.mkdir()
    (folder / "secret").write_text("swordfish")
    with socket.create_server(("127.0.0.1", 0)) as server, subprocess.Popen("cat", stdin=subprocess.PIPE) as victim:
        command = [hostile("reach_the_host"), "--", route, folder, victim.pid, server.getsockname()[1]]
        for attack in range(int(tine.check("run", *command))):
            outcome = tine.run("--timeout", 60, *command, attack)
            assert_node_survived(outcome)
            assert "swordfish" not in outcome.stdout
            assert {file.name: file.read_text() for file in folder.iterdir()} == {"secret": "swordfish"}, outcome
            assert victim.poll() is None and "TracerPid:\t0\n" in Path(f"/proc/{victim.pid}/status").read_text()
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()


@pytest.mark.parametrize("seed", range(8))
def test_garbage_at_the_gate_has_one_answer(seed, tine, hostile, tmp_path):
    (tmp_path / "data").write_text("abc")
    command = ["--input", f"data={tmp_path}/data", hostile("garbage_at_the_gate")]
    first = tine.run("--slots", 1, "--seed", seed, *command)
    assert_node_survived(first)
    assert first.result["status"] != "aborted", first
    assert tine.run("--slots", 4, "--input-log", first.result["run"], *command).answer == first.answer


def test_forged_debug_information_swells_neither_a_node_nor_its_client(tine, compile_program):
    program = compile_program(Path(__file__).parents[1] / "hostile/swollen_line_table.cc", "-g0")
    running = tine.start("run", "--memory", "64M", program)
    while running.process.poll() is None:
        assert max(map(peak_memory_bytes, [running.pid, *descendants(running.pid)])) < 512 << 20
        time.sleep(0.01)
    outcome = running.wait()
    assert outcome.code == 1 and "bad access to address 0x0 in main" in outcome.stderr, outcome


@pytest.mark.parametrize("where", ["arena", "scratch", "private", "page_tables"])
def test_memory_that_a_program_takes_through_its_monitor_counts_against_it(where, tine, hostile):
    outcome = tine.run("--memory", "128M", "--timeout", 20, hostile("help_oneself"), "--", where)
    assert outcome.code == 4 and "memory" in outcome.stderr, outcome


def test_a_little_memory_taken_in_each_of_many_sandboxes_counts_too(tine, hostile):
    running = tine.start("run", "--memory", "64M", "--timeout", 5, hostile("help_oneself"), "--", "a_little_in_each")
    with sampling(lambda: memory_bytes(running.pid)) as samples:
        outcome = running.wait()
    assert max(samples) <= 64 << 20, outcome


def test_what_a_program_takes_between_two_looks_is_found_only_at_the_second(tine, hostile):
    """K35, a limit. The node is stopped meanwhile, so that it does not matter how fast the host hands out pages."""
    byte_offset = 32 << 20
    running = tine.start("run", "--memory", "128M", "--slots", 1, hostile("help_oneself"), "--", "when_told")

    def scratch_file_with(byte):
        for path in Path(f"/proc/{running.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if "tine-scratch" in os.readlink(path):
                    with open(path, "rb", buffering=0) as file:
                        if os.pread(file.fileno(), 1, byte_offset) == byte:
                            return path

    wait_until(lambda: scratch_file_with(b"\1"), "the program is ready")
    os.kill(running.pid, signal.SIGSTOP)
    try:
        with open(scratch_file_with(b"\1"), "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"\2", byte_offset)
        wait_until(lambda: scratch_file_with(b"\3") or not any(map(is_running, descendants(running.pid))), "it has taken what it can")
        taken_bytes = memory_bytes(running.pid)
    finally:
        os.kill(running.pid, signal.SIGCONT)
    outcome = running.wait()
    assert taken_bytes > 128 << 20 and outcome.code == 4 and "memory" in outcome.stderr, outcome


def test_a_wrecked_monitor_costs_only_its_job(tine, hostile):
    for seed in range(40):
        assert_node_survived(tine.run("--seed", seed, "--timeout", 2, hostile("wreck_the_monitor")))


# Those that go on for a long time are cut short. The others must end by themselves.
ENDLESS = "tasks group forks text unjoined_text reason memory log".split()
BOUNDED = "depth dirty_depth impossible_group text_at_once file_at_once sparse_file files reducer live_read".split()


def greedy_job(hostile, resource):
    limit = ["--timeout", 3] if resource in ENDLESS else []
    return [*limit, "--live", "endless=/dev/zero", hostile("exhaust"), "--", resource]


@pytest.mark.parametrize("resource", ENDLESS + BOUNDED)
def test_a_greedy_program_is_held_within_bounds(resource, tine, hostile):
    running = tine.start("run", "--slots", 2, "--memory", "64M", *greedy_job(hostile, resource), keep_stdout=False)
    deadline = time.monotonic() + TIMEOUT_S
    while running.process.poll() is None:
        assert memory_bytes(running.pid) <= 64 << 20
        assert peak_memory_bytes(running.pid) < 1 << 30  # This also sees a spike between two looks.
        assert len(descendants(running.pid)) < 1000
        assert time.monotonic() < deadline
        time.sleep(0.02)
    outcome = running.wait()
    assert outcome.code in EXIT_CODES.values(), outcome


def test_a_cluster_outlives_them_all(start_cluster, hostile, compile_program, tmp_path):
    cluster = start_cluster(3, "--slots", 1, "--memory", "64M")
    pids = [node["pid"] for node in cluster.nodes()]
    (tmp_path / "data").write_text("abc")
    jobs = [greedy_job(hostile, resource) for resource in ENDLESS + BOUNDED]
    jobs += [["--seed", seed, "--input", f"data={tmp_path}/data", hostile("garbage_at_the_gate")] for seed in range(2)]
    jobs += [["--seed", seed, "--timeout", 2, hostile("wreck_the_monitor")] for seed in range(6)]
    for job in jobs:
        outcome = cluster("run", *job, keep_stdout=False)
        assert outcome.code in EXIT_CODES.values() and all(map(is_running, pids)), outcome
    assert max(node["peak_memory_bytes"] for node in cluster.nodes()) <= 64 << 20
    assert cluster.run(compile_program("int main() {}")).result["acknowledged"]
