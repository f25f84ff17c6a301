"""A6: a verdict waits until its task is saved, and whatever no worker will save is saved by the lead."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness.build import TINE
from harness.disks import can_mount, fill
from harness.listed import verdicts
from harness.processes import wait_until

needs_mounts = pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
CODE = r"""#include <tine/tine.h>
#include <cstdio>
#include <fstream>
#include <random>
#include <string>
void Spin(long turns) { for (volatile long i = 0; i < turns;) i = i + 1; }
void Write(std::size_t part, long words) {
  std::mt19937_64 random(part);
  std::ofstream file("part" + std::to_string(part));
  for (auto word = random(); words-- > 0; word = random()) file.write(reinterpret_cast<char*>(&word), 8);
}
int main(int, char** argv) {
  const long parts = atol(argv[1]), words = atol(argv[2]);
  puts("ready"), fflush(stdout);
  getchar();
  tine::fork([=] {
    if (parts == 0) return Write(0, words);
    tine::parallel_for(parts, [=](std::size_t part) { Spin(20'000'000), Write(part, words); });
  }).join();
  puts("joined"), fflush(stdout);
  tine::fork([] { Spin(1L << 62); }).join();
}"""


@needs_mounts
@pytest.mark.cluster
@pytest.mark.parametrize("full_disks", [1, 2])
def test_a_verdict_waits_for_room_on_three_disks(full_disks, small_disks, compile_program):
    cluster = small_disks
    running = cluster.start_run(compile_program(CODE), "--", 0, 1000, stdin=subprocess.PIPE)
    wait_until(lambda: "ready" in running.text_so_far("stdout"), "it has begun")
    run = running.run_id()
    others = [node for node in cluster.nodes() if node["id"] != cluster.lead_of(run)]
    fillers = [fill(Path(f"/proc/{node['pid']}/root{node['data_dir']}")) for node in others[:full_disks]]
    for filler in fillers:
        os.truncate(filler, filler.stat().st_size - (40 << 20))
    running.process.stdin.close()
    wait_until(lambda: "joined" in running.text_so_far("stdout"), "the child is joined")
    for filler in fillers:
        with pytest.raises(AssertionError, match="shown unsaved"):
            wait_until(lambda: '"passed"' in cluster("tests", run, "--json").stdout, "it is shown unsaved", timeout_s=4)
        filler.unlink()
    wait_until(lambda: '"passed"' in cluster("tests", run, "--json").stdout, "its verdict is shown")
    assert "its progress is saved, with 1 tasks" in cluster.node_logs()


@needs_mounts
def test_a_local_child_that_there_is_no_room_to_save_is_not_shown(tine, compile_program):
    tine.home.mkdir()
    script = """mount -t tmpfs -o size=64m,mode=700 disk "$TINE_HOME" && run=$("$0" submit --slots 2 --memory 1G "$1" -- 0 2500000) || exit
until "$0" logs $run | grep -q joined; do sleep 0.1; done
"$0" tests $run --json; "$0" cancel $run"""
    command = ["unshare", "-rm", "sh", "-c", script, TINE, compile_program(CODE)]
    shown = subprocess.run(command, env=tine.env, capture_output=True, text=True, check=True, timeout=120).stdout
    assert '"running"' in shown and '"passed"' not in shown


@pytest.mark.cluster
def test_files_that_are_lost_below_a_child_are_made_again_and_saved(start_cluster, compile_program):
    cluster = start_cluster(4, "--slots", 1, "--memory", "256M")
    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    running = cluster.start_run(compile_program(CODE), "--", 60, 1000, stdin=subprocess.PIPE)
    wait_until(lambda: "ready" in running.text_so_far("stdout"), "it has begun")
    run = running.run_id()
    worker = next(node for node in pids if node != cluster.lead_of(run))
    running.process.stdin.close()
    wait_until(lambda: "joined" in running.text_so_far("stdout"), "the child is joined")
    os.killpg(pids.pop(worker), signal.SIGKILL)  # It gathers tasks for a second before it saves them.
    wait_until(lambda: '"passed"' in cluster("tests", run, "--json").stdout, "its verdict is shown")
    assert max(map(int, re.findall(r"its progress is saved, with (\d+) tasks", cluster.node_logs())), default=0) >= 61
    for pid in pids.values():
        os.killpg(pid, signal.SIGKILL)
    running.kill()
    cluster.down()
    for folder in cluster.dir.glob("nodes/*/data/etcd"):  # So that no task runs again.
        shutil.rmtree(folder)
    assert len(cluster.up(4).wait(run).files) == 60
    assert verdicts(cluster, run)["0.0"] == "passed"
