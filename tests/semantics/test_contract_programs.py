"""Each program in tests/programs does what its header says, and gives the very same answer however it is run."""

import random
import shutil

import pytest

from harness import disturb
from harness.contract_program import all_cases

OTHER_ENVIRONMENT = {"TZ": "Asia/Kolkata", "LC_ALL": "C.UTF-8", "HOME": "/nowhere", "PADDING": "x" * 5000}


@pytest.mark.parametrize("case", all_cases(), ids=lambda case: case.name)
def test_one_answer(case, tine, tmp_path):
    program = case.compile()
    first = case.start(tine, program, "--slots", 1).wait()
    steps = tine.steps(first.result["run"]) if first.result else []
    case.check(first, steps)

    log_of = first if case.is_logged else None
    chance = random.Random(case.name)

    def compare(running):
        outcome = running.wait()
        assert outcome.answer == first.answer, outcome
        assert tine.steps(outcome.result["run"]) == steps

    renamed = shutil.copy(program, tmp_path / "the same program under another name")
    delayed = case.start(tine, renamed, "--slots", 3, log_of=log_of, env=OTHER_ENVIRONMENT, cwd="/", umask=0o077)
    disturb.delay(delayed, chance)
    compare(delayed)

    compare(case.start(tine, program, "--slots", 4, "--memory", "64M", log_of=log_of))

    retried = case.start(tine, program, "--slots", 8, log_of=log_of)
    disturb.kill_one(retried, chance)
    compare(retried)
