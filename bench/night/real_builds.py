"""The builds of the night's bench, by name, and how long each took."""

import os
import resource
import subprocess
from pathlib import Path

from harness import build

SETTINGS = {
    "default": ["CXX=g++", "TUNED=", "EXTRA=plain_branch.cc"],  # Verilator's own: g++ at -Os.
    "tine": [f"CXX={build.COMPILER}"],
    "tine-skip": [f"CXX={build.COMPILER}", "FLAGS=-ftine-skip"],
    "tine-no-skip": [f"CXX={build.COMPILER}", "FLAGS=-fno-tine-skip"],
}
CLANG_BENCH = build.BUILD / "plain/soc"  # With tine-c++'s code generation flags. `make plain-soc` builds it.


def _children_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def bench(name: str) -> Path:
    """Builds it, unless this toolchain has."""
    if name == "clang":
        return CLANG_BENCH
    sources = Path(__file__).with_name("real")
    with build.shared_folder("night", SETTINGS[name], (sources / "soc.sv").read_text()) as folder:
        if not (folder / "seconds").exists():
            before_s, cores = _children_s(), len(os.sched_getaffinity(0))
            command = ["make", "-s", f"-j{cores}", "-C", str(sources), f"OUT={folder}", "LINK=$(CXX)", *SETTINGS[name]]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL, env=os.environ | {"CCACHE_DISABLE": "1"})
            (folder / "seconds").write_text(f"{_children_s() - before_s:.0f}")
    return folder / "soc"


def describe(name: str) -> str:
    seconds = bench(name).with_name("seconds")
    return f"the {name} build" + (f", which took {seconds.read_text()} core-seconds" if seconds.exists() else "")
