"""The mix of jobs. The checker's seed and a job's number decide all about that job."""

import random

from harness.build import REPO, compile_program
from harness.examples import EXAMPLES

# These also work out their answers with no fork.
SELF_CHECKING = ["totals", "stripes", "overwrites", "chain", "straggler"]
KINDS = ["sums", "nested", "failures", "conflict", "data", "data", "logged", "logged", "regression", *SELF_CHECKING]
SHARED_INPUTS = 4  # Half of the jobs with an input use one of these, and the rest have their own.


class Job:
    def __init__(self, seed, number, kind=None, kinds=KINDS):
        self.number = number
        self.random = random.Random(f"job {seed} {number}")
        self.kind = kind or self.random.choice(kinds)
        self.is_logged = self.kind in ("logged", "vigil")
        self.seed = self.random.getrandbits(48)
        self._input = self.random.choice([self.seed, self.random.randrange(SHARED_INPUTS)])

    def arguments(self, folder):
        """Those of `tine run` that make the job what it is. Its input, if it has one, is written into `folder`."""
        if self.kind == "regression":
            flags = ["--tests", 40, "--length", 10, "--seed", self.seed, "--plant-bug"]
            return [EXAMPLES / "regression", "--", *flags]
        inputs = []
        if self.kind == "data":
            (folder / "data").write_bytes(random.Random(self._input).randbytes(1 << 20))
            inputs = ["--input", f"data={folder / 'data'}"]
        return [*inputs, workload(), "--", self.kind]


def workload():
    return compile_program(REPO / "tests/promises/workload.cc")
