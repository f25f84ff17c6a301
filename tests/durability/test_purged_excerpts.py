"""Once a run has expired and been purged, no node has its inputs, even if somebody had looked into it."""

import contextlib
import json
import random
import re
import shutil

import pytest

from harness.build import REPO
from harness.forgetting import data_of
from harness.processes import wait_until

pytestmark = pytest.mark.cluster

SECRET = random.Random(1).randbytes(32)


def files_with_secret(folder):
    found = []
    for file in folder.glob("nodes/*/data/**/*"):
        with contextlib.suppress(OSError):
            if "etcd" not in file.parts and SECRET in file.read_bytes():
                found.append(str(file.relative_to(folder)))
    return found


@pytest.mark.parametrize("loses_etcd", [False, True], ids=["with etcd", "after recover"])
@pytest.mark.parametrize("expires", [True, False], ids=["expired", "removed"])
def test_nothing_is_left_of_a_purged_run(start_cluster, compile_program, tmp_path, expires, loses_etcd):
    (tmp_path / "design.sv").write_bytes(SECRET * 2)
    code = (REPO / "tests/replay/busy_rounds.cc").read_text().replace("int main(", "void Rounds(") + "int main() { Rounds(); return 1; }"
    cluster = start_cluster(3, "--slots", 1, "--memory", "512M")
    run = cluster.run("--trail", 0, "--input", tmp_path / "design.sv", compile_program(code)).result["run"]
    cluster.check("peek", run, "--step", 250, "state", "--raw")
    (excerpt,) = set(re.findall(r"run ([0-9a-f]+): leading it", cluster.node_logs())) - {run}
    if loses_etcd:
        cluster.down()
        for node in range(3):
            shutil.rmtree(data_of(cluster, f"n{node}") / "etcd")
        cluster("cluster", "up")
        cluster.check("cluster", "recover")
    if expires:
        cluster.check("cluster", "retain", "--not-ok-days", 1 / 86400)
    else:
        cluster.check("rm", run)
    wait_until(lambda: json.loads(cluster.check("bin", "list", "--json")), "it is in the bin")
    cluster.check("bin", "purge", "--all")
    assert json.loads(cluster.check("ls", "--json")) == json.loads(cluster.check("bin", "list", "--json")) == []
    assert cluster("steps", excerpt).code == 2
    wait_until(lambda: not files_with_secret(cluster.dir), "no node has its input")
