"""No answer depends on checkpoints: on when tasks take them, or on which of them they go on from in another process.

It takes a sample of the programs. TINE_HOP_ALL=1 takes every one, and ten times as many random ones.
"""

import os
import zlib
from pathlib import Path

import pytest

from harness import examples
from harness.cluster import Cluster
from harness.command import Tine
from harness.contract_program import all_cases
from harness.hopping import HOPPING_TINE, Hops
from harness.listed import SUBJECT, by_name, write_list
from harness.tools import CLIENT
from model.batch import INTERPRETER, Batch

RESTLESS = Path(__file__).with_name("restless.cc")
TAKES_ALL = "TINE_HOP_ALL" in os.environ
CASES = [case for case in all_cases() if TAKES_ALL or zlib.crc32(case.name.encode()) % 8 == 0]
BATCHES = 40 if TAKES_ALL else 4
SHARDS = 8


@pytest.fixture
def hops(tmp_path):
    return Hops(tmp_path / "hops")


@pytest.fixture
def hopping(tine, hops):
    """It shares the home of `tine`."""
    with Tine(tine.folder, HOPPING_TINE) as command:
        command.env |= hops.env
        yield command


def assert_same(tine, plain, hopped):
    assert hopped.answer == plain.answer, hopped
    assert tine.steps(hopped.result["run"]) == tine.steps(plain.result["run"])


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_a_contract_program_keeps_its_answer(case, tine, hopping):
    program = case.compile()
    plain = case.start(tine, program, "--slots", 2).wait()
    assert_same(tine, plain, case.start(hopping, program, "--slots", 2, log_of=plain if case.is_logged else None).wait())


@pytest.mark.parametrize("seed", range(BATCHES))
def test_random_programs_keep_their_answers(seed, tine, hopping, hops, compile_program):
    batch, interpreter = Batch(seed), compile_program(INTERPRETER)
    flags = ["--slots", 2, *(["--memory", "64M"] if seed % 3 == 0 else [])]
    arguments = ["scatter"] if seed % 4 == 1 else []
    plain, hopped = (batch.start(command, interpreter, *flags, arguments=arguments).wait() for command in (tine, hopping))
    assert_same(tine, plain, hopped)
    batch.check(hopped, tine.steps(hopped.result["run"]))
    assert hops.count("resumed") > 0


@pytest.mark.parametrize("memory", ["64M", "2G"])
def test_tasks_can_be_stopped_at_any_instruction(memory, tine, hopping, hops, compile_program):
    program = compile_program(RESTLESS)
    hopped = hopping.run("--slots", 2, "--memory", memory, program)
    assert hopped.code == 0, hopped
    assert_same(tine, tine.run("--input-log", hopped.result["run"], program), hopped)
    assert hops.count("resumed") > 0


@pytest.mark.parametrize("name", examples.NAMES)
def test_the_examples_and_their_verilator_models_keep_their_answers(name, tine, hopping, hops):
    assert_same(tine, examples.start_example(tine, name).wait(), examples.start_example(hopping, name).wait())
    assert hops.count("taken") > 0


def test_the_tests_of_a_list_keep_their_files_verdicts_and_timeouts(tine, hopping, hops, compile_program, tmp_path):
    tests = {
        "writes": ["write=a,one", "flood=2", "spin=30000000", "append=a,two", "show=a", "stack", "clock"],
        "forks": ["say=before", "fork=2,id", "child"],
        "rings": ["alarm", "stack"],
        "crashes": ["leave=b,text", "crash"],
        "hangs": {"args": ["hang"], "timeout": 0.3},
    }
    job = ("--tests", write_list(tmp_path, tests), compile_program(SUBJECT))
    hopped = hopping.run("--no-backtrace", *job)
    verdicts = [test["verdict"] for test in map(by_name(tine, hopped.result["run"]).get, tests)]
    assert verdicts == ["passed", "passed", "passed", "failed", "timeout"]
    assert_same(tine, tine.run("--no-backtrace", "--input-log", hopped.result["run"], *job), hopped)
    assert hops.count("resumed") > 0


def test_a_task_goes_on_talking_to_its_tool(hopping, hops, compile_program):
    steps = [">(declare-const x Int)(declare-const y Int)(assert (= y (+ x 10)))(check-sat)", "<", ">(push)", "fork"]
    outcome = hopping.run(compile_program(CLIENT), "--", "z3", "-in", *steps, ">(assert (= x %))(check-sat)(eval y)", "<", "<")
    assert outcome.stdout == "sat\n" + "".join(f"sat\n{10 + i}\n" for i in range(6)), outcome
    assert hops.count("resumed") > 0


@pytest.mark.cluster
@pytest.mark.parametrize("shard", range(SHARDS if TAKES_ALL else 1))
def test_tasks_go_on_from_their_checkpoints_on_other_nodes(shard, tine, hops, compile_program, tmp_path):
    with Cluster(tmp_path / "c") as cluster:
        cluster._executable = HOPPING_TINE
        cluster.env |= hops.env
        cluster.up(3, "--slots", 1, "--memory", "512M")
        for case in CASES[shard::SHARDS]:
            if not case.is_logged:
                assert case.start(cluster, case.compile()).wait().answer == case.start(tine, case.compile()).wait().answer, case.name
        for _ in range(50):  # Where a task goes is up to the scheduler.
            outcome = cluster.run(compile_program(RESTLESS))
            assert outcome.code == 0, outcome
            tine.check("replay", outcome.result["run"], "--batch", "--cluster", cluster.dir)
            if hops.count("elsewhere") > 0:
                return
    pytest.fail("no task moved to another node")
