"""The real night on a cluster of this host."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import faults
import jobs
import real_accounts
import real_faults
import real_jobs
import real_peer
from harness import build
from harness.cluster import Cluster, ClusterClient
from harness.images import libraries_of

Submission = tuple[str, str, list[str]]  # A job's name, its user, and the arguments of `tine run`.


@dataclasses.dataclass
class Finished:
    after_s: float
    result: dict[str, Any]
    text: str
    answer: Any = None  # A list's is real_peer.answer of each test, by name. Any other job's is jobs.answer.


def _run_job(cluster: ClusterClient, name: str, user: str, job: list[str], start: float) -> Finished:
    result_file = cluster.folder / f"{name}.json"
    result_file.unlink(missing_ok=True)
    command = [str(build.TINE), "run", "--cluster", f"{cluster.dir}/users/{user}", "--name", name, "--result", str(result_file), *job]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    after_s = time.monotonic() - start
    result = json.loads(result_file.read_text()) if result_file.exists() else {}
    if not result.get("acknowledged") or result["status"] != "ok":
        sys.exit(f"{name} did not pass:\n{done.stdout}{done.stderr}")
    return Finished(after_s, result, done.stdout)


def _fetch_answer(cluster: ClusterClient, job: Finished, test_list: real_jobs.TestList | None) -> None:
    with tempfile.TemporaryDirectory(dir=cluster.folder) as out:
        cluster.check("wait", job.result["run"], "--out", out)
        if test_list:
            job.answer = {test.name: real_peer.answer(Path(out, test.name)) for test in test_list.tests}
        else:
            job.answer = jobs.answer(True, job.text, out)


def fetch_answers(cluster: ClusterClient, night: real_jobs.Night, finished: list[Finished]) -> None:
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda pair: _fetch_answer(cluster, *pair), itertools.zip_longest(finished, night.lists)))


def run_jobs(cluster: ClusterClient, submissions: list[Submission]) -> list[Finished]:
    """Submits them all at once, in a random order."""
    with concurrent.futures.ThreadPoolExecutor(len(submissions)) as pool:
        start = time.monotonic()
        running = {job[0]: pool.submit(_run_job, cluster, *job, start) for job in random.sample(submissions, len(submissions))}
        return [running[name].result() for name, _, _ in submissions]


def _pack_tools(image: Path) -> None:
    """All that the night's commands need."""
    programs = ["/bin/sh", str(real_jobs.PLAIN_BENCH), *(f"/usr/bin/{name}" for name in ("cat", "dirname", "iverilog", "rm", "vvp"))]
    icarus = Path("/usr/lib/x86_64-linux-gnu/ivl")
    libraries = sorted(libraries_of([*programs, *map(str, icarus.iterdir())]))
    paths = [*programs, *libraries, str(icarus), str(real_jobs.ICARUS_SCRIPT), str(real_jobs.ICARUS_FLOW)]
    subprocess.run([str(build.TINE), "image", "-o", str(image), *paths], check=True)


def submissions_of(night: real_jobs.Night, branched: bool, folder: Path) -> list[Submission]:
    programs = {"regression": build.BUILD / "examples/regression", "traces": build.compile_program(Path(__file__).with_name("traces.cc"))}
    submissions = []
    image = folder / "tools.img"
    if any(test_list.command for test_list in night.lists):
        _pack_tools(image)
    for test_list in night.lists:
        file = folder / "lists" / test_list.name / "tests.toml"  # The folder of a list of commands is packed.
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(test_list.toml(branched, image))
        program = [] if test_list.command else [str(build.BUILD / "examples/soc")]
        submissions.append((test_list.name, test_list.user, ["--tests", str(file), *program]))
    for number, job in enumerate(night.forking):
        submissions.append((f"{job.kind}{number}", job.user, [str(programs[job.program]), "--", *job.arguments]))
    return submissions


def tests_s(cluster: ClusterClient, job: Finished) -> float:
    return sum(float(json.loads(line)["cpu_seconds"]) for line in cluster.check("tests", job.result["run"], "--json").splitlines())


def _code_s(cluster: Cluster, job: Finished) -> float:
    """A run forgets the share of a node that is killed while it is open. So that counts as lost, though some is not."""
    profile = json.loads(cluster.check("profile", job.result["run"], "--json"))
    return float(profile["root"]["program"] + profile["other_tasks"]["program"])


def run(night: real_jobs.Night, branched: bool, farm: real_faults.Farm, folder: Path) -> tuple[float, list[Finished]]:
    """Returns the host's speed; and the lists, then the other jobs. The cluster's data stays in `folder`, for a later night."""
    folder.mkdir(exist_ok=True)
    cluster = Cluster(folder)
    is_new = not cluster.dir.exists()
    submissions = submissions_of(night, branched, folder)
    accounts = real_accounts.Accounts(cluster, farm.slots)

    @contextlib.contextmanager
    def failed(number: int, kind: str) -> Iterator[None]:
        with accounts.node_down(f"n{number}", kind), faults.KINDS[kind](cluster, cluster.node(f"n{number}")):
            yield

    try:
        cluster.up(farm.nodes, "--slots", farm.slots)
        if is_new:
            cluster.check("cluster", "add-user", "--cluster", cluster.dir, "--user", ",".join(jobs.USERS))
        if farm.faults != "none":
            faults.prepare(cluster)
        with real_faults.injected(farm, failed) as speed, accounts.kept():
            finished = run_jobs(cluster, submissions)
        lists, forking = finished[: len(night.lists)], finished[len(night.lists):]
        print(accounts.describe(sum(tests_s(cluster, job) for job in lists), sum(_code_s(cluster, job) for job in forking)))
        fetch_answers(cluster, night, finished)
    finally:
        cluster.down()
    return speed.result(), finished
