"""Do commands and a model that skips give the same bits on two makers' processors, and go on from each other's checkpoints?

  make     Builds the flows of tests/linux_commands and the model, and records their answers on one node
  check    Runs them again on one node, and compares
  begin    Submits them to a cluster of this host, and stops that after some seconds
  carry    Starts the cluster again, and stops it after some seconds
  finish   Starts it again, waits for the jobs, and compares

Between two steps, copy the folder, with its files' times, to the same path on the other machine.
Only `make` needs the simulators.
"""

import argparse
import dataclasses
import os
import pickle
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from harness.build import REPO
from harness.cluster import Cluster
from harness.command import Tine
from harness.kernel import end_of_run, tools_image
from harness.listed import write_list
from records import load

# Each one's folder, its command, and how often to repeat that for about 12 s.
FLOWS = {
    "icarus": ("vvp", "./run.sh +cycles=300000", 6),
    "ghdl": ("ghdl", "./run.sh", 80),
    "script": ("script", "./run.sh", 40),
    "varies": ("varies", "python3 varies.py", 25),
    "dlopen": ("dlopen-model", "./bench && ./bench bare-spin", 200),
    "threads": ("verilator-threads", "obj_dir/Vtb 100", 500),
    "make": ("mixes", "make -s -B -j2", 40),
    "shell": ("mixes", "bash shell.sh", 35),
    "perl": ("mixes", "perl children.pl", 70),
    "tcl": ("mixes", "tclsh server.tcl", 200),
    "terminal": ("mixes", "python3 terminal.py", 80),
    "sockets": ("mixes", "python3 sockets.py", 200),
}
PHASES = ["idle:700000", "busy:100000"] * 8  # Of the model, which starts and stops skipping by them.


@dataclasses.dataclass
class Answers:
    jobs: dict[str, Any]
    memories: dict[str, str]  # Of one turn of each flow, with the hash of all its memory.


def _jobs(folder: Path) -> dict[str, list[str | Path]]:
    jobs: dict[str, list[str | Path]] = {name: ["--tests", folder / name / "tests.toml"] for name in FLOWS}
    return {name: ["--seed", "1", *job] for name, job in (jobs | {"skipping": [folder / "lanes", "--", "1", *PHASES]}).items()}


def _answers(folder: Path) -> Answers:
    answers = Answers({}, {})
    with Tine(folder / "one") as tine:
        started = {name: tine.start_run(*job) for name, job in _jobs(folder).items()}
        for name, running in started.items():
            outcome = running.wait(1200)
            if outcome.code != 0:
                sys.exit(f"{name} failed: {outcome}")
            answers.jobs[name] = outcome.answer
            print(f"{name}: {outcome.result['stats']['task_cpu_seconds']:.1f} s, {outcome.result['output_hash'][:16]}", flush=True)
    shutil.rmtree(folder / "one")
    for name, (_, command, _) in FLOWS.items():
        words = "--cpus=2", "--hash-memory", "--", "sh", "-c", command
        answers.memories[name] = end_of_run([folder / "tools.img"], folder / name, "/usr/bin", *words)
    return answers


def _compare(what: str, got: dict[str, Any], expected: dict[str, Any]) -> None:
    if wrong := [name for name in expected if got[name] != expected[name]]:
        sys.exit(f"{what} differ: {', '.join(wrong)}")
    print(f"all {len(expected)} {what} are the same", flush=True)


def make(folder: Path, _: float) -> None:
    sys.path.append(str(REPO / "tests/skipping"))
    from skipping_builds import Model
    from test_by_default import BENCH, lanes

    (folder / "model").mkdir(parents=True)
    model = Model("verilator", folder / "model", lanes(64))
    shutil.copy(model.link("lanes", model.compile("model.cpp", "model.o", "-O1"), model.compile(BENCH, "bench.o")), folder)
    shutil.rmtree(folder / "model")
    shutil.copy(tools_image(), folder / "tools.img")
    for name, (flow, command, turns) in FLOWS.items():
        shutil.copytree(REPO / "tests/linux_commands/flows" / flow, folder / name)
        if (folder / name / "build.sh").exists():
            subprocess.run(["./build.sh"], cwd=folder / name, check=True, stdout=subprocess.DEVNULL)
        repeated = f"for turn in $(seq {turns}); do {command} || exit; done"
        write_list(folder / name, {"t": {}}, image=str(folder / "tools.img"), command=repeated, env={"PATH": "/usr/bin"}, cpus=2)
        for path in folder / name, *(folder / name).rglob("*"):  # A command can see its files' times, and a copy may round them.
            os.utime(path, (int(path.stat().st_mtime),) * 2)
    (folder / "answers").write_bytes(pickle.dumps(_answers(folder)))


def check(folder: Path, _: float) -> None:
    got, expected = _answers(folder), load(folder / "answers")
    _compare("answers", got.jobs, expected.jobs)
    _compare("hashes of memory", got.memories, expected.memories)


def _up(folder: Path) -> Cluster:
    cluster = Cluster(folder / "moving")
    for log in cluster.dir.glob("nodes/*/log"):
        log.write_text("")
    return cluster.up(3, "--slots", 5, "--memory", "2G")


def _down(cluster: Cluster) -> None:
    cluster.check("cluster", "down")
    print(f"{cluster.node_logs().count('goes on from its checkpoint')} tasks went on from checkpoints", flush=True)


def begin(folder: Path, seconds: float) -> None:
    cluster = _up(folder)
    started = {name: cluster.start("submit", *job) for name, job in _jobs(folder).items()}
    (folder / "moving/runs").write_bytes(pickle.dumps({name: running.wait().stdout.strip() for name, running in started.items()}))
    time.sleep(seconds)
    _down(cluster)


def carry(folder: Path, seconds: float) -> None:
    cluster = _up(folder)
    time.sleep(seconds)
    _down(cluster)


def finish(folder: Path, _: float) -> None:
    cluster = _up(folder)
    try:
        got = {name: cluster.wait(run).answer for name, run in load(folder / "moving/runs").items()}
    finally:
        _down(cluster)
    _compare("answers", got, load(folder / "answers").jobs)


def main() -> None:
    steps = {step.__name__: step for step in (make, check, begin, carry, finish)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=steps)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=float, default=4, help="for which `begin` and `carry` let the jobs run")
    options = parser.parse_args()
    steps[options.step](options.folder.resolve(), options.seconds)


if __name__ == "__main__":
    main()
