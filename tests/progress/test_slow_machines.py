"""A long task leaves a node that gets little processor time, from its checkpoint, and keeps its answer."""

import contextlib
import re
import signal
import threading
import time
from pathlib import Path

import pytest

from harness.gated import GATED_TESTS, GatedJob
from harness.processes import descendants, send_signal, signalling, wait_until


def sandboxes_of(pid):
    found = []
    for process in descendants(pid):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{process}/comm").read_text().startswith("tine-sandbox"):
                found.append(process)
    return found


@contextlib.contextmanager
def slowed(pid):
    """The sandboxes that the node has now get a quarter of the time."""
    is_over = threading.Event()

    def hold(senders):
        while not is_over.is_set():
            for number, seconds in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.03):
                for send in senders:
                    send(number)
                time.sleep(seconds)

    with contextlib.ExitStack() as stack:
        thread = threading.Thread(target=hold, args=([stack.enter_context(signalling(one)) for one in sandboxes_of(pid)],))
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()


@pytest.mark.parametrize("then", ["nothing", "killed", "paused"])
def test_a_long_task_goes_on_from_its_checkpoint_on_a_quicker_node(start_cluster, compile_program, then):
    cluster = start_cluster(4, "--slots", 1, "--memory", "512M")
    job = GatedJob(cluster, compile_program(GATED_TESTS), tests=1)
    wait_until(lambda: list(cluster.dir.glob(f"nodes/*/data/checkpoints/{job.run}.0.0")), "the task has run for a while")
    slow = wait_until(lambda: next((node for node in cluster.nodes() if cluster.metric(node["id"], "tine_busy_slots")), None), "it runs")
    with slowed(slow["pid"]):
        wait_until(lambda: re.search(r"task 0\.0 is saved after .*since it is to leave", cluster.node_logs()), "it is saved")
        wait_until(lambda: "task 0.0 goes on from its checkpoint" in cluster.node_logs(), "it goes on elsewhere")
        if then == "killed":
            cluster.kill(slow["id"])
        elif then == "paused":
            send_signal(slow["pid"], signal.SIGSTOP)
            job.await_lead_other_than([slow["id"]])
            send_signal(slow["pid"], signal.SIGCONT)
        else:
            wait_until(lambda: cluster.metric(slow["id"], "tine_busy_slots") == 0, "the slow attempt is stopped")
    job.finish()
