"""Building through ccache, as Verilator's makefile does wherever it was configured with one."""

import hashlib
import os
import shutil
import subprocess

import pytest

from harness.build import COMPILER
from harness.listed import write_list


@pytest.mark.skipif(not shutil.which("ccache"), reason="it needs ccache")
def test_a_tine_build_does_not_get_the_plain_builds_objects(tine, tmp_path):
    (tmp_path / "hang.cc").write_text("int main() { for (volatile int i;;) i = 0; }")
    (tmp_path / "clang++-19").symlink_to(COMPILER)
    env = {"PATH": os.environ["PATH"], "CCACHE_DIR": tmp_path / "cache", "CCACHE_COMPILERCHECK": "%compiler% --version"}
    for compiler in "clang++-19", tmp_path / "clang++-19":
        subprocess.run(["ccache", compiler, "-O2", "-c", "hang.cc"], cwd=tmp_path, env=env, check=True)
    subprocess.run([COMPILER, "hang.o", "-o", "hang"], cwd=tmp_path, check=True)
    outcome = tine.run("--tests", write_list(tmp_path, {"hung": []}, max_ticks=1_000_000), "--timeout", 10, tmp_path / "hang")
    assert outcome.code == 1, outcome


def test_the_compilers_bytes_and_its_version_change_with_its_pass():
    digest = hashlib.sha256((COMPILER.parent.parent / "lib/tine/pass.so").read_bytes()).hexdigest().encode()
    assert digest in COMPILER.read_bytes()
    assert digest in subprocess.check_output([COMPILER, "--version"], stderr=subprocess.STDOUT)
