"""An --out folder holds its own receipt, so whoever fills it next leaves the user's files and no stale ones (W120)."""

import base64
import collections
import fcntl
import os
import random
import shutil

import pytest

from harness.build import TINE
from harness.command import RECEIPT, Tine, files_in
from harness.listed import SUBJECT, write_list
from harness.processes import wait_until

SEEDS = range(int(os.environ.get("TINE_OUT_SEEDS", "8")))
HEADER = "# SystemC::Coverage-3\n"
SUM = "coverage.dat"
# A receipt that names alu/waves.vcd, which holds "1".
VERSION_1 = (
    "dGluZSAtLW91dCByZWNlaXB0IDEKOWY1ZTNmNzkxZjA0NGMxNjIzNDA4MWQ2YWM5ZmIwNmY5ZTg2NDEzODk2Zjk0ODNiMjdmODAzOGYxNjViYmRjNQoB"
    "kt67q7r5srQPuy+pqQwmq37bnZttufFkN7/vzSNr4H4UZpw4q8bBKC74vJ0BfJ6/talRhYvbx/2Y5imnj66TJMH/WtsrYsc59cI/rmmhsOGJ5KnTpKQB"
    "Aw5hbHUvc3RkZXJyLmxvZwAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAOYWx1L3N0ZG91dC5sb2cAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
    "AAAAAAAAAAAAAAAADWFsdS93YXZlcy52Y2QB1jvZqCavkcH+o3GWWmThHuIPE+RrX1LFmQETZgWzpIcA"
)


def covering(point, count):
    return f"write=hits,{HEADER}C '{point}' {count}\n"


def sum_of(texts):
    totals = collections.Counter()
    for text in texts:
        for line in text.decode().splitlines()[1:]:
            totals[line.split("'")[1]] += int(line.split()[-1])
    return (HEADER + "".join(f"C '{point}' {totals[point]}\n" for point in sorted(totals))).encode()


def folder_of(name):
    return name.partition("/")[0]


class History:
    """Uses one folder at random, and keeps a model of it. Each run's own files come from a fresh folder."""

    def __init__(self, seed, top, program):
        self.dice, self.top, self.program, self.out = random.Random(seed), top, program, top / "results"
        self.homes = [Tine(top / "one"), Tine(top / "other")]
        self.users, self.tines = {}, {}  # Contents, by name.
        self.passed = set()
        self.story = []

    def new_run(self, may_choose):
        """Gives its home, its id, its files, the tests that it has, and whether those are the whole list."""
        dice, tests = self.dice, {}
        for name in dice.sample(["alu", "dma", "pci", "usb"], dice.randint(1, 4)):
            names = dice.sample(["log", "waves.vcd", "deep/log"], dice.randint(0, 3))
            tests[name] = [f"write={file},{dice.choice(['', 'same', dice.random()])}" for file in names]
            tests[name] += [covering(dice.choice("ab"), dice.randint(1, 3))] * (dice.random() < 0.8)
            tests[name] += ["exit=1"] * (dice.random() < 0.25)
        chosen = [dice.choice(sorted(tests))] if may_choose and dice.random() < 0.5 else []
        home = dice.choice(self.homes)
        job = ["--name", "night", "--tests", write_list(self.top, tests), *(f"--only={name}" for name in chosen), self.program]
        fresh = home.run("--no-backtrace", *job)
        passes = {name: "exit=1" not in tests[name] for name in chosen or tests}
        return home, fresh.result["run"], job, fresh.files, passes, not chosen

    def deliver(self, may_choose=True):
        home, run, job, files, passes, is_whole = self.new_run(may_choose)
        only = self.dice.choice(sorted(passes)) if may_choose and self.dice.random() < 0.25 else None
        command = ["wait", run, "--only", only] if only else self.dice.choice([["wait", run], ["run", *job]])
        self.story.append(command)
        outcome = home(*command, "--no-backtrace", "--out", self.out)
        assert outcome.code in (0, 1), outcome
        had_sum = self.tines.pop(SUM, None) is not None
        replaced = {only} if only else set(passes)
        files = {name: text for name, text in files.items() if not only or folder_of(name) == only}
        stays = {} if is_whole and not only else {name: text for name, text in self.tines.items() if folder_of(name) not in replaced}
        self.tines = stays | files
        self.users = {name: text for name, text in self.users.items() if name not in files}
        self.passed = (self.passed - replaced) | {name for name in replaced if passes[name]}
        hits = [text for name, text in self.tines.items() if name.endswith("/hits") and folder_of(name) in self.passed]
        if hits and SUM not in self.users and (had_sum or not only):
            self.tines[SUM] = sum_of(hits)

    def kill_a_delivery(self):
        home, run, _, files, _, _ = self.new_run(may_choose=True)
        call, count = self.dice.choice(["rename", "unlink", "fsync", "linkat"]), self.dice.randint(1, 4)
        self.story.append(["kill", run, call, count])
        killer = ["-f", "-o", os.devnull, "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={count}"]
        Tine(home.folder, "strace")(*killer, TINE, "wait", run, "--no-backtrace", "--out", self.out)
        now = files_in(self.out)
        self.users = {name: text for name, text in self.users.items() if name not in files or now.get(name) == text != files[name]}
        self.deliver(may_choose=False)

    def edit(self):
        name = self.dice.choice([*sorted(self.tines), "notes", "alu/notes", "dma/log"])
        how = self.dice.choice(["write", "write in secret", "rename", "remove"]) if name in self.tines else "write"
        self.story.append([how, name])
        path, old = self.out / name, self.tines.pop(name, b"")
        if how == "rename":
            path.rename(f"{path}.golden")
            self.users[f"{name}.golden"] = old
        elif how == "remove":
            path.unlink()
        else:
            path.parent.mkdir(parents=True, exist_ok=True)
            before = path.stat() if old and how == "write in secret" else None
            self.users[name] = b"x" * len(old) if before else b"mine"
            path.write_bytes(self.users[name])
            if before:
                os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def move_folder(self):
        self.story.append(["move"])
        if self.out.exists():
            self.out, old = shutil.copytree(self.out, self.top / f"copy{len(self.story)}"), self.out
            shutil.rmtree(old)

    def step(self):
        self.dice.choice([self.deliver] * 4 + [self.edit] * 3 + [self.kill_a_delivery] * 2 + [self.move_folder])()
        assert files_in(self.out) == self.users | self.tines, self.story


@pytest.fixture
def subject(compile_program):
    return compile_program(SUBJECT)


@pytest.mark.parametrize("seed", SEEDS)
def test_any_history_leaves_the_users_files_and_those_of_fresh_folders(seed, subject, tmp_path):
    history = History(seed, tmp_path, subject)
    for _ in range(16):
        history.step()


def test_a_rerun_of_the_failures_adds_to_the_nights_coverage(tine, subject, tmp_path):
    def night(*tail):
        tests = {"alu": [covering("a", 5)], "dma": [covering("a", 2), *tail]}
        return "--no-backtrace", "--out", tmp_path / "results", "--tests", write_list(tmp_path, tests), subject

    first = tine.start("run", *night("exit=1"))
    assert first.wait().code == 1
    tine.check("run", "--failed-in", first.run_id(), *night())
    assert files_in(tmp_path / "results")[SUM] == tine.run(*night()[3:]).files[SUM] == f"{HEADER}C 'a' 7\n".encode()


def test_a_runs_own_sum_is_given_if_it_alone_is_asked_for(tine, subject, tmp_path):
    tine.check("run", "--out", tmp_path / "results", "--tests", write_list(tmp_path, {"alu": [covering("a", 5)]}), subject)
    other = tine.run("--tests", write_list(tmp_path, {"dma": [covering("a", 2)]}), subject)
    tine.check("wait", other.result["run"], "--out", tmp_path / "results", "--only", SUM)
    assert files_in(tmp_path / "results")[SUM] == other.files[SUM]


def test_commands_that_fill_one_folder_take_turns(tine, subject, tmp_path):
    out, names = tmp_path / "results", [f"t{number}" for number in range(6)]
    runs = [tine.run("--name", name, "--tests", write_list(tmp_path, {name: [covering("a", 1)]}), subject) for name in names]
    out.mkdir()
    with (out / RECEIPT).open("w") as receipt:
        fcntl.flock(receipt, fcntl.LOCK_EX)
        waits = [tine.start("wait", run.result["run"], "--out", out) for run in runs]
        wait_until(lambda: all("waiting for another command" in one.text_so_far("stderr") for one in waits), "all wait")
        assert not files_in(out)
    assert [one.wait().code for one in waits] == [0] * len(names)
    assert files_in(out)[SUM] == f"{HEADER}C 'a' 6\n".encode()


@pytest.mark.parametrize("count", [1, 600])
def test_wait_spares_the_inputs_that_run_would(count, tine, subject, tmp_path):
    out = tmp_path / "results"
    made = {"ref": [f"write=images/{number}," for number in range(count)], "old": ["write=empty,"]}
    tine.check("run", "--name", "job", "--out", out, "--tests", write_list(tmp_path, made), subject)
    run = tine.submit("--name", "job", "--input", out / "ref/images", "--tests", write_list(tmp_path, {"dut": []}), subject)
    tine.check("wait", run, "--out", out)
    assert len(os.listdir(out / "ref/images")) == count and not (out / "old").exists()


def test_a_cluster_keeps_where_a_job_came_from(start_cluster, subject, tmp_path):
    cluster, out = start_cluster(1, "--slots", 1), tmp_path / "results"
    cluster.check("run", "--out", out, "--tests", write_list(tmp_path, {"alu": [], "old": ["write=kept,1"]}), subject)
    cluster.check("wait", cluster.submit("--input", out / "old/kept", "--tests", write_list(tmp_path, {"alu": []}), subject), "--out", out)
    assert os.listdir(out / "old") == ["kept"]


def test_the_receipt_is_no_input_and_no_golden_file(tine, compile_program, subject, tmp_path):
    maker = compile_program('#include <fstream>\nint main() { std::ofstream("result") << 42; }')
    tine.check("run", "--out", tmp_path / "golden", maker)
    assert (tmp_path / "golden" / RECEIPT).exists()
    tests = write_list(tmp_path, {"alu": {"args": ["write=made/result,42", "list"], "expect": {"made": "golden"}}})
    outcome = tine.run("--input", tmp_path / "golden", "--tests", tests, subject)
    assert outcome.code == 0 and b"golden/result" in outcome.files["alu/stdout.log"], outcome
    assert RECEIPT.encode() not in outcome.files["alu/stdout.log"]


def test_a_damaged_receipt_makes_the_files_the_users(tine, subject, tmp_path):
    out = tmp_path / "results"
    tine.check("run", "--out", out, "--tests", write_list(tmp_path, {"alu": ["write=waves.vcd,1"]}), subject)
    (out / RECEIPT).write_bytes((out / RECEIPT).read_bytes()[:-1])
    outcome = tine("run", "--out", out, "--tests", write_list(tmp_path, {"alu": []}), subject)
    assert outcome.code == 0 and "is damaged" in outcome.stderr and "alu/waves.vcd" in files_in(out), outcome


def test_a_script_that_reads_every_file_as_text_finds_only_the_tests_words(tine, subject, tmp_path):
    out = tmp_path / "results"
    tine.check("run", "--out", out, "--tests", write_list(tmp_path, {"alu": ["write=mismatch.log,1"]}), subject)
    texts = {file.name: file.read_text(encoding="ascii") for file in out.rglob("*") if file.is_file()}
    assert texts[RECEIPT].replace("\n", "").isprintable() and "mismatch" not in texts[RECEIPT]


def test_a_receipt_of_version_1_is_read(tine, subject, tmp_path):
    out = tmp_path / "results"
    (out / "alu").mkdir(parents=True)
    (out / "alu/waves.vcd").write_text("1")
    (out / RECEIPT).write_bytes(base64.b64decode(VERSION_1))
    outcome = tine("run", "--out", out, "--tests", write_list(tmp_path, {"alu": []}), subject)
    assert outcome.code == 0 and "is damaged" not in outcome.stderr and "alu/waves.vcd" not in files_in(out), outcome


def test_no_output_takes_the_receipts_place(tine, compile_program):
    outcome = tine.run(compile_program(f'#include <fstream>\nint main() {{ std::ofstream("{RECEIPT}"), std::ofstream("other"); }}'))
    assert outcome.code == 4 and "receipt has that name" in outcome.stderr and list(outcome.files) == ["other"], outcome
