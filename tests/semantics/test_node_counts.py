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

standalone_answers = {}  # By name. One run serves every node count.


def compare(name, start, tine, cluster):
    if name not in standalone_answers:
        standalone_answers[name] = start(tine).wait().answer
    outcome = start(cluster).wait()
    assert outcome.answer == standalone_answers[name], outcome
    return outcome


def compare_case(case, tine, cluster):
    start = functools.partial(case.start, program=case.compile())
    if not case.is_logged:
        return compare(case.name, start, tine, cluster)
    # A log stays where it was made, so this one is compared with a rerun on the same cluster.
    outcome = start(cluster).wait()
    case.check(outcome, cluster.steps(outcome.result["run"]) if outcome.result else [])
    assert start(cluster, log_of=outcome).wait().answer == outcome.answer, outcome


def compare_example(name, tine, cluster):
    compare(name, functools.partial(examples.start_example, name=name), tine, cluster)


def compare_batch(seed, tine, cluster):
    batch = Batch(seed)
    outcome = compare(seed, functools.partial(batch.start, interpreter=compile_program(INTERPRETER)), tine, cluster)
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
