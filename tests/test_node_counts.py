"""Every contract program, example and model batch gives the same answer on 1, 2, 3, 8 and 50 nodes as standalone."""

import functools
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import examples
from harness.build import compile_program
from harness.contract_program import all_cases
from model.batch import INTERPRETER, Batch

JOBS_AT_ONCE = 4
MODEL_BATCHES = 20


def compare_case(case, tine, cluster):
    program = compile_program(case.source, *case.flags)
    outcome = case.start(cluster, program).wait()
    case.check(outcome, cluster.steps(outcome.result["run"]) if outcome.result else [])
    # A log stays where it was made, so a program that needs one is compared with a rerun on the same cluster.
    other = case.start(cluster, program, log_of=outcome) if case.is_logged else case.start(tine, program)
    assert other.wait().answer == outcome.answer, outcome


def compare_example(name, tine, cluster):
    outcome = examples.start_example(cluster, name).wait()
    assert outcome.answer == examples.start_example(tine, name).wait().answer, outcome


def compare_batch(seed, tine, cluster):
    batch, interpreter = Batch(seed), compile_program(INTERPRETER)
    outcome = batch.start(cluster, interpreter).wait()
    assert outcome.answer == batch.start(tine, interpreter).wait().answer, outcome
    batch.check(outcome, cluster.steps(outcome.result["run"]))


@pytest.mark.parametrize("nodes", [1, 2, 3, 8, 50])
def test_same_answers(nodes, tine, start_cluster):
    cluster = start_cluster(nodes, "--slots", 1, "--memory", "128M")
    seeds = range(nodes * MODEL_BATCHES, (nodes + 1) * MODEL_BATCHES)
    with ThreadPoolExecutor(JOBS_AT_ONCE) as pool:
        start = functools.partial(pool.submit, tine=tine, cluster=cluster)
        checks = {case.name: start(compare_case, case) for case in all_cases()}
        checks |= {name: start(compare_example, name) for name in examples.NAMES}
        checks |= {f"batch {seed}": start(compare_batch, seed) for seed in seeds}
    failures = [f"{name}: {check.exception()!s:.3000}" for name, check in checks.items() if check.exception()]
    assert not failures, "\n\n".join(failures)
