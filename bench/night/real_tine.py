"""The night on a cluster of this host."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import faults
import jobs
import real_accounts
import real_builds
import real_faults
import real_jobs
import real_peer
import real_people
from harness import build
from harness.cluster import Cluster, ClusterClient
from harness.command import Running, Tine
from harness.images import libraries_of
from harness.processes import wait_until

FIRST_TRANSIENT_PORT = 15000
Submission = tuple[str, str, list[str]]  # A job's name, its user, and the arguments of `tine run`.


@dataclasses.dataclass
class Finished:
    after_s: float
    result: dict[str, Any]
    text: str
    answer: Any = None  # A list's is real_peer.answer of each test, by name. Any other job's is jobs.answer.


@dataclasses.dataclass
class Morning:
    jobs: list[Finished]  # The lists, and then those that fork.
    tests_s: float  # In their own code, each once.
    forking_s: float

    @property
    def seconds(self) -> float:
        return max(job.after_s for job in self.jobs)


def _run_job(cluster: ClusterClient, name: str, user: str, job: list[str], start: float) -> Finished:
    result_file = cluster.folder / f"{name}.json"
    result_file.unlink(missing_ok=True)
    command = [str(build.TINE), "run", "--cluster", f"{cluster.dir}/users/{user}", "--name", name, "--result", str(result_file)]
    done = subprocess.run([*command, "--no-backtrace", *job], stdin=subprocess.DEVNULL, capture_output=True, text=True)
    after_s = time.monotonic() - start
    result = json.loads(result_file.read_text()) if result_file.exists() else {}
    if not result.get("acknowledged") or result["status"] not in ("ok", "failed"):
        sys.exit(f"{name} did not finish:\n{done.stdout}{done.stderr}")
    return Finished(after_s, result, done.stdout)


def _tests(cluster: ClusterClient, job: Finished) -> list[dict[str, Any]]:
    return [json.loads(line) for line in cluster.check("tests", job.result["run"], "--json").splitlines()]


def _fetch_answer(cluster: ClusterClient, job: Finished, test_list: real_jobs.TestList | None) -> None:
    with tempfile.TemporaryDirectory(dir=cluster.folder) as out:
        cluster("wait", job.result["run"], "--no-backtrace", "--out", out)
        if test_list:
            job.answer = {test["name"]: real_peer.answer(Path(out, test["name"]), test["verdict"]) for test in _tests(cluster, job)}
        else:
            job.answer = jobs.answer(job.result["status"] == "ok", job.text, out)


def fetch_answers(cluster: ClusterClient, night: real_jobs.Night, finished: list[Finished], at_once: int = 4) -> None:
    with concurrent.futures.ThreadPoolExecutor(at_once) as pool:
        list(pool.map(lambda pair: _fetch_answer(cluster, *pair), itertools.zip_longest(finished, night.lists)))


def run_jobs(cluster: ClusterClient, submissions: list[Submission]) -> list[Finished]:
    """Submits them all at once, in a random order."""
    with concurrent.futures.ThreadPoolExecutor(len(submissions)) as pool:
        start = time.monotonic()
        running = {job[0]: pool.submit(_run_job, cluster, *job, start) for job in random.sample(submissions, len(submissions))}
        return [running[name].result() for name, _, _ in submissions]


def _pack_tools(image: Path) -> None:
    """All that the night's commands need."""
    tools = "cat", "dirname", "iverilog", "rm", "seq", "sha256sum", "vvp"
    programs = ["/bin/sh", str(real_builds.CLANG_BENCH), *(f"/usr/bin/{name}" for name in tools)]
    icarus = Path("/usr/lib/x86_64-linux-gnu/ivl")
    libraries = sorted(libraries_of([*programs, *map(str, icarus.iterdir())]))
    paths = [*programs, *libraries, str(icarus), str(real_jobs.ICARUS_SCRIPT), str(real_jobs.ICARUS_FLOW), str(real_jobs.STEP_SCRIPT)]
    subprocess.run([str(build.TINE), "image", "-o", str(image), *paths], check=True)


def submissions_of(night: real_jobs.Night, branched: bool, folder: Path, bench: Path | None = None) -> list[Submission]:
    bench = bench or real_builds.bench("tine")
    programs = {"regression": build.BUILD / "examples/regression", "traces": build.compile_program(Path(__file__).with_name("traces.cc"))}
    programs["shapes"] = build.compile_program(build.REPO / "bench/shapes/shapes.cc")
    submissions = []
    image = folder / "tools.img"
    if any(test_list.command or test_list.has_steps for test_list in night.lists):
        _pack_tools(image)
    for test_list in night.lists:
        file = folder / "lists" / test_list.name / "tests.toml"  # The folder of a list of commands is packed.
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(test_list.toml(branched, image))
        program = [] if test_list.command else [str(bench)]
        submissions.append((test_list.name, test_list.user, ["--tests", str(file), *program]))
    for number, job in enumerate(night.forking):
        submissions.append((f"{job.kind}{number}", job.user, [str(programs[job.program]), "--", *job.arguments]))
    return submissions


def tests_s(cluster: ClusterClient, job: Finished) -> float:
    return sum(float(test["cpu_seconds"]) for test in _tests(cluster, job))


def _own_code(cluster: Cluster, job: Finished) -> tuple[float, float]:
    """Its seconds in the program's own code, and their share of its tasks' time. The rest is what its nodes did for them.

    A run forgets what a node did that is killed while it is open. So for a job that forks that counts as lost, though some is not.
    """
    profile = json.loads(cluster.check("profile", job.result["run"], "--json"))
    spent_s = {phase: profile["root"][phase] + profile["other_tasks"][phase] for phase in ("program", "paging", "merging", "overhead")}
    return spent_s["program"], spent_s["program"] / sum(spent_s.values())


def _describe(night: real_jobs.Night, finished: list[Finished], logs: str) -> str:
    names = [test_list.name for test_list in night.lists] + [job.kind for job in night.forking]
    last = ", ".join(f"{name} {after_s:.0f} s" for after_s, name in sorted((job.after_s, name) for job, name in zip(finished, names))[-3:])
    moves = f"{logs.count('another has its slot')} tasks preempted, {logs.count('goes on from its checkpoint')} resumed"
    return f"{len(finished)} jobs end at a median of {statistics.median(job.after_s for job in finished):.0f} s, the last {last}; {moves}"


class _Nodes:
    """Starts the farm's nodes, and makes them fail."""

    def __init__(self, cluster: Cluster, farm: real_faults.Farm, accounts: real_accounts.Accounts) -> None:
        self._cluster, self._farm, self._accounts = cluster, farm, accounts
        self._transient: dict[int, Running] = {}

    def start(self) -> None:
        cluster, farm = self._cluster, self._farm
        is_new = not cluster.dir.exists()
        cluster.up(farm.standing, *self._size())
        if is_new:
            cluster.check("cluster", "add-user", "--user", ",".join(jobs.USERS))
        if is_new and farm.transient:
            cluster.check("cluster", "add-pool", "--pool", "spot")
        if farm.faults == "steady":
            faults.prepare(cluster)
        for number in range(farm.standing, farm.nodes):
            self._start_transient(number)
        if farm.transient:
            wait_until(lambda: len(self._listed() or []) == farm.transient, "the transient nodes have joined")

    @contextlib.contextmanager
    def failed(self, number: int, kind: str) -> Iterator[None]:
        if number in self._transient:
            os.kill(self._transient[number].process.pid, signal.SIGKILL)  # Not reaped, or the accounts would take it for a client.
            with self._accounts.node_down(None):
                yield
            self._start_transient(number)
        else:
            node = self._cluster.node(f"n{number}")
            with self._accounts.node_down(node["id"] if kind == "killed" else None), faults.KINDS[kind](self._cluster, node):
                yield

    def _listed(self) -> Any:
        return json.loads(self._cluster.check("cluster", "status", "--json"))["transient_nodes"]

    def _size(self) -> tuple[str, ...]:
        """Together the nodes have half of the host's memory, or of a host of their size."""
        host_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
        return "--slots", str(self._farm.slots), "--memory", f"{min(host_mib // 2 // self._farm.nodes, 2048 * self._farm.slots)}M"

    def _start_transient(self, number: int) -> None:
        host = tomllib.loads((self._cluster.dir / "cluster.toml").read_text())["nodes"][0].rpartition(":")[0]
        place = "--address", host, "--port", FIRST_TRANSIENT_PORT + number, "--data-dir", self._cluster.folder
        self._transient[number] = self._cluster.start("node", "--transient", self._cluster.dir / "users/spot", *place, *self._size())

    def transient_logs(self) -> str:
        return "".join(node.text_so_far("stderr") for node in self._transient.values())


def run(night: real_jobs.Night, branched: bool, farm: real_faults.Farm, people: real_people.People, bench: Path, folder: Path) -> Morning:
    """The cluster's data stays in `folder`, for a later night."""
    cluster = Cluster(folder)
    submissions, urgent_program = submissions_of(night, branched, folder, bench), real_people.urgent_program()
    accounts = real_accounts.Accounts(cluster, farm.slots)
    nodes = _Nodes(cluster, farm, accounts)
    for log in cluster.dir.glob("nodes/*/log"):
        log.write_text("")
    try:
        nodes.start()
        with real_faults.injected(farm, nodes.failed), real_people.awake(cluster, people, urgent_program), accounts.kept():
            finished = run_jobs(cluster, submissions)
        lists, forking = finished[: len(night.lists)], finished[len(night.lists):]
        own_tests_s = sum(tests_s(cluster, job) * _own_code(cluster, job)[1] for job in lists)
        morning = Morning(finished, own_tests_s, sum(_own_code(cluster, job)[0] for job in forking))
        print(_describe(night, finished, cluster.node_logs() + nodes.transient_logs()))
        print(accounts.describe(morning.tests_s, morning.forking_s))
        fetch_answers(cluster, night, finished)
    finally:
        Tine.__exit__(cluster)  # It ends the transient nodes.
        cluster.down()
    return morning
