"""One run's worth of scripts, and the comparison of that run with the model.

A conflict ends a job, so a batch is several scripts that end well, each begun by a child of the root, and then one that
conflicts, begun by the root itself.
"""

import dataclasses
import itertools
import random
import re
from pathlib import Path

from model.generator import Generator, choose_window
from model.machine import Conflict, Task, Unspecified
from model.script import CELL_BYTES, CELLS, WINDOWS, encode

INTERPRETER = Path(__file__).with_name("interpreter.cc")
SCRIPTS_THAT_END_WELL = 10


@dataclasses.dataclass
class _Prediction:
    text: str
    steps: list[str]
    conflict: Conflict | None = None


def _predict(script, name, task_class, first_child=0):
    task = task_class.first(name, script, [], first_child)
    try:
        task.run(script.body)
    except Conflict as conflict:
        return _Prediction(task.text, task.steps, conflict)
    return _Prediction(task.text, task.steps)


def _address_of(offset, areas):
    start, base = max(area for area in areas if area[0] <= offset)
    return base + offset - start


class Batch:
    """`task_class` is the model: machine.Task, or a deliberately wrong variant."""

    def __init__(self, seed, task_class=Task, is_plain=False):
        self.seed = seed
        self._is_plain = is_plain
        chance = random.Random(seed)
        self._scripts, self._text, self._steps = [], "", []
        for index in range(SCRIPTS_THAT_END_WELL):
            self._add(chance, lambda script: _predict(script, f"0.{index}", task_class), conflicts=False)
            self._steps.append(f"0.{index}")
        self._add(chance, lambda script: _predict(script, "0", task_class, SCRIPTS_THAT_END_WELL), conflicts=True)

    def _add(self, chance, predict, conflicts):
        """Draws scripts until one has a few steps and a definite answer of the wanted kind."""
        window = choose_window(chance)
        while True:
            script = Generator(chance, window, self._is_plain).script()
            try:
                prediction = predict(script)
            except Unspecified:
                continue
            others = prediction.conflict.others if prediction.conflict else {}
            if bool(others) == conflicts and None not in others.values() and len(prediction.steps) >= 2:
                break
        self._scripts.append(script)
        self._text += prediction.text
        self._steps += prediction.steps
        self._conflict = prediction.conflict

    def start(self, tine, interpreter, *flags, arguments=(), env=None):
        path = tine.folder / f"scripts-{self.seed}"
        path.write_bytes(encode(self._scripts))
        return tine.start_run(*flags, "--seed", 1, "--input", f"scripts={path}", interpreter, "--", *arguments, env=env)

    def check(self, outcome, steps):
        where = f"seed {self.seed}; to see it again, use the command below\n{outcome}"
        assert outcome.stdout.splitlines() == self._text.splitlines(), where
        assert [step["task"] for step in steps] == self._steps, where
        assert outcome.result["status"] == "conflict", where

        bases = [int(base, 16) for base in re.search(r"memory at (.*)", outcome.stderr)[1].split()]
        sizes = [self._scripts[-1].window] * WINDOWS + [1] * CELLS * CELL_BYTES
        areas = list(zip(itertools.accumulate(sizes, initial=0), bases, strict=True))
        address, offset = min((_address_of(offset, areas), offset) for offset in self._conflict.others)
        report = outcome.result["conflict"]
        expected = (self._conflict.task, self._conflict.others[offset], address)
        assert (report["task"], report["other"], int(report["address"], 16)) == expected, where
