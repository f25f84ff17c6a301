"""What a plain build of the same code makes of each job: its answer, and its useful work.

That takes about as long as the night does. So it can be kept in a file, with the jobs, and serve several nights.
"""

import concurrent.futures
import dataclasses
import os
import pickle
import shutil
import subprocess
import tempfile
from pathlib import Path

import jobs
from harness.build import BUILD


@dataclasses.dataclass
class Plain:
    answer: tuple
    useful_s: float  # All but the tests that hung. Only user time counts: the system time is nearly all the plain build's forking.
    hung_tests: int


def _run_plain(job):
    with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile("r") as times:
        for name, path in job.inputs.items():
            shutil.copy(path, Path(folder, name))
        command = [BUILD / "plain" / job.program, *job.arguments]
        # Forking makes even the user time longer, so only the regression, which needs it, does that.
        processes = 1 + int(job.work_s // 40) if job.program == "regression" else 0
        environment = {"TINE_PLAIN_TIMES": times.name, "TINE_PLAIN_JOBS": str(processes)}
        process = subprocess.Popen(command, cwd=folder, env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        text = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = status
        for name in job.inputs:
            Path(folder, name).unlink()
        children = [line.split() for line in times]
        hung_s = [float(seconds) for _, seconds, end in children if end == "hung"]
        return Plain(jobs.answer(status == 0, text, folder), usage.ru_utime - sum(hung_s), len(hung_s))


def measure(night):
    """Returns a Plain for each job."""
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        runs = {id(job): pool.submit(_run_plain, job) for job in sorted(night, key=lambda job: -job.work_s)}
    return [runs[id(job)].result() for job in night]


def save(path, night, plains):
    path.write_bytes(pickle.dumps((night, plains)))


def load(path):
    """Returns what was saved."""
    return pickle.loads(path.read_bytes())
