"""A tool reaches no network and none of the node's files, has bounded memory, and dies with its attempt."""

import json
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import build
from harness.command import Tine
from harness.disks import can_mount
from harness.processes import is_running, wait_until
from harness.tools import CLIENT, processes_below

BASH = {"TINE_TOOLS": "bash"}
NOBODY = 65534


@pytest.mark.parametrize("as_nobody", [False, True])
def test_a_tool_reaches_no_file_socket_or_process(compile_program, as_nobody):
    user = {"user": NOBODY} if as_nobody and os.geteuid() == 0 else {}
    with tempfile.TemporaryDirectory() as name, socket.create_server(("127.0.0.1", 0)) as server:
        folder, secret = Path(name), Path(name, "secret")
        secret.write_text("secret")
        program, executable = shutil.copy(compile_program(CLIENT), folder), shutil.copy(build.TINE, folder)
        for path in folder, secret:
            os.chown(path, user.get("user", -1), -1)
        with Tine(folder, executable) as tine, subprocess.Popen(["cat"], stdin=subprocess.PIPE, **user) as bystander:
            deeds = [
                f"cat {secret}", f"ls {folder}", f"echo x >> {secret}", f"truncate -s 0 {secret}", f"chmod 0 {secret}",
                f"rm {secret}", f"touch {folder}/new", f"echo x > /dev/tcp/127.0.0.1/{server.getsockname()[1]}",
                f"kill {bystander.pid}", f"cat /proc/{bystander.pid}/environ", f"prlimit --pid {bystander.pid} --nofile=1",
                "setsid -w true", "echo it can run programs | cat",
            ]
            steps = [step for deed in deeds for step in (f">({deed}) >/dev/null 2>&1 && echo yes || echo no", "<")]
            outcome = tine.run(program, "--", "bash", "-s", *steps, env=BASH, **user)
            assert outcome.stdout.split() == ["no"] * (len(deeds) - 1) + ["yes"], outcome
            assert secret.read_text() == "secret" and bystander.poll() is None


@pytest.mark.parametrize("deed", ["stat /etc/passwd", "cat /usr/lib/os-release"])
def test_a_tool_can_read_the_systems_libraries_and_stat_any_path(deed, tine, compile_program):
    """As docs/limits.md says."""
    step = f">({deed}) >/dev/null 2>&1 && echo yes || echo no"
    assert tine.run(compile_program(CLIENT), "--", "bash", "-s", step, "<", env=BASH).stdout.split() == ["yes"]


MOUNTS = pytest.mark.skipif(not can_mount(), reason="this host allows no private mounts")
SOLVE = "z3", "-in", ">(check-sat)", "<"


def with_library_folder(folder, *command):
    """For `unshare`: only to that command, `folder` is /usr/local/lib."""
    return "-rm" if os.geteuid() else "-m", "sh", "-c", 'mount --bind "$0" /usr/local/lib && exec "$@"', folder, *command


@MOUNTS
@pytest.mark.parametrize(("folder", "expected"), [("elsewhere", (0, "sat\n")), ("home", (4, ""))])
def test_no_tool_is_started_that_could_read_tine_home(folder, expected, compile_program, tmp_path):
    (tmp_path / folder).mkdir()
    with Tine(tmp_path, "unshare") as unshared:
        outcome = unshared(*with_library_folder(tmp_path / folder, build.TINE, "run", compile_program(CLIENT), "--", *SOLVE))
        doctor = unshared(*with_library_folder(tmp_path / folder, build.TINE, "doctor"))
    assert (outcome.code, outcome.stdout) == expected, outcome
    assert ("lies in /usr/local/lib" in outcome.stderr) == ("lies in /usr/local/lib" in doctor.stdout) == (folder == "home")


@MOUNTS
@pytest.mark.parametrize("pattern", ["data", "credentials", "credentials/identity.pem"])
def test_a_node_whose_secrets_a_tool_could_read_starts_none(pattern, start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 1)
    cluster.down()
    (library := tmp_path / "lib").mkdir()
    secret = min(cluster.dir.glob(f"nodes/n0/{pattern}"))
    secret.symlink_to(secret.rename(library / "moved"))
    subprocess.run(["unshare", *with_library_folder(library, build.TINE, "cluster", "up")], env=cluster.env, check=True)
    outcome = cluster.run(compile_program(CLIENT), "--", *SOLVE)
    assert (outcome.code, outcome.stdout) == (4, "") and "lies in /usr/local/lib" in outcome.stderr, outcome


def test_a_tool_that_cannot_be_confined_is_not_started(compile_program, tmp_path):
    with Tine(tmp_path, build.compile_tool(Path(__file__).with_name("without_landlock.cc"), "-lseccomp")) as wrapped:
        outcome = wrapped(build.TINE, "run", compile_program(CLIENT), "--", "z3", "-in", ">(check-sat)", "<")
        assert (outcome.code, outcome.stdout) == (4, "") and "no Landlock" in outcome.stderr, outcome
        (finding,) = [one for one in json.loads(wrapped(build.TINE, "doctor", "--json").stdout) if one["check"] == "tools"]
        assert finding["verdict"] == "warning" and "no Landlock" in finding["found"]


def test_a_tools_memory_is_bounded(tine, compile_program):
    hog = ">exec dd if=/dev/zero of=/dev/null bs=200M"
    outcome = tine.run("--slots", 1, "--memory", "256M", compile_program(CLIENT), "--", "bash", "-s", hog, "<", env=BASH)
    assert outcome.result["status"] == "aborted" and "took more than 128 MiB" in outcome.stderr, outcome


@pytest.mark.parametrize("ending", ["the task ends", "the node is killed", "the run is interrupted"])
def test_a_tool_and_its_children_die_with_their_attempt(tine, compile_program, tmp_path, ending):
    (gate := tmp_path / "gate").write_text("0")
    steps = [">sleep 1000 & echo started; wait", "<", "gate" if ending == "the task ends" else "<"]
    running = tine.start_run("--live", f"gate={gate}", compile_program(CLIENT), "--", "bash", "-s", *steps, env=BASH)
    tools = wait_until(lambda: processes_below(running.pid, "sleep"), "the tool has a child") + processes_below(running.pid, "bash")
    with gate.open("r+") as file:
        file.write("1")
    if ending != "the task ends":
        running.process.kill() if ending == "the node is killed" else running.process.terminate()
    running.wait()
    wait_until(lambda: not any(map(is_running, tools)), "the tool has died")
