"""The real night: unchanged benches and commands, run from lists, with long and uneven tests. How long until the last job is acknowledged?

Efficiency is the processor time of each test run once natively, over all cores from the first submission to the end. The steps:

  peer-listed    GNU parallel, in the order of the lists
  peer-longest   GNU parallel, given first the tests that were longest the night before
  peer-first     GNU parallel, the night before, in the order of the lists. It is credited as `first` is
  first          Tine, the night before, with no history. It has as many cycles, so it is credited with the same work
  second         Tine, with the history of `first`
  branched       The same, with `branch_at`

One of the first two must come before the others, since it measures the native work and finds the right answers. That work is
scaled by the host's speed, which is sampled throughout each step.
"""

import argparse
import contextlib
import pickle
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import faults
import real_faults
import real_jobs
import real_peer
import real_tine
import yardstick

STEPS = "peer-longest", "peer-listed", "peer-first", "first", "second", "branched"
Kept = TypeVar("Kept")


def kept(file: Path, make: Callable[[], Kept]) -> Kept:
    """What an earlier step left in the file, if any did."""
    if not file.exists():
        file.write_bytes(pickle.dumps(make()))
    return pickle.loads(file.read_bytes())


def run_tine(step: str, night: real_jobs.Night, farm: real_faults.Farm, folder: Path) -> tuple[float, list[real_tine.Finished]]:
    """Each later step starts from the cluster as `first` left it, so none has the history of its own night."""
    cluster, after_first = folder / "tine", folder / "after-first"
    shutil.rmtree(cluster, ignore_errors=True)
    if step != "first":
        if not after_first.exists():
            sys.exit(f"the step `first` must come before `{step}`")
        subprocess.run(["cp", "-a", after_first, cluster], check=True)
    speed, finished = real_tine.run(night, step == "branched", farm, cluster)
    if step == "first":
        shutil.rmtree(after_first, ignore_errors=True)
        cluster.rename(after_first)
    tasks, attempts, cpu_s = (sum(job.result["stats"][figure] for job in finished) for figure in ("tasks", "attempts", "task_cpu_seconds"))
    median_s = statistics.median(job.after_s for job in finished)
    print(f"{len(finished)} jobs, {tasks} tasks, {attempts} attempts, {cpu_s:.0f} core-seconds in tasks; median wait {median_s:.0f} s")
    names = [test_list.name for test_list in night.lists] + [job.kind for job in night.forking]
    last = sorted((job.after_s, name) for job, name in zip(finished, names))[-4:]
    print("the last to end:", ", ".join(f"{name} at {after_s:.0f} s" for after_s, name in last))
    return speed, finished


def check(answers: dict[str, str], natives: dict[str, real_peer.Native]) -> None:
    if wrong := [name for name, native in natives.items() if answers[name] != native.answer]:
        sys.exit(f"wrong answer from {', '.join(wrong)}")
    print(f"all {len(answers)} tests wrote the right bytes")


def run_step(step: str, nights: tuple[real_jobs.Night, real_jobs.Night], farm: real_faults.Farm, folder: Path) -> None:
    before, night = nights
    plains = kept(folder / "plains", lambda: yardstick.measure(night.forking))
    if step not in STEPS[:2] and not (folder / "natives").exists():
        sys.exit(f"the step `{STEPS[0]}` or `{STEPS[1]}` must come before `{step}`")
    if step == "peer-first":
        native_speed, natives = pickle.loads((folder / "natives").read_bytes())
        last_s, speed, _ = real_peer.run(before, None, farm)
    elif step.startswith("peer"):
        last_s, speed, results = real_peer.run(night, before if step == "peer-longest" else None, farm)
        native_speed, natives = kept(folder / "natives", lambda: (speed, results))
        check({name: result.answer for name, result in results.items()}, natives)
        print(f"its tests took {sum(test.cpu_s for test in results.values()):.0f} core-seconds")
    else:
        native_speed, natives = pickle.loads((folder / "natives").read_bytes())
        speed, finished = run_tine(step, before if step == "first" else night, farm, folder)
        last_s, lists = max(job.after_s for job in finished), len(night.lists)
        if step != "first":
            check({name: answer for job in finished[:lists] for name, answer in job.answer.items()}, natives)
            if [job.answer for job in finished[lists:]] != [plain.answer for plain in plains]:
                sys.exit("wrong answer from a job that forks")
    slowness = native_speed / speed
    useful_s = slowness * (sum(test.cpu_s for test in natives.values()) + sum(plain.useful_s for plain in plains))
    longest_s = slowness * max(test.cpu_s for test in natives.values())
    print(f"{useful_s:.0f} useful core-seconds, the longest test {longest_s:.0f} s; both scaled by {slowness:.3f} for the host's speed")
    print(f"{step}, faults {farm.faults}: {last_s:.1f} s, efficiency {useful_s / (farm.cores * last_s):.3f}\n", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS, metavar="STEP")
    parser.add_argument("--faults", choices=("none", "one", "steady"), default="none", help="any but none needs root")
    parser.add_argument("--scale", type=float, default=1, help="of every length; at 1 a night takes about ten minutes")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--slots", type=int, default=2, help="the number of tests follows from nodes times slots")
    parser.add_argument("--seed", type=int, default=1, help="of the tests' lengths, and of the faults")
    parser.add_argument("--commands", type=float, default=1 / 6, metavar="SHARE", help="of the lists, which are of commands")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="for what later steps need, so that another call can take them")
    options = parser.parse_args()
    if options.faults != "none":
        faults.enter_own_network()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    farm = real_faults.Farm(options.nodes, options.slots, options.faults, 0.8 * real_jobs.LONGEST_S * options.scale, options.seed)

    with contextlib.ExitStack() as stack:
        top = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tine-night-")))
        folder = top.resolve() / f"{options.seed}-{options.scale}-{farm.nodes}x{farm.slots}-{options.commands:.2f}"
        folder.mkdir(parents=True, exist_ok=True)
        nights = kept(folder / "nights", lambda: real_jobs.nights(options.seed, options.scale, farm.cores / 32, options.commands))
        for step in options.steps:
            run_step(step, nights, farm, folder)


if __name__ == "__main__":
    main()
