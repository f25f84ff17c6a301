"""A job of long tests, first with no fault, and then again while a node is killed every 20 s and restarted 2 s later.

Every second victim is the lead. The bound is the boot, and then the tests on all slots or the longest of them, at the
speed that the first run had. Dead nodes count as if they were there.
"""

import concurrent.futures
import random
import re
import threading
import time

import rig
from harness.cluster import Cluster

BETWEEN_KILLS_S = 20
DOWN_S = 2


def kill_nodes(cluster: Cluster, earlier_run: str, ended: threading.Event) -> int:
    nodes = [node["id"] for node in cluster.nodes()]
    start = time.monotonic()
    kills = 0
    while not ended.wait(start + (kills + 1) * BETWEEN_KILLS_S - time.monotonic()):
        victim = cluster.lead_of(rf"(?!{earlier_run})\w+") if kills % 2 == 0 else random.choice(nodes)
        cluster.kill(victim)
        time.sleep(DOWN_S)
        cluster.restart(victim)
        kills += 1
    return kills


def main() -> None:
    options = rig.parse_arguments(__doc__, nodes=8, cases=["512"])  # A case is a test's state, in KiB.
    slots = options.nodes * options.slots
    sizes = {"--tests": 62.5 * slots, "--boot": 20, "--longest": 80}
    flags = [word for flag, size in sizes.items() for word in (flag, round(size * options.scale))]
    for state_kib in options.cases:
        arguments = ["lost_nodes", *flags, "--state-kib", state_kib]
        with rig.local_cluster(options.nodes, options.slots) as cluster, concurrent.futures.ThreadPoolExecutor(1) as pool:
            calm = rig.run(cluster, *arguments)
            cpu_s, checkpoints_s = (
                sum(cluster.metric(node["id"], f"tine_{name}_cpu_seconds_total") for node in cluster.nodes())
                for name in ("task", "checkpoint")
            )
            assert "an attempt at task" not in cluster.node_logs(), "an attempt failed though no node did"
            ended = threading.Event()
            kills = pool.submit(kill_nodes, cluster, re.findall(r"run (\w+): leading", cluster.node_logs())[0], ended)
            try:
                rough = rig.run(cluster, *arguments)
            finally:
                ended.set()
            kill_count = kills.result()
            saved_s = [float(seconds) for seconds in re.findall(r"from its checkpoint .* after (\S+) s", cluster.node_logs())]
        assert rough.figures == calm.figures
        boot, tests, longest = (calm.figures[name] for name in ("boot", "tests", "longest"))
        bound_s = (boot + max(tests / slots, longest)) * (cpu_s - checkpoints_s) / (boot + tests)
        print(f"{state_kib} KiB in each test; the bound is {bound_s:.0f} s")
        print(f"  no fault: {calm.wall_s / bound_s:.2f} times that; checkpoints took {checkpoints_s / cpu_s:.2%} of the processor time")
        print(f"  {kill_count} kills: {rough.wall_s / bound_s:.2f} times; {len(saved_s)} attempts resumed, past {sum(saved_s):.0f} s")


main()
