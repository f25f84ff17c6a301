"""The harness's cache of Verilator's library gives what the compiler would have."""

import os
import subprocess

from harness.build import COMPILER, REPO


def test_a_compiler_that_adds_other_flags_under_one_version_gets_its_own_objects(tmp_path):
    (tmp_path / "include").mkdir()
    (source := tmp_path / "include/verilated.cpp").write_text("int NAME;\n")
    compiler = tmp_path / "c++"
    for name in "of_the_first", "of_the_second":
        compiler.write_text(f'#!/bin/sh\n[ "$1" = --version ] || exec "{COMPILER}" -DNAME={name} "$@"\necho 1.0\n')
        compiler.chmod(0o755)
        subprocess.run([REPO / "tests/harness/objcache", compiler, "-c", "-o", "library.o", source], cwd=tmp_path, check=True,
                       env=os.environ | {"CCACHE_DIR": str(tmp_path / "cache")})
        assert name.encode() in (tmp_path / "library.o").read_bytes()
