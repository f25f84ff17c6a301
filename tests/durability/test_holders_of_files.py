"""The files of a list's tests, when more nodes are away than a run has copies."""

import json
import re
import shutil
from pathlib import Path

import pytest

from harness.etcd import SiteEtcd
from harness.listed import SUBJECT, verdicts, write_list
from harness.processes import wait_until

pytestmark = pytest.mark.cluster
SMALL = "--slots", 1, "--memory", "256M"
NOISE = """#include <fstream>
#include <random>
int main(int, char** argv) {
  std::mt19937 random(std::stoul(argv[1]));
  std::ofstream wave("wave");
  for (int i = 0; i < 4 << 20; ++i) wave.put(random());
}"""


def has_judged_the_loss(cluster):
    logs = cluster.node_logs()
    status = json.loads(cluster.check("cluster", "status", "--json"))
    return "lost on all its holders" in logs or (logs.count("repaired 1 runs") >= 2 and status["runs_short_of_copies"] == 0)


def test_the_named_nodes_are_those_that_keep_a_large_run(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(9, *SMALL)
    whole = cluster.run("--tests", write_list(tmp_path, {f"t{i}": [str(i)] for i in range(6)}), compile_program(NOISE))
    run, replicas = whole.result["run"], whole.result["replicas"]
    assert len(replicas) > 3 and "acknowledged in parts on " + " ".join(replicas) in whole.stderr, whole
    named = {*replicas, *whole.result["input_replicas"]}
    for node in {node["id"] for node in cluster.nodes()} - named:
        cluster.kill(node)
    cluster.check("export", run, tmp_path / "run.tine")
    for node in named - set(replicas):
        cluster.kill(node)
    assert cluster.wait(run).files == whole.files


def test_a_fetch_names_the_holders_that_it_lacks(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(7, *SMALL)
    whole = cluster.run("--tests", write_list(tmp_path, {f"t{i}": [str(i)] for i in range(6)}), compile_program(NOISE))
    lead = cluster.lead_of(whole.result["run"])
    for node in {node["id"] for node in cluster.nodes()} - {lead}:
        cluster.kill(node)
    partial = cluster.wait(whole.result["run"])
    lacked = re.search(r"cannot read part of run \w+ from (.*), where it is kept", partial.stderr)
    assert partial.code == 4 and lacked and set(lacked[1].split(", ")) <= set(whole.result["replicas"]) - {lead}, partial


@pytest.mark.xfail(reason="B123: a large run's files are spread over several sets of holders", strict=True, raises=AssertionError)
def test_each_named_holder_serves_all_the_files_alone(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(7, *SMALL)
    whole = cluster.run("--tests", write_list(tmp_path, {f"t{i}": [str(i)] for i in range(24)}), compile_program(NOISE))
    if whole.code != 0:
        pytest.fail(repr(whole))
    first, *others = whole.result["replicas"]
    for node in {node["id"] for node in cluster.nodes()} - {first}:
        cluster.kill(node)
    assert set(cluster.wait(whole.result["run"]).files) == set(whole.files)
    for node in others:
        cluster.down()
        cluster("cluster", "restart", "--node", node)
        assert set(cluster.wait(whole.result["run"]).files) == set(whole.files)


def test_an_aborted_run_is_whole_again_when_its_disks_return(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(6, *SMALL, *site.flags)
        listed = write_list(tmp_path, {"good": ["write=wave,fine"], "soak": ["spin=999999999999999"]})
        run = cluster.submit("--tests", listed, compile_program(SUBJECT))
        wait_until(lambda: verdicts(cluster, run).get("good") == "passed", "a test has passed")
        cluster.check("cancel", run)
        whole = cluster.wait(run)
        disks = {node: Path(cluster.node(node)["data_dir"]) for node in whole.result["replicas"]}
        cluster.down()
        for node, disk in disks.items():
            disk.rename(tmp_path / node)
        cluster.up(6)
        wait_until(lambda: has_judged_the_loss(cluster), "repair has done what it can")
        cluster.down()
        for node, disk in disks.items():
            shutil.rmtree(disk)
            (tmp_path / node).rename(disk)
        again = cluster.up(6).wait(run)
        assert again.files == whole.files and len(again.result["replicas"]) == 3
