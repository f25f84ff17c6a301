"""The real night on separate machines. docs/scale.md says which step to run where. Starting the nodes, and any faults, are up to you.

  plan     Draws two nights, for so many machines of so many slots. Every other step needs that file
  native   Runs one machine's share of a night without Tine: the right answers, and that machine's speed
  run      Submits a night to a cluster, and fetches all that it wrote
  judge    Compares the answers, and works out the efficiency
"""

import argparse
import concurrent.futures
import os
import pickle
import resource
import subprocess
import tempfile
import time
from pathlib import Path

import real_builds
import real_jobs
import real_peer
import real_tine
import verdict
import yardstick
from harness.cluster import ClusterClient
from records import NativeShare, Plan, TineNight, load

FETCHES_AT_ONCE = 16


def plan(options: argparse.Namespace) -> None:
    before, night = real_jobs.nights(options.seed, options.scale, options.machines * options.slots / 32, options.parts)
    options.plan.write_bytes(pickle.dumps(Plan(options.machines, options.slots, before, night)))
    print(f"{len(night.lists)} lists of {len(night.tests())} tests, and {len(night.forking)} jobs that fork")


def run_natively(test_list: real_jobs.TestList, test: real_jobs.Test) -> real_peer.Native:
    command = test_list.native_command(test, real_builds.CLANG_BENCH)
    with tempfile.TemporaryDirectory() as folder, open(f"{folder}/stdout.log", "w") as out, open(f"{folder}/stderr.log", "w") as errors:
        with subprocess.Popen(command, cwd=folder, stdout=out, stderr=errors) as process:
            _, process.returncode, usage = os.wait4(process.pid, 0)
        return real_peer.Native(real_peer.native_answer(Path(folder), test_list), usage.ru_utime + usage.ru_stime)


def native(options: argparse.Namespace) -> None:
    drawn: Plan = load(options.plan)
    tests, forking = drawn.share(options.machine, options.first)
    plains = dict(zip(forking, yardstick.measure([drawn.night.forking[number] for number in forking])))
    began = time.time()
    with concurrent.futures.ThreadPoolExecutor(drawn.slots) as pool:
        running = {test.name: pool.submit(run_natively, test_list, test) for test_list, test in tests}
    results = {name: test.result() for name, test in running.items()}
    timed = [(test_list, test) for test_list, test in tests if test_list.command != real_jobs.ICARUS_SCRIPT] or tests
    speed = sum(test_list.boot_s + test.length_s for test_list, test in timed) / sum(results[test.name].cpu_s for _, test in timed)
    options.record.write_bytes(pickle.dumps(NativeShare(began, time.time(), speed, results, plains)))
    print(f"{len(tests)} tests in {time.time() - began:.0f} s, at {speed:.2f} times the nominal speed")


def run(options: argparse.Namespace) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    drawn: Plan = load(options.plan)
    night = drawn.before if options.first else drawn.night
    with tempfile.TemporaryDirectory(prefix="tine-night-") as folder, ClusterClient(folder, options.cluster) as cluster:
        submissions = real_tine.submissions_of(night, False, Path(folder))
        began = time.time()
        finished = real_tine.run_jobs(cluster, submissions)
        print(f"the last job was acknowledged after {max(job.after_s for job in finished):.1f} s", flush=True)
        nodes = cluster.nodes()
        with concurrent.futures.ThreadPoolExecutor(FETCHES_AT_ONCE) as pool:
            tests_s = list(pool.map(lambda job: real_tine.tests_s(cluster, job), finished[: len(night.lists)]))
        real_tine.fetch_answers(cluster, night, finished, FETCHES_AT_ONCE)
    options.record.write_bytes(pickle.dumps(TineNight(options.first, began, finished, tests_s, nodes)))


def judge(options: argparse.Namespace) -> None:
    verdict.judge(load(options.plan), [load(file) for file in options.natives], load(options.night), options.watches)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    subparsers = parser.add_subparsers(required=True)
    steps = {step: subparsers.add_parser(step.__name__) for step in (plan, native, run, judge)}
    for step, flags in steps.items():
        flags.add_argument("plan", type=Path)
        flags.set_defaults(step=step)
    steps[plan].add_argument("--machines", type=int, required=True)
    steps[plan].add_argument("--slots", type=int, required=True, help="of each machine")
    steps[plan].add_argument("--scale", type=float, default=1, help="of every length; at 1 a night takes about ten minutes")
    steps[plan].add_argument("--seed", type=int, default=1)
    steps[plan].add_argument("--with", dest="parts", nargs="+", choices=("commands", "steps"), default=[], help="see real_jobs.py")
    steps[native].add_argument("--machine", type=int, required=True, help="its number, from 0")
    steps[run].add_argument("--cluster", type=Path, required=True, help="the administrator's folder, with the users user0 to user19")
    for step in native, run:
        steps[step].add_argument("--first", action="store_true", help="the night before, which leaves a history")
        steps[step].add_argument("--record", type=Path, required=True, help="the file to write, for `judge`")
    steps[judge].add_argument("--night", type=Path, required=True, help="the record of `run`")
    steps[judge].add_argument("--natives", type=Path, nargs="+", required=True, help="each machine's record of `native` for that night")
    steps[judge].add_argument("--watches", type=Path, nargs="*", default=[], help="what watch.py printed on each, during both")
    options = parser.parse_args()
    options.step(options)


if __name__ == "__main__":
    main()
