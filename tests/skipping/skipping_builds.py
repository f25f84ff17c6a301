"""Builds a model with several compilers, sharing Verilator's own library among them all."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.build import COMPILER, REPO, shared_folder

NEWEST = REPO / "build/newest-verilator/bin/verilator"
VERILATORS = [pytest.param("verilator", id="debian"), pytest.param(str(NEWEST), id="newest", marks=pytest.mark.skipif(
    not NEWEST.exists(), reason="`make test-packages` needs micromamba to install the newest Verilator"))]
PLAIN = "clang++-19"
SIGNAL = re.compile(r"^ +(?:(?:VlUnpacked<)*(?:[CSIQ]Data|VlWide)\b.* (\w+);|VL_(?:IN|OUT)\w*\((\w+),)", re.MULTILINE)


def call(*command: object, cwd: Path | str) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([str(word) for word in command], cwd=cwd, capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, f"{command}:\n{done.stderr[-4000:]}"
    return done


def common_flags(verilator: str) -> tuple[Path, list[str]]:
    include = Path(call(verilator, "--getenv", "VERILATOR_ROOT", cwd="/").stdout.strip()) / "include"
    return include, ["-std=gnu++20", "-w", "-ffp-contract=off", f"-I{include}", f"-I{include}/vltstd", "-DVL_TIME_CONTEXT"]


def library(verilator: str, compiler: Path | str) -> Path:
    include, flags = common_flags(verilator)
    with shared_folder("Verilator's library", verilator, compiler) as folder:
        if not (folder / "library.o").exists():
            parts = ["", "_dpi", "_vpi", "_save", "_timing", "_threads", "_vcd_c"]
            (folder / "library.cpp").write_text("".join(f'#include "{include}/verilated{part}.cpp"\n' for part in parts))
            call(compiler, *flags, "-g0", "-c", "library.cpp", "-o", "partial.o", cwd=folder)
            (folder / "partial.o").rename(folder / "library.o")
        return Path(folder) / "library.o"


class Model:
    """The C++ that Verilator makes of `text`, in `folder`."""

    def __init__(self, verilator: str, folder: Path, text: str, *flags: str) -> None:
        self.verilator, self.folder = verilator, folder
        self.flags = [*common_flags(verilator)[1], "-Iobj_dir", f"-DVM_TIMING={int('--timing' in flags)}",
                      f"-DVM_TRACE={int('--trace' in flags)}"]
        if (folder / "signals.inc").exists():
            return
        (folder / "tb.sv").write_text(text)
        call(verilator, "--cc", "-Wno-fatal", "-Wno-lint", "-Wno-BLKANDNBLK", "--top-module", "tb", *flags, "tb.sv", cwd=folder)
        sources = sorted((folder / "obj_dir").glob("*.cpp"))
        (folder / "model.cpp").write_text("".join(f'#include "{source.name}"\n' for source in sources))
        (folder / "signals.inc").write_text("".join(f"SIGNAL({name})\n" for name in self._signals()))

    def _signals(self) -> Iterator[str]:
        table = (self.folder / "obj_dir/Vtb__Syms.h").read_text()
        for module, instance in re.findall(r"^ +(Vtb_\w+) +(TOP\w*);", table, re.MULTILINE):
            header = (self.folder / f"obj_dir/{module}.h").read_text()
            members = SIGNAL.findall(header)
            yield from (f"{instance}.{name or port}" for name, port in members)

    def compile(self, source: Path | str, output: str, *flags: str, compiler: Path | str = COMPILER) -> Path:
        call(compiler, *self.flags, "-I.", *flags, "-c", source, "-o", output, cwd=self.folder)
        return self.folder / output

    def link(self, output: str, *inputs: Path | str, compiler: Path | str = COMPILER) -> Path:
        call(compiler, *inputs, library(self.verilator, compiler), "-o", output, cwd=self.folder)
        return self.folder / output
