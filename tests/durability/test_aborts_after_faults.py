"""Rule 17 under faults: an abort keeps the same, whichever node or process comes to record it."""

import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.build import TINE
from harness.disks import can_mount, fill
from harness.etcd import SiteEtcd
from harness.listed import verdicts, write_list
from harness.processes import is_running, wait_until

pytestmark = pytest.mark.cluster
SMALL = "--slots", 2, "--memory", "256M"
BENCH = r"""#include <chrono>
#include <cstdio>
#include <fstream>
#include <string>
int main(int, char** argv) {
  const std::string word = argv[1];
  for (volatile long i = 0; word == "hang" || (word == "slow" && i < 1'500'000'000);) i = i + 1;
  for (volatile long i = 0; word == "brief" && i < 60'000'000;) i = i + 1;
  if (word == "clock") printf("%ld\n", long(std::chrono::system_clock::now().time_since_epoch().count()));
  for (int i = 0; word == "many" && i < 60; ++i) std::ofstream(std::string(200, 'n') + std::to_string(i));
  for (int i = 0; word[0] == '+' && i < 300; ++i) std::ofstream(std::string(200, 'n') + std::to_string(i));
  if (word[0] == '+') std::ofstream("wave") << std::string(6 << 20, 'w') << word;
  std::ofstream("word") << word;
  return word == "fail";
}"""


def count_saved(cluster, run):
    return max(map(int, re.findall(f"run {run}: its progress is saved, with (\\d+) tasks", cluster.node_logs())), default=0)


def await_saved(cluster, run, tasks):
    wait_until(lambda: count_saved(cluster, run) >= tasks, f"{tasks} tasks are saved")


def cancel(cluster, run, *flags):
    wait_until(lambda: cluster("cancel", run).code == 0, "the run is cancelled")
    return cluster.wait(run, *flags)


def give_own_disks(cluster, size):
    folders = [node["data_dir"] for node in cluster.nodes()]
    cluster.down()
    script = f'for folder; do mount -t tmpfs -o size={size} disk "$folder"; done && exec "$0" cluster up'
    subprocess.run(["unshare", "-rm" if os.geteuid() else "-m", "sh", "-c", script, TINE, *folders], env=cluster.env, check=True)


def words(outcome):
    return {name.split("/")[0]: data.decode() for name, data in outcome.files.items() if name.endswith("/word")}


@pytest.fixture
def submit(compile_program, tmp_path):
    """submit(cluster, the word of each test, *flags)"""
    def submit_list(cluster, tests, *flags):
        listed = write_list(tmp_path, {name: [word] for name, word in tests.items()})
        return cluster.submit(*flags, "--tests", listed, compile_program(BENCH))

    return submit_list


@pytest.fixture
def cut_short(compile_program):
    return compile_program(Path(__file__).with_name("cut_short.cc"))


def test_a_dropped_child_stays_dropped_when_the_lead_is_lost(start_cluster, cut_short):
    cluster = start_cluster(5, *SMALL)
    run = cluster.submit(cut_short, "--", "drop")
    wait_until(lambda: "FAIL" in cluster("logs", run).stdout, "the second is joined")
    await_saved(cluster, run, 3)
    cluster.kill(cluster.lead_of(run))
    outcome = cancel(cluster, run)
    assert (outcome.stdout, outcome.files) == ("FAIL\n", {"slow": b"slow", "verdict": b"FAIL"})
    assert "0.0" not in verdicts(cluster, run)


@pytest.mark.parametrize("mode", ["append", "redirect"])
def test_what_went_to_the_roots_log_is_whole_when_the_lead_is_lost(mode, start_cluster, cut_short):
    cluster = start_cluster(5, *SMALL)
    run = cluster.submit(cut_short, "--", mode)
    wait_until(lambda: "end 11" in cluster("logs", run).stderr, "all are joined")
    await_saved(cluster, run, 12)
    cluster.kill(cluster.lead_of(run))
    outcome = cancel(cluster, run)
    assert outcome.stdout == "".join(f"line {i} of the log\n" for i in range(12))
    assert re.findall(r"^end (\d+)", outcome.stderr, re.MULTILINE) == list(map(str, range(12)))


def test_more_saved_answers_than_the_next_lead_caches_are_all_kept(start_cluster, submit):
    cluster = start_cluster(5, "--slots", 2, "--memory", "128M")
    tests = {f"t{i}": "many" for i in range(700)}
    run = submit(cluster, tests | {"hung": "hang"})
    await_saved(cluster, run, len(tests))
    cluster.kill(cluster.lead_of(run))
    assert words(cancel(cluster, run, "--only", "*/word")) == tests
    assert verdicts(cluster, run) == dict.fromkeys(tests, "passed") | {"hung": "unfinished"}


def test_an_abort_in_the_second_pass_keeps_the_first(start_cluster, submit):
    cluster = start_cluster(4, "--slots", 1, "--memory", "256M")
    tests = {f"t{i}": "slow" for i in range(6)} | {"bad": "fail"}
    run = submit(cluster, tests, "--verify")
    wait_until(lambda: "second pass" in cluster.node_logs(), "the second pass has begun")
    assert words(cancel(cluster, run)) == tests
    assert verdicts(cluster, run) == dict.fromkeys(tests, "passed") | {"bad": "failed"}


def test_saved_tests_outlast_the_replacing_of_every_node(start_cluster, submit, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, *SMALL, *site.flags)
        tests = {"good": "slow", "bad": "fail"}
        # The hung ones take every slot, so the others could not be run again.
        run = submit(cluster, tests | {f"hung{i}": "hang" for i in range(6)})
        await_saved(cluster, run, 2)
        cluster.check("cluster", "replace", "--node", "n0,n1,n2")
        assert words(cancel(cluster, run)) == tests


def test_the_input_log_is_kept_though_one_of_its_nodes_stays_down(start_cluster, submit):
    cluster = start_cluster(8, *SMALL)
    nodes = cluster.nodes()
    for _ in range(30):  # The node that stays down must not be a member of etcd, or the whole cluster would wait.
        run = submit(cluster, {"timed": "clock", "hung": "hang"})
        await_saved(cluster, run, 1)
        down = next((n for n in nodes if not n["etcd"] and any(Path(n["data_dir"]).glob(f"input-logs/{run}-*"))), None)
        if down:
            break
        cancel(cluster, run)
    assert down, "only members of etcd had the input log"
    cluster.down()
    for node in nodes:
        if node is not down:
            cluster.start("node", "--config", cluster.dir / "nodes" / node["id"] / "node.toml")
    assert words(cancel(cluster, run)) == {"timed": "clock"}
    cluster.check("replay", run, "--task", "timed", "--batch")


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_another_node_records_the_abort_of_a_lead_whose_disk_is_full(start_cluster, submit):
    cluster = start_cluster(5, *SMALL)
    give_own_disks(cluster, "1500m")
    tests = {"good": "pass", "bad": "fail"}
    run = submit(cluster, tests | {"hung": "hang"})
    await_saved(cluster, run, 2)
    lead = cluster.node(cluster.lead_of(run))
    fill(Path(f"/proc/{lead['pid']}/root{lead['data_dir']}"))
    assert words(cancel(cluster, run)) == tests


@pytest.mark.parametrize("nodes", [3, 4], ids=["up", "down"])
def test_a_test_that_is_shown_outlasts_a_power_cut_at_that_moment(nodes, start_cluster, submit):
    """A fourth node is down."""
    cluster = start_cluster(nodes, *SMALL)
    pids = [node["pid"] for node in cluster.nodes()]
    first = "pass" if nodes == 3 else "slow"
    run = submit(cluster, {"joined": first, "hung": "hang", "unjoined": "fail"})
    if nodes == 4:
        os.killpg(pids.pop(), signal.SIGKILL)
    wait_until(lambda: len(re.findall('"verdict": ?"(passed|failed)', cluster("tests", run, "--json").stdout)) == 2, "two have ended")
    for pid in pids:
        os.killpg(pid, signal.SIGKILL)
    cluster.down()
    for folder in cluster.dir.glob("nodes/*/data/etcd"):  # So that no task runs again.
        shutil.rmtree(folder)
    assert words(cancel(cluster.up(nodes), run)) == {"joined": first, "unjoined": "fail"}


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_a_test_is_saved_before_it_is_shown_on_small_disks_too(small_disks, submit):
    run = submit(small_disks, {"good": "pass", "hung": "hang"})
    wait_until(lambda: '"passed"' in small_disks("tests", run, "--json").stdout, "one has passed")
    assert "its progress is saved, with 1 tasks" in small_disks.node_logs()


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_the_first_pass_is_kept_on_small_disks_too(small_disks, submit):
    tests = {f"t{i}": "slow" for i in range(6)} | {"many": "many"}  # So many files are flushed early.
    run = submit(small_disks, tests, "--verify")
    # The first pass may have one slot, and a slow test takes over 20 s on some processors. So each has its own wait.
    for count in range(1, len(tests)):
        wait_until(lambda: "second pass" in small_disks.node_logs() or count_saved(small_disks, run) >= count, f"{count} are saved")
    wait_until(lambda: "second pass" in small_disks.node_logs(), "the second pass has begun")
    assert words(cancel(small_disks, run)) == tests


@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_an_abort_waits_for_room_rather_than_drop_saved_tests(start_cluster, submit):
    cluster = start_cluster(3, *SMALL)
    give_own_disks(cluster, "1300m")
    tests = {"good": "pass", "bad": "fail"}
    run = submit(cluster, {"good": "pass", "hung": "hang", "bad": "fail"})
    await_saved(cluster, run, 2)
    fillers = [fill(Path(f"/proc/{node['pid']}/root{node['data_dir']}")) for node in cluster.nodes()]
    cancelling = cluster.start("cancel", run)
    wait_until(lambda: "room to record" in cluster.node_logs() or not is_running(cancelling.pid), "its lead has tried")
    for filler in fillers:
        filler.unlink()
    assert words(cancel(cluster, run)) == tests


def test_an_abort_waits_for_holders_that_boot_late(start_cluster, submit, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(6, *SMALL, *site.flags)
        run = submit(cluster, {"good": "pass", "bad": "fail", "hung": "hang"})
        await_saved(cluster, run, 2)
        wait_until(lambda: len(cluster.steps(run)) == 2, "their steps are saved")
        vaults = {node["id"]: Path(node["data_dir"], "vault") for node in cluster.nodes()}
        holders = [node for node, vault in vaults.items() if subprocess.run(["grep", "-rq", "exit with status 1", vault]).returncode == 0]
        for node in holders:
            cluster.kill(node)
        cancelling = cluster.start("cancel", run)
        wait_until(lambda: re.search(f"{run}( waits for its saved tasks|: aborted)", cluster.node_logs()), "a lead has missed them")
        cancelling.wait()
        for node in holders:
            cluster.restart(node)
        assert words(cancel(cluster, run)) == {"good": "pass", "bad": "fail"}


def test_a_child_that_is_dropped_after_it_was_saved_stays_dropped(start_cluster, compile_program):
    code = """#include <tine/tine.h>
#include <cstdio>
#include <fstream>
int main() {
  if (const auto guess = tine::fork([] { std::ofstream("word") << "PASS"; }); true) tine::fork([] {}).join(), getchar();
  tine::fork([] { for (volatile bool hangs = true; hangs;) continue; }).join();
}"""
    cluster = start_cluster(3, *SMALL)
    running = cluster.start_run(compile_program(code), stdin=subprocess.PIPE)
    run = wait_until(running.run_id, "the run is accepted")
    await_saved(cluster, run, 1)
    wait_until(lambda: cluster.steps(run), "its step is saved")
    running.process.stdin.close()
    for _ in range(3):  # Each look waits for what the last one saw to be saved.
        wait_until(lambda: verdicts(cluster, run).get("0.2") == "running", "the first child has been dropped")
        time.sleep(1)
    cluster.down()
    for folder in cluster.dir.glob("nodes/*/data/etcd"):  # So that no task runs again.
        shutil.rmtree(folder)
    assert cancel(cluster.up(3), run).files == {}
    assert verdicts(cluster, run) == {"0.1": "passed", "0.2": "unfinished"}


def test_tests_that_are_lost_before_they_are_saved_run_again(start_cluster, submit):
    cluster = start_cluster(5, *SMALL)
    tests = {f"t{i}": "brief" for i in range(200)}
    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    run = submit(cluster, tests | {"hung": "hang"})
    await_saved(cluster, run, 1)
    for node in sorted(set(pids) - {cluster.lead_of(run)})[:2]:
        os.killpg(pids[node], signal.SIGKILL)
    wait_until(lambda: cluster("tests", run, "--json").stdout.count('"passed"') == len(tests), "all have passed")
    await_saved(cluster, run, len(tests))
    assert words(cancel(cluster, run)) == tests


def test_an_interrupt_outlasts_a_pause_of_the_cluster(start_cluster, compile_program):
    cluster = start_cluster(3, *SMALL)
    pids = [node["pid"] for node in cluster.nodes()]
    running = cluster.start_run(compile_program(BENCH), "--", "hang")
    run = wait_until(running.run_id, "the run is accepted")
    try:
        for pid in pids:
            os.killpg(pid, signal.SIGSTOP)
        os.kill(running.pid, signal.SIGINT)
        wait_until(lambda: f"tine cancel {run}" in running.text_so_far("stderr") or not is_running(running.pid), "a try has failed")
    finally:
        for pid in pids:
            os.killpg(pid, signal.SIGCONT)
    outcome = running.wait()
    assert outcome.result and outcome.result["status"] == "aborted", outcome


@pytest.mark.parametrize("word", ["pass", "fail"])
def test_a_test_that_ended_behind_a_hung_one_replays(word, tine, submit):
    run = submit(tine, {"hung": "hang", "late": word}, *SMALL)
    wait_until(lambda: verdicts(tine, run)["late"] == f"{word}ed", "it has ended")
    cancel(tine, run)
    outcome = tine("replay", run, "--task", "late")
    assert outcome.code == 0 and "match the record" in outcome.stderr, outcome


def test_an_abort_during_a_split_keeps_what_the_lead_cannot_reach(start_cluster, submit, tmp_path):
    """Such results are read only from their packs, most of which are not on the lead."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(6, *SMALL, *site.flags)
        tests = {f"t{i}": f"+{i}" for i in range(12)}
        run = submit(cluster, {"hung": "hang"} | tests)
        await_saved(cluster, run, len(tests))
        others = [node["pid"] for node in cluster.nodes() if node["id"] != cluster.lead_of(run)]
        try:
            for pid in others:
                os.killpg(pid, signal.SIGSTOP)
            cluster("cancel", run)
        finally:
            for pid in others:
                os.killpg(pid, signal.SIGCONT)
        assert words(cancel(cluster, run, "--only", "*/word")) == tests


@pytest.mark.parametrize("nodes", [0, 3])
def test_a_large_result_behind_a_hung_test_is_shown(nodes, tine, start_cluster, submit):
    place = start_cluster(nodes, "--slots", 1, "--memory", "256M") if nodes else tine
    run = submit(place, {"hung": "hang", "large": "+"}, *([] if nodes else SMALL))
    wait_until(lambda: '"passed"' in place("tests", run, "--json").stdout, "its verdict is shown")
    assert words(cancel(place, run, "--only", "*/word")) == {"large": "+"}
