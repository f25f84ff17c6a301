"""Every contract program, example and model batch gives the same answer on 1, 2, 3, 8 and 50 nodes as standalone."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.contract_program import all_cases
from model.batch import INTERPRETER, Batch

JOBS_AT_ONCE = 4


def compare_case(case, tine, cluster, compile_program):
    program = compile_program(case.source, *case.flags)
    outcome = case.start(cluster, program).wait()
    steps = cluster.steps(outcome.result["run"]) if outcome.result else []
    case.check(outcome, steps)
    # A log stays where it was made, so a program that needs one is compared with a rerun on the same cluster.
    other = case.start(cluster, program, log_of=outcome) if case.is_logged else case.start(tine, program)
    assert other.wait().answer == outcome.answer, outcome


def compare_batch(seed, tine, cluster, compile_program):
    batch, interpreter = Batch(seed), compile_program(INTERPRETER)
    outcome = batch.start(cluster, interpreter).wait()
    assert outcome.answer == batch.start(tine, interpreter).wait().answer, outcome
    batch.check(outcome, cluster.steps(outcome.result["run"]))


@pytest.mark.parametrize("nodes", [1, 2, 3, 8, 50])
def test_same_answers(nodes, tine, start_cluster, compile_program):
    cluster = start_cluster(nodes, "--slots", 1, "--memory", "128M")
    rest = tine, cluster, compile_program
    with ThreadPoolExecutor(JOBS_AT_ONCE) as pool:
        checks = {case.name: pool.submit(compare_case, case, *rest) for case in all_cases()}
        checks |= {f"batch {seed}": pool.submit(compare_batch, seed, *rest) for seed in range(nodes * 20, nodes * 20 + 20)}
    failures = [f"{name}: {check.exception()!r:.3000}" for name, check in checks.items() if check.exception()]
    assert not failures, "\n\n".join(failures)
