"""What crosses from the host to a test and out to --out, and what does not. test_generated_trees.py has random cases."""

import os
import shutil
import signal
import stat
from pathlib import Path

import pytest

from harness.images import image_of, read_image
from harness.listed import SUBJECT, verdicts, write_list
from harness.processes import wait_until
from harness.users import add_user

TOOL = Path(__file__).parent / "programs/tree_tool.cc"
COPY = """#include <cstdlib>
#include <fstream>
#include <iostream>
int main() { std::ofstream(std::getenv("NAME")) << std::cin.rdbuf(); }
"""
ERROR = "echo 'ERROR: tb.v:1: wrong'"


def tools():
    return str(image_of("cat", "chmod", "cp", "find", "ln", "ls", "mkdir", "mkfifo", "readlink", "rm", "stat"))


def put(path, text="text\n", mode=0o644):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    path.chmod(mode)
    return path


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "project/list").mkdir(parents=True)
    return tmp_path / "project/list"


def run(tine, folder, tests, *more, image=(), **top):
    return tine.run("--tests", write_list(folder, tests, image=[tools(), *image], **top), *more)


def found_by_a_test(tine, folder, *flags):
    """All that a command finds in the list's folder, but for the list."""
    listed = write_list(folder, {"look": {"command": "find -L . -mindepth 1 ! -name tests.toml"}}, image=tools())
    ran = tine("run", "--tests", listed, *flags, cwd=folder)
    assert ran.code == 0, ran
    return {line.removeprefix("./") for line in tine.check("logs", ran.stderr.split("tine: run ")[1].split()[0], "--task", "look").split()}


@pytest.mark.parametrize("linked", ["t/sum", "t"])
def test_out_replaces_a_link_and_leaves_what_it_led_to(linked, tine, folder, tmp_path):
    out, kept = tmp_path / "out", tmp_path / "kept"
    for word in ("right", "wrong"):
        listed = write_list(folder, {"t": {"command": f"echo {word} >sum"}}, image=tools())
        ran = tine("run", "--tests", listed, "--out", out)
        if word == "right":
            (out / linked).rename(kept)
            (out / linked).symlink_to(kept)
    assert ran.code == 0 and f'replace the link "{out / linked}"' in ran.stderr, ran
    assert (out / "t/sum").read_text() == "wrong\n" and not (out / linked).is_symlink()
    assert (kept / "sum" if kept.is_dir() else kept).read_text() == "right\n"


def test_out_spares_what_came_through_a_pipe_and_no_other_file_with_an_inputs_bytes(tine, folder, tmp_path):
    out = tmp_path / "out"
    first = write_list(folder, {"t": {"command": "echo 1 >piped; echo 2 >stale"}}, image=tools())
    tine.check("run", "--tests", first, "--out", out)
    second = write_list(folder, {"t": {"command": "true"}}, image=tools())
    tine.check("run", "--tests", second, "--out", out, "--input", f"b={put(tmp_path / 'b', '2' + chr(10))}", "--input", "a=/dev/fd/9",
               **piped_to_nine(b"1\n"))
    assert (out / "t/piped").exists() and not (out / "t/stale").exists()


def test_out_spares_what_was_the_runs_stdin(tine, tmp_path, compile_program):
    program = compile_program(put(tmp_path / "copy.cc", COPY))
    for name in ("first", "second", "third"):
        listed = ["--name", "job", "--out", tmp_path / "out", "--env", f"NAME={name}", program]
        tine.check("run", *listed, stdin=b"other" if name == "third" else b"seed")
        assert (tmp_path / "out/first").exists() == (name != "third")


def piped_to_nine(data):
    read_end, write_end = os.pipe()
    os.write(write_end, data)
    os.close(write_end)
    return {"close_fds": False, "preexec_fn": lambda: os.dup2(read_end, 9)}


def test_a_delivered_file_has_its_own_permissions_whatever_was_there(tine, folder, tmp_path):
    for mode in (0o755, 0o444, 0o644, 0o600):
        listed = write_list(folder, {"t": {"command": f"echo {mode} >made; chmod {mode:o} made"}}, image=tools())
        tine.check("run", "--tests", listed, "--out", tmp_path / "out", umask=0o022)
        assert stat.S_IMODE((tmp_path / "out/t/made").stat().st_mode) == mode
        assert sorted(os.listdir(tmp_path / "out/t")) == ["made", "stderr.log", "stdout.log"]


def test_a_run_that_has_a_private_file_is_shared_with_nobody(start_cluster, tmp_path):
    cluster = start_cluster(1)
    alice, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "cpu")

    def is_shared(case, *flags, **keys):
        (tmp_path / case / "list").mkdir(parents=True, exist_ok=True)
        listed = write_list(tmp_path / case / "list", {"t": {"command": "true"}}, **{"image": tools()} | keys)
        ran = alice.run("--tests", listed, *flags)
        assert ran.code == 0, ran
        can_read = bob("logs", ran.result["run"], "--task", "t").code == 0
        assert can_read == ("only you may read" not in ran.stderr), ran
        return can_read

    secret = put(tmp_path / "far/secret", mode=0o600)
    put(tmp_path / "open/list/secret", mode=0o640)
    put(tmp_path / "beside/list/secret", mode=0o600)
    put(tmp_path / "closed/list/keys/secret").parent.chmod(0o700)
    (tmp_path / "linked/list").mkdir(parents=True)
    (tmp_path / "linked/list/near").symlink_to(secret)
    alice("image", "-o", tmp_path / "far.img", secret.parent)
    alice("image", "-o", tmp_path / "closed.img", tmp_path / "closed")
    assert is_shared("open") and not is_shared("keys", image=[tools(), "../../closed.img"])
    assert not any([is_shared("beside"), is_shared("closed"), is_shared("linked"), is_shared("input", "--input", secret.parent),
                    is_shared("files", files={"far": "../../far"}), is_shared("image", image=[tools(), "../../far.img"])])


@pytest.mark.parametrize("part", ["command", "before", "after"])
def test_a_log_is_searched_through_any_link_to_its_folder(part, tine, folder, compile_program):
    for real in ("../elsewhere", "runs/1"):
        (folder / real).mkdir(parents=True)
    for link, target in {"far": "../elsewhere", "far_again": "far", "near": "runs/1", "runs/1/up": "../.."}.items():
        (folder / link).symlink_to(target)
    tests = {link.replace("/", "_"): {part: f"{ERROR} >{real}/run.log", "logs": [f"{link}/*.log"]} for link, real in
             {"far": "../elsewhere", "far_again": "far", "near": "runs/1", "near/up/near": "runs/1"}.items()}
    tests["made"] = {part: f"mkdir /tmp/x; ln -s /tmp/x made; {ERROR} >/tmp/x/run.log", "logs": ["*/run.log"]}
    tests = {name: keys | {"fail": "wrong"} for name, keys in tests.items()}
    tests["sound"] = {part: "echo PASSED >near/run.log", "logs": ["near/run.log"]}
    ran = run(tine, folder, tests, *([] if part == "command" else [compile_program(SUBJECT)]))
    assert verdicts(tine, ran.result["run"]) == dict.fromkeys(tests, "failed") | {"sound": "passed"}, ran
    assert all(any(name.startswith(f"{test}/") and name.endswith("run.log") for name in ran.files) for test in tests), ran


def test_what_a_link_leads_to_is_packed_unless_it_is_tines_own(tine, folder):
    put(folder / "../shared/spi/case")
    put(folder / "../further/deep")
    (folder / "../shared/spi/more").symlink_to("../../further")
    tine.check("ls")
    for link, target in {"spi": "../shared/spi", "home": tine.home, "broken": "../nowhere"}.items():
        (folder / link).symlink_to(target)
    assert found_by_a_test(tine, folder) == {"spi", "spi/case", "spi/more", "spi/more/deep", "home", "broken"}


def test_a_link_to_too_much_is_refused_by_name(tine, folder):
    os.truncate(put(folder / "../archive/huge"), 9 << 30)
    (folder / "old").symlink_to("../archive")
    ran = run(tine, folder, {"t": {"command": "true"}})
    assert ran.code == 2 and f"the link {folder}/old" in ran.stderr and "over 8 GiB" in ran.stderr, ran


def test_a_test_has_the_links_by_which_the_shell_came(tine, folder, tmp_path):
    put(folder / "case")
    (tmp_path / "proj").symlink_to("project")
    write_list(folder, {"t": {"command": f"cat {tmp_path}/proj/list/case"}}, image=tools())
    assert tine.run("--tests", "tests.toml", cwd=folder, env={"PWD": f"{tmp_path}/proj/list"}).code == 0


def test_a_program_knows_the_hard_link_by_which_it_was_started(tine, folder):
    ran = run(tine, folder, {"t": {"command": "mkdir a b; cp /usr/bin/readlink a; ln a/readlink b; b/readlink /proc/self/exe"}})
    assert ran.files["t/stdout.log"].decode() == f"{folder}/b/readlink\n", ran


def test_only_tines_own_files_are_left_out_of_an_image(tine, folder, start_cluster):
    cluster = start_cluster(1)
    add_user(cluster, "alice")
    shutil.copytree(cluster.dir / "users/alice", folder / "alice")
    mark = next(cluster.dir.glob("nodes/n0/data/vault/cluster-*"))
    (folder / "disk/vault" / mark.name).mkdir(parents=True)
    put(folder / "logs/.tine-folder", "")
    put(folder / "cpu/cluster.toml", "cores = 8\n")
    put(folder / "sim/case")
    users = {"cpu", "cpu/cluster.toml", "sim", "sim/case"}
    assert found_by_a_test(tine, folder, "--out", "sim", "--night", "monday") == users
    tine.check("wait", "--night", "monday", "--out", "night", cwd=folder)
    edited = folder / "sim/look/stdout.log"
    edited.write_bytes(edited.read_bytes().upper())
    assert found_by_a_test(tine, folder, "--out", "new") == users | {"sim/look", "sim/look/stdout.log", "night"}


def test_after_finds_what_before_left_among_the_kernels_own_files(tine, folder, compile_program):
    ran = run(tine, folder, {"t": {"before": "echo shared >/dev/shm/a; echo host >/etc/hosts", "after": "cat /dev/shm/a /etc/hosts"}},
              compile_program(SUBJECT))
    assert ran.files["t/stdout.log"] == b"shared\nhost\n", ran


@pytest.mark.parametrize("part", ["command", "after"])
def test_a_waveform_that_outputs_misses_gets_a_warning(part, tine, folder, compile_program):
    program = [] if part == "command" else [compile_program(SUBJECT)]
    tests = {"t": {part: "mkdir sim_build; echo >sim_build/tb.fst"}}
    assert "sim_build/tb.fst" in run(tine, folder, tests, *program, outputs=["*.fst"]).stderr
    assert "warning" not in run(tine, folder, tests, *program, outputs=["*/*.fst"]).stderr


def test_a_folder_keeps_its_own_time(tine, folder, tmp_path):
    os.utime(put(folder / "cases/old"), (10**9, 10**9))
    tine.check("image", "-o", tmp_path / "list.img", folder)
    assert read_image(tmp_path / "list.img")[f"{folder}/cases"].time_ns == (folder / "cases").stat().st_mtime_ns


def test_an_image_that_is_killed_leaves_nothing(tine, folder, tmp_path):
    os.truncate(put(tmp_path / "large/file"), 4 << 30)
    packing = tine.start("image", "-o", folder / "tools.img", tmp_path / "large")
    wait_until(lambda: int(Path(f"/proc/{packing.pid}/io").read_text().split()[3]) > 1 << 20, "the image to be begun")
    packing.process.send_signal(signal.SIGKILL)
    assert packing.wait().code == -signal.SIGKILL and os.listdir(folder) == []


@pytest.mark.xfail(strict=True, reason="W3600: hard links and named pipes do not cross from the host or between steps")
@pytest.mark.parametrize("steps", [{"command": "echo new >first; [ $(cat second) = new ]"},
                                   {"before": "mkfifo pipe", "after": "[ -p pipe ]"}])
def test_hard_links_and_named_pipes_are_kept(steps, tine, folder, compile_program):
    (folder / "second").hardlink_to(put(folder / "first"))
    assert run(tine, folder, {"t": steps}, *([] if "command" in steps else [compile_program(SUBJECT)])).code == 0


@pytest.mark.xfail(strict=True, reason="W3601: a bench's inputs have no permissions, nor have its outputs unless it has steps")
def test_a_bench_has_the_permissions_of_its_files(tine, folder, tmp_path, compile_program):
    put(folder / "golden", mode=0o444)
    listed = write_list(folder, {"t": ["mode=golden", "write=made,1", f"chmod=made,{0o755}"]}, files={"golden": "golden"})
    tine.check("run", "--tests", listed, "--out", tmp_path / "out", compile_program(TOOL))
    assert " 444 " in (tmp_path / "out/t/stdout.log").read_text() and (tmp_path / "out/t/made").stat().st_mode & stat.S_IXUSR


@pytest.mark.xfail(strict=True, reason="W3602: --out dates every file at its delivery")
def test_delivered_files_keep_the_order_of_their_times(tine, folder, tmp_path):
    listed = write_list(folder, {"t": {"command": "echo >z; ls -R /usr >/dev/null; echo >a"}}, image=tools())
    tine.check("run", "--tests", listed, "--out", tmp_path / "out")
    assert (tmp_path / "out/t/z").stat().st_mtime_ns < (tmp_path / "out/t/a").stat().st_mtime_ns


@pytest.mark.xfail(strict=True, reason="B3525: a backup never removes drafts, which have names on NFS")
def test_a_backup_removes_the_drafts_of_an_interrupted_one(tine, folder, tmp_path):
    run(tine, folder, {"t": {"command": "true"}})
    draft = put(tmp_path / "backup/.tine-0123456789abcdef")
    tine.check("export", "--all", draft.parent)
    assert not draft.exists()
