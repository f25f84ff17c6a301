"""Rule 17: what an abort keeps does not depend on which nodes happen to be down."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness.etcd import SiteEtcd
from harness.listed import SUBJECT, verdicts, write_list
from harness.open_bugs import promise
from harness.processes import cpu_seconds_below, wait_until

pytestmark = pytest.mark.cluster
SMALL = "--slots", 2, "--memory", "256M"
PRINTS_AND_HANGS = r"""#include <tine/tine.h>
#include <cstdio>
int main() {
  std::printf("the number is %d\n", 42), std::fflush(stdout);
  tine::fork([] {}).join();
  for (volatile bool hangs = true; hangs;) continue;
}"""


def holders_of(cluster, text):
    vaults = {node["id"]: Path(node["data_dir"], "vault") for node in cluster.nodes()}
    return [node for node, vault in vaults.items() if subprocess.run(["grep", "-arq", text, vault]).returncode == 0]


def cancel_without(cluster, run, nodes, are_down=False):
    """They are down until the abort has been recorded, or waits for them."""
    for node in [] if are_down else nodes:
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
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(7, *SMALL, *site.flags)
        run = cluster.submit(compile_program(PRINTS_AND_HANGS))
        shown = wait_until(lambda: cluster("logs", run).stdout, "its text is shown")
        outcome = cancel_without(cluster, run, {cluster.lead_of(run), *holders_of(cluster, "the number is 42")})
        assert outcome.stdout == shown, outcome


def test_an_abort_keeps_saved_tests_beside_an_inputs_holder_with_a_new_disk(start_cluster, compile_program, tmp_path):
    """L192"""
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
        cancel_without(cluster, run, absent, are_down=True)
        assert verdicts(cluster, run).get("good") == "passed"


def test_an_abort_ends_without_an_inputs_holders_if_others_have_its_saved_tests(start_cluster, compile_program, tmp_path):
    """L192. They never come back."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(5, *SMALL, *site.flags)
        (tmp_path / "input").write_text("the text of the input")
        for draw in range(40):  # Until its lead, a copy of the test's text and one of the list will be spared.
            said = f"the text of test {draw}."
            tests = write_list(tmp_path, {"good": [f"say={said}"], "hung": ["spin=1000000000000000"]})
            run = cluster.submit("--input", tmp_path / "input", "--tests", tests, compile_program(SUBJECT))
            wait_until(lambda run=run: verdicts(cluster, run).get("good") == "passed", "a verdict is shown")
            emptied, *absent = struck = holders_of(cluster, "the text of the input")
            needed = [cluster.lead_of(run)], holders_of(cluster, f"{said}$"), holders_of(cluster, f"say={said}")
            if all(set(nodes) - set(struck) for nodes in needed):
                break
            cluster.check("cancel", run)
        else:
            pytest.fail("every run was on the input's holders")
        for node in absent:
            cluster.kill(node)
        cluster.destroy(emptied)
        cluster.restart(emptied)
        cluster.start("cancel", run)
        wait_until(lambda: f"{run}: aborted" in cluster.node_logs(), "it is aborted", timeout_s=60)
        assert verdicts(cluster, run).get("good") == "passed"


def test_a_new_lead_neither_goes_on_nor_aborts_without_the_holders_of_shown_text(start_cluster, compile_program, tmp_path):
    """L193"""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(7, *SMALL, *site.flags)
        run = cluster.submit(compile_program(PRINTS_AND_HANGS))
        shown = wait_until(lambda: cluster("logs", run).stdout, "its text is shown")
        holders = holders_of(cluster, "the number is 42")
        lead = cluster.lead_of(run)
        absent = {lead, *holders}
        for node in *(absent - {lead}), lead:
            cluster.kill(node)
        waits = re.compile(r"waits for its saved tasks and text on (n[^;]*);")
        # They are also the nodes that would have its input log, for which a lead asks first.
        either = re.compile("waits for (its saved tasks|the copy of its input log)")
        wait_until(lambda: either.search(cluster("logs", run).stderr), "a new lead waits")
        cancelled = cluster("cancel", run)
        named = waits.search(cancelled.stderr)
        assert cancelled.code == 4 and named, cancelled
        cluster.restart(named[1].split(", ")[0])
        assert set(named[1].split(", ")) <= absent and cluster.wait(run).stdout == shown


def test_nothing_more_is_shown_while_there_is_no_third_node_to_save_it(start_cluster, compile_program):
    code = r"""#include <cstdio>
#include <unistd.h>
int main() {
  puts("first"), fflush(stdout);
  for (volatile long i = 0; i < 1L << 62;) {
    if ((i = i + 1) % 100'000'000 == 0) puts("more"), fflush(stdout);
  }
}"""
    cluster = start_cluster(3, *SMALL)
    run = cluster.submit(compile_program(code))
    wait_until(lambda: cluster("logs", run).stdout, "its text is shown")
    third = next(node["id"] for node in cluster.nodes() if node["id"] != cluster.lead_of(run))
    cluster.kill(third)
    wait_until(lambda: "too few nodes" in cluster.node_logs(), "a save has failed")
    shown = cluster.check("logs", run)
    assert shown.startswith("first\n")
    used = cpu_seconds_below(cluster.node(cluster.lead_of(run))["pid"])
    wait_until(lambda: cpu_seconds_below(cluster.node(cluster.lead_of(run))["pid"]) > used + 2, "it has printed more")
    assert cluster.check("logs", run) == shown
    cluster.restart(third)
    wait_until(lambda: len(cluster("logs", run).stdout) > len(shown), "more is shown")
    cluster.check("cancel", run)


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


def test_a_run_that_is_removed_while_the_holders_of_its_text_are_down_comes_back_with_it(start_cluster, compile_program, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(7, *SMALL, *site.flags)
        run = cluster.submit(compile_program(PRINTS_AND_HANGS))
        shown = wait_until(lambda: cluster("logs", run).stdout, "its text is shown")
        absent = {cluster.lead_of(run), *holders_of(cluster, "the number is 42")}
        for node in absent:
            cluster.kill(node)
        removal = cluster.start("rm", run)
        wait_until(lambda: re.search(f"{run}( waits for its saved tasks|: aborted)", cluster.node_logs()), "a lead has tried")
        for node in absent:
            cluster.restart(node)
        removal.wait()
        wait_until(lambda: run in cluster("bin", "list").stdout or cluster("rm", run).code == 0, "it is in the bin")
        wait_until(lambda: cluster("bin", "restore", run).code == 0, "it is restored")
        outcome = cluster.wait(run)
        assert outcome.result["status"] == "aborted", outcome
        promise(outcome.stdout == shown, outcome)
