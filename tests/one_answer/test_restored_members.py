"""All five members of the cluster's own etcd are restored from a backup that is seconds old."""

import os
import shutil
import signal
import subprocess

import pytest

from harness.forgetting import back_up, data_of
from harness.processes import wait_until

SHOWS_THE_TIME = """
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main() {
  char byte;
  read(0, &byte, 1);
  tine::fork([] { printf("%ld\\n", tine::io::now().time_since_epoch().count()); }).join();
  while (read(0, &byte, 1) > 0) continue;
}
"""


def show_the_time_and_restore(start_cluster, compile_program, is_restored_whole):
    """Returns what the job had shown, and how it ended. `is_restored_whole` is told whether a node led it."""
    program = compile_program(SHOWS_THE_TIME)
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    nodes = cluster.nodes()
    client = cluster.start_run(program, stdin=subprocess.PIPE)
    run = wait_until(client.run_id, "the job is accepted")
    lead = cluster.lead_of(run)
    restore = back_up(cluster, [node["id"] for node in nodes])
    os.write(client.process.stdin.fileno(), b"x")
    shown = wait_until(client.text_so_far, "the job has shown the time")
    os.kill(client.pid, signal.SIGSTOP)  # So that it is still there to serve stdin.
    for node in nodes:
        os.killpg(node["pid"], signal.SIGKILL)
    cluster.down()
    kept = {node["id"]: cluster.new_folder() / "kept" for node in nodes if not is_restored_whole(node["id"] == lead)}
    for node_id, copy in kept.items():
        subprocess.run(["cp", "-a", data_of(cluster, node_id), copy], check=True)
    restore()
    for node_id, copy in kept.items():
        shutil.rmtree(copy / "etcd")
        (data_of(cluster, node_id) / "etcd").rename(copy / "etcd")
        shutil.rmtree(data_of(cluster, node_id))
        copy.rename(data_of(cluster, node_id))
    for node in nodes:  # So that none but a lead has saved a later write by chance.
        if node["id"] != lead:
            (data_of(cluster, node["id"]) / "era").unlink(missing_ok=True)
    cluster.check("cluster", "up")
    client.process.stdin.close()
    os.kill(client.pid, signal.SIGCONT)

    return shown, wait_until(lambda: (waited := cluster.wait(run)).result and waited, "the run has ended")


@pytest.mark.parametrize("is_restored_whole", [lambda _: False, lambda has_led: has_led], ids=["etcd", "etcd and the lead's disk"])
def test_a_job_that_has_shown_the_time_does_not_begin_afresh(start_cluster, compile_program, is_restored_whole):
    shown, outcome = show_the_time_and_restore(start_cluster, compile_program, is_restored_whole)
    assert outcome.result["status"] == "aborted" or outcome.stdout == shown, (shown, outcome)


def test_it_does_if_every_disk_is_restored(start_cluster, compile_program):
    """A limit: only the client knows of anything later."""
    shown, outcome = show_the_time_and_restore(start_cluster, compile_program, lambda _: True)
    assert outcome.result["status"] == "ok" and outcome.stdout != shown, (shown, outcome)
