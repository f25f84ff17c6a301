"""The programs that the checker needs besides `tine`. They can be built beforehand, for a host with no compiler."""

import functools
import glob
import hashlib
import os
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path

from harness.build import BUILD, compile_program
from harness.examples import EXAMPLES

SOURCES = Path(__file__).parent
HARNESS = SOURCES.with_name("harness")
FOLDER_VARIABLE = "TINE_PROMISES_PROGRAMS"
_building = threading.Lock()


def _compile(*arguments):
    return lambda output: subprocess.run(["clang++-19", "-O2", *arguments, "-o", output], check=True)


def _compile_blake3(output):
    """From the sources in Debian's Rust package, as Tine's own is."""
    (folder,) = glob.glob("/usr/share/cargo/registry/blake3-*/c")
    portable = [f"{folder}/blake3{part}.c" for part in ("", "_dispatch", "_portable")]
    _compile("-shared", "-fPIC", *glob.glob(f"{folder}/*_unix.S"), "-x", "c", *portable)(output)


_TOOLS = {
    "blake3.so": _compile_blake3,
    "faults.so": _compile("-std=c++20", "-shared", "-fPIC", SOURCES / "wrong_clock.cc", HARNESS / "bad_disk.cc"),
    "bad_disk_etcd": _compile("-std=c++20", HARNESS / "bad_disk_etcd.cc"),
}
_JOBS = {
    "workload": lambda: compile_program(SOURCES / "workload.cc"),
    "exposed": lambda: compile_program(SOURCES / "exposed.cc"),
    "regression": lambda: EXAMPLES / "regression",
}


@functools.cache
def path(name):
    """Builds the program, unless it is already in the folder that --programs names, or else in the build's."""
    given = os.environ.get(FOLDER_VARIABLE)
    if name in _JOBS and not given:
        return _JOBS[name]()
    program = (Path(given) if given else _default_folder()) / name
    with _building:
        if not program.exists():
            program.parent.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=program.parent) as scratch:
                draft = Path(scratch) / name
                shutil.copy(_JOBS[name](), draft) if name in _JOBS else _TOOLS[name](draft)
                draft.replace(program)
    return program


def build_all():
    for name in _TOOLS | _JOBS:
        path(name)


def _default_folder():
    sources = sorted([*SOURCES.glob("*.cc"), *HARNESS.glob("bad_disk*")])
    return BUILD / "promise-tools" / hashlib.sha256(b"".join(map(Path.read_bytes, sources))).hexdigest()[:16]
