"""Nobody can tell whether a fork ran inline: not by any hash, report, replay or debugger.

The oracle is the same program with a heartbeat of 0, where every task has a sandbox of its own; and the plain model.
Set TINE_MODEL_SEED to try other programs.
"""

import json
import os
from pathlib import Path

import pytest

from harness.cluster import Cluster
from model.batch import INTERPRETER, Batch

FIRST_SEED = int(os.environ.get("TINE_MODEL_SEED", 0))
FOREST = Path(__file__).resolve().parents[1] / "model/forest.cc"
NEVER, TINY, SMALL, HUGE = ({"TINE_HEARTBEAT_US": str(beat)} for beat in (0, 150, 1500, 100_000_000))


def forest(seed):
    """Its arguments."""
    return ["--", seed, 12, (10, 40, 10**9)[seed % 3], *(["conflict"] if seed % 4 == 3 else [])]


@pytest.mark.parametrize("first", range(FIRST_SEED, FIRST_SEED + 24, 6))
def test_the_model_holds_with_a_tiny_heartbeat_and_a_huge_one(first, tine, compile_program):
    for seed in range(first, first + 6):
        batch, answers = Batch(seed, is_plain=seed % 3 != 0), []
        for beat in (NEVER, TINY, HUGE):
            outcome = batch.start(tine, compile_program(INTERPRETER), "--slots", 1 + seed % 2, env=beat).wait()
            batch.check(outcome, tine.steps(outcome.result["run"]))
            answers.append(outcome.answer)
        assert answers[1:] == answers[:-1], f"seed {seed}"


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 12))
def test_a_forest_has_one_answer_and_replays_whatever_the_heartbeat(seed, tine, compile_program):
    flags = ("--seed", 1, "--slots", 2, *(("--memory", "64M") if seed % 5 == 0 else ()), compile_program(FOREST))
    expected = tine.run(*flags, *forest(seed), env=NEVER)
    assert expected.result["status"] in ("ok", "conflict"), expected
    for beat in (TINY, SMALL, {}, HUGE):
        outcome = tine.run(*flags, *forest(seed), env=beat)
        assert outcome.answer == expected.answer, beat
    # That compares each tree's result with the one in the trail, byte for byte.
    for step in tine.steps(outcome.result["run"]):
        if step["task"].count(".") == 1:
            tine.check("replay", outcome.result["run"], "--task", step["task"])


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 4))
def test_trees_with_caps_have_one_answer_whatever_the_heartbeat(seed, tine, compile_program):
    program = compile_program(FOREST.with_name("capped_forest.cc"))
    expected = tine.run("--seed", 1, program, "--", seed, env=NEVER)
    assert "passed\n" in expected.stdout and "a recursion of forks" in expected.stdout, expected
    for beat in (TINY, SMALL, {}, HUGE):
        assert tine.run("--seed", 1, program, "--", seed, env=beat).answer == expected.answer, beat


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 8))
def test_trees_with_reducers_have_one_answer_and_replay_whatever_the_heartbeat(seed, tine, compile_program):
    job = ("--seed", 1, "--slots", 2, compile_program(FOREST.with_name("reducing_forest.cc")), "--", seed, *["conflict"] * (seed % 2))
    expected = tine.run(*job, env=NEVER)
    assert expected.result["status"] in ("ok", "conflict"), expected
    for beat in (TINY, SMALL, {}, HUGE):
        outcome = tine.run(*job, env=beat)
        assert outcome.answer == expected.answer, beat
        for step in tine.steps(outcome.result["run"]) if beat in (SMALL, HUGE) else ():
            if step["task"].count(".") == 1:
                tine.check("replay", outcome.result["run"], "--task", step["task"])


def test_forks_with_small_reducers_run_inline(tine, compile_program):
    source = """
    #include <tine/tine.h>
    #include <cstdio>
    long leaves = 0;
    void Walk(int depth) {
      if (depth == 0) return void(++leaves);
      tine::parallel_for(2, [=](auto) { Walk(depth - 1); }, {.reduce = {tine::sum(leaves)}});
    }
    int main() { Walk(6), printf("%ld\\n", leaves); }"""
    outcome = tine.run(compile_program(source), env=HUGE)
    assert outcome.stdout == "64\n", outcome
    path = json.loads(tine.check("profile", outcome.result["run"], "--json"))["critical_path"]["longest"]
    assert all(each["task"].count(".") < 2 for each in path)


@pytest.mark.parametrize("beat", [NEVER, {}, HUGE], ids=["never", "usual", "always"])
def test_processor_time_leaves_out_inline_children(beat, tine, compile_program):
    outcome = tine.run(compile_program(FOREST.with_name("capped_forest.cc")), "--", 0, "alarm", env=beat)
    assert outcome.code == 0 and outcome.stdout.endswith("idle\n"), outcome


TREE = r"""
#include <tine/tine.h>
#include <cstdio>
#include <string>
int leaves[8];
std::string Walk(int first, int count) {
  if (count == 1) return leaves[first] = 100 + first, std::to_string(first);
  auto low = tine::fork([=] { return Walk(first, count / 2); });
  auto high = tine::fork([=] { return Walk(first + count / 2, count / 2); });
  const std::string text = low.join();
  return text + high.join();
}
int main() { puts(Walk(0, 8).c_str()); }
"""


def test_the_tools_reach_an_inline_task(tine, compile_program):
    outcome = tine.run(compile_program(TREE, "-O0", "-g"), env=HUGE)
    run, task = outcome.result["run"], "0.1.0.1"
    assert outcome.stdout == "01234567\n", outcome
    # The scheduler knows nothing of those below the root's children.
    assert all(each["task"].count(".") < 2 for each in json.loads(tine.check("profile", run, "--json"))["critical_path"]["longest"])
    (step,) = (step["step"] for step in tine.steps(run) if step["task"] == task)

    leaves = tine("peek", run, "--step", step, "leaves", "--raw").stdout.encode()
    assert list(leaves[::4]) == [0, 0, 0, 0, 104, 105, 0, 0]
    blamed = [json.loads(line)["task"] for line in tine.check("blame", run, "leaves[5]", "--json").splitlines()]
    assert blamed == [task, "0.1.0", "0.1"]
    tine.check("replay", run, "--task", task)
    commands = ("-batch", "-ex", "break Walk", "-ex", "continue", "-ex", "print first")
    assert "= 5" in tine.check("debug", run, "--task", task, "--", *commands)


def test_forests_have_the_same_answers_on_a_cluster_that_loses_a_node(tine, compile_program, tmp_path):
    program, seeds = compile_program(FOREST), range(FIRST_SEED, FIRST_SEED + 4)
    expected = [tine.run("--seed", 1, program, *forest(seed), env=NEVER).answer for seed in seeds]
    with Cluster(tmp_path / "c") as cluster:
        cluster.env |= SMALL
        cluster.up(5, "--slots", 1)
        runs = [cluster.submit("--seed", 1, program, *forest(seed)) for seed in seeds]
        cluster.kill(cluster.lead_of(runs[-1]))
        assert [cluster.wait(run).answer for run in runs] == expected
