"""A makefile that names g++ outright builds a Tine program through a link of that name."""

import subprocess

from harness.build import COMPILER


def test_the_compiler_works_under_the_name_of_gcc(tine, tmp_path):
    (tmp_path / "g++").symlink_to(COMPILER)
    (tmp_path / "bench.cpp").write_text('#include <iostream>\nint main() { std::cout << "ran"; }')
    subprocess.run(["./g++", "bench.cpp", "-lpthread", "-o", "bench"], cwd=tmp_path, check=True)
    assert tine.run(tmp_path / "bench").stdout == "ran"
