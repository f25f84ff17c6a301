"""Where the build is, and how a test gets a program compiled by it."""

import contextlib
import fcntl
import functools
import hashlib
import os
import shutil
import subprocess
from pathlib import Path

REPO = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TINE_BUILD", REPO / "build")).resolve()
TINE = BUILD / "bin/tine"
COMPILER = BUILD / "bin/tine-c++"


def _digest(*parts):
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:16]


@functools.cache
def _cache_folder():
    """The folder of programs made by this very toolchain. Those of earlier toolchains are removed."""
    tools = [COMPILER, *sorted((BUILD / "lib/tine").rglob("*")), *sorted((BUILD / "include").rglob("*"))]
    name = _digest([hashlib.sha256(tool.read_bytes()).digest() for tool in tools if tool.is_file()], BUILD)
    folder = BUILD / "test-programs" / name
    folder.mkdir(parents=True, exist_ok=True)
    for other in folder.parent.iterdir():
        if other != folder:
            shutil.rmtree(other, ignore_errors=True)
    return folder


@contextlib.contextmanager
def _exclusively(folder):
    folder.mkdir(exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def _compile_once(source, flags, output, compiler=COMPILER):
    if not output.exists():
        # A relative name keeps this checkout's path out of __FILE__.
        command = [compiler, "-O2", source.name, *flags, "-o", output.with_name("partial")]
        done = subprocess.run(command, cwd=source.parent, capture_output=True, text=True, timeout=600)
        assert done.returncode == 0, f"{source} does not compile:\n{done.stderr}"
        output.with_name("partial").rename(output)
    return output


def compile_program(source, *flags):
    """Builds `source` with `tine-c++ -O2 FLAGS` and returns the program's path, which the caller must not change.

    `source` is a Path, or a str that holds the code itself. A file may include headers from its own folder. Each
    distinct program is compiled once, however many test processes ask for it.
    """
    is_file = isinstance(source, Path)
    name = source.stem if is_file else "program"
    texts = [file.read_text() for file in [source, *sorted(source.parent.glob("*.h"))]] if is_file else [source]
    folder = _cache_folder() / _digest(name, texts, flags)
    with _exclusively(folder):
        if not is_file:
            source = folder / "program.cc"
            source.write_text(texts[0])
        return _compile_once(source, flags, folder / name)


def compile_tool(source, *flags):
    """Likewise for a file of plain C++ that is to run on the host."""
    texts = [file.read_text() for file in [source, *sorted(source.parent.glob("*.h"))]]
    folder = _cache_folder() / _digest("tool", texts, flags)
    with _exclusively(folder):
        return _compile_once(source, ("-std=c++20", *flags), folder / source.stem, "clang++-19")


@functools.cache
def precompiled_header_flags():
    """Flags for a program that needs no others. Parsing <tine/tine.h> is most of the time that a tiny one takes."""
    folder = _cache_folder() / "header"
    with _exclusively(folder):
        header = folder / "prelude.hh"
        if not header.exists():
            header.write_text("#include <tine/tine.h>\n")
        compiled = _compile_once(header, ["-Xclang", "-fno-pch-timestamp"], folder / "prelude.pch")
    return "-include-pch", str(compiled)


@contextlib.contextmanager
def shared_folder(*key):
    """A folder for whatever this toolchain builds from `key`. Other test processes wait until it is given back."""
    folder = _cache_folder() / _digest(*key)
    with _exclusively(folder):
        yield folder
