"""Tags, a multiplier for seeds, `include`, and {name} and {seed} in a list."""

import os
import random

import pytest

from harness.listed import SUBJECT, by_name, verdicts, write_list


@pytest.fixture
def run_list(tine, compile_program):
    return lambda listed, *flags: tine.run("--tests", listed, *flags, compile_program(SUBJECT))


def names(tine, ran):
    assert ran.result, ran
    return list(by_name(tine, ran.result["run"]))


def refusal(outcome):
    assert outcome.code == 2 and not outcome.result, outcome
    return outcome.stderr


def fill(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def test_tags_choose_tests_and_change_no_seed(tine, run_list, tmp_path):
    tests = {"a": {"tags": ["smoke"]}, "b": {"tags": ["slow", "smoke"], "seeds": 2}, "c": {"tags": ["slow"], "args": ["exit=1"]}, "d": {}}
    listed = write_list(tmp_path, tests, tags=["all"], args=["say={seed}"])
    whole, smoke = run_list(listed, "--seed", 1, "--tag", "all"), run_list(listed, "--seed", 1, "--tag", "smoke")
    assert names(tine, whole) == ["a", "b-1", "b-2", "c", "d"] and names(tine, smoke) == ["a", "b-1", "b-2"]
    assert smoke.files.items() <= whole.files.items()
    assert names(tine, run_list(listed, "--tag", "smoke", "--tag", "slow", "--only", "[acd]")) == ["a", "c"]
    assert names(tine, run_list(listed, "--tag", "slow", "--failed-in", whole.result["run"])) == ["c"]
    assert 'no test has the tag "smok"; its tags are all, slow, smoke' in refusal(run_list(listed, "--tag", "smoke", "--tag", "smok"))
    assert "no test that --only chooses has the tag slow" in refusal(run_list(listed, "--tag", "slow", "--only", "a"))
    assert "is not one tag" in refusal(run_list(write_list(tmp_path, {"a": {"tags": ["smoke, slow"]}})))


def test_a_multiplier_scales_each_count_of_seeds(tine, run_list, tmp_path):
    tests = {"counted": {"seeds": 4}, "listed": {"seeds": [7, 9]}, "single": {}, "bad": {"seeds": 1, "args": ["exit=1"]}}
    listed = write_list(tmp_path, tests, args=["say={seed}"])
    few, many = (run_list(listed, "--seed", 1, "--seed-multiplier", factor) for factor in (0.01, 2.5))
    assert names(tine, few) == ["counted-1", "listed-7", "listed-9", "single", "bad-1"]
    assert len(names(tine, many)) == 10 + 3 + 3 and few.files.items() <= many.files.items()
    assert names(tine, run_list(listed, "--failed-in", many.result["run"])) == ["bad-1", "bad-2", "bad-3"]
    for factor in ("0", "-1", "nan"):
        assert "must be more than 0" in refusal(run_list(listed, "--seed-multiplier", factor))
    assert "the list passes 1000000 tests" in refusal(run_list(listed, "--seed-multiplier", "1e30"))


def test_a_name_and_a_seed_choose_files(tine, run_list, tmp_path):
    fill(tmp_path, {"hex/add.hex": "A", "hex/sub.hex": "S", "gen/7": "seven", "gen/9": "nine", "gold/add-7": "7", "gold/add-9": "0",
                    "gold/sub-7": "7"})
    tests = {"add": {"seeds": [7, 9]}, "sub": {"seeds": [7]}, "own": {"files": {"p": "hex/add.hex", "in": "gen/9"}, "expect": {}}}
    top = {"files": {"p": "hex/{name}.hex", "in": "gen/{seed}"}, "expect": {"{name}.sig": "gold/{name}-{seed}"}}
    ran = run_list(write_list(tmp_path, tests, args=["show=p", "show=in", "write={name}.sig,{seed}"], **top))
    assert verdicts(tine, ran.result["run"]) == {"add-7": "passed", "add-9": "failed", "sub-7": "passed", "own": "passed"}, ran
    assert [ran.files[f"{name}/stdout.log"] for name in names(tine, ran)] == [b"Aseven", b"Anine", b"Sseven", b"Anine"]
    assert "gen/8: No such file" in refusal(run_list(write_list(tmp_path, {"add": {"seeds": [7, 8]}}, files=top["files"])))


def test_a_seed_has_reached_a_bench_that_opens_the_file_which_it_chose(tine, run_list, tmp_path):
    fill(tmp_path, {"gen/7": "seven", "gen/9": "nine"})
    ran = run_list(write_list(tmp_path, {"opens": ["show=in"], "ignores": ["show=other"]}, seeds=[7, 9], files={"in": "gen/{seed}"}))
    assert verdicts(tine, ran.result["run"]) == {"opens-7": "passed", "opens-9": "passed", "ignores-7": "failed", "ignores-9": "failed"}


class Tree:
    """A random tree of lists, and what a plain model says that each test prints."""

    def __init__(self, draw, root):
        self.draw, self.root, self.count, self.printed = draw, root, 0, {}

    def keys(self, folder):
        self.count += 1
        mark = f"k{self.count}"
        fill(folder, {mark: mark + "\n"})
        keys = {"args": [f"say={mark}"], "files": {self.draw.choice("fg"): mark}, "tags": [mark],
                "fail": f"^{mark}$|^k{self.draw.randrange(self.count)}$"}
        return {key: value for key, value in keys.items() if self.draw.random() < 0.6}

    def write(self, depth, has_tests):
        """Returns the file's path, its keys, the files that it includes, and its tests."""
        self.count += 1
        folder = self.root / f"d{self.count}"
        top = self.keys(folder)
        included = [self.write(depth + 1, self.draw.random() < 0.5) for _ in range(self.draw.randrange(4 - depth))]
        tests = {f"t{self.count}_{number}": self.keys(folder) for number in range(self.draw.randrange(1, 3) * has_tests)}
        path = write_list(folder, tests, include=[os.path.relpath(file[0], folder) for file in included], **top)
        # Beside other tests, a file that has keys and only others' tests must say that it is a list.
        for other, keys, _, own in filter(self.brings_tests, included):
            if keys and not own and (tests or any(file[3] for file in included)):
                other.write_text(other.read_text() + "test = []\n")
        return path, top, included, tests

    def brings_tests(self, file):
        return bool(file[3]) or any(map(self.brings_tests, file[2]))

    def tops(self, file):
        """Its tops, lowest first, and the lists that it includes."""
        tops, lists = [], []
        for other in file[2]:
            more_tops, more_lists = ([], [other]) if self.brings_tests(other) else self.tops(other)
            tops, lists = tops + more_tops, lists + more_lists
        return tops + [file[1]], lists

    def tests(self, file, lower=()):
        """By name, the keys that lie over each other for each."""
        tops, lists = self.tops(file)
        layers = [*lower, *tops]
        found = {name: keys for other in lists for name, keys in self.tests(other, layers).items()}
        return found | {name: [*layers, own] for name, own in file[3].items()}


@pytest.mark.parametrize("seed", range(8))
def test_random_trees_of_includes_agree_with_a_model(seed, tine, compile_program, tmp_path):
    tree = Tree(random.Random(seed), tmp_path)
    top = tree.write(depth=0, has_tests=True)
    expected = tree.tests(top)
    fill(tmp_path, {"input": "input\n"})
    command = ("--input", f"f={tmp_path / 'input'}", "--input", f"g={tmp_path / 'input'}", compile_program(SUBJECT), "--", "show=f",
               "show=g")
    ran = tine.run("--tests", top[0], *command)
    assert names(tine, ran) == list(expected)
    found = verdicts(tine, ran.result["run"])
    for name, layers in expected.items():
        files = {"f": "input", "g": "input"} | {file: path for keys in layers for file, path in keys.get("files", {}).items()}
        said = [*files.values(), *(argument[4:] for keys in layers for argument in keys.get("args", []))]
        fail = [keys["fail"] for keys in layers if "fail" in keys][-1:]
        assert ran.files[f"{name}/stdout.log"].decode().split() == said
        assert (found[name] == "failed") == any(f"^{word}$" in pattern for pattern in fail for word in said)
    tags = {name: [tag for keys in layers for tag in keys.get("tags", [])] for name, layers in expected.items()}
    for tag in sorted({tag for some in tags.values() for tag in some})[:2]:
        assert names(tine, tine.run("--tests", top[0], "--tag", tag, *command)) == [name for name in expected if tag in tags[name]]


def test_the_nearest_plusarg_is_the_first_and_the_last(tine, compile_program, tmp_path):
    fill(tmp_path, {"common.toml": 'args = ["+n=1"]', "tests.toml": 'include = "common.toml"\nargs = ["+n=2"]\n[[test]]\nname = "t"'})
    program = compile_program('#include <cstdio>\nint main(int argc, char** argv) { std::printf("%s %s", argv[1], argv[argc - 1]); }')
    assert tine.run("--tests", tmp_path / "tests.toml", program).files["t/stdout.log"] == b"+n=2 +n=2"


@pytest.mark.parametrize("included, words", [
    ("\n\nseeds = 0", "sub/more.toml:3: 'seeds' needs"), ("\nargs = [", "sub/more.toml:2:"), (None, "tests.toml:2: "),
    ('include = "../tests.toml"', "sub/more.toml:1: with this, "),
    ('\n[[test]]\nname = "t"', "tests.toml:4: two tests are named \"t\"; rename this one, or that of line 3 of "),
    ('[[test]]\nname = "u"\nfiles = { a = "none" }', "sub/more.toml:3: "),
    ('branch_at = 5\n[[test]]\nname = "u"', "more.toml:1: 'branch_at' is for the whole list"),
    ('[[test]]\nname = "u"\ncommand = "make"', "more.toml:3: this 'command' would start in the folder of "),
    ('[[test]]\nname = "u"\ninclude = "x"', "more.toml:3: 'include' is for the whole list")])
def test_a_bad_include_is_refused_at_its_own_line(included, words, run_list, tmp_path):
    fill(tmp_path,
         {"tests.toml": '# First.\ninclude = ["empty.toml", "sub/more.toml", "empty.toml"]\n[[test]]\nname = "t"', "empty.toml": ""})
    fill(tmp_path, {"sub/more.toml": included} if included else {})
    assert words in refusal(run_list(tmp_path / "tests.toml"))
