"""The jobs of the real night, and of the night before.

At scale 1 there are 48 lists of about 1,200 tests in all, which take about 15,500 core-seconds natively. Each test boots for 2 to
6 s, and changes 10 to 100 MB. After that their lengths are lognormal, and the longest takes 300 s: half of a night of ten minutes
on 32 cores. One job of 60,000 tasks and the 20 data-heavy jobs are kept from jobs.py. These parts may be added:

  commands   One list in six is of commands: in turn, a script that runs Icarus, and the plain build of the same bench
  steps      One list in six has a command before its bench and another after it
  shapes     A storm, a tree and a hot table, from bench/shapes
"""

import dataclasses
import json
import math
import random
from collections.abc import Collection
from pathlib import Path

import jobs
import real_builds
from harness.build import REPO

CYCLES_PER_S = 380_000  # Of a plain build. It is a constant, so that every version is timed on the same night.
LISTS, TESTS, WORK_S, LONGEST_S = 48, 1200, 15_500, 300
WILD_SHARE, WILD_FACTOR = 0.01, 10
GIANT_SHARDS = 30
LISTS_PER_KIND = 6
FAIL = "cycles, sum 0[0-3]"  # By its checksum, one test of a bare bench in 64 fails.
STEP_SCRIPT = REPO / "bench/night/real/step"
ICARUS_SCRIPT, ICARUS_FLOW = REPO / "bench/night/real/icarus", REPO / "tests/linux_commands/flows/vvp"  # Its cycles are about as long.


@dataclasses.dataclass
class Test:
    name: str  # Unique in its night.
    seed: int
    length_s: float  # After the boot.

    @property
    def arguments(self) -> list[str]:
        return [f"+seed={self.seed}", f"+cycles={round(self.length_s * CYCLES_PER_S)}"]


@dataclasses.dataclass
class TestList:
    name: str
    user: str
    megabytes: int
    boot_s: float
    tests: list[Test]
    command: Path | None = None  # If its tests are commands.
    has_steps: bool = False

    @property
    def fail(self) -> str | None:
        return None if self.command or self.has_steps else FAIL

    def native_command(self, test: Test, bench: Path) -> list[str]:
        steps = [str(STEP_SCRIPT), "all", str(test.seed)] if self.has_steps else []
        return [*steps, str(self.command or bench), *self.arguments, *test.arguments]

    @property
    def arguments(self) -> list[str]:
        return [f"+megabytes={self.megabytes}", f"+boot={round(self.boot_s * CYCLES_PER_S)}"]

    def toml(self, branched: bool, image: Path | None = None) -> str:
        """Only a bare bench is branched. The others need the image."""
        lines = [f"args = {json.dumps(self.arguments)}", 'pass = "^TEST PASSED"']
        if self.command:
            lines += [f"command = {json.dumps([str(self.command)])}", f"image = {json.dumps(str(image))}"]
        elif self.has_steps:
            lines += [f"after = {json.dumps([str(STEP_SCRIPT), 'after'])}", f"image = {json.dumps(str(image))}"]
        else:
            lines += [f'fail = "{self.fail}"', *['branch_at = "call"'] * branched]
        for test in self.tests:
            lines += ["[[test]]", f'name = "{test.name}"', f"args = {json.dumps(test.arguments)}"]
            lines += [f"before = {json.dumps([str(STEP_SCRIPT), 'before', str(test.seed)])}"] * self.has_steps
        return "\n".join(lines) + "\n"


@dataclasses.dataclass
class Night:
    lists: list[TestList]
    forking: list[jobs.Job]

    def tests(self) -> list[tuple[TestList, Test]]:
        return [(test_list, test) for test_list in self.lists for test in test_list.tests]


def _fit(night: Night, scale: float, width: float) -> Night:
    """Stretches the tests until they add up to the night's work, with the longest at its length and none beyond."""
    tests = night.tests()
    max(tests, key=lambda pair: pair[1].length_s)[1].length_s = WORK_S
    wanted_s = WORK_S * scale * width - sum(test_list.boot_s for test_list, _ in tests)
    drawn_s, stretch = [test.length_s for _, test in tests], 1.0
    for _ in range(100):
        for (test_list, test), length_s in zip(tests, drawn_s):
            test.length_s = min(length_s * stretch, LONGEST_S * scale - test_list.boot_s)
        stretch *= wanted_s / sum(test.length_s for _, test in tests)
    return night


def _forking(share: float) -> list[jobs.Job]:
    whole = jobs.night(1)
    giants, traces = ([job for job in whole if job.kind == kind] for kind in ("giant", "traces"))
    return giants[: round(share + 0.4)] + traces[: math.ceil(len(traces) * share)]


def _shapes(share: float) -> list[jobs.Job]:
    """At a share of 1 the storm writes 1 GB in columns, the tree has 16,000 tasks, and the table has 600 MB."""
    kinds = ("storm", "transpose", share, 25 * share), ("tree", "tree", share, 40 * share), ("table", "lookup", share / 10, 10)
    return [jobs.Job(kind, "shapes", [name, str(size)], work_s, user) for (kind, name, size, work_s), user in zip(kinds, jobs.USERS)]


def nights(seed: int, scale: float, width: float, parts: Collection[str] = ()) -> tuple[Night, Night]:
    """Two nights of the same tests and the same work. `scale` is of every length, and `width` of the number of cores."""
    shape = random.Random(seed)
    users = shape.choices(jobs.USERS, [1 / rank**1.5 for rank in range(1, len(jobs.USERS) + 1)], k=math.ceil(LISTS * width))
    sizes = [shape.lognormvariate(0, 1) for _ in users]
    first, second = [], []
    for number, (user, size) in enumerate(zip(users, sizes)):
        tonight = TestList(f"chip{number}", user, shape.randint(10, 100), shape.uniform(2, 6) * scale, [])
        if "commands" in parts and number % LISTS_PER_KIND == 0:
            tonight.command = (ICARUS_SCRIPT, real_builds.CLANG_BENCH)[number // LISTS_PER_KIND % 2]
        tonight.has_steps = "steps" in parts and number % LISTS_PER_KIND == 1
        before = dataclasses.replace(tonight, tests=[])
        for index in range(math.ceil(TESTS * width * size / sum(sizes))):
            length_s = shape.lognormvariate(math.log(3), 1.5) * scale
            change = WILD_FACTOR ** shape.choice((-1, 1)) if shape.random() < WILD_SHARE else 2 ** shape.uniform(-1, 1)
            tonight.tests.append(Test(f"chip{number}-test{index}", shape.getrandbits(62) + 1, length_s))
            before.tests.append(Test(f"chip{number}-test{index}", shape.getrandbits(62) + 1, length_s * change))
        first.append(before)
        second.append(tonight)
    forking = _forking(scale * width) + (_shapes(scale * width) if "shapes" in parts else [])
    return _fit(Night(first, forking), scale, width), _fit(Night(second, forking), scale, width)


def shards(job: jobs.Job) -> list[list[str]]:
    """The arguments of processes that together do the job's work, as someone without Tine would split it."""
    if job.kind != "giant":
        return [job.arguments]
    flags = dict(zip(job.arguments[::2], job.arguments[1::2]))
    tests = str(int(flags["--tests"]) // GIANT_SHARDS)
    return [["--tests", tests, "--length", flags["--length"], "--seed", str(shard)] for shard in range(GIANT_SHARDS)]
