"""The Verilator benches in tests/benches, each built once. VERILATOR may name another Verilator than the PATH's."""

import os
import subprocess
from pathlib import Path

from harness.build import COMPILER, REPO, shared_folder

VERILATOR = os.environ.get("VERILATOR", "verilator")
BENCHES = REPO / "tests/benches"


def verilate(names: list[str], *flags: str, compiler: Path | str = COMPILER) -> Path:
    sources = [BENCHES / name for name in names]
    with shared_folder(VERILATOR, [source.read_text() for source in sources], flags, compiler) as folder:
        program = Path(folder) / "obj_dir/Vtb"
        if not program.exists():
            command = [VERILATOR, "--exe", "--build", "-j", "2", "-Wno-fatal", "--top-module", "tb", *flags, *map(str, sources)]
            command += ["-CFLAGS", "-w", "-MAKEFLAGS", f"CXX={compiler} LINK={compiler} AR=ar OPT_FAST=-O1 OPT_GLOBAL=-O0"]
            subprocess.run(command, cwd=folder, check=True, stdout=subprocess.DEVNULL, timeout=900)
        return program


def driven_bench() -> Path:
    """One with a main of its own, an FST waveform and coverage."""
    return verilate(["driven.sv", "driven.cpp"], "--cc", "--trace-fst", "--coverage")


def timed_bench() -> Path:
    """One that is all SystemVerilog, with a VCD waveform."""
    return verilate(["timed.sv"], "--binary", "--timing", "--trace")


def verilate_text(files: dict[str, str], *flags: str, compiler: Path | str = COMPILER) -> Path:
    """Of sources that a test gives, by name. Without C++ among them, Verilator writes the main."""
    with shared_folder("sources", sorted(files.items())) as folder:
        paths = [Path(folder) / name for name in files]
        for path in paths:
            if not path.exists():
                path.write_text(files[path.name])
    kind = ["--cc"] if any(name.endswith(".cpp") for name in files) else ["--binary", "--timing"]
    return verilate([str(path) for path in paths], *kind, *flags, compiler=compiler)


def counting_bench() -> Path:
    """One that has errors on request, and keeps its own time."""
    return verilate(["counting.sv", "counting.cpp"], "--cc")
