"""The jobs of one night.

At scale 1 there are 900, of about 10,000 core-seconds: 9 of 60,000 tasks (40% of the work), 91 of about 2,000 (40%) and
800 of about 50 (20%). By work, 80% are regressions, 10% fault campaigns and 10% data-heavy jobs that merge 20 GB.
The sizes are constants, so that every version is timed on the same night; only the seeds are fresh.
"""

import dataclasses
import random
import re
from pathlib import Path

from harness.build import REPO

USERS = [f"user{number}" for number in range(20)]
ISCAS = REPO.parent / "shared/data/iscas/s38417.bench"  # See examples/README.md.
NETLIST = ISCAS if ISCAS.exists() else REPO / "examples/fault_campaign/accumulator.bench"
WITHOUT_ISCAS = (
    f"warning: {ISCAS} is missing (see examples/README.md), so the fault campaigns run on a tiny netlist."
    " This night has about a tenth less work, and its figures cannot be compared with those of a full one."
)


@dataclasses.dataclass
class Job:
    kind: str
    program: str
    arguments: list
    work_s: float  # Roughly. Only used to spread the plain runs over the cores.
    user: str = ""

    @property
    def inputs(self):
        return {"netlist": NETLIST} if self.program == "fault_campaign" else {}


def _regression(kind, tasks, length, shape):
    planted = shape.choices([[], ["--plant-bug"], ["--plant-hang"]], [94, 4, 2])[0] if tasks < 60000 else []
    return Job(kind, "regression", ["--tests", tasks // 2, "--length", length, *planted], tasks * length * 360e-6)


def night(scale):
    shape = random.Random(900)

    def count(full):
        return range(max(1, round(full * scale)))

    def about(size):
        return round(size * shape.uniform(0.5, 1.5))

    jobs = [_regression("giant", 60000, 21, shape) for _ in count(9)]
    jobs += [_regression("medium", about(2000), 230, shape) for _ in count(12)]
    jobs += [Job("traces", "traces", ["--tasks", about(1600), "--bytes", 625_000, "--turns", 5_000_000], 50) for _ in count(20)]
    campaign = ["--patterns", 32768, "--rounds", 24, "--faults-per-task", 44, "--detections", 28]
    jobs += [Job("campaign", "fault_campaign", campaign, 17) for _ in count(59)]
    jobs += [_regression("small", about(50), 139, shape) for _ in count(800)]
    shape.shuffle(jobs)
    for job in jobs:
        job.user = shape.choices(USERS, [1 / rank**1.5 for rank in range(1, len(USERS) + 1)])[0]
        job.arguments = [str(word) for word in (*job.arguments, "--seed", random.getrandbits(63))]
    return jobs


def answer(succeeded, text, out_folder):
    """What both builds must agree on. The plain build cannot say why a test failed, only which did."""
    files = {file.name: file.read_bytes() for file in Path(out_folder).iterdir() if file.name != ".tine-out"}
    return succeeded, re.sub(r"(?m)^(FAIL \S+:).*$", r"\1", text), files
