"""The mix of jobs. The checker's seed and a job's number decide all about that job."""

import random

from promises import programs

# These also work out their answers with no fork.
SHORT_SELF_CHECKING = ["totals", "stripes", "overwrites", "chain", "straggler"]
LONG_KINDS = ["rounds"]  # Only if they are asked for.
EXPOSED_KINDS = ["sweep", "printers", "second_tries", "spiller", "long_tests"]  # Only the faults of remaking.py start these.
LARGE_KINDS = ["large"]  # Likewise. It is "data" with a long argument and many more inputs, so it is kept in groups.
SELF_CHECKING = [*SHORT_SELF_CHECKING, *LONG_KINDS, *EXPOSED_KINDS]
KINDS = ["sums", "nested", "failures", "conflict", "data", "data", "logged", "logged", "regression", *SHORT_SELF_CHECKING]
SHARED_INPUTS = 4  # Half of the jobs with an input use one of these, and the rest have their own.


class Job:
    def __init__(self, seed, number, kind=None, kinds=KINDS, size_mib=0):
        self.number = number
        self.random = random.Random(f"job {seed} {number}")
        self.kind = kind or self.random.choice(kinds)
        self.is_attended = self.kind in ("logged", "vigil", "short_vigil")  # Its `tine run` serves what it reads.
        self.is_logged = self.is_attended or self.kind == "late_clock"
        self.is_watched = self.kind in EXPOSED_KINDS  # A fault waits for its text.
        self._size_mib = size_mib
        self.replicas = []  # Once it is acknowledged.
        self.seed = self.random.getrandbits(48)
        self._input = self.random.choice([self.seed, self.random.randrange(SHARED_INPUTS)])

    def arguments(self, folder):
        """Those of `tine run` that make the job what it is. Its inputs are written into `folder`."""
        if self.kind == "regression":
            flags = ["--tests", 40, "--length", 10, "--seed", self.seed, "--plant-bug"]
            return [self.program(), "--", *flags]
        if self.kind in EXPOSED_KINDS:
            return [self.program(), "--", self.kind, self._size_mib]
        inputs = []
        for place, data in enumerate(self.inputs()):
            name = f"data{place or ''}"
            (folder / name).write_bytes(data)
            inputs += ["--input", f"{name}={folder / name}"]
        return [*inputs, self.program(), "--", *(["data", "x" * 5000] if self.kind == "large" else [self.kind])]

    def program(self):
        if self.kind in EXPOSED_KINDS:
            return programs.path("exposed")
        return programs.path("regression") if self.kind == "regression" else workload()

    def inputs(self):
        if self.kind == "large":  # Half of the rest are shared.
            return [input_data(self._input), *(f"input {place} {place % 2 * self.seed}".encode() for place in range(100))]
        return [input_data(self._input)] if self.kind == "data" else []


def input_data(number):
    return random.Random(number).randbytes(1 << 20)


def workload():
    return programs.path("workload")
