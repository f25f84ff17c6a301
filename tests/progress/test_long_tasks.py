"""Losing a node, the lead too, costs a long task only the work since its last checkpoint."""

import re

import pytest

from harness.build import REPO
from harness.processes import wait_until

FLAGS = ("--slots", 1, "--memory", "256M")


class GatedJob:
    """A run of gated_tests.cc."""

    def __init__(self, cluster, program, tests, gate):
        self.cluster = cluster
        self._gate = cluster.folder / "gate"
        self._gate.write_text(str(gate))
        self._client = cluster.start_run("--live", f"gate={self._gate}", program, "--", tests)
        self.run = wait_until(self._client.run_id, "the job is accepted")

    def open_gate(self, gate):
        with open(self._gate, "r+") as file:
            file.write(str(gate))

    def await_lead_other_than(self, nodes):
        wait_until(lambda: self.cluster.lead_of(self.run) not in nodes, "another node leads")
        return self.cluster.lead_of(self.run)

    def finish(self):
        """A replay uses no checkpoint, and compares every step and all output."""
        self.open_gate(2)
        outcome = self._client.wait()
        assert outcome.code == 0, outcome
        self.cluster.check("replay", self.run)


@pytest.fixture
def start_job(compile_program):
    return lambda cluster, tests, gate=1: GatedJob(cluster, compile_program(REPO / "tests/faults/gated_tests.cc"), tests, gate)


def busy_nodes(cluster):
    return {node["id"] for node in cluster.nodes() if node["state"] == "up" and cluster.metric(node["id"], "tine_busy_slots") > 0}


def await_logging(cluster, run):
    """Until the run's input log has twice been added to."""

    def sizes():
        return {(copy, copy.stat().st_size) for copy in cluster.dir.glob(f"nodes/*/data/input-logs/{run}-*")}

    seen = set()

    def has_grown():
        try:
            fresh = sizes() - seen
        except FileNotFoundError:
            return False
        seen.update(fresh)
        return fresh

    for _ in range(3):
        wait_until(has_grown, "the input log grows")


def test_tests_that_log_values_outlive_one_lead_after_another(start_cluster, start_job):
    cluster = start_cluster(5, *FLAGS)
    job = start_job(cluster, tests=8)
    wait_until(lambda: len(busy_nodes(cluster)) >= 2, "the tests have spread")
    dead = []
    for _ in range(2):
        dead.append(job.await_lead_other_than(dead))
        await_logging(cluster, job.run)
        cluster.kill(dead[-1])
    job.finish()
    assert re.findall(r"an attempt at task .*lead.*", cluster.node_logs()) == []
