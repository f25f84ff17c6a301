"""A cluster is upgraded one node at a time while jobs run, and can go back until its administrator says otherwise."""

import contextlib
import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.command import Tine
from harness.processes import wait_until
from progress.test_transient_nodes import Pool
from upgrades import next_release

pytestmark = pytest.mark.cluster

NODES = ["n0", "n1", "n2", "n3"]
JOB = r"""
#include <tine/tine.h>
#include <cstdio>
#include <string>
#include <vector>

int main(int, char** argv) {
  std::vector<std::uint64_t> words(12, std::stoi(argv[1]));
  for (int round = 0; round < 3; ++round) {
    tine::parallel_for(words.size(), [&](std::size_t i) {
      std::uint64_t word = words[i] + i;
      for (int step = 0; step < 20'000'000; ++step) word = word * 6364136223846793005 + (word >> 29) + 1;
      words[i] = word;
      std::printf("%d %zu %lx\n", round, i, word);
      tine::output("word-" + std::to_string(round) + "-" + std::to_string(i), std::as_bytes(std::span(&word, 1)));
    });
  }
}
"""


@pytest.fixture(scope="module")
def next_tine():
    return next_release.build()


@pytest.fixture
def releases(start_cluster, next_tine, tmp_path):
    """A cluster of this release, and the next release's `tine` for it."""
    cluster = start_cluster(len(NODES), "--slots", 1)
    with Tine(tmp_path / "next", next_tine) as later:
        later.env["TINE_CLUSTER"] = str(cluster.dir)
        yield cluster, later


def status(tine):
    return json.loads(tine.check("cluster", "status", "--json"))


def names(tine):
    return {run["run"]: run["name"] for run in json.loads(tine.check("ls", "--json"))}


def install(tine, node):
    """Kills the node, and starts it as that release."""
    tine.check("cluster", "restart", "--node", node)
    nodes = wait_until(lambda: (now := status(tine)["nodes"]) and all(each["ready"] for each in now) and now, "every node is ready")
    assert f"tine {nodes[NODES.index(node)]['release']}," in tine.check("--version")


@contextlib.contextmanager
def load(clients, program):
    """Each client runs one job after another. Gives the list of their arguments and outcomes, which grows."""
    outcomes, stop = [], threading.Event()

    def run_jobs(client):
        for argument in itertools.takewhile(lambda _: not stop.is_set(), itertools.cycle([1, 2])):
            outcomes.append((argument, client.run("--seed", 1, "--name", "job", program, "--", argument)))

    with ThreadPoolExecutor(len(clients)) as pool:
        loops = [pool.submit(run_jobs, client) for client in clients]
        try:
            yield outcomes
        finally:
            stop.set()
        for loop in loops:
            loop.result()


def test_jobs_go_on_through_an_upgrade_and_a_rollback(releases, tine, compile_program):
    earlier, later = releases
    program = compile_program(JOB)
    answers = {argument: tine.run("--seed", 1, program, "--", argument).answer for argument in [1, 2]}
    assert answers[1]["status"] == "ok"

    with load([earlier, later, earlier, later], program) as outcomes:
        def roll(release):
            for node in NODES:
                install(release, node)
                enough = len(outcomes) + 4
                wait_until(lambda: len(outcomes) >= enough, "more jobs have ended")

        roll(later)
        noted = {run: name for run, name in names(later).items() if name != "job"}
        assert set(noted.values()) == {f"job (noted at level {status(later)['level']})"}
        roll(earlier)
        for run in noted:
            assert earlier.wait(run).answer in answers.values()
            # So the earlier release writes its entry again.
            earlier.check("rm", run)
            earlier.check("bin", "restore", run)
        assert set(names(earlier).values()) == {"job"}
        roll(later)

    for argument, outcome in outcomes:
        assert outcome.answer == answers[argument] and outcome.result["acknowledged"], outcome
    assert noted.items() <= names(later).items()
    for release in releases:
        release.check("replay", next(iter(noted)))


def test_once_the_upgrade_is_finished_no_node_can_go_back(releases, compile_program):
    earlier, later = releases
    program = compile_program(JOB)
    before = earlier.run("--seed", 1, program, "--", 1)
    first_level = status(earlier)["level"]

    for node in NODES[:-1]:
        install(later, node)
    refused = later("cluster", "finish-upgrade", "--force")
    assert refused.code != 0 and "n3 runs Tine" in refused.stderr, refused
    earlier.kill("n3")
    refused = later("cluster", "finish-upgrade")
    assert refused.code != 0 and "n3 does not answer" in refused.stderr, refused
    assert status(later)["level"] == first_level
    assert "finish-upgrade" in later.check("cluster", "status")

    later.check("cluster", "finish-upgrade", "--force")
    assert status(later)["level"] == 100
    refused = earlier("cluster", "restart", "--node", "n3")
    assert refused.code != 0 and "the cluster is at level 100" in refused.stderr, refused
    refused = earlier("ls")
    assert refused.code != 0 and "upgrade this one" in refused.stderr, refused

    install(later, "n3")
    after = later.run("--seed", 1, "--name", "job", program, "--", 1)
    assert after.answer == before.answer == later.wait(before.result["run"]).answer
    assert names(later)[after.result["run"]] == "job (noted at level 100)"


def test_an_upgrade_is_not_finished_while_a_transient_node_runs_the_earlier_release(releases):
    earlier, later = releases
    for node in NODES:
        install(later, node)
    pool = Pool(earlier)
    pool.start()
    pool.await_count(1)
    finished = later("cluster", "finish-upgrade")
    assert finished.code == 2 and "the transient node" in finished.stderr, finished
    later.check("cluster", "finish-upgrade", "--force")
