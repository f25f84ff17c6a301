"""The whole night: unchanged benches, commands and jobs that fork, under faults. How long until the last job is acknowledged?

  peer-first     GNU parallel on the first night, in the order of the lists
  first          Tine on that night, with no history
  peer-second    GNU parallel on the second night, given first the tests that were longest the night before
  second         Tine on that night, with the history of `first`
  peer-listed    GNU parallel on the second night, in the order of the lists
  branched       As `second`, with `branch_at`

A step first takes those that it needs. So every verdict, log and checksum of Tine's is compared with the native one.

A core is useful while it runs a job's own code, in the attempt that counts. That is measured within the same night, so the host's
speed does not come into it. Efficiency is the same share, but credits Tine with no more than the native runs took.
Both mean little unless the host has one core for each slot, and nothing else to do.

What stands in: nodes are processes of this host; a night has minutes, not hours; all lists have one small chip; the steps around
it only write and sum files; and the peer runs the storm, the tree and the table on threads, which may use all of the host. It cannot
split a data-heavy job, which takes about a minute at any scale. So below a scale of about 0.25 its times mean little.
"""

import argparse
import contextlib
import dataclasses
import pickle
import resource
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import faults
import real_builds
import real_faults
import real_jobs
import real_peer
import real_people
import real_tine
import yardstick

STEPS = "peer-first", "first", "peer-second", "second", "peer-listed", "branched"
PARTS = "commands", "steps", "shapes", "pollers", "urgent", "transient"
Kept = TypeVar("Kept")


@dataclasses.dataclass
class Benchmark:
    folder: Path  # For what later steps need.
    farm: real_faults.Farm
    people: real_people.People
    first: real_jobs.Night
    second: real_jobs.Night
    native_build: str
    tine_build: str

    def take(self, step: str) -> None:
        if step.startswith("peer"):
            (self.folder / f"{step}-{self.native_build}").unlink(missing_ok=True)
            self._peer(step)
        else:
            self._tine(step)

    def _plains(self) -> list[yardstick.Plain]:
        """Both nights have the same jobs that fork."""
        return kept(self.folder / "plains", lambda: yardstick.measure(self.first.forking))

    def _peer(self, step: str) -> real_peer.Morning:
        def run() -> real_peer.Morning:
            night, history = self.first if step == "peer-first" else self.second, self.first if step == "peer-second" else None
            print(f"\n{step}, with {real_builds.describe(self.native_build)}", flush=True)
            morning = real_peer.run(night, history, self.farm, real_builds.bench(self.native_build))
            useful = (morning.tests_s + morning.forking_s) / (self.farm.cores * morning.seconds)
            print(f"{step}: {morning.seconds:.1f} s, useful {useful:.3f}", flush=True)
            return morning

        return kept(self.folder / f"{step}-{self.native_build}", run)

    def _tine(self, step: str) -> None:
        """Each later step starts from the cluster as `first` left it, so none has the history of its own night."""
        cluster, after_first = self.folder / "tine", self.folder / f"after-first-{self.tine_build}"
        if step != "first" and not after_first.exists():
            self._tine("first")
        night = self.first if step == "first" else self.second
        plains, peer = self._plains(), self._peer("peer-first" if step == "first" else "peer-second")
        shutil.rmtree(cluster, ignore_errors=True)
        if step != "first":
            subprocess.run(["cp", "-a", after_first, cluster], check=True)
        print(f"\n{step}, with {real_builds.describe(self.tine_build)}", flush=True)
        morning = real_tine.run(night, step == "branched", self.farm, self.people, real_builds.bench(self.tine_build), cluster)
        check(night, morning.jobs, peer, plains)
        if step == "first":
            shutil.rmtree(after_first, ignore_errors=True)
            cluster.rename(after_first)

        all_s, forking_s = self.farm.cores * morning.seconds, sum(plain.useful_s for plain in plains)
        useful = (morning.tests_s + morning.forking_s) / all_s
        efficiency = (min(morning.tests_s, peer.tests_s) + min(morning.forking_s, forking_s)) / all_s
        print(f"over native: tests {morning.tests_s / peer.tests_s:.3f}, jobs that fork {morning.forking_s / forking_s:.3f}")
        print(f"{step}: {morning.seconds:.1f} s, {morning.seconds / peer.seconds:.3f} of the peer's; "
              f"useful {useful:.3f}, efficiency {efficiency:.3f}", flush=True)


def kept(file: Path, make: Callable[[], Kept]) -> Kept:
    """What an earlier step left in the file, if any did."""
    if not file.exists():
        file.write_bytes(pickle.dumps(make()))
    return pickle.loads(file.read_bytes())


def check(night: real_jobs.Night, finished: list[real_tine.Finished], peer: real_peer.Morning, plains: list[yardstick.Plain]) -> None:
    lists, forking = finished[: len(night.lists)], finished[len(night.lists):]
    answers = {name: answer for job in lists for name, answer in job.answer.items()}
    wrong = [name for name, native in peer.tests.items() if answers.get(name) != native.answer]
    wrong += [job.kind for job, ours, plain in zip(night.forking, forking, plains, strict=True) if ours.answer != plain.answer]
    if wrong:
        sys.exit(f"wrong answer from {', '.join(wrong)}")
    failed = sum(answer.verdict == "failed" for answer in answers.values())
    print(f"all {len(answers)} tests, of which {failed} fail, and {len(forking)} jobs that fork gave their native answers")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS[:4], metavar="STEP")
    parser.add_argument("--without", nargs="+", choices=PARTS, default=[], metavar="PART", help=f"of {', '.join(PARTS)}")
    parser.add_argument("--faults", choices=("none", "one", "steady"), default="steady", help="steady needs root")
    parser.add_argument("--scale", type=float, default=1, help="of every length; at 1 a night takes about ten minutes")
    parser.add_argument("--nodes", type=int, default=16, help="a quarter of them are transient")
    parser.add_argument("--slots", type=int, default=2, help="the number of tests follows from nodes times slots")
    parser.add_argument("--seed", type=int, default=1, help="of the tests' lengths and stimulus, and of the faults")
    parser.add_argument("--native", choices=("default", "clang"), default="default",
                        help="the peer's build: Verilator's default, or clang -O2, which is the one to judge efficiency by")
    parser.add_argument("--skip", action=argparse.BooleanOptionalAction, help="build Tine's bench with -ftine-skip, or -fno-tine-skip")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="for what later steps need, so that another call can take them")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    if options.faults == "steady":
        faults.enter_own_network()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    parts = [part for part in PARTS if part not in options.without]
    transient = options.nodes // 4 if "transient" in parts else 0
    once_at_s = 0.8 * real_jobs.LONGEST_S * options.scale
    farm = real_faults.Farm(options.nodes, options.slots, transient, options.faults, once_at_s, options.seed)
    people = real_people.People(pollers=options.nodes if "pollers" in parts else 0, has_urgent_jobs="urgent" in parts)
    tine_build = {None: "tine", True: "tine-skip", False: "tine-no-skip"}[options.skip]

    with contextlib.ExitStack() as stack:
        top = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tine-night-")))
        name = [options.seed, options.scale, f"{farm.nodes}x{farm.slots}", options.faults, *options.without]
        folder = top.resolve() / "-".join(map(str, name))
        folder.mkdir(parents=True, exist_ok=True)
        first, second = kept(folder / "nights", lambda: real_jobs.nights(options.seed, options.scale, farm.cores / 32, parts))
        benchmark = Benchmark(folder, farm, people, first, second, options.native, tine_build)
        for step in options.steps:
            benchmark.take(step)


if __name__ == "__main__":
    main()
