"""Rule 22: started as `./prog ARG...`, a program runs as a recorded job in the current folder."""

import json
import os
import select
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import build
from harness.processes import wait_until

SOURCE = Path(__file__).parent.parent / "cli" / "in_a_folder.cc"


def fill(folder):
    (folder / "roms" / "old").mkdir(parents=True)
    for name, text in {"roms/a.hex": "aa\n" * 500_000, "log": "earlier\n", "stale": "x", "draft": "moved", "spare": "y"}.items():
        (folder / name).write_text(text)
    (elsewhere := folder.with_suffix(".elsewhere")).mkdir()
    (elsewhere / "kept").write_text("behind a link\n")
    (folder / "link").symlink_to(elsewhere)
    return folder


def contents(folder):
    return {str(path.relative_to(folder)): path.is_dir() or path.read_bytes() for path in folder.rglob("*")}


def start(tine, program, *arguments, **options):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen([program, *map(str, arguments)], **{"env": tine.env, "cwd": tine.folder} | pipes | options)


def finish(process, stdin=b""):
    return *process.communicate(stdin, timeout=120), process.returncode


def runs(tine):
    return json.loads(tine.check("ls", "--json"))


def check_does_what_a_plain_build_does(tine, program, tmp_path):
    plain, own = fill(tmp_path / "plain"), fill(tmp_path / "own")
    expected = finish(start(tine, build.compile_tool(SOURCE), "files", plain, "--help", "", cwd=plain), b"typed\n")
    assert expected[1:] == (b"to stderr\n", 7)
    assert finish(start(tine, program, "files", own, "--help", "", cwd=own), b"typed\n") == expected
    assert contents(own) == contents(plain) and (tmp_path / "own.elsewhere" / "kept").exists()

    shutil.rmtree(own)
    ((run, name),) = [(run["run"], run["name"]) for run in runs(tine)]
    assert name == "in_a_folder"
    tine.check("replay", run)
    assert tine.run("--input-log", run, program, "--", "files", own, "--help", "").stdout.encode() == expected[0]


def test_it_does_what_a_plain_build_does_and_replays_without_its_files(tine, compile_program, tmp_path):
    check_does_what_a_plain_build_does(tine, compile_program(SOURCE), tmp_path)


def test_it_does_so_on_the_users_cluster(start_cluster, compile_program, tmp_path):
    check_does_what_a_plain_build_does(start_cluster(3, "--slots", 1), compile_program(SOURCE), tmp_path)


def test_children_read_and_write_the_folder(tine, compile_program, tmp_path):
    program = compile_program("""
        #include <tine/tine.h>
        #include <fstream>
        int main() {
          tine::parallel_for(3, [](std::size_t i) { std::ofstream(std::to_string(i)) << std::ifstream("in").rdbuf() << i; });
        }
    """)
    (tmp_path / "in").write_text("child ")
    assert finish(start(tine, program, cwd=tmp_path)) == (b"", b"", 0)
    assert [(tmp_path / name).read_text() for name in "012"] == ["child 0", "child 1", "child 2"]


def test_a_crash_has_its_usual_exit_code_and_names_its_run(tine, compile_program):
    _, stderr, code = finish(start(tine, compile_program(SOURCE), "crash"))
    assert code == 128 + signal.SIGSEGV and f"tine: run {runs(tine)[0]['run']}: failed" in stderr.decode()


def test_a_file_outside_the_folder_is_not_read_and_that_is_said(tine, compile_program, tmp_path):
    (tmp_path / "outside").write_text("text")
    stdout, stderr, _ = finish(start(tine, compile_program(SOURCE), "print", "../outside"))
    assert stdout == b"" and b"../outside" in stderr and b"only the current folder" in stderr
    assert tine.run(compile_program(SOURCE), "--", "print", "outside", cwd=tmp_path).stdout == ""


def test_dots_lead_where_they_do_on_the_host(tine, compile_program, tmp_path):
    program = compile_program(r"""
        #include <unistd.h>
        #include <cstdio>
        int main(int count, char** words) { for (int i = 1; i < count; ++i) std::putchar(access(words[i], R_OK) ? 'n' : 'y'); }
    """)
    for name in ("sim", "rtl"):
        (tmp_path / name).mkdir()
    (tmp_path / "sim/rom").touch()
    stdout, stderr, _ = finish(start(tine, program, "../sim/rom", "..", "../out/rom", "../rtl", cwd=tmp_path / "sim"))
    assert stdout == b"yynn" and b"../rtl" in stderr and stderr.count(b"only the current folder") == 1


def test_a_file_for_a_neighbour_named_out_is_not_put_in_the_folder(tine, compile_program):
    _, stderr, code = finish(start(tine, compile_program('#include <cstdio>\nint main() { std::fopen("../out/stray", "w"); }')))
    assert code != 0 and b"only the current folder can be written" in stderr and not (tine.folder / "stray").exists()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGPIPE])
def test_it_dies_of_an_interrupt_or_a_closed_pipe(tine, compile_program, number):
    with start(tine, compile_program(SOURCE), "chatter") as process:
        try:
            assert process.stdout.readline() == b"again\n"
            process.stdout.close() if number == signal.SIGPIPE else process.send_signal(number)
            wait_until(lambda: process.poll() is not None, "it has ended")
        finally:
            process.kill()
        assert (process.returncode, process.stderr.read()) == (-number, b"")
    assert runs(tine)[0]["status"] == "aborted"


def test_a_terminal_gets_each_line_unasked(tine, compile_program):
    program = compile_program('#include <cstdio>\n#include <unistd.h>\nint main() { char c; std::puts("ready"); read(0, &c, 1); }')
    ours, theirs = os.openpty()
    with open(ours, "rb", buffering=0) as screen, open(theirs, "wb") as terminal, start(tine, program, stdout=terminal):
        assert select.select([screen], [], [], 120)[0] and screen.readline() == b"ready\r\n"


def test_it_looks_on_the_path_once_the_tine_that_built_it_is_gone(tine, tmp_path):
    prefix = tmp_path / "moved"
    shutil.copytree(build.BUILD / "lib" / "tine", prefix / "lib" / "tine")
    (prefix / "bin").mkdir()
    compiler = shutil.copy(build.COMPILER, prefix / "bin")
    subprocess.run([compiler, "-s", "-xc++", "-"], input=b"int main() { return 5; }", cwd=tmp_path, check=True)
    _, stderr, code = finish(start(tine, tmp_path / "a.out", env=tine.env | {"PATH": str(prefix)}))
    assert code == 127 and b"put `tine` on the PATH" in stderr
    assert finish(start(tine, tmp_path / "a.out", env=tine.env | {"PATH": f"{prefix}::{os.path.dirname(build.TINE)}"})) == (b"", b"", 5)
