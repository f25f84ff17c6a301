"""How soon peek, blame and gdb answer about a three-round run of 60,000 tasks and 1 GB of state, with cold caches."""

import functools
import os
import random
import resource
import statistics
import sys
import time

import rig
from harness import build

ROW_BYTES = 54000


def make_cold(cluster, options):
    """Restarts the cluster, and has the kernel forget its files."""
    cluster.down()
    os.sync()
    for path in filter(os.path.isfile, cluster.dir.rglob("*")):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    cluster.up(options.nodes, "--slots", options.slots)


def cpu_s(cluster):
    """Of this process's ended descendants, and of the nodes."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    stats = [open(f"/proc/{node['pid']}/stat").read().rpartition(")")[2].split() for node in cluster.nodes()]
    node_ticks = sum(int(ticks) for stat in stats for ticks in stat[11:15])
    return usage.ru_utime + usage.ru_stime + node_ticks / os.sysconf("SC_CLK_TCK")


def measure(cluster, options, title, commands, job_cpu_s):
    """Runs each command from cold, and returns what they printed."""
    walls, cpus, outputs = [], [], []
    for command in commands:
        make_cold(cluster, options)
        cpu_before, start = cpu_s(cluster), time.monotonic()
        outputs.append(cluster.check(*command))
        walls.append(time.monotonic() - start)
        cpus.append(cpu_s(cluster) - cpu_before)
    print(
        f"  {title}: median {statistics.median(walls):.2f} s, worst {max(walls):.2f} s of {len(walls)};"
        f" at most {100 * max(cpus) / job_cpu_s:.2f}% of the job's CPU time",
        flush=True,
    )
    return outputs


def main():
    options = rig.parse_arguments(__doc__, nodes=32, cases=("trail", "no-trail"))
    rows, chance = max(64, round(20000 * options.scale)), random.Random()
    program = build.compile_program(rig.HERE / "replay.cc")
    for case in options.cases:
        with rig.local_cluster(options.nodes, options.slots) as cluster:
            flags = {"trail": [], "no-trail": ["--trail", 0]}[case]
            result = cluster.run(*flags, program, "--", "--rows", rows, timeout_s=3600).result
            run, stats, state_mb = result["run"], result["stats"], rows * ROW_BYTES / rig.MB
            print(
                f"{case}: {result['steps']} steps over {state_mb:.0f} MB in {stats['wall_seconds']:.1f} s,"
                f" {stats['task_cpu_seconds'] / 60:.1f} core-minutes; {stats['trail_bytes'] / rig.MB:.0f} MB kept",
                flush=True,
            )
            if case == "trail":  # The other is there to show what keeping one costs.
                if stats["trail_bytes"] == 0:
                    sys.exit(f"no trail was kept:\n{cluster.node_logs()}")
                timed = functools.partial(measure, cluster, options, job_cpu_s=stats["task_cpu_seconds"])
                inspect(timed, run, rows, chance)


def inspect(timed, run, rows, chance):
    steps = [chance.randrange(rows) + rows * round_number + 1 for round_number in (0, 1, 2, 2)] + [3 * rows]
    timed("peek at the row just joined", [("peek", run, "--step", k, f"state[{(k - 1) % rows}][0]") for k in steps])
    timed("peek at the reduction", [("peek", run, "--step", k, "checksum") for k in steps[2:]])
    row = chance.randrange(rows)
    blamed, _ = timed("blame", [("blame", run, f"state[{row}][7]"), ("blame", run, "checksum")])
    if blamed.split()[::3] != [str(row + 1 + rows * round_number) for round_number in range(3)]:
        sys.exit(f"wrong blame for row {row}:\n{blamed}")
    last_rows = [chance.randrange(rows) for _ in range(3)]
    script = ("--", "-nx", "-batch", "-ex", "break Advance", "-ex", "continue")
    commands = [("debug", run, "--task", f"0.{2 * rows + row}", *script) for row in last_rows]
    for row, shown in zip(last_rows, timed("gdb at a breakpoint in a task of the last round", commands)):
        if f"Advance (row={row}," not in shown:
            sys.exit(f"gdb did not stop in row {row}:\n{shown}")
    timed("gdb after a step of the last round", [("debug", run, "--step", steps[2], "--", "-nx", "-batch")])


if __name__ == "__main__":
    main()
