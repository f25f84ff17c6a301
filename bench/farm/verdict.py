"""Whether a night on separate machines gave the right answers, and where its cores went.

Machines differ in speed. So the ideal night is the native work shared among all slots in proportion to their speeds, with none
ever idle or down. The efficiency is that time over Tine's.
"""

import collections
import json
import statistics
import sys
from pathlib import Path
from typing import Any

from records import NativeShare, Plan, TineNight

Looks = list[dict[str, Any]]  # One machine's, from watch.py.
PARTS = 20


def check(plan: Plan, natives: list[NativeShare], night: TineNight) -> None:
    lists = len(plan.night.lists)
    expected: dict[str | int, Any] = {}
    for share in natives:
        expected |= {name: test.answer for name, test in share.tests.items()}
        expected |= {number: plain.answer for number, plain in share.forking.items()}
    got = {name: answer for job in night.jobs[:lists] for name, answer in job.answer.items()}
    got |= {number: job.answer for number, job in enumerate(night.jobs[lists:])}
    if wrong := [name for name in expected | got if got.get(name) != expected.get(name)]:
        sys.exit(f"wrong or missing answers, by test or by the number of a job that forks: {wrong}")
    print(f"all {len(plan.night.tests())} tests and {len(plan.night.forking)} jobs that fork wrote their native bytes")


def show_over_native(plan: Plan, natives: list[NativeShare], night: TineNight) -> None:
    native_s = {name: test.cpu_s for share in natives for name, test in share.tests.items()}
    ours_s: dict[str, float] = collections.defaultdict(float)
    theirs_s: dict[str, float] = collections.defaultdict(float)
    for test_list, spent_s in zip(plan.night.lists, night.tests_s, strict=True):
        kind = f"the command {test_list.command.name}" if test_list.command else "benches with steps" if test_list.has_steps else "benches"
        ours_s[kind] += spent_s
        theirs_s[kind] += sum(native_s[test.name] for test in test_list.tests)
    for kind, spent_s in ours_s.items():
        print(f"{kind}: {spent_s:.0f} core-seconds, {spent_s / theirs_s[kind]:.3f} of their native time")


def ideal_s(plan: Plan, natives: list[NativeShare]) -> float:
    work_s = sum(share.speed * test.cpu_s for share in natives for test in share.tests.values())
    work_s += sum(share.speed * plain.useful_s for share in natives for plain in share.forking.values())
    return work_s / sum(share.speed * plan.slots for share in natives)


def between(watches: list[Looks], began: float, ended: float) -> list[Looks]:
    return [[look for look in looks if began <= look["at"] <= ended] for looks in watches]


def show_accounts(watches: list[Looks], night: TineNight, cores: int) -> None:
    used_s: dict[str, float] = collections.defaultdict(float)
    ticks = [collections.Counter[str]() for _ in range(PARTS)]
    for before, after in (pair for looks in watches for pair in zip(looks, looks[1:])):
        part = int(((before["at"] + after["at"]) / 2 - night.began) / night.seconds * PARTS)
        ticks[part].update({kind: after[kind] - before[kind] for kind in ("all", "idle", "stolen")})
        for process, spent_s in after["processes"].items():
            used_s[process.partition(" ")[2]] += spent_s - before["processes"].get(process, 0)
    total = sum(ticks, collections.Counter[str]())
    shares = {"tests, each once": sum(night.tests_s), "nodes": used_s["node"], "etcd": used_s["etcd"]}
    shares = {name: spent_s / (cores * night.seconds) for name, spent_s in shares.items()}
    shares |= {kind: total[kind] / total["all"] for kind in ("idle", "stolen")}
    shares["jobs that fork, repeated work and other processes"] = 1 - sum(shares.values())
    print(*(f"{share:6.1%}  {name}" for name, share in shares.items()), sep="\n")
    print("busy cores over time:", *(f"{cores * (1 - part['idle'] / part['all']):.0f}" for part in ticks if part["all"]))


def judge(plan: Plan, natives: list[NativeShare], night: TineNight, watch_files: list[Path]) -> None:
    if len(natives) != plan.machines:
        sys.exit(f"the plan has {plan.machines} machines, but there are {len(natives)} records of `native`")
    check(plan, natives, night)
    show_over_native(plan, natives, night)
    tasks, attempts = (sum(job.result["stats"][count] for job in night.jobs) for count in ("tasks", "attempts"))
    median_s = statistics.median(job.after_s for job in night.jobs)
    print(f"{len(night.jobs)} jobs, {tasks} tasks, {attempts} attempts; median wait {median_s:.0f} s")
    for counter in "messages_sent", "bytes_sent", "peak_memory_bytes":
        values = [node.get(counter) or 0 for node in night.nodes]
        print(f"{counter}, since each node last started: median {statistics.median(values):,.0f}, most {max(values):,}")
    speeds, efficiency = [share.speed for share in natives], ideal_s(plan, natives) / night.seconds
    print(f"the machines' speeds are {min(speeds):.2f} to {max(speeds):.2f}; {night.seconds:.1f} s, efficiency {efficiency:.3f}")
    if watches := [list(map(json.loads, file.read_text().splitlines())) for file in watch_files]:
        during = between(watches, night.began, night.began + night.seconds)
        show_accounts(during, night, plan.machines * plan.slots)
