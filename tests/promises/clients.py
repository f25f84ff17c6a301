"""What users do, all through the `tine` command, and all recorded."""

import concurrent.futures
import contextlib
import functools
import hashlib
import json
import queue
import random
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from harness.build import TINE
from harness.command import Tine
from promises.copies import AcknowledgedRun
from promises.jobs import Job
from promises.vault_reader import File

HANG_S = 240
FIRST_STAGED_JOB = 1_000_000
LIST_EVERY_S = 5
LOOKERS = 4
MOST_LOOKS = 40  # That a fault may ask for at once.


def _digest(data):
    return hashlib.sha256(data).hexdigest()


def _abridged(purpose, outcome):
    """What the record keeps of a command's text."""
    if purpose == "glance" and outcome.code == 0:
        return {entry["run"]: entry["status"] for entry in json.loads(outcome.stdout)}
    return _digest(outcome.stdout.encode()) if purpose.endswith("steps") else outcome.stdout


def _has_answer(command):
    return bool(command["result"] and command["result"].get("output_hash"))


@functools.cache
def has_command(words):
    """Earlier releases, which the checker must be able to convict, lack some."""
    *group, verb = words.split()
    return f"\n  {verb} " in subprocess.run([TINE, *group, "--help"], capture_output=True, text=True).stdout


@functools.cache
def _program_file(path):
    return File.of(path.read_bytes())


class Clients:
    def __init__(self, folder, cluster_folder, recorder, seed, kinds, census=None):
        self._census = census
        self._folder = folder
        self._cluster_folder = cluster_folder
        self._recorder = recorder
        self._seed = seed
        self._kinds = kinds
        self._lock = threading.Lock()
        self.jobs = []
        self.staged_jobs = []  # Those that faults have started. They are numbered apart, so as not to shift the mix.
        self._runs = {}  # By job number, those that have been accepted.
        self._answered = []  # Job numbers.
        self._computed = set()  # Job numbers, as are the next.
        self._repeated = set()
        self._removed = set()  # Or about to be. No job is removed twice.
        self._binned = []  # Jobs that are in the bin, and that nobody is restoring or purging.
        self._jobs_by_run = {}
        self._going_on = {}  # The job and the purpose of each Running.
        self._looks = queue.SimpleQueue()  # Jobs.
        self._random = random.Random(f"clients {seed}")
        self._live = folder / "live"
        folder.mkdir()
        self._live.write_bytes(b"0")

    def use(self, stop):
        """Takes one job after another to its end, and looks at or removes earlier ones, until `stop` is set."""
        while not stop.is_set():
            with self._lock:
                job = Job(self._seed, len(self.jobs), kinds=self._kinds)
                self.jobs.append(job)
            if self._submit_and_wait(job):
                self._compute_on_one_node(job)
                # The rest are replayed by the audit, by when their input logs have been through many faults.
                if job.random.random() < 0.75:
                    self._rerun(job)
                self._answered.append(job.number)
            else:
                time.sleep(1)
            if self._answered:
                chance, earlier = job.random.random(), self.jobs[job.random.choice(self._answered)]
                if chance < 0.05:
                    if self._reserve(earlier) and self.remove(earlier):
                        self._binned.append(earlier)
                elif chance < 0.5:
                    self._fetch(earlier, "fetch")
                elif chance < 0.53:
                    self._empty_the_bin_a_little()

    def keep_looking(self, stop):
        """At the runs that faults have aimed at. These clients are apart, since the others may all be waiting."""
        while not stop.is_set():
            with contextlib.suppress(queue.Empty):
                job = self._looks.get(timeout=0.2)
                run = self._runs[job.number]
                self._fetch(job, "fetch")
                self._command(job, "logs", "logs", run, run=run)
                self._steps(job, "later steps", run)

    def keep_listing(self, stop):
        while not stop.wait(LIST_EVERY_S):
            self._command(None, "glance", "ls", "--json")

    def look_soon(self, runs):
        """Only at acknowledged ones: what is said of any other proves nothing."""
        for job in [self._jobs_by_run[run] for run in runs if run in self._jobs_by_run][:MOST_LOOKS]:
            self._looks.put(job)

    @contextlib.contextmanager
    def stage(self, kind, must_finish=False, size_mib=0):
        """Starts one more job, and gives it. Leaving the block awaits it."""
        with self._lock:
            job = Job(self._seed, FIRST_STAGED_JOB + len(self.staged_jobs), kind, size_mib=size_mib)
            self.staged_jobs.append(job)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            submitted = pool.submit(self._submit_and_wait, job)
            yield job
            submitted.result()
        if must_finish:
            self._recorder.add("demand", job=job.number)

    @contextlib.contextmanager
    def demanding_results_from(self, nodes):
        """For this time those nodes are up and have their disks, so they must serve what they hold."""
        start = self._recorder.now()
        yield
        self._recorder.add("survivors", start=start, nodes=nodes)

    def running_of(self, job):
        """Its `tine run`, while that is going on."""
        return next((running for running, of in list(self._going_on.items()) if of == (job, "run")), None)

    def run_of(self, job):
        """None until the cluster has accepted it."""
        with contextlib.suppress(FileNotFoundError):
            return self._runs.get(job.number) or ((running := self.running_of(job)) and running.run_id())

    def await_present_commands(self, most_s):
        present, deadline = set(self._going_on), time.monotonic() + most_s
        while not present.isdisjoint(list(self._going_on)) and time.monotonic() < deadline:
            time.sleep(0.1)

    def administer(self, *arguments):
        """Runs the command again until it succeeds, as the manual says of one that is interrupted. Returns its text."""
        deadline = time.monotonic() + HANG_S
        while (command := self._command(None, "administer", *arguments))["code"] != 0:
            assert time.monotonic() < deadline, f"`tine {' '.join(arguments)}` keeps failing: {command['stderr']}"
            time.sleep(1)
        return command["stdout"]

    def kill_administrators_command(self):
        for running, (_, purpose) in list(self._going_on.items()):
            if purpose == "administer":
                running.process.terminate()

    def reserve_for_removal(self):
        """A job of late that nobody else will remove, and the nodes that have its results; or None."""
        for job in [self.jobs[number] for number in reversed(self._answered[-10:])]:
            if self._reserve(job):
                return job, job.replicas

    def remove(self, job):
        """Returns whether the run is now in the bin."""
        if not has_command("bin"):
            self._stop_counting(job)
        run = self._runs[job.number]
        return self._command(job, "remove", "rm", run, run=run)["code"] == 0 and has_command("bin")

    def restore(self, job):
        run = self._runs[job.number]
        if self._command(job, "restore", "bin", "restore", run, run=run)["code"] == 0:
            self._fetch(job, "fetch")

    def restore_half_of_the_bin(self):
        """Once the faults are over. These runs have waited there through many."""
        for job in self._binned[::2]:
            self.restore(job)

    def stir_live_file(self, stop):
        with open(self._live, "r+b", buffering=0) as file:
            while not stop.wait(0.005):
                file.seek(0)
                file.write(bytes([time.monotonic_ns() // 1000 % 256]))

    def attended(self):
        """The Running of each `tine run` that is going on."""
        return [running for running, (_, purpose) in list(self._going_on.items()) if purpose in ("run", "rerun")]

    def last_acknowledged(self):
        """The latest result that a client was given as acknowledged, if any."""
        commands = (event for event in reversed(self._recorder.events) if event.get("purpose") in ("run", "wait"))
        return next((c["result"] for c in commands if c["result"] and c["result"]["acknowledged"]), None)

    def audit(self, job):
        """Once the faults are over: fetches the run, and all that a replay needs. Replays it, unless it was rerun."""
        if job.number not in self._runs:
            return
        run = self._runs[job.number]
        if _has_answer(self._fetch(job, "audit")):
            with self._scratch() as folder:
                self._command(job, "audit export", "export", run, folder / "exported", run=run)
            if job.number not in self._repeated:
                self._command(job, "replay", "replay", run, run=run)
        self._compute_on_one_node(job)

    def await_listing(self, most_s):
        deadline = time.monotonic() + most_s
        while self._command(None, "glance", "ls", "--json")["code"] != 0 and time.monotonic() < deadline:
            time.sleep(1)

    def list_runs(self):
        self._command(None, "list", "ls", "--json")

    def _submit_and_wait(self, job):
        with self._scratch() as folder:
            arguments = ["--name", f"job-{job.number}", "--seed", job.seed, *job.arguments(folder)]
            if job.is_attended:
                last = self._command(job, "run", "run", "--live", f"live={self._live}", *arguments)
            elif job.is_watched or (job.random.random() < 0.5 and not job.is_logged):
                last = self._command(job, "run", "run", *arguments)
            else:
                last = self._command(job, "submit", "submit", *arguments)
                if last["run"]:
                    self._runs[job.number] = last["run"]
                    last = self._command(job, "wait", "wait", last["run"], run=last["run"])
        if last["run"]:
            self._runs[job.number] = last["run"]
        return _has_answer(last)

    def _fetch(self, job, purpose):
        return self._command(job, purpose, "wait", self._runs[job.number], run=self._runs[job.number])

    def _reserve(self, job):
        with self._lock:
            is_free = job.number not in self._removed
            self._removed.add(job.number)
        return is_free

    def _empty_the_bin_a_little(self):
        with self._lock:
            job = self._binned and self._binned.pop(self._random.randrange(len(self._binned)))
        if job and self._random.random() < 0.5:
            self.restore(job)
        elif job:
            self._stop_counting(job)
            self._command(job, "purge", "bin", "purge", self._runs[job.number], run=self._runs[job.number])

    def _stop_counting(self, job):
        if self._census:
            self._census.forget(self._runs[job.number])

    def _note_acknowledgement(self, job, purpose, outcome):
        run = outcome.result["run"]
        if purpose != "rerun":
            job.replicas, self._jobs_by_run[run] = outcome.result["replicas"], job
        if self._census:
            contents = [*job.inputs(), outcome.stdout.encode(errors="surrogateescape"), *outcome.files.values()]
            files = frozenset([_program_file(job.program()), *(File.of(data) for data in contents if data)])
            original = self._runs[job.number] if purpose == "rerun" else None
            self._census.add(AcknowledgedRun(run, outcome.result["output_hash"], files, original))

    def _steps(self, job, purpose, run):
        return self._command(job, purpose, "steps", run, "--json", run=run)["code"] == 0

    def _compute_on_one_node(self, job):
        """Outside the cluster. Only a job with logged calls is given anything of the cluster's: its input log."""
        if job.number in self._computed:
            return
        run = self._runs[job.number]
        with self._scratch() as home:
            given = ["--seed", job.seed]
            if job.is_logged:
                if self._command(job, "export", "export", run, home / "exported", run=run)["code"] != 0:
                    return
                self._command(job, "import", "import", home / "exported", home=home)
                given = ["--input-log", run]
            self._command(job, "one node", "run", "--slots", 1, *given, *job.arguments(home), home=home)
        self._computed.add(job.number)

    def _rerun(self, job):
        """From the run's input log, listing the steps of both runs."""
        if job.number in self._repeated:
            return
        run = self._runs[job.number]
        with self._scratch() as folder:
            rerun = self._command(job, "rerun", "run", "--input-log", run, *job.arguments(folder))
        if _has_answer(rerun) and self._steps(job, "steps", run) and self._steps(job, "rerun steps", rerun["run"]):
            self._repeated.add(job.number)

    @contextlib.contextmanager
    def _scratch(self):
        folder = Path(tempfile.mkdtemp(dir=self._folder))
        yield folder
        shutil.rmtree(folder)

    def _command(self, job, purpose, verb, *arguments, run=None, home=None):
        """Goes to the cluster, unless it is given a standalone `home`."""
        start = self._recorder.now()
        with self._scratch() as folder, Tine(folder) as tine:
            env = {"TINE_HOME": str(home / "home")} if home else {"TINE_CLUSTER": str(self._cluster_folder)}
            running = tine.start(verb, *arguments, collect=verb in ("run", "wait"), env=env, stdin=str(start))
            hung = self._attend(running, job, purpose)
            outcome = running.wait()
            if verb == "submit" and outcome.code == 0:
                run = outcome.stdout.strip()
            run = run or running.run_id()
        end = self._recorder.now()
        if purpose in ("run", "wait", "rerun") and outcome.result and outcome.result["acknowledged"]:
            self._note_acknowledgement(job, purpose, outcome)
        return self._recorder.add(
            "command",
            start=start,
            end=end,
            purpose=purpose,
            job=job and job.number,
            kind=job and job.kind,
            run=run,
            arguments=[verb, *arguments],
            hung=hung,
            code=outcome.code,
            stdout=_abridged(purpose, outcome),
            stderr=outcome.stderr[-1000:],
            result=outcome.result,
            files={name: _digest(data) for name, data in outcome.files.items()},
        )

    def _attend(self, running, job, purpose):
        """Waits for the command to end. Returns whether it had to be killed."""
        self._going_on[running] = (job, purpose)
        try:
            running.process.wait(HANG_S)
            return False
        except subprocess.TimeoutExpired:
            running.kill()
            return True
        finally:
            del self._going_on[running]
