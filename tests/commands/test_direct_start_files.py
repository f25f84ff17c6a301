"""Rule 22: a program that is started directly leaves its user's folder as a plain build does (L105, S104, W115)."""

import contextlib
import json
import os
import random
import shutil
import signal
import stat
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import build

SOURCE = Path(__file__).parent.parent / "cli" / "file_calls.cc"
SEEDS = range(int(os.environ.get("TINE_FOLDER_SEEDS", "40")))


class Desk:
    """A user's folder `work`, with links of every sort, and its neighbours."""

    def __init__(self, top, program, env):
        self.top, self.work, self.program, self.env = top, top / "work", program, env
        self.fill()

    def fill(self):
        shutil.rmtree(self.top, ignore_errors=True)
        for name in ["work/a", "work/d/a", "work/d/d/b", "work/hard", "suite/tests/a", "suite/golden", "suite/a"]:
            (self.top / name).parent.mkdir(parents=True, exist_ok=True)
            (self.top / name).write_text(f"old {name};")
        for name, target in {"work/latest": "d", "work/l": "a", "work/d/l": "d/b", "work/d/d/l": "b2", "work/golden": "../suite/golden",
                             "mount": "suite", "work/tests": self.top / "mount/tests"}.items():
            (self.top / name).symlink_to(target)
        for name, mode in {"d": 0o700, "d/a": 0o600, "d/d/b": 0o755}.items():
            (self.work / name).chmod(mode)
        os.link(self.work / "hard", self.work / "twin")
        os.link(self.work / "hard", self.top / "suite/hard")

    def state(self):
        def describe(path):
            status = path.lstat()
            if stat.S_ISREG(status.st_mode):
                return oct(status.st_mode), status.st_nlink, path.read_bytes()
            return oct(status.st_mode), path.is_symlink() and os.readlink(path)
        return {str(path.relative_to(self.top)): describe(path) for path in self.top.rglob("*")}

    def run(self, *calls, program=None, **options):
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "env": self.env} | options
        return subprocess.run([program or self.program, *calls], cwd=self.work, text=True, timeout=120, check=False, **options)

    def compare(self, *calls):
        expected = self.run(*calls, program=build.compile_tool(SOURCE)).stdout.splitlines(), self.state()
        self.fill()
        done = self.run(*calls)
        assert (done.stderr, done.returncode) == ("", 0)
        assert done.stdout.splitlines() == expected[0]
        assert self.state() == expected[1]

    @contextlib.contextmanager
    def paused(self, *calls):
        """Afterwards, the process has its `errors`."""
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        with subprocess.Popen([self.program, *calls], cwd=self.work, env=self.env, text=True, **pipes) as process:
            try:
                assert "paused\n" in iter(process.stdout.readline, "")
                yield process
                process.text, process.errors = process.communicate("\n", timeout=120)
            finally:
                process.kill()


@pytest.fixture
def desk(tine, compile_program, tmp_path):
    return Desk(tmp_path / "desk", compile_program(SOURCE), tine.env)


def random_calls(seed):
    dice = random.Random(seed)

    def path():
        return dice.choice(["", "", "", "d/", "d/d/", "latest/", "tests/", "b/", "l/", "d/../", "../work/"]) + dice.choice("abdl")

    def file():  # These are never removed or renamed: a link that leads out would then lead elsewhere.
        return dice.choice(["golden", "hard", "twin"]) if dice.random() < 0.15 else path()

    makers = [lambda: f"{dice.choice(['write', 'append', 'update', 'create'])} {file()} {dice.randrange(10 ** dice.randrange(1, 20))}",
              lambda: f"{dice.choice(['read', 'stat', 'lstat', 'hold', 'watch'])} {file()}",
              lambda: f"{dice.choice(['unlink', 'unlink', 'rmdir', 'list'])} {path()}",
              lambda: f"rename {path()} {path()}",
              lambda: dice.choice([f"mkdir {path()} {dice.choice([777, 750])}", f"symlink {path()} {dice.choice(['a', 'b', 'd', 'd/a'])}"]),
              lambda: dice.choice(["read-held", "write-held more", "list .", f"umask {dice.choice([0, 22, 77])}",
                                   f"chmod {file()} {dice.choice([700, 775])}", f"truncate {file()} {dice.choice([0, 3, 40])}"])]
    return ["need-folders"] + [dice.choice(makers)() for _ in range(dice.choice([10, 40, 200]))]


@pytest.mark.parametrize("seed", SEEDS)
def test_any_series_of_file_calls_leaves_the_folder_as_a_plain_build_does(desk, seed):
    desk.compare(*random_calls(seed))


@pytest.mark.parametrize("seed", SEEDS)
def test_it_does_so_if_a_descendant_makes_them(desk, seed):
    first, *calls = [call for call in random_calls(seed) if "held" not in call]
    depth = 1 + seed % 2
    names = ["a", "b", "d", "l", "d/a", "d/d", "tests/a", "hard", "twin"]
    looks = [f"{verb} {name}" for name in names for verb in ["lstat", "read", "list"]]
    desk.compare(first, *["{"] * depth, *calls, *["}"] * depth, *looks)


@pytest.mark.parametrize("call", ["write {}/ x", "create {}/ x", "read {}/", "lstat {}/", "mkdir {}/ 777", "symlink {}/ a", "unlink {}/",
                                  "rmdir {}/", "rename {}/ e", "rename d/d {}/", "rename hard {}/", "truncate {}/ 0", "chmod {}/ 700"])
def test_a_last_slash_means_what_it_does_on_linux(desk, call):
    desk.compare(*[call.format(name) for name in ["a", "a/b", "l", "latest", "d/d/l", "b", "d"]])


def test_it_does_so_on_a_cluster(start_cluster, desk):
    desk.env = start_cluster(3, "--slots", 1).env
    for seed in range(1000, 1004):
        desk.fill()
        desk.compare(*random_calls(seed))


@pytest.mark.parametrize("calls", [
    "unlink golden, write golden new",
    "write draft new, rename draft golden",
    "unlink d/a, write latest/a new",
    "rename a a.old, mkdir a 777, write a/log new",
    "rename d d.old, list d.old, read d.old/l",
    "append hard new, read twin",
    "hold hard, read-held, write draft new, rename draft hard",
    "{, append d/a new, }, stat d/a",
    "chmod twin 700, stat hard, chmod hard 750",
    "read-real tests/a, read-real golden, chdir tests, write b new",
    "{, unlink golden, write golden new, }",
    "{, write draft new, rename draft l, append hard new, write latest/a new, create tests/b new, }",
    "{, rename d/a d/a.old, write d/a new, chmod d/a 711, }",
    "{, rename a a.old, mkdir a 700, write a/log new, }",
    "rename d e, {, append e/a new, write b new, }, chmod b 600",
    "hold a, write-held root, {, write-held child, }, write-held root",
])
def test_these_calls_do(desk, calls):
    desk.compare(*calls.split(", "))


def test_files_can_be_moved_in_from_tmp_but_the_users_cannot_be_lost_there(desk):
    done = desk.run("mkdir /tmp/draft 700", "create /tmp/draft/a new", "rename /tmp/draft b", "rename a /tmp/a")
    assert done.stdout.endswith("rename a /tmp/a: EXDEV\n") and (desk.work / "a").exists()
    assert [desk.state()[name] for name in ("work/b", "work/b/a")] == [("0o40700", False), ("0o100700", 1, b"new")]


def test_the_users_umask_holds(desk):
    assert desk.run("mkdir e 777", "write e/a new", umask=0o077).returncode == 0
    assert [(desk.work / name).stat().st_mode & 0o777 for name in ("e", "e/a")] == [0o700, 0o600]


def test_dots_after_a_link_do_not_lead_back_to_the_folder(desk):
    before = desk.state()
    done = desk.run("read tests/../a", "write tests/../a new")
    assert done.returncode != 0 and "ENOENT" in done.stdout and "cannot open tests/../a" in done.stderr
    assert desk.state() == before


@pytest.mark.parametrize("name", ["a", "new"])
@pytest.mark.parametrize("in_child", [False, True])
def test_programs_that_append_side_by_side_lose_nothing(desk, name, in_child):
    with desk.paused(*["{"] * in_child, f"append {name} first;", *["}"] * in_child, "pause") as first:
        assert desk.run(f"append {name} second;").returncode == 0
    assert first.returncode == 0 and (desk.work / name).read_text() == "old work/a;" * (name == "a") + "second;first;"


def test_it_can_append_to_the_log_that_has_its_stdout(desk):
    with open(desk.work / "a", "a") as log:
        desk.run("append a note;", stdout=log)
        log.write("end")
    assert (desk.work / "a").read_text() == "old work/a;append a note;: ok\nnote;end"


@pytest.mark.parametrize("call, name", [("update a new", "a"), ("create b new", "b"), ("rmdir e", "e/b"), ("mkdir b 777", "b")])
def test_nothing_is_touched_if_a_change_would_undo_another_processs(desk, call, name):
    (desk.work / "e").mkdir()
    with desk.paused("unlink l", "write d/a new", call, "pause") as process:
        (desk.work / name).write_text("another's")
        before = desk.state()
    assert process.returncode == 4 and f"tine: {name[0]} " in process.errors and desk.state() == before


@pytest.mark.parametrize("calls, code", [("unlink a", 0), ("hold a, unlink a", 0), ("create b x, unlink b, create b y, unlink b", 0),
                                         ("write b draft, rename b done", 4)])
def test_a_file_that_is_written_after_the_program_freed_its_name_stays(desk, calls, code):
    file = desk.work / calls.split()[1][0]
    with desk.paused(*calls.split(", "), "pause") as process:
        file.write_text("another's")
    assert process.returncode == code and file.read_text() == "another's"


@pytest.mark.parametrize("first, files", [("read a", {"a": "new", "a.old": "old work/a;"}), ("write log lost", {"a": "old work/a;"})])
def test_an_interrupt_keeps_a_file_that_was_moved_aside(desk, first, files):
    with desk.paused(first, "rename a a.old", "{", "write a new", "write b new", "}", "pause") as process:
        process.send_signal(signal.SIGINT)
        process.wait(timeout=120)
    assert {path.name: path.read_text() for path in desk.work.glob("[ab]*")} == files | {"b": "new"}
    assert ("a is left as it was" in process.errors) == (len(files) == 1)


@pytest.mark.parametrize("calls", ["unlink a, write a new", "write /tmp/draft new, rename /tmp/draft a",
                                   "write log x, mkdir e 700, {, write e/key new, }", "write a.copy old, {, write a new, }"])
def test_an_interrupt_makes_no_half_of_a_change(desk, calls):
    before = desk.state()
    with desk.paused(*calls.split(", "), "pause") as process:
        process.send_signal(signal.SIGINT)
        process.wait(timeout=120)
    assert desk.state() == before


@pytest.mark.parametrize("habit", ["unlink last, symlink last {}", "rename a a.old", "list ., write d/dump {}", "copy a b", "copy-tree a b",
                                   "{{, list ., }}, write d/dump {}", "{{, stat c, }}, write b {}", "{{, stat b, }}, append b {}",
                                   "{{, unlink a, stat a, }}, write a {}", "mkdir e 777, write e/{0} x, rename e/{0} e/{0}.log"])
def test_benches_side_by_side_both_leave_their_logs(desk, habit):
    with desk.paused(*habit.format("one").split(", "), "write one passed", "pause") as first:
        assert desk.run(*habit.format("two").split(", "), "write two passed").returncode == 0
    assert first.returncode == 0 and (desk.work / "one").exists(), first.errors


@pytest.mark.parametrize("calls", ["stat b, rename a b, write a {}", "mkdir e 777, write e/log {}", "stat b, write b {}",
                                   "read b, {{, write b {}, }}", "list ., rename a b, write a {}", "stat b, append b x, write b {}",
                                   "create b x, write c {}, rename c b", "create b x, unlink b, create b {}",
                                   "rename b c, rename a b, write a {}", "chdir b, rename a b, write a {}",
                                   "{{, stat b, }}, write b {}", "{{, {{, list ., }}, }}, {{, write b {}, }}",
                                   "{{, stat b, }}, rename a b, write a {}", "stat b, copy a b"])
def test_a_name_that_was_seen_to_be_free_replaces_nobodys_file(desk, calls):
    with desk.paused(*calls.format("one").split(", "), "pause") as first:
        assert desk.run(*calls.format("two").split(", ")).returncode == 0
        before = desk.state()
    assert first.returncode == 4 and "was changed by something else" in first.errors and desk.state() == before


@pytest.mark.parametrize("calls", ["mkdir e 777, write e/one x", "write e/one x", "{, mkdir e 777, }"])
def test_a_new_folder_is_not_renamed_with_anothers_files(desk, calls):
    with desk.paused(*calls.split(", "), "rename e done", "pause") as first:
        assert desk.run("mkdir e 777", "write e/two x").returncode == 0
        before = desk.state()
    assert first.returncode == 4 and "was changed by something else" in first.errors and desk.state() == before


@pytest.mark.parametrize("name", ["a", "l"])
def test_a_backup_that_is_put_back_over_a_childs_file_is_not_lost(desk, name):
    done = desk.run(f"rename {name} kept", "{", f"write {name} half", "}", f"rename kept {name}")
    assert f"rename kept {name}: ok" not in done.stdout and (desk.work / "kept").read_text() == "old work/a;", done


@pytest.mark.parametrize("umask", [0o077, 0o027, 0o022])
def test_a_default_acl_takes_the_umasks_place_and_no_more(desk, umask):
    def state_after(program):
        desk.fill()
        os.setxattr(desk.work, "system.posix_acl_default", struct.pack("<I" + "HHi" * 3, 2, 1, 7, -1, 4, 7, -1, 32, 5, -1))  # 775
        calls = "mkdir e 700, mkdir f 777, update b x, write c x, {, mkdir g 700, mkdir h 777, update g/b x, write h/b x, }"
        assert desk.run(*calls.split(", "), program=program, umask=umask).returncode == 0
        return desk.state()
    assert state_after(desk.program) == state_after(build.compile_tool(SOURCE))


def test_a_new_folder_inherits_the_setgid_bit(desk):
    desk.work.chmod(0o2775)
    assert desk.run("umask 0", "mkdir e 777", "mkdir e/f 777", umask=0o022).returncode == 0
    assert stat.S_IMODE((desk.work / "e/f").stat().st_mode) == 0o2777


@pytest.mark.parametrize("call", ["rename a done", "unlink a", "append a x"])
def test_a_descriptor_keeps_its_file_whatever_becomes_of_the_name(desk, call):
    with desk.paused("watch a", "pause", call, "read-held") as process:
        (desk.work / "draft").write_text("new")
        (desk.work / "draft").rename(desk.work / "a")
    if call.startswith("append"):
        assert "read-held" not in process.text and "has since been made an output" in process.errors
    else:
        assert "read-held: 'old work/a;'" in process.text, process.errors


@pytest.mark.parametrize("calls", ["rename latest/ b", "mkdir e 777, symlink b e, rmdir b/", "rename d/. b", "rename a b/"])
def test_a_slash_after_a_link_spares_its_target(desk, calls):
    desk.compare(*calls.split(", "))


def test_tasks_that_write_one_file_by_two_names_lose_nothing_in_silence(desk, compile_program):
    desk.compare("{", "write hard child;", "}", "append twin root;")
    before = desk.state()
    done = desk.run(program=compile_program("""
        #include <tine/tine.h>
        #include <fstream>
        int main() {
          auto child = tine::fork([] { std::ofstream("hard") << "child"; });
          std::ofstream("twin", std::ios::app) << "root";
          child.join();
        }"""))
    assert done.returncode == 4 and "under different names" in done.stderr and desk.state() == before


def test_a_childs_write_is_seen_by_the_files_other_name(desk):
    desk.compare("{", "write hard child;", "}", "read twin")


def test_an_append_does_not_store_the_whole_file(desk, tine):
    (desk.work / "a").write_bytes(random.randbytes(64 << 20))
    desk.run("append a line")
    assert sum(file.stat().st_size for file in tine.home.rglob("packs/*")) < 64 << 20


def test_an_append_to_a_file_of_2_gib_is_made_and_wait_gives_only_its_end(desk, tine):
    os.truncate(desk.work / "a", 2 << 30)
    assert desk.run("append a line", "rename a a.1", "append d/a more", "update d/a new").returncode == 0
    with (desk.work / "a.1").open("rb") as file:
        assert (file.read(11), file.seek(-4, os.SEEK_END), file.read()) == (b"old work/a;", 2 << 30, b"line")
    (run,) = json.loads(tine.check("ls", "--json"))
    assert tine.wait(run["run"]).files == {".tine-appended/a.1": b"line", "d/a": b"new work/d/a;more"}
    assert tine.wait(run["run"], "--only", "a.1").files == {".tine-appended/a.1": b"line"}


@pytest.mark.parametrize("calls", [
    "append a x, read a, list ., update a y, read a",
    "{, append a x, }, read a, append a y, read a, list .",
    "append a x, {, read a, append a y, }, read a",
    "append d/a x, rename d e, read e/a, truncate e/a 3, read e/a",
    "{, append a x, rename a e, }, read e",
    "hold a, write-held x, write a y, write-held z, read a",
])
def test_a_file_that_was_only_appended_to_is_still_whole_to_the_program(desk, calls):
    desk.compare(*calls.split(", "))


@pytest.mark.parametrize("task", ["write()", "tine::fork(write).join()"])
def test_a_file_that_a_tool_appended_to_can_be_written_anew(desk, compile_program, task):
    program = compile_program("""
        #include <tine/tine.h>
        #include <fstream>
        int main() {
          const auto write = [] { if (std::system("cat < hard >> a") == 0) std::ofstream("a") << "all new, and longer"; };
          %s;
        }""" % task)
    assert desk.run(program=program, env=desk.env | {"TINE_TOOLS": "cat"}).returncode == 0
    assert (desk.work / "a").read_text() == "all new, and longer"


def test_a_kill_as_it_delivers_leaves_nothing_of_the_old_file(desk):
    kill = ["-qf", "-o", "/dev/null", "-e", "trace=write", "-e", "inject=write:signal=KILL", "-P", desk.work / "a"]
    assert desk.run(*kill, desk.program, "write a new", program="strace").returncode == -signal.SIGKILL
    assert "new".startswith((desk.work / "a").read_text())


def test_a_copy_is_delivered_before_its_original_is_overwritten(desk):
    kill = ["-qf", "-o", "/dev/null", "-e", "trace=write", "-e", "inject=write:signal=KILL", "-P", desk.work / "a"]
    assert desk.run(*kill, desk.program, "write a.copy old", "write a new", program="strace").returncode == -signal.SIGKILL
    assert (desk.work / "a.copy").read_text() == "old"


def test_an_append_that_only_a_hard_link_would_keep_is_refused(desk):
    done = desk.run("append hard new", "unlink hard")
    assert done.returncode == 4 and "hard was written and then removed" in done.stderr


@pytest.mark.parametrize("others", [0, 300])
def test_an_open_file_that_is_replaced_is_never_read_in_its_place(desk, others):
    for number in range(others):
        (desk.work / str(number)).touch()
    with desk.paused("watch a", *[f"stat {number}" for number in range(others)], "pause", "read-held") as process:
        (desk.work / "d/a").rename(desk.work / "a")
    assert "a was replaced" in process.errors if others else process.text == "read-held: 'old work/a;'\n"


def test_each_file_that_only_a_plain_build_can_reach_is_named(desk):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as outside, open(f"{outside}/patch", "w") as patch:
        misses = [f"read bank{number}" for number in range(20)]
        done = desk.run(*misses, f"stat {patch.name}", f"read /dev/fd/{patch.fileno()}", f"write {outside}/trace x",
                        pass_fds=[patch.fileno()])
        named = [line.split()[3] for line in done.stderr.splitlines()]
        assert named == [f"{outside}/trace:", f"/dev/fd/{patch.fileno()}:", f"{patch.name}:"]


def test_a_pipe_is_listed_and_fails_by_name_and_a_link_may_lead_to_dev_null(desk):
    os.mkfifo(desk.work / "d/d/pipe")
    (desk.work / "trace").symlink_to("/dev/null")
    done = desk.run("write trace x", "list d/d", "read d/d/pipe")
    assert "trace x: ok" in done.stdout and "pipe:1" in done.stdout and "d/d/pipe is a pipe" in done.stderr


def test_what_the_user_may_not_do_is_denied_as_on_linux(desk):
    # Without these two, root too is held to the modes of its own files.
    start = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else ["env"]
    for name, mode in {"d": 0o300, "d/d": 0o500, "a": 0o400}.items():
        (desk.work / name).chmod(mode)
    done = desk.run(*start[1:], desk.program, "list d", "write d/d/c x", "unlink d/d/b", "write a x", "unlink a", "write a x",
                    program=start[0])
    for name in ("d", "d/d"):
        (desk.work / name).chmod(0o700)
    assert [line.split()[-1] for line in done.stdout.splitlines()] == ["EACCES"] * 4 + ["ok"] * 2
    assert done.returncode == 0 and (desk.work / "a").read_text() == "x"


@pytest.mark.parametrize("call", ["symlink b a", "unlink a", "unlink tests/a", "mkdir e 750", "chmod a 700", "rename d e"])
def test_a_childs_links_and_removals_reach_the_folder(desk, call):
    desk.compare("{", call, "}")


@pytest.mark.parametrize("ending,code", [("return 256", 1), ("std::exit(-512)", 1), ("std::_Exit(256)", 1), ("return 259", 3)])
def test_a_failure_never_exits_with_0(desk, compile_program, ending, code):
    assert desk.run(program=compile_program(f"#include <cstdlib>\nint main() {{ {ending}; }}")).returncode == code
    assert '"failed"' in desk.run("ls", "--json", program=build.TINE).stdout
