"""The recipes of docs/building.md work as they are written."""

import os
import re
import subprocess

import pytest

from harness.build import BUILD, REPO

BLOCKS = re.findall(r"^```(\w+)\n(.*?)^```", (REPO / "docs/building.md").read_text(), re.M | re.S)


@pytest.fixture
def follow(tine, tmp_path):
    """follow(command) runs the page's block that begins with it, among the page's files, and returns its stdout."""
    for language, text in BLOCKS:
        if language != "sh":
            (tmp_path / text.split()[1]).write_text(text)
    env = tine.env | {"PATH": f"{BUILD}/bin:{os.environ['PATH']}", "MAKEFLAGS": "-j2"}

    def run(command):
        (script,) = [text for language, text in BLOCKS if language == "sh" and text.startswith(command + " ")]
        script = script.replace("/usr/", f"{BUILD}/")
        done = subprocess.run(["sh", "-ec", script], cwd=tmp_path, env=env, capture_output=True, text=True, timeout=600)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    return run


def test_make_builds_c_and_cpp_with_marks(follow, tine, tmp_path):
    (tmp_path / "store.c").write_text("void store(int* new) { *new = 0; }\n")
    (tmp_path / "race.cc").write_text(
        '#include <tine/tine.h>\nextern "C" void store(int*);\nint shared;\n'
        "int main() { tine::parallel_for(2, [](std::size_t) { store(&shared); }); }\n"
    )
    (tmp_path / "Makefile").write_text("race: race.o store.o\n")
    follow("make")
    assert tine.run(tmp_path / "race").result["status"] == "conflict"


def test_a_profile_guided_build_of_a_verilated_bench(follow, tine, tmp_path):
    subprocess.run(["verilator", "--cc", "--exe", "--Mdir", ".", "-o", "bench", "top.v", "bench.cc"], cwd=tmp_path, check=True)
    (tmp_path / "Makefile").write_text("include Vtop.mk\n")
    (tmp_path / "training.toml").write_text('[[test]]\nname = "typical"\n')
    follow("GENERATE=\"tine-c++")
    assert (tmp_path / "training/default.profdata").exists()
    outcome = tine.run(tmp_path / "bench")
    assert outcome.stdout == "100 101 102\n", outcome


def test_verilator_with_its_makefile(follow):
    assert follow("verilator").endswith("100 101 102\n")


def test_verilator_with_cmake_and_ctest(follow, tine):
    assert "100% tests passed" in follow("cmake")
    (run,) = re.findall(r'"run": ?"(\w+)"', tine.check("ls", "--json"))
    assert tine.check("logs", run) == "100 101 102\n"
