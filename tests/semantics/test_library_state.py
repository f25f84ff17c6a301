"""Memory is left out of merging only by name: src/toolchain/compiler/library_state.txt judges every variable of every library."""

import collections
import re
import subprocess
from pathlib import Path

import pytest

from harness.build import COMPILER

VERDICTS = Path(__file__).parents[2] / "src/toolchain/compiler/library_state.txt"
LIBRARIES = ["libc", "libm", "libmvec", "libstdc++", "libgcc", "libgcc_eh", "libatomic"]
WRITABLE = re.compile(r"\w+ .{5}[^d]. ((?:\.t?data|\.t?bss|\*COM\*|__libc_freeres_ptrs)\S*)\s+\w+ (?:\.hidden )?(\S+)")

FILLS_A_TABLE = """
#include <tine/tine.h>
#include <cstdio>
extern int zeroed[2], initialised[2];
extern thread_local int local[2];
int main() {
  tine::parallel_for(2, [](std::size_t i) { zeroed[i] = initialised[i] = local[i] = 7 + i; });
  std::printf("%d %d %d", zeroed[1], initialised[1], local[1]);
}
"""
TABLE = "int zeroed[2], initialised[2] = {1, 1}; thread_local int local[2];"


def sh(folder, *command):
    return subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True, timeout=600, check=True).stdout


def verdicts():
    lines = [line.split() for line in VERDICTS.read_text().splitlines() if line and not line.startswith("#")]
    return {(library, member, name): verdict for verdict, library, member, *names in lines for name in names}


def variables_of(library):
    """By (library, member, symbol), the section of each."""
    path = Path(sh(".", COMPILER, f"-print-file-name={library}.a").strip())
    if library == "libm":  # That is a script which names the real one.
        (path,) = path.parent.glob("libm-2.*.a")
    variables = {}
    for line in sh(".", "objdump", "-t", path).splitlines():
        if header := re.match(r"(\S+):\s+file format", line):
            member = header[1]
        elif (symbol := WRITABLE.fullmatch(line)) and ".rel.ro" not in symbol[1]:
            if not symbol[2].startswith(("DW.ref.", ".")):
                variables[library, member, symbol[2]] = symbol[1]
    return variables


def test_every_variable_of_the_libraries_has_been_judged():
    judged = verdicts()
    variables = {key: section for library in LIBRARIES for key, section in variables_of(library).items()}
    assert sorted(variables.keys() - judged.keys()) == [], f"add these to {VERDICTS}"
    assert sorted(judged.keys() - variables.keys()) == [], f"remove these from {VERDICTS}"

    # What the linker script is able to do.
    of_members = collections.defaultdict(set)
    for (library, member, name), section in variables.items():
        verdict = judged[library, member, name]
        assert (verdict == "thread") == (section.startswith(".t") and library in ("libc", "libstdc++")), name
        if library != "libstdc++" and verdict != "thread":
            of_members[library, member].add(verdict)
    assert [member for member, found in of_members.items() if len(found) > 1] == []


def test_the_linker_follows_the_verdicts(tmp_path):
    judged = verdicts()
    (tmp_path / "main.cc").write_text("#include <iostream>\nint main() {}")
    everything = "-Wl,--whole-archive,-lstdc++,--no-whole-archive,--no-gc-sections,-z,muldefs"
    sh(tmp_path, COMPILER, "main.cc", everything, "-Wl,-Map=map,--no-demangle")
    seen = collections.Counter()
    private, member = False, None
    for line in (tmp_path / "map").read_text().splitlines():
        if "__tine_private_begin" in line or "__tine_private_end" in line:
            private = "begin" in line
        elif ":(" in line:
            source = re.search(r"/(lib[^/-]*)(?:-2\.\d+)?\.a\((\S+)\):", line)
            member = source and source.groups()
        elif member and (verdict := judged.get((*member, line.split()[-1]), "thread")) != "thread":
            assert private == (verdict == "private"), line
            seen[verdict] += 1
    assert seen["private"] > 200 and seen["merged"] > 100


@pytest.mark.parametrize(
    "archive, member",
    [
        (None, "crtsim/table.o"),
        (None, "crt_table.o"),
        ("libc.a", "strtok.o"),
        ("libm-core.a", "table.o"),
        ("usr/lib/x86_64-linux-gnu/libc.a", "random.o"),
        ("libstdc++.a", "table.o"),
        ("libatomic.a", "lock.o"),
        ("libtine_guest.a", "table.o"),
    ],
)
def test_a_file_named_like_a_librarys_is_the_programs(tine, tmp_path, archive, member):
    (tmp_path / "main.cc").write_text(FILLS_A_TABLE)
    (tmp_path / "table.cc").write_text(TABLE)
    linked = tmp_path / (archive or member)
    linked.parent.mkdir(parents=True, exist_ok=True)
    sh(tmp_path, COMPILER, "-c", "table.cc", "-o", member)
    if archive:
        sh(tmp_path, "ar", "rc", archive, member)
    sh(tmp_path, COMPILER, "main.cc", linked, "-o", "program")
    assert tine.run(tmp_path / "program").stdout == "8 8 8"


def test_a_malloc_of_the_programs_own_is_refused(tmp_path):
    (tmp_path / "main.cc").write_text('extern "C" void* malloc(unsigned long) { return 0; }\nint main() {}')
    done = subprocess.run([COMPILER, "main.cc"], cwd=tmp_path, capture_output=True, text=True, timeout=600)
    assert done.returncode != 0 and "duplicate symbol: malloc" in done.stderr
