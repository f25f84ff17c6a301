"""What users do, all through the `tine` command, and all recorded."""

import concurrent.futures
import contextlib
import hashlib
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from harness.command import Tine
from promises.jobs import Job

HANG_S = 240
FIRST_STAGED_JOB = 1_000_000


def _digest(data):
    return hashlib.sha256(data).hexdigest()


def _has_answer(command):
    return bool(command["result"] and command["result"].get("output_hash"))


class Clients:
    def __init__(self, folder, cluster_folder, recorder, seed, kinds):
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
        self._attended = {}  # The job of each Running.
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
                    self._remove(earlier)
                elif chance < 0.5:
                    self._fetch(earlier, "fetch")

    @contextlib.contextmanager
    def stage(self, kind):
        """Starts one more job, and gives a function for the Running of its `tine run`. Leaving the block awaits it."""
        with self._lock:
            job = Job(self._seed, FIRST_STAGED_JOB + len(self.staged_jobs), kind)
            self.staged_jobs.append(job)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            submitted = pool.submit(self._submit_and_wait, job)
            yield lambda: next((running for running, of in list(self._attended.items()) if of is job), None)
            submitted.result()

    def stir_live_file(self, stop):
        with open(self._live, "r+b", buffering=0) as file:
            while not stop.wait(0.005):
                file.seek(0)
                file.write(bytes([time.monotonic_ns() // 1000 % 256]))

    def attended(self):
        """The Running of each `tine run` that is going on."""
        return list(self._attended)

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

    def list_runs(self):
        self._command(None, "list", "ls", "--json")

    def _submit_and_wait(self, job):
        with self._scratch() as folder:
            arguments = ["--name", f"job-{job.number}", "--seed", job.seed, *job.arguments(folder)]
            if job.is_logged:
                last = self._command(job, "run", "run", "--live", f"live={self._live}", *arguments)
            elif job.random.random() < 0.5:
                last = self._command(job, "run", "run", *arguments)
            else:
                last = self._command(job, "submit", "submit", *arguments)
                if last["run"]:
                    last = self._command(job, "wait", "wait", last["run"], run=last["run"])
        if last["run"]:
            self._runs[job.number] = last["run"]
        return _has_answer(last)

    def _fetch(self, job, purpose):
        return self._command(job, purpose, "wait", self._runs[job.number], run=self._runs[job.number])

    def _remove(self, job):
        self._command(job, "remove", "rm", self._runs[job.number], run=self._runs[job.number])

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
        return self._recorder.add(
            "command",
            start=start,
            purpose=purpose,
            job=job and job.number,
            kind=job and job.kind,
            run=run,
            arguments=[verb, *arguments],
            hung=hung,
            code=outcome.code,
            stdout=_digest(outcome.stdout.encode()) if verb == "steps" else outcome.stdout,
            stderr=outcome.stderr[-1000:],
            result=outcome.result,
            files={name: _digest(data) for name, data in outcome.files.items()},
        )

    def _attend(self, running, job, purpose):
        """Waits for the command to end. Returns whether it had to be killed."""
        if purpose in ("run", "rerun"):
            self._attended[running] = job
        try:
            running.process.wait(HANG_S)
            return False
        except subprocess.TimeoutExpired:
            running.kill()
            return True
        finally:
            self._attended.pop(running, None)
