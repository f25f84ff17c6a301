"""tests.toml means what docs/tests.md says, and a bad one is refused by its line before anything runs."""

import json
import resource

import pytest

from harness.build import REPO
from harness.examples import EXAMPLES
from harness.listed import SUBJECT, by_name, verdicts, write_list

LIST = """\
args = ["say=top {seed}", "show=rom.hex"]
files = { "rom.hex" = "common/rom.hex" }
pass = "^top"

[[test]]
name = "plain"

[[test]]
name = "own"
args = ["show=data/deep/a.bin", "write=sim.log,signed"]
files = { "rom.hex" = "other.hex", data = "folder" }
expect = { "sim.log" = "golden.txt" }
logs = ["sim.log"]
pass = '''
signed'''
cost = 1.5
memory = "64M"

[[test]]
name = "drawn"
seeds = 2

[[test]]
name = "fixed"
seeds = [7, 99]
fail = "top 99"
"""
FILES = {"common/rom.hex": "common\n", "other.hex": "other\n", "folder/deep/a.bin": "deep\n", "golden.txt": "signed"}


@pytest.fixture(scope="module")
def bench(compile_program):
    return compile_program(SUBJECT)


@pytest.fixture
def listed(tmp_path):
    for name, text in (FILES | {"tests.toml": LIST}).items():
        (tmp_path / "list" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "list" / name).write_text(text)
    return tmp_path / "list/tests.toml"


def test_defaults_seeds_and_files_reach_each_test(tine, bench, listed):
    ran = tine.run("--tests", listed, bench, cwd="/")
    tests = by_name(tine, ran.result["run"])
    assert list(tests) == ["plain", "own", "drawn-1", "drawn-2", "fixed-7", "fixed-99"]
    assert [name for name, test in tests.items() if test["verdict"] != "passed"] == ["fixed-99"] and ran.code == 1
    seeds = {name: test["seed"] for name, test in tests.items()}
    assert (seeds["fixed-7"], seeds["fixed-99"], len(set(seeds.values()))) == (7, 99, 6)
    for name, seed in seeds.items():
        assert 1 <= seed < 2**31
        assert ran.files[f"{name}/stdout.log"].decode() == f"top {seed}\n" + ("other\ndeep\n" if name == "own" else "common\n")


def test_a_seed_goes_by_the_runs_seed_and_the_name_alone(tine, bench, listed):
    def seeds(*flags):
        return {name: test["seed"] for name, test in by_name(tine, tine.run("--tests", listed, *flags, bench).result["run"]).items()}

    whole = seeds("--seed", 1)
    assert seeds("--seed", 1, "--only", "*-2", "--only", "own") == {name: whole[name] for name in ("own", "drawn-2")}
    assert seeds("--seed", 2)["drawn-2"] != whole["drawn-2"]


def test_a_list_saved_on_windows_reads_the_same(tine, bench, listed):
    clean = tine.run("--tests", listed, "--seed", 1, bench)
    listed.write_bytes(LIST.replace("\n", "\r\n").encode("utf-8-sig"))
    assert tine.run("--tests", listed, "--seed", 1, bench).answer == clean.answer
    listed.write_bytes(LIST.encode("utf-16"))
    refused = tine.run("--tests", listed, bench)
    assert refused.code == 2 and "UTF-8" in refused.stderr


# Each follows the two lines that begin a test named "a". The last line is the bad one.
MISTAKES = {
    'pass = "open': "TOML",
    "seed = 3": 'unknown key "seed"; each test begins with [[test]], and the keys are after, args, ',
    "[[tests]]": 'unknown key "tests"',
    'args = "+a +b"': "'args' needs a list, in brackets; write it as in args = [",
    'args = ["a",\n 3]': "'args' needs text, in quotes",
    'args = ["\\u0000"]': "no zero byte",
    "seeds = 0": "from 1 to 1000000",
    "seeds = 9_000_000_000": "from 1 to 1000000",
    "seeds = []": "at least one seed",
    "seeds = [2147483648]": "from 1 to 2147483647",
    'timeout = "1h"': "a number of seconds",
    "timeout = nan": "a number of seconds",
    "cost = -1": "a number of seconds",
    "max_time = 1.5": "a whole number",
    'memory = "lots"': 'as in memory = "2G"',
    'memory = "99999999999999G"': 'as in memory = "2G"',
    'fail = "(open"': "not an RE2 expression",
    r'fail = "\bERROR\b"': "has a backspace",
    r'fail = "TIMEOUT|MISMATCH\n"': "asks for a newline",
    r"fail = '[(]ERROR.*\n'": "asks for a newline",
    r'fail = "^(TIMEOUT|\nMISMATCH)"': "asks for a newline",
    'logs = ["**/*.log"]': "no star matches a slash",
    'logs = ["logs/**.log"]': "no star matches a slash",
    "branch_at = 5": "move it above the first [[test]]",
    'files = { rom.hex = "other.hex" }': "quotes around a name that has a dot",
    'files = { "../up" = "other.hex" }': "not a name in a test's working folder",
    'logs = ["/sim.log"]': "not a name in a test's working folder",
    'files = { a = "missing.hex" }': "missing.hex: No such file",
    'expect = { a = "missing.txt" }': "missing.txt: No such file",
    'files = { a = "other.hex", "a/b" = "other.hex" }': "both a file and a folder",
    "[[test]]": "has no 'name'",
    '[[test]]\nname = "a"': 'two tests are named "a"; rename this one, or that of line 2',
    'seeds = 2\n[[test]]\nname = "a-2"': 'two tests are named "a-2"',
    '[[test]]\nname = "a/b"': "cannot name a test",
    '[[test]]\nname = ".."': "cannot name a test",
    '[[test]]\nname = "0.1"': "for a task's id",
    'seeds = 1_000_000\n[[test]]\nname = "b"': "passes 1000000 tests",
}


def test_a_mistake_gets_its_file_line_and_remedy_and_makes_no_run(tine, bench, listed):
    for lines, message in MISTAKES.items():
        listed.write_text(f'[[test]]\nname = "a"\n{lines}\n')
        refused = tine("submit", "--tests", listed, bench)
        assert refused.code == 2 and message in refused.stderr, refused
        assert refused.stderr.startswith(f"tine: {listed}:{2 + len(lines.splitlines())}: "), refused
    assert json.loads(tine.check("ls", "--json")) == []


def test_patterns_and_logs_that_only_look_like_mistakes_are_taken(tine, compile_program, tmp_path):
    patterns = ["BAD[^\n]*", r"BAD[^\n]*", "BAD\n?", r"BAD(\r?\n|$)", r"\bBAD\b"]
    patterns += [r"BAD|a\\n", r"BAD|\Qa\n\E", "(?:.|\n)*BAD", "[[:alpha:]\n]AD", "BAD|é"]
    tests = {f"t{i}": {"args": ["write=logs/a/b,BAD"], "fail": each, "logs": ["logs/**"]} for i, each in enumerate(patterns)}
    run = tine.run("--tests", write_list(tmp_path, tests), compile_program(SUBJECT)).result["run"]
    assert [("a line matches fail" in json.dumps(test)) for test in by_name(tine, run).values()] == [True] * len(patterns)


def test_a_choice_of_no_tests_is_refused(tine, bench, listed):
    passed = tine.run("--tests", listed, "--only", "plain", bench).result["run"]
    no_list = tine.run(bench).result["run"]
    for flags, message in [
        (("--tests", listed, "--only", "plain", "--only", "drawn"), 'such as "drawn-1"'),
        (("--tests", listed, "--failed-in", passed), "none failed"),
        (("--tests", listed, "--failed-in", no_list), "had no --tests"),
        (("--tests", "/dev/null"), "has no tests"),
        (("--tests", listed.parent / "none.toml"), "check --tests"),
        (("--only", "plain"), "--tests"),
    ]:
        refused = tine("submit", *flags, bench)
        assert refused.code == 2 and message in refused.stderr, refused
    assert len(json.loads(tine.check("ls", "--json"))) == 2


def test_only_the_chosen_tests_need_their_files(tine, bench, listed):
    (listed.parent / "other.hex").unlink()
    assert tine.run("--tests", listed, "--only", "drawn-*", bench).code == 0


def test_a_list_may_have_more_files_than_can_be_open(tine, bench, tmp_path):
    (tmp_path / "many").mkdir()
    for number in range(600):
        (tmp_path / f"many/{number}").write_text("x" * 65536 + str(number))
    listed = write_list(tmp_path, {"last": ["show=many/99"]}, files={"many": "many"}, **{"pass": "x99$"})
    ran = tine.run("--slots", 1, "--tests", listed, bench, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512)))
    assert ran.code == 0 and ran.files["last/stdout.log"] == b"x" * 65536 + b"99", ran


def test_some_seeds_of_the_example_find_its_bug(tine):
    ran = tine.run("--tests", REPO / "examples/store_buffer/tests.toml", "--seed", 1, EXAMPLES / "store_buffer")
    found = verdicts(tine, ran.result["run"])
    failed = list(found.values()).count("failed")
    assert len(found) == 41 and found["reverse"] == "passed" and 0 < failed < 20
    [heading] = [line for line in ran.stderr.splitlines() if "%Error" in line]
    assert heading.startswith(f"{failed} failed: ") and "load from 0x" in heading
