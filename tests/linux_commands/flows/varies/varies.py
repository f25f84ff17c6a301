"""Every line but the last two differs from one native run to the next."""

import os
import random
import signal
import subprocess
import tempfile
import threading
import time
import uuid
from concurrent.futures import ProcessPoolExecutor

import numpy

print("varies: address", hex(id(object())), "pid", os.getpid())
print("varies: set", list({"alu", "fpu", "lsu", "mmu", "csr", "tlb"}))
print("varies: time", time.time_ns(), "random", random.random(), uuid.uuid4())
with tempfile.NamedTemporaryFile() as file:
    print("varies: file", file.name, os.stat(file.name).st_ino, os.stat(file.name).st_mtime_ns)

order: list[str] = []


def work(name: str) -> None:
    for _ in range(200):
        order.append(name)
        time.sleep(random.random() / 1e5)


def pid(_: int) -> int:
    return os.getpid()


threads = [threading.Thread(target=work, args=(name,)) for name in "abc"]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
print("varies: threads", "".join(order)[:60])

race = "for n in 1 2 3 4 5 6; do (for k in a b c; do /bin/echo -n $n; done) & done; wait; date +%N"
print("varies: processes", subprocess.check_output(race, shell=True, text=True).strip())
with ProcessPoolExecutor(2) as pool:
    print("varies: pool", list(pool.map(pid, range(6))))

rang: list[int] = []
signal.signal(signal.SIGALRM, lambda *_: rang.append(1))
signal.setitimer(signal.ITIMER_REAL, 0.01)
polls = 0
while not rang:
    polls += 1
print("varies: polls before the alarm", polls)
print(f"{numpy.exp(numpy.longdouble(1)):.15f}", numpy.arange(9.0).reshape(3, 3).trace())
print("TEST PASSED")
