"""Long files, large images and much memory; and a command under the limits of the node's unit."""

import ctypes
import ctypes.util
import errno
import hashlib
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.build import REPO, TINE, compile_tool
from harness.images import image_of, shell_image
from harness.kernel import RUN_COMMAND, check_hops, report_of_run, tools_image
from harness.listed import verdicts, write_list

MIB = 1 << 20


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "bench").mkdir()
    return tmp_path / "bench"


def add_long_files(folder):
    return shutil.copy(compile_tool(Path(__file__).parent / "programs/long_files.cc", "-march=x86-64-v3", "-static"), folder)


def hashes_in(folder):
    return {file.name: hashlib.sha256(file.read_bytes()).hexdigest() for file in folder.iterdir()}


@pytest.mark.parametrize("seed", range(3))
def test_random_calls_on_long_files_agree_with_linux(seed, tine, folder, tmp_path):
    command, native = [add_long_files(folder), str(seed), "150"], tmp_path / "native"
    native.mkdir()
    with open(native / "stdout.log", "w") as stdout, open(native / "stderr.log", "w") as stderr:
        subprocess.run(command, cwd=native, stdout=stdout, stderr=stderr, check=True)
    tine.check("run", "--tests", write_list(folder, {"t": {}}, command=command), "--out", tmp_path / "out")
    assert (tmp_path / "out/t/stdout.log").read_text() == (native / "stdout.log").read_text()
    assert hashes_in(tmp_path / "out/t") == hashes_in(native)


def test_hidden_and_discarded_pages_outlast_checkpoints(folder):
    words = "--hash-memory", add_long_files(folder), "7", "60"
    check_hops(report_of_run([], folder, "", *words), [], folder, "", *words)


def test_a_waveform_may_be_longer_than_the_nodes_memory(tine, folder, tmp_path):
    command = f"head -c {MIB} /dev/urandom >part; for i in $(seq 400); do echo $i; cat part; done >wave; cksum wave"
    listed = write_list(folder, {"t": {}}, image=str(image_of("cat", "cksum", "head", "seq")), command=command)
    tine.check("run", "--tests", listed, "--memory", "256M", "--out", tmp_path / "out")
    assert (tmp_path / "out/t/wave").stat().st_size > 400 * MIB
    assert subprocess.check_output(["cksum", "wave"], cwd=tmp_path / "out/t") == (tmp_path / "out/t/stdout.log").read_bytes()


def test_too_much_memory_is_never_the_tests_failure(tine, folder):
    hog = ["python3", "-Sc", "held = b'x' * (400 << 20)\nwhile True: pass"]
    ran = tine.run("--tests", write_list(folder, {"t": {}}, image=str(tools_image()), command=hog), "--memory", "256M")
    assert ran.result["status"] == "aborted", ran
    assert "test t was given up: its processes and files take too much" in ran.result["reason"], ran
    assert verdicts(tine, ran.result["run"]) == {"t": "unfinished"}


def test_commands_that_fit_only_in_turn_all_pass(tine, folder):
    hog = ["python3", "-Sc", "held = b'x' * (150 << 20)\nfor _ in range(10_000_000): pass"]
    listed = write_list(folder, {"t": {"seeds": 4}}, image=str(tools_image()), command=hog, args=["{seed}"])
    ran = tine.run("--tests", listed, "--memory", "512M", "--slots", 4)
    assert ran.code == 0, ran


def test_an_image_is_hashed_again_only_when_it_has_changed(tine, folder, tmp_path):
    def text_of_run():
        ran = tine.run("--tests", listed)
        assert ran.code == 0, ran
        return ran.files["t/stdout.log"]

    data, image = tmp_path / "data", tmp_path / "data.img"
    data.mkdir()
    (data / "a").write_bytes(b"first\n" + bytes(100_000))
    (data / "long").write_bytes(bytes(40 * MIB))
    tine.check("image", "-o", image, data)
    listed = write_list(folder, {"t": {}}, image=[str(shell_image()), str(image)], command=f"read word <{data}/a; echo $word")
    assert text_of_run() == b"first\n"
    (note,) = Path(tine.env["TINE_HOME"], "image-hashes").iterdir()
    written = note.stat().st_ino
    assert text_of_run() == b"first\n" and note.stat().st_ino == written

    times = image.stat()
    with open(image, "r+b") as file:  # In place, and with its old time.
        os.pwrite(file.fileno(), b"other", file.read(MIB).index(b"first"))
    os.utime(image, ns=(times.st_atime_ns, times.st_mtime_ns))
    assert text_of_run() == b"other\n"
    note.write_bytes(note.read_bytes()[:100] + bytes(32) + note.read_bytes()[132:])
    assert text_of_run() == b"other\n"


def calls_in(words):
    for word in words:
        if word.startswith("@"):
            lines = subprocess.check_output(["systemd-analyze", "syscall-filter", word], text=True).splitlines()[1:]
            yield from calls_in(line.strip() for line in lines if line.strip() and "#" not in line)
        else:
            yield word


def as_in_the_unit():
    """A function that takes a process's capabilities, and gives it the unit's filter of system calls."""
    allowed = set(calls_in(re.search("^SystemCallFilter=(.*)", (REPO / "packaging/tine-node@.service").read_text(), re.M)[1].split()))
    libc, seccomp = ctypes.CDLL(None), ctypes.CDLL(ctypes.util.find_library("seccomp"))
    seccomp.seccomp_init.restype = ctypes.c_void_p
    refuse, allow, drop_from_bounding_set = 0x0005_0000 | errno.EPERM, 0x7fff_0000, 24
    rules = ctypes.c_void_p(seccomp.seccomp_init(refuse))
    for call in allowed:
        seccomp.seccomp_rule_add(rules, allow, seccomp.seccomp_syscall_resolve_name(call.encode()), 0)

    def confine():
        for capability in range(64):
            libc.prctl(drop_from_bounding_set, capability, 0, 0, 0)
        assert seccomp.seccomp_load(rules) == 0

    return confine


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="there is no systemd here")
def test_a_command_runs_and_takes_checkpoints_under_the_units_filter(tine, folder, tmp_path):
    def confined(*words):
        return subprocess.run(words, preexec_fn=as_in_the_unit(), env=tine.env, capture_output=True, text=True)

    assert "Seccomp:\t2" in confined("cat", "/proc/self/status").stdout
    listed = write_list(folder, {"t": {}}, command=[add_long_files(folder), "1", "60"])
    ran = confined(TINE, "run", "--tests", listed)
    assert ran.returncode == 0, ran.stderr
    spinning = confined(RUN_COMMAND, f"--image={shell_image()}", "--hop-ms=1", "--timeout-ms=500", "--", "sh", "-c", "while :; do :; done")
    assert "hop: at call" in spinning.stderr and "failed: timed out" in spinning.stderr, spinning.stderr
