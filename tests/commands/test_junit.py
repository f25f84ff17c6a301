"""A JUnit report is one that CI servers read: its form is that of Jenkins's junit-10.xsd, and it is under GitLab's 30 MB."""

import random
from xml.etree import ElementTree

import pytest

from harness.listed import SUBJECT, by_name, write_list

MOST_BYTES = 30_000_000
# Of what the schema allows: each element's children, the attributes that it needs, and those that it may have.
MESSAGE = ((), (), ("message", "type"))
FORMS = {
    "testsuites": (("testsuite",), (), ()),
    "testsuite": (("properties", "testcase"), ("name", "tests", "failures", "errors"), ("skipped", "time")),
    "properties": (("property",), (), ()),
    "property": ((), ("name", "value"), ()),
    "testcase": (("failure", "error", "skipped", "system-out", "system-err"), ("name",), ("classname", "time")),
    "failure": MESSAGE, "error": MESSAGE, "skipped": MESSAGE, "system-out": ((), (), ()), "system-err": ((), (), ()),
}

# Arguments: a test's number, how often it repeats a piece of text, that piece, and its exit code.
WORDY = r"""
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  std::printf("first of %s\n", argv[1]);
  for (long i = std::atol(argv[2]); i > 0; --i) std::printf(i % 50 ? "%s" : "%s\n", argv[3]);
  std::printf("\nlast of %s\n", argv[1]);
  return std::atoi(argv[4]);
}
"""
FORKS = r"""
#include <tine/tine.h>
#include <cstdlib>
#include <stdexcept>
#include <string>
int main(int, char** argv) {
  const std::size_t every = std::atol(argv[2]), padding = std::atol(argv[3]);
  const auto work = [=](std::size_t i) {
    if (i % every == 0) throw std::runtime_error("wrong <sum> " + std::string(padding, '"'));
  };
  tine::fork_each(std::atol(argv[1]), work).join_all();
}
"""


def read(path):
    assert path.stat().st_size < MOST_BYTES
    root = ElementTree.parse(path).getroot()
    for element in root.iter():
        children, needed, optional = FORMS[element.tag]
        assert {child.tag for child in element} <= set(children) and set(needed) <= set(element.keys()) <= {*needed, *optional}
    return list(root.iter("testcase"))


def test_each_reason_and_seed_is_in_its_cases_text(tine, compile_program, tmp_path):
    (tmp_path / "golden").write_text("b")
    tests = {"good": [], "differs": {"args": ["write=sum,a"], "expect": {"sum": "golden"}}, "known": ["say=%Error: <old> & \1", "exit=1"],
             "unneeded": [], "hangs": {"args": ["hang"], "timeout": 0.1}}
    waive = [{"test": name, "error": "old", "reason": "BUG-1 <b>"} for name in ("known", "unneeded")]
    run = tine.run("--tests", write_list(tmp_path, tests, waive), "--junit", tmp_path / "xml", compile_program(SUBJECT)).result["run"]
    texts = {case.get("name"): "".join(case.itertext()) for case in read(tmp_path / "xml")}
    for name, test in by_name(tine, run).items():
        assert (test["reason"] or "").replace("\1", "?") in texts[name] and f"seed: {test['seed']}\n" in texts[name]
    assert "unneeded_waiver: BUG-1 <b>" in texts["unneeded"]


@pytest.mark.parametrize("seed", range(2))
def test_a_bad_night_keeps_every_failure_and_both_ends_of_its_text(seed, tine, compile_program, tmp_path):
    choose, sizes = random.Random(seed), {}
    for job in "a", "b":
        tests = {}
        for number in range(20):
            piece = choose.choice(["retired ", "<&>", "誤é€"])
            size = choose.choice([0, 2000, 3_000_000])
            sizes[f"{job}{number}"] = size
            tests[f"{job}{number}"] = [f"{job}{number}", str(size // len(piece.encode())), piece, "1"]
        tine("run", "--tests", write_list(tmp_path, tests), "--name", job, "--night", "n", compile_program(WORDY))
    assert tine("wait", "--night", "n", "--junit", tmp_path / "xml").code == 1
    cases = read(tmp_path / "xml")
    assert [case.get("name") for case in cases] == list(sizes) and (tmp_path / "xml").stat().st_size > 0.9 * MOST_BYTES
    for case in cases:
        name, text = case.get("name"), case.findtext("system-out")
        assert f"after: last of {name}" in case.findtext("failure")
        assert text.startswith(f"first of {name}\n") and text.endswith(f"\nlast of {name}\n") and "\ufffd" not in text
        assert ("to see all: tine logs" in text) == (sizes[name] > 2000)


def test_long_reasons_are_cut_before_any_case_is_left_out(tine, compile_program, tmp_path):
    tine("run", "--junit", tmp_path / "xml", compile_program(FORKS), "--", 5000, 1, 900)
    failures = [case.findtext("failure") for case in read(tmp_path / "xml")]
    assert len(failures) == 5000 and all("wrong <sum>" in text and f"--task 0.{i}" in text for i, text in enumerate(failures))


def test_cases_that_passed_are_the_first_to_share_one(tine, compile_program, tmp_path):
    tine("run", "--name", "n" * 250, "--junit", tmp_path / "xml", compile_program(FORKS), "--", 100_000, 1000, 0)
    *cases, rest = read(tmp_path / "xml")
    assert [case.get("name") for case in cases if case.find("failure") is not None] == [f"0.{i}" for i in range(0, 100_000, 1000)]
    assert rest.get("name") == f"{100_000 - len(cases)} more (passed)"
