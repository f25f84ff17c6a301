"""Whose a run is, what it counts against them, and the credentials that the administrator gives them."""

import json
import random
import shutil
import subprocess

import pytest

from harness.cluster import ClusterClient
from harness.examples import EXAMPLES
from harness.noise import NOISE
from harness.processes import wait_until
from harness.users import add_user


def test_the_administrators_import_gives_a_run_back_to_its_owner(start_cluster, tmp_path):
    old = start_cluster(3, "--slots", 1)
    add_user(old, "alice", "cpu").check("run", EXAMPLES / "hello")
    add_user(old, "bob", "cpu").check("export", "--all", tmp_path / "bobs")
    old.check("export", "--all", tmp_path / "full")
    old.down()

    new = start_cluster(3, "--slots", 1)
    alice = add_user(new, "alice", "cpu")
    add_user(new, "bob", "io").check("import", tmp_path / "bobs")
    new.check("import", tmp_path / "full")
    assert [run["user"] for run in json.loads(alice.check("ls", "--json"))] == ["alice"]
    new.check("cluster", "assign", "--from", "alice", "--user", "bob")
    new.check("import", tmp_path / "full")
    assert json.loads(alice.check("ls", "--json")) == []


@pytest.mark.cluster
def test_a_user_with_a_quota_cannot_fill_the_disks_through_the_bin(small_disks, compile_program):
    program = compile_program(NOISE)
    alice, bob = add_user(small_disks, "alice"), add_user(small_disks, "bob")
    small_disks.check("cluster", "quota", "--user", "alice", "--bytes", "40M")
    for seed in range(512 // 32):
        run = alice("submit", program, "--", 32, seed).stdout.strip()
        try:
            alice.check("wait", run, timeout_s=20)
        except AssertionError:  # She is refused, or the disks are full.
            break
        alice.check("rm", run)
    bob.check("run", program, "--", 80, 99, timeout_s=25)


@pytest.mark.xfail(reason="B102: a job's inputs beyond 64 are charged by the group", strict=True, raises=AssertionError)
def test_a_shared_input_counts_once_among_many_small_ones(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    alice = add_user(cluster, "alice")
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", "40M")
    inputs = tmp_path / "inputs"
    inputs.mkdir()
    (inputs / "image.bin").write_bytes(random.Random(1).randbytes(8 << 20))
    for job in range(16):
        for number in range(300):
            (inputs / f"stimulus{number}.txt").write_text(f"{job} {number}\n")
        alice.check("run", "--input", inputs, compile_program("int main() {}"))


def test_a_new_credential_works_from_any_copy_of_the_administrators_folder(start_cluster, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    alice = add_user(cluster, "alice")
    shutil.copytree(cluster.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "pid", "log"))
    cluster.check("cluster", "revoke", "--user", "alice")
    assert alice("ls").code == 2
    with ClusterClient(tmp_path / "second", tmp_path / "copy") as second:
        renewed = add_user(second, "alice")
        for _ in range(10):  # Each asks any one node.
            renewed.check("ls")


def test_a_run_whose_user_is_revoked_does_not_say_that_there_was_none(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1)
    program = compile_program('#include <cstdio>\nint main() { puts("up"), fflush(stdout), getchar(); }')
    running = add_user(cluster, "alice").start_run(program, stdin=subprocess.PIPE)
    wait_until(running.text_so_far, "the job runs")
    cluster.check("cluster", "revoke", "--user", "alice")
    assert running.process.wait(120) == 4


def test_one_job_cannot_store_many_times_its_users_quota(start_cluster, compile_program):
    cluster = start_cluster(3, "--slots", 1)
    alice = add_user(cluster, "alice")
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", "1M")
    outcome = alice("run", compile_program(NOISE), "--", 32, 1)
    assert outcome.code == 4 and "past the quota of 1048576" in outcome.stderr, outcome


def test_an_assign_to_the_importer_outlasts_the_administrators_import(start_cluster, tine, tmp_path):
    tine.check("export", tine.run(EXAMPLES / "hello").result["run"], tmp_path / "export")
    cluster = start_cluster(1, "--slots", 1)
    cluster.check("cluster", "assign", add_user(cluster, "bob").check("import", tmp_path / "export").strip(), "--user", "bob")
    cluster.check("import", tmp_path / "export")
    assert [run["user"] for run in json.loads(cluster.check("ls", "--json"))] == ["bob"]


@pytest.mark.cluster
def test_an_input_that_a_removed_run_shares_with_a_kept_one_counts_once(small_disks, compile_program, tmp_path):
    alice = add_user(small_disks, "alice")
    small_disks.check("cluster", "quota", "--user", "alice", "--bytes", "250M")
    (tmp_path / "image").write_bytes(random.Random(1).randbytes(150 << 20))
    job = ["--input", tmp_path / "image", compile_program("int main() {}")]
    removed, _ = (alice.run(*job).result["run"] for _ in range(2))
    alice.check("rm", removed)
    alice.check("run", *job)


def test_an_upload_is_not_forgotten_when_other_runs_are_assigned(start_cluster, compile_program, tmp_path):
    cluster, program = start_cluster(3, "--slots", 1), compile_program("int main() {}")
    other = cluster.run(program).result["run"]
    (tmp_path / "image").write_bytes(random.Random(1).randbytes(100 << 20))
    submitting = add_user(cluster, "alice").start("submit", "--input", tmp_path / "image", program)
    while submitting.process.poll() is None:
        cluster.check("cluster", "assign", other, "--user", "admin")
    assert (outcome := submitting.wait()).code == 0, outcome
