"""`tine import` reads the data folder of a node that has gone."""

import json
import shutil

import pytest

from harness.examples import EXAMPLES
from harness.forgetting import data_of, listed
from harness.listed import write_list
from harness.noise import NOISE
from harness.processes import wait_until
from harness.users import add_user

pytestmark = pytest.mark.cluster
SMALL = "--slots", 1, "--memory", "256M"


def test_it_brings_back_no_run_that_is_there_or_was_removed(start_cluster, tmp_path):
    cluster = start_cluster(3, *SMALL)
    kept, binned, purged = (cluster.run(EXAMPLES / "hello").result["run"] for _ in range(3))
    refused = cluster("import", data_of(cluster, "n2"))
    assert refused.code == 2 and "stop it first" in refused.stderr, refused
    cluster.kill("n2")
    shutil.copytree(data_of(cluster, "n2") / "vault", tmp_path / "disk/vault")
    cluster.restart("n2")
    for command in ("rm", binned), ("rm", purged), ("bin", "purge", purged):
        cluster.check(*command)
    assert not cluster.check("import", tmp_path / "disk")
    assert list(listed(cluster)) == [kept]


def test_the_parts_of_a_run_are_gathered_from_several_folders(start_cluster, tmp_path):
    old = start_cluster(5, *SMALL)
    inputs = []
    for number in range(16):  # So many that no node has them all.
        (tmp_path / f"in{number}").write_text(f"{number}\n")
        inputs += ["--input", f"in{number}={tmp_path / f'in{number}'}"]
    before = add_user(old, "alice").run(*inputs, EXAMPLES / "hello")
    old.down()
    new = start_cluster(1, *SMALL)
    partial = new("import", data_of(old, before.result["replicas"][0]))
    assert partial.code == 4 and "in one folder" in partial.stderr and not listed(new), partial
    for number in range(5):
        shutil.copytree(data_of(old, f"n{number}") / "vault", tmp_path / f"disks/{number}/vault")
    copy = new.check("import", tmp_path / "disks").strip()
    assert new.wait(copy).answer == before.answer
    assert [run["user"] for run in json.loads(new.check("ls", "--json"))] == ["alice"]


def test_files_that_had_expired_are_made_again(start_cluster, compile_program, tmp_path):
    old, new = (start_cluster(1, "--slots", 2) for _ in range(2))
    tests = write_list(tmp_path, {f"t{seed}": ["1", str(seed)] for seed in range(32)})
    before = old.run("--tests", tests, compile_program(NOISE))
    old.check("cluster", "retain", "--files-days", 0.00001)
    packs = data_of(old, "n0") / "vault/packs"
    wait_until(lambda: sum(file.stat().st_blocks for file in packs.iterdir()) * 512 < 24 << 20, "the files have expired")
    old.down()
    imported = new("import", data_of(old, "n0"))
    assert imported.code == 0 and new.wait(imported.stdout.strip()).answer == before.answer, imported
