"""Random fork/join programs do just what a plain byte-by-byte model says: 11,000 of them, 1,000 ending in a conflict.

They are compared on memory at every task's start and after every join, on text, on the order of steps, and on the
conflict report. Set TINE_MODEL_SEED to try other programs.
"""

import os

import pytest

from model.batch import INTERPRETER, Batch
from model.machine import Task

FIRST_SEED = int(os.environ.get("TINE_MODEL_SEED", 0))
BATCHES = 1000
BATCHES_PER_TEST = 25


def run_and_check(tine, interpreter, batch, *arguments):
    flags = ["--slots", 1 + batch.seed % 4, *(["--memory", "64M"] if batch.seed % 3 == 0 else [])]
    outcome = batch.start(tine, interpreter, *flags, arguments=arguments).wait()
    assert outcome.result, outcome
    batch.check(outcome, tine.steps(outcome.result["run"]))


@pytest.mark.parametrize("first", range(FIRST_SEED, FIRST_SEED + BATCHES, BATCHES_PER_TEST))
def test_tine_agrees_with_the_model(first, tine, compile_program):
    for seed in range(first, first + BATCHES_PER_TEST):
        run_and_check(tine, compile_program(INTERPRETER), Batch(seed))


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 12))
def test_tasks_that_scatter_their_writes_agree_too(seed, tine, compile_program):
    run_and_check(tine, compile_program(INTERPRETER), Batch(seed), "scatter")


class IgnoresStoresOfTheSameValue(Task):
    def store(self, offsets, values):
        if self.memory[offsets.start : offsets.stop] != values:
            super().store(offsets, values)


class LosesOneWrittenByte(Task):
    def written(self):
        return dict(list(super().written().items())[:-1])


class TakesMergedArithmeticForStores(Task):
    def written(self):
        return dict.fromkeys(self._last.keys() - self._stored.keys(), True) | super().written()


class FreesWriteOnlyTheFirstByte(Task):
    def written_by_a_free(self, cell):
        return cell[:1]


class AlwaysBlamesTheParent(Task):
    def plain_conflicts(self, offsets, forked):
        return ((offset, other and self.name) for offset, other in super().plain_conflicts(offsets, forked))


class ReportsTheHighestByte(Task):
    def plain_conflicts(self, offsets, forked):
        return sorted(super().plain_conflicts(offsets, forked))[-1:]


@pytest.mark.parametrize(
    "wrong_model",
    [
        IgnoresStoresOfTheSameValue,
        LosesOneWrittenByte,
        TakesMergedArithmeticForStores,
        FreesWriteOnlyTheFirstByte,
        AlwaysBlamesTheParent,
        ReportsTheHighestByte,
    ],
)
def test_a_wrong_model_is_caught(wrong_model, tine, compile_program):
    interpreter = compile_program(INTERPRETER)
    with pytest.raises(AssertionError, match="to see it again"):
        for seed in range(50):
            run_and_check(tine, interpreter, Batch(seed, wrong_model))
