"""How long jobs stall when you break a node of their cluster: gaps.py CLUSTER SECONDS.

Keeps a few steady jobs running, and prints a line of JSON for each: its run, its exit code, and the Unix times at which
it began, printed each line and ended. The nodes' logs say which led it.
"""

import concurrent.futures
import json
import subprocess
import sys
import time

from harness.build import REPO, TINE, compile_program

JOBS_AT_ONCE = 4


def time_one_job(cluster, program):
    times = [time.time()]
    command = [TINE, "run", "--cluster", cluster, program]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as job:
        times += (time.time() for _ in job.stdout)
        announcement = job.stderr.readline()
    return {"run": announcement.split()[-1], "code": job.returncode, "times": [*times, time.time()]}


def main(cluster, seconds):
    program = compile_program(REPO / "bench/stall/steady.cc")
    deadline = time.monotonic() + float(seconds)

    def keep_one_running(_):
        while time.monotonic() < deadline:
            sys.stdout.write(json.dumps(time_one_job(cluster, program)) + "\n")

    with concurrent.futures.ThreadPoolExecutor(JOBS_AT_ONCE) as pool:
        list(pool.map(keep_one_running, range(JOBS_AT_ONCE)))


main(*sys.argv[1:])
