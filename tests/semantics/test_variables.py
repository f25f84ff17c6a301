"""A program has the variables that its list and --env give, and none of the host's. One that it missed is named."""

import random
import re
import subprocess

import pytest

from harness.listed import by_name, verdicts, write_list

FIXED = {"HOME": "/", "LANG": "C", "PATH": "/usr/bin", "TZ": "UTC0", "USER": "tine"}

# Each argument is a variable to show, but for those that begin with a dash.
ASKER = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <string>
void Show(const char* name) {
  const char* value = std::getenv(name);
  std::printf("%s%s%s\n", name, value ? "=" : "", value ? value : "");
}
int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) {
    const std::string word = argv[i];
    if (word == "-branch") tine_branch();
    else if (word == "-set") setenv(argv[++i], "set", 1);
    else if (word == "-unset") unsetenv(argv[++i]);
    else if (word == "-child") tine::fork([name = argv[++i]] { Show(name); }).join();
    else Show(argv[i]);
  }
}
"""
LISTER = r"""
#include <tine/tine.h>
#include <cstdio>
int main(int, char**, char** variables) {
  tine_branch();
  while (*variables) std::puts(*variables++);
}
"""


@pytest.fixture(scope="module")
def asker(compile_program):
    return compile_program(ASKER)


def missed(outcome):
    return sorted(re.findall(r"warning: .* asked for the variable (\w+), which only the submitter had", outcome.stderr))


@pytest.mark.parametrize("seed", range(4))
def test_variables_add_up_as_a_plain_model_says(tine, asker, tmp_path, seed):
    draw = random.Random(seed)
    names = [f"V{number}" for number in range(80)] + list(FIXED)
    values = ["", "two words", "a=b", "{seed}", "x{seed}y{seed}", "ünï", "'\"$HOME"]

    def some(count):
        return {name: draw.choice(values) + draw.choice(["", str(draw.random())]) for name in draw.sample(names, count)}

    top, flags = some(12), some(12)
    host = dict.fromkeys(draw.sample(names[:80], 60), "leaked")
    tests = {f"t{number}": {"env": some(draw.randrange(12)), "args": draw.sample(names, 30)} for number in range(12)}
    given = [word for name, value in flags.items() for word in ("--env", f"{name}={value}")]
    ran = tine.run("--tests", write_list(tmp_path, tests, env=top), *given, asker, env=host)
    assert ran.code == 0
    lacking = set()
    for name, test in by_name(tine, ran.result["run"]).items():
        has = FIXED | top | flags | tests[name]["env"]
        lines = [f"{key}={has[key]}" if key in has else key for key in tests[name]["args"]]
        assert ran.files[f"{name}/stdout.log"].decode().splitlines() == [
            line.replace("{seed}", str(test["seed"])) for line in lines
        ]
        lacking |= set(tests[name]["args"]) - set(has)
    assert missed(ran) == sorted(lacking & set(host)) and len(missed(ran)) > 16


def test_a_job_without_a_list_has_its_variables_in_every_task(tine, asker, compile_program):
    ran = tine.run("--env", "A=0", "--env", "A={seed}", asker, "--", "A", "-child", "A", "-child", "B", env={"B": "1"})
    assert (ran.stdout, missed(ran)) == ("A={seed}\nA={seed}\nB\n", ["B"])
    listed = tine.run("--env", "A=1", "--env", "PATH=/bin", compile_program(LISTER))
    assert dict(line.split("=") for line in listed.stdout.split()) == FIXED | {"A": "1", "PATH": "/bin"}


def test_the_submitters_environment_changes_only_the_warnings(tine, asker):
    words = ("--seed", 1, "--env", "GONE=1", asker, "--", "SUITE", "-unset", "GONE", "GONE", "-unset", "HOME", "HOME")
    without, exported = tine.run(*words), tine.run(*words, env={"SUITE": "floating", "GONE": "2", "HOME": "/tmp"})
    assert without.answer == exported.answer
    assert (missed(without), missed(exported)) == ([], ["SUITE"])
    assert missed(tine.wait(exported.result["run"])) == ["SUITE"]
    assert missed(tine.wait(without.result["run"], env={"SUITE": "floating"})) == []
    assert tine("replay", exported.result["run"]).code == 0


def test_a_program_that_is_started_directly_is_warned_too(tine, asker, tmp_path):
    env = tine.env | {"SUITE": "floating"}
    ran = subprocess.run([asker, "SUITE"], env=env, cwd=tmp_path, capture_output=True, text=True, check=True)
    assert (ran.stdout, missed(ran)) == ("SUITE\n", ["SUITE"])


def test_failed_in_keeps_the_variables_that_are_not_given_again(tine, asker, tmp_path):
    listed = write_list(tmp_path, {"one": ["A", "B"]}, fail="B=broken")
    first = tine.run("--tests", listed, "--env", "A=kept", "--env", "B=broken", asker)
    again = tine.run("--tests", listed, "--failed-in", first.result["run"], "--env", "B=mended", asker)
    assert (first.code, again.code, again.files["one/stdout.log"]) == (1, 0, b"A=kept\nB=mended\n")


def test_after_a_shared_boot_a_test_has_its_own_unless_the_boot_used_them(tine, asker, tmp_path):
    words = ["READ", "ABSENT", "-set", "SET", "-unset", "UNSET", "-branch", "LATE", "NEW", "READ", "SET"]
    late = ["READ", "ABSENT", "SET", "UNSET"]
    tests = {name: {"env": {name: "own"}} for name in [*late, "LATE", "NEW"]} | {"same": {"env": {"READ": "top"}}}
    top = {"READ": "top", "LATE": "top", "UNSET": "top"}
    ran = tine.run("--tests", write_list(tmp_path, tests, args=words, env=top, branch_at="call"), asker)
    told = by_name(tine, ran.result["run"])
    for name in late:
        assert f"refused: its variable {name} comes too late" in told.pop(name)["reason"]
    assert {name: ran.files[f"{name}/stdout.log"].decode().split()[2:] for name in told} == {
        "LATE": ["LATE=own", "NEW", "READ=top", "SET=set"],
        "NEW": ["LATE=top", "NEW=own", "READ=top", "SET=set"],
        "same": ["LATE=top", "NEW", "READ=top", "SET=set"],
    }


def test_a_boot_that_may_have_read_every_variable_is_shared_only_by_tests_with_the_same(tine, compile_program, tmp_path):
    listed = write_list(tmp_path, {"same": {}, "other": {"env": {"A": "2"}}}, env={"A": "1"}, branch_at="call")
    ran = tine.run("--tests", listed, compile_program(LISTER))
    assert verdicts(tine, ran.result["run"]) == {"same": "passed", "other": "failed"}


@pytest.mark.parametrize(
    ("env", "flags", "message"),
    [
        ({"A": 1}, [], "'env' needs text, in quotes"),
        ({"A": "a\0b"}, [], "'env' needs text with no zero byte"),
        ({"A=B": "1"}, [], "cannot name a variable"),
        ({"": "1"}, [], "cannot name a variable"),
        (["A=1"], [], "'env' needs names and values"),
        ({}, ["--env", "HOME"], "needs a name and a value"),
        ({}, ["--env", "=1"], "needs a name and a value"),
    ],
)
def test_a_bad_variable_is_refused(tine, asker, tmp_path, env, flags, message):
    refused = tine.run("--tests", write_list(tmp_path, {"one": {"env": env}}), *flags, asker)
    assert refused.code == 2 and message in refused.stderr
