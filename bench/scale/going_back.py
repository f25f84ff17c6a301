"""How long gdb takes to reach the failure of a long test, or an earlier time, from cold; and then to go backwards.

The test runs on a cluster, and fails after ten minutes, and a tiny one a minute later. A case is its state, in KiB.
"""

import itertools
import re
import shutil
import time
from pathlib import Path

import rig
from harness.build import compile_program
from harness.cluster import ClusterClient
from harness.listed import write_list

BACKWARDS = ["reverse-stepi", "tbreak Evaluate", "reverse-continue", "reverse-finish", *["reverse-next"] * 4, *["reverse-step"] * 4]
BACKWARDS += ["watch seldom_changed", "reverse-continue"]


def debug(cluster: ClusterClient, run: str, when: list[object], *commands: str) -> tuple[float, str]:
    """Gives the time until gdb's prompt."""
    began = time.monotonic()
    script = [word for command in ("python import time; print('prompt', time.monotonic())", *commands) for word in ("-ex", command)]
    text = cluster.check("debug", run, "--task", "test", *when, "--", "-nx", "-batch", *script)
    return float(re.findall(r"prompt (\S+)", text)[0]) - began, text


def timed(command: str) -> str:
    return f"python import time; t = time.monotonic(); gdb.execute('{command}'); print('took', '{command}', time.monotonic() - t)"


def exported_bytes(cluster: ClusterClient, run: str) -> int:
    cluster.check("export", run, cluster.folder / run, "--no-trail")
    return int((cluster.folder / run).stat().st_size)


def measure(cluster: ClusterClient, run: str) -> None:
    seconds, text = debug(cluster, run, ["--end"], "print cycle", "python print(gdb.execute('monitor checkpoints', to_string=True))")
    times = [0.0, *map(float, re.findall(r"checkpoint after (\S+) s", text))]
    gaps = [later - earlier for earlier, later in itertools.pairwise(times)] or [0.0]
    print(f"  {len(times) - 1} checkpoints; the longest gap is {max(gaps):.1f} s, and the last {gaps[-1]:.1f} s")
    print(f"  gdb at the failure: {seconds:.1f} s")
    cycles = int(re.findall(r"\$1 = (\d+)", text)[0])
    _, text = debug(cluster, run, ["--end"], *map(timed, BACKWARDS))
    print("  then:", ", ".join(f"{command} {float(took):.2f} s" for command, took in re.findall(r"took (reverse\S+) (\S+)", text)))
    for share in (0.21, 0.5, 0.77):
        shutil.rmtree(cluster.home / "checkpoints", ignore_errors=True)
        cold, near = (debug(cluster, run, ["--time", round(cycles * each)])[0] for each in (share, share - 0.002))
        print(f"  at {share:.0%} of its time: {cold:.1f} s; then a little earlier: {near:.1f} s", flush=True)


def main() -> None:
    options = rig.parse_arguments(__doc__, nodes=4, cases=["256", "2048", "102400"])
    program = compile_program(Path(__file__).resolve().with_suffix(".cc"))
    with rig.local_cluster(options.nodes, options.slots) as cluster:

        def submit(state_kib: str, seconds: float) -> str:
            tests = {"test": [state_kib, str(round(seconds))], "longer": ["64", str(round(1.1 * seconds))]}
            return str(cluster.submit("--tests", write_list(cluster.folder, {**tests}), program))

        short = submit("64", 0)
        runs = {state_kib: submit(state_kib, 600 * options.scale) for state_kib in options.cases}
        for run in (short, *runs.values()):
            assert cluster("wait", run, "--no-backtrace", timeout_s=300 + 2000 * options.scale).code == 1
        cpu_s, checkpoints_s = (
            sum(cluster.metric(node["id"], f"tine_{name}_cpu_seconds_total") for node in cluster.nodes()) for name in ("task", "checkpoint")
        )
        print(f"Checkpoints took {checkpoints_s / cpu_s:.2%} of {cpu_s:.0f} s of processor time")
        for state_kib, run in runs.items():
            kept = exported_bytes(cluster, run) - exported_bytes(cluster, short)
            print(f"{state_kib} KiB: both tests' checkpoints and logs are {kept / 1e6:.1f} MB")
            measure(cluster, run)


main()
