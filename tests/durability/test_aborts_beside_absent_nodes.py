"""Rule 17: what an abort keeps does not depend on which nodes happen to be down."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.etcd import SiteEtcd
from harness.listed import SUBJECT, verdicts, write_list
from harness.processes import wait_until

pytestmark = pytest.mark.cluster
SMALL = "--slots", 2, "--memory", "256M"


def holders_of(cluster, text):
    vaults = {node["id"]: Path(node["data_dir"], "vault") for node in cluster.nodes()}
    return [node for node, vault in vaults.items() if subprocess.run(["grep", "-rq", text, vault]).returncode == 0]


def cancel_without(cluster, run, nodes):
    """They are down until the abort has been recorded, or waits for them."""
    for node in nodes:
        cluster.kill(node)
    cancelling = cluster.start("cancel", run)
    wait_until(lambda: re.search(f"{run}( waits for its saved tasks|: aborted)", cluster.node_logs()), "a lead has tried")
    for node in nodes:
        cluster.restart(node)
    cancelling.wait()
    wait_until(lambda: cluster("cancel", run).code == 0, "the run is cancelled")
    return cluster.wait(run)


def test_an_abort_keeps_saved_tests_while_an_inputs_holders_are_down(start_cluster, compile_program, tmp_path):
    """L192"""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(7, *SMALL, *site.flags)
        (tmp_path / "input").write_text("the text of the input")
        tests = write_list(tmp_path, {"good": ["say=well"], "bad": ["exit=1"], "hung": ["spin=1000000000000000"]})
        run = cluster.submit("--input", tmp_path / "input", "--tests", tests, compile_program(SUBJECT))
        shown = {"good": "passed", "bad": "failed"}
        wait_until(lambda: shown.items() <= verdicts(cluster, run).items(), "two verdicts are shown")
        outcome = cancel_without(cluster, run, holders_of(cluster, "the text of the input"))
        assert verdicts(cluster, run) == shown | {"hung": "unfinished"}, outcome
        assert cluster.check("logs", run, "--task", "good") == "well\n"
        cluster.check("replay", run, "--task", "good", "--batch")


def test_an_abort_waits_for_the_holders_of_shown_text(start_cluster, compile_program, tmp_path):
    """L193"""
    code = r"""#include <tine/tine.h>
#include <cstdio>
int main() {
  std::printf("the number is %d\n", 42), std::fflush(stdout);
  tine::fork([] {}).join();
  for (volatile bool hangs = true; hangs;) continue;
}"""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(7, *SMALL, *site.flags)
        run = cluster.submit(compile_program(code))
        shown = wait_until(lambda: cluster("logs", run).stdout, "its text is shown")
        outcome = cancel_without(cluster, run, {cluster.lead_of(run), *holders_of(cluster, "the number is 42")})
        assert outcome.stdout == shown, outcome
