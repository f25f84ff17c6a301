"""A bench's terminal or named pipe that nobody attaches to does what it does on Linux."""

import subprocess

import pytest

from harness.build import REPO
from harness.listed import write_list

SOURCE = REPO / "tests/lists/idle_ports.cc"


def test_random_uses_agree_with_linux(tine, tmp_path, compile_program):
    seeds = list(range(1, 61))
    subprocess.run(["g++", "-std=c++20", SOURCE, "-o", tmp_path / "native"], check=True)
    ran = tine.run("--tests", write_list(tmp_path, {"t": ["{seed}"]}, seeds=seeds), compile_program(SOURCE))
    assert ran.code == 0, ran
    for seed in seeds:
        native = subprocess.check_output([tmp_path / "native", str(seed)], cwd=tine.new_folder(), text=True)
        assert ran.files[f"t-{seed}/stdout.log"].decode() == native, seed


@pytest.mark.parametrize("statements, reason", [
    ('openpty(&a, &b, 0, 0, 0); write(b, "x", 1);', "using /dev/pts/0, the other end of a terminal, is not supported"),
    ('openpty(&a, &b, 0, 0, 0); write(a, "\\3", 1);', "echo of a byte that edits its line"),
    ("openpty(&a, &b, 0, 0, 0); read(a, &b, 1);", "deadlock"),
    ('mkfifo("p", 0600); open("p", O_RDONLY);', "deadlock: opening the named pipe /out/p"),
    ('tine::fork([] { mkfifo("p", 0600); }).join(); open("p", O_WRONLY);', "deadlock: opening the named pipe /out/p")])
def test_what_needs_somebody_at_the_other_end_fails_by_name(statements, reason, tine, compile_program):
    headers = "".join(f"#include <{name}.h>\n" for name in ("fcntl", "pty", "sys/stat", "tine/tine", "unistd"))
    ran = tine.run(compile_program(f"{headers}int main() {{ int a, b; {statements} }}", "-w"))
    assert ran.code == 1 and reason in ran.stderr, ran
