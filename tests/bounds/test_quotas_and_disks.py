"""No way round a quota fills the disks: by trails, by the bin, or by the inputs of jobs that are refused."""

import random

import pytest

from harness.noise import NOISE
from harness.processes import wait_until
from harness.users import add_user

pytestmark = pytest.mark.cluster

# Its trail takes 8 MiB or more, and it has no output.
BUSY_MEMORY = r"""
#include <tine/tine.h>
#include <random>
#include <vector>
int main() {
  std::vector<unsigned long> words(1 << 20);
  for (int round = 0; round < 2; ++round) {
    tine::parallel_for(4, [&](std::size_t part) {
      std::mt19937_64 random(part);
      for (std::size_t i = 0; i < 1 << 18; ++i) words[(part << 18) + i] += random();
    });
  }
}
"""


def await_index(user):
    """Until then any job is taken."""
    wait_until(lambda: user("cluster", "usage").code == 0, "the runs are indexed")


def test_a_trail_counts_against_a_quota(start_cluster, compile_program):
    cluster, program = start_cluster(1, "--slots", 1), compile_program(BUSY_MEMORY)
    alice = add_user(cluster, "alice")
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", program.stat().st_size + (2 << 20))
    assert alice.run("--trail", "64M", program).result["stats"]["trail_bytes"] > 4 << 20
    await_index(alice)
    refused = alice("submit", program)
    assert refused.code == 4 and "past the quota" in refused.stderr, refused


def test_a_trail_leaves_the_last_of_a_disk_to_answers(small_disks, compile_program):
    outcome = small_disks.run("--trail", "64M", compile_program(BUSY_MEMORY))
    assert outcome.code == 0 and outcome.result["stats"]["trail_bytes"] == 0
    small_disks.check("replay", outcome.result["run"], "--task", "0.2")


def test_one_roomy_disk_does_not_let_the_bin_fill_the_others(cluster_on_disks, compile_program):
    cluster, program = cluster_on_disks(["64g", "512m", "512m"]), compile_program(NOISE)
    alice = add_user(cluster, "alice")
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", "40M")
    await_index(alice)
    for seed in range(8):  # They would take all that the small disks then had left.
        tries = (alice("submit", program, "--", 32, seed) for _ in range(20))  # Each asks any one node.
        accepted = next((outcome for outcome in tries if "bin purge" not in outcome.stderr), None)
        if accepted is None:
            break
        alice.check("wait", accepted.stdout.strip())
        alice.check("rm", accepted.stdout.strip())
    assert accepted is None and seed > 2


def test_a_job_that_a_quota_refuses_uploads_nothing(start_cluster, compile_program, tmp_path):
    cluster, program = start_cluster(1, "--slots", 1), compile_program(NOISE)
    alice = add_user(cluster, "alice")
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", "1M")
    alice.check("run", program, "--", 2, 1)
    await_index(alice)
    (tmp_path / "image").write_bytes(random.Random(1).randbytes(48 << 20))
    refused = alice("submit", "--input", tmp_path / "image", program, "--", 2, 1)
    assert refused.code == 4 and "past the quota" in refused.stderr, refused
    assert 0 < sum(pack.stat().st_size for pack in cluster.dir.glob("nodes/*/data/vault/packs/*")) < 40 << 20
