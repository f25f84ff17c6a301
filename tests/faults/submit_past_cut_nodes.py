"""Submits jobs with new inputs while two nodes can reach the clients, but no other node. Takes a scratch folder."""

import concurrent.futures
import random
import sys
from pathlib import Path

from harness.command import Tine
from harness.processes import wait_until
from promises import jobs, network
from promises.hosts import Hosts

NODES = 7
SUBMITS = 40
NO_NAMESPACES = 77

if not network.isolate():
    sys.exit(NO_NAMESPACES)
folder, router, program = Path(sys.argv[1]), network.Router(), jobs.workload()
with Hosts(folder / "cluster", router, NODES, slots=1) as hosts, Tine(folder / "client") as tine:
    wait_until(lambda: all(node["ready"] for node in hosts.status().values()), "the nodes are ready")
    links = [(cut.address, other.address) for cut in hosts[-2:] for other in hosts if other is not cut]
    router.cut(links + [link[::-1] for link in links])

    def submit(number):
        data = folder / f"data{number}"
        data.write_bytes(random.Random(number).randbytes(6 << 20))
        tine.check("submit", "--cluster", hosts.folder, "--input", f"data={data}", program, "--", "conflict")

    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        list(pool.map(submit, range(SUBMITS)))
