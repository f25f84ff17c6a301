"""Rule 17: what an abort keeps does not depend on which nodes happen to be down."""

import os
import re
import signal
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


@pytest.mark.xfail(strict=False, reason="L192 is open")
def test_an_abort_keeps_saved_tests_beside_an_inputs_holder_with_a_new_disk(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(5, *SMALL, *site.flags)
        (tmp_path / "input").write_text("the text of the input")
        tests = write_list(tmp_path, {"good": ["say=well"], "hung": ["spin=1000000000000000"]})
        run = cluster.submit("--input", tmp_path / "input", "--tests", tests, compile_program(SUBJECT))
        wait_until(lambda: verdicts(cluster, run).get("good") == "passed", "a verdict is shown")
        emptied, *absent = holders_of(cluster, "the text of the input")
        for node in absent:
            cluster.kill(node)
        cluster.destroy(emptied)
        cluster.restart(emptied)
        cluster.start("cancel", run)
        wait_until(lambda: f"{run}: aborted" in cluster.node_logs(), "it is aborted", timeout_s=60)
        assert verdicts(cluster, run).get("good") == "passed"


@pytest.mark.xfail(strict=False, reason="L193 is open")
def test_shown_text_outlasts_a_cancel_after_a_new_lead_has_begun_without_it(start_cluster, compile_program, tmp_path):
    code = r"""#include <tine/tine.h>
#include <cstdio>
int main() {
  for (volatile long i = 0; i < 8'000'000'000;) i = i + 1;
  std::printf("the number is %d\n", 42), std::fflush(stdout);
  tine::fork([] {}).join();
  for (volatile bool hangs = true; hangs;) continue;
}"""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(7, *SMALL, *site.flags)
        run = cluster.submit(compile_program(code))
        shown = wait_until(lambda: cluster("logs", run).stdout, "its text is shown", timeout_s=30)
        absent = {cluster.lead_of(run), *holders_of(cluster, "the number is 42")}
        for node in absent:
            cluster.kill(node)
        wait_until(lambda: f"{run}: cannot read what" in cluster.node_logs(), "a lead has given up on it", timeout_s=30)
        cluster.check("cancel", run)
        for node in absent:
            cluster.restart(node)
        assert cluster.wait(run).stdout == shown


def test_children_that_were_lost_with_the_lead_are_named(start_cluster, compile_program):
    """L196, W230"""
    code = r"""#include <tine/tine.h>
#include <cstdlib>
#include <fstream>
#include <random>
#include <string>
#include <vector>
int main() {
  const auto start = [](int child) {
    return tine::fork([child] {
      for (volatile long i = 0; i < 100'000'000;) i = i + 1;
      std::mt19937_64 random(child);
      std::ofstream file("r" + std::to_string(child));
      for (int i = 0; i < 1000; ++i) file << random();
      file.close();
      if (child % 2 == 1) exit(1);
    });
  };
  std::vector<decltype(start(0))> tasks;
  for (int child = 0; child < 400; ++child) tasks.push_back(start(child));
  for (auto& task : tasks) {
    try {
      task.join();
    } catch (const tine::TaskFailed&) {
    }
  }
  for (volatile bool hangs = true; hangs;) continue;
}"""
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    run = cluster.submit(compile_program(code))
    lead = cluster.lead_of(run)
    wait_until(lambda: len(cluster.steps(run)) > 30, "some are joined")
    os.killpg(pids[lead], signal.SIGKILL)
    wait_until(lambda: cluster("cancel", run).code == 0, "the run is cancelled")
    files = cluster.wait(run).files
    ended = [task for task, verdict in verdicts(cluster, run).items() if verdict != "unfinished"]
    assert [task for task in ended if f"r{task[2:]}" not in files] == []
