"""Every report goes by tests' names: the summary, `tine tests`, JUnit and `tine ls`, for one run and for a night."""

import json
import shlex
from xml.etree import ElementTree

import pytest

from harness.listed import SUBJECT, by_name, verdicts, write_list
from harness.processes import wait_until

HOSTILE = "<b>$(x) \033[2J'"


def mismatch(time, address):
    return [f"say=[{time:>8}] %Error: alu.sv:12: wrong sum at 0x{address:x}"]


UNDERFLOW = ["say=UVM_ERROR fifo.sv(7) @ 30: env [FIFO] underflow"]
MIXED = {"good": ["say=fine"], "sum-a": mismatch(5, 0xAB), "sum-b": mismatch(12345, 0x8000), HOSTILE: UNDERFLOW}


@pytest.fixture(scope="module")
def bench(compile_program):
    return compile_program(SUBJECT)


@pytest.fixture(params=["standalone", "cluster"])
def anywhere(request, tine, start_cluster):
    return tine if request.param == "standalone" else start_cluster(3, "--slots", 1)


def test_a_run_is_reported_and_looked_into_by_names(anywhere, bench, tmp_path):
    listed = write_list(tmp_path, MIXED)
    ran = anywhere.run("--tests", listed, "--junit", tmp_path / "junit.xml", bench)
    run = ran.result["run"]
    assert ran.code == 1 and "4 tests: 1 passed, 3 failed\n" in ran.stderr and "\033" not in ran.stderr, ran
    assert [line.split(":")[0] for line in ran.stderr.splitlines() if ".sv" in line] == ["2 failed", "1 failed"]
    commands = [shlex.split(line, comments=True) for line in ran.stderr.splitlines() if line.startswith("  tine ")]
    assert [command[-1] for command in commands] == ["sum-a", "sum-b", "0.3"]
    anywhere.check(*commands[1][1:])

    tests = by_name(anywhere, run)
    assert list(tests) == list(MIXED) and list(tests["good"]) == ["name", "task", "seed", "verdict", "reason", "cpu_seconds"]
    assert tests["sum-b"]["task"] == "0.2" and "wrong sum at 0x8000" in tests["sum-b"]["reason"]
    assert "\033" not in anywhere.check("tests", run) + anywhere.check("ls")
    cases = {case.get("name"): case for case in ElementTree.parse(tmp_path / "junit.xml").iter("testcase")}
    assert list(cases) == [name.replace("\033", "?") for name in MIXED] and cases["good"].find("failure") is None
    assert cases["sum-a"].find("failure").get("type") == cases["sum-b"].find("failure").get("type")
    assert "wrong sum at 0xab" in cases["sum-a"].findtext("system-out")

    assert anywhere.check("logs", run, "--task", "good") == anywhere.check("logs", run, "--task", "0.0") == "fine\n"
    assert "underflow" in anywhere.check("logs", run, "--task", HOSTILE)
    for command in "logs", "replay", "debug":
        refused = anywhere(command, run, "--task", "sum-c")
        assert refused.code == 2 and f"tine tests {run}" in refused.stderr, refused
    assert anywhere.check("__complete", "--", "debug", run, "--task", "s").split() == ["sum-a", "sum-b"]
    assert {name.split("/")[0] for name in anywhere.wait(run, "--only", "sum-*").files} == {"sum-a", "sum-b"}

    again = anywhere.run("--tests", listed, "--failed-in", run[:8], bench)
    assert again.result["seed"] == ran.result["seed"]
    assert again.files == {name: data for name, data in ran.files.items() if not name.startswith("good/")}


def test_failed_in_never_drops_a_test_or_its_seed_silently(tine, bench, tmp_path):
    run = tine.run("--tests", write_list(tmp_path, MIXED), "--seed", 1, bench).result["run"]
    flags = ("--tests", write_list(tmp_path, {"sum-a": []}), "--failed-in", run, bench)
    for more, message in [((), "lacks the test"), (("--only", "sum-a", "--seed", 2), "leave out --seed")]:
        refused = tine.run(*flags, *more)
        assert refused.code == 2 and message in refused.stderr, refused
    assert tine.run(*flags, "--only", "sum-a").code == 0


def marks_in_junit(path):
    lines = [line for case in ElementTree.parse(path).iter("testcase") for line in "".join(case.itertext()).splitlines()]
    return [line.removeprefix("new: ") for line in lines if line.startswith("new: ")]


def test_failures_are_new_or_not_by_the_same_jobs_last_run(anywhere, bench, tmp_path):
    def run(tests, *flags):
        return anywhere.run("--tests", write_list(tmp_path, tests), *flags, bench)

    assert "new" not in run({"a": mismatch(1, 2), "b": [], "c": [], "d": mismatch(1, 2)}, "--name", "cpu").stderr
    tonight = {"a": mismatch(3, 4), "b": mismatch(5, 6), "c": UNDERFLOW, "d": UNDERFLOW}
    run(tonight, "--name", "another job")
    run(tonight, "--name", "cpu", "--only", "b")
    ran = run(tonight, "--name", "cpu", "--night", "friday", "--junit", tmp_path / "junit.xml")
    for text in ran.stderr, anywhere.check("ls", "--night", "friday"):
        assert [line.split(":")[0] for line in text.splitlines() if ".sv" in line] == ["2 failed, with a new error", "2 failed, 1 new"]
    [entry] = json.loads(anywhere.check("ls", "--night", "friday", "--failed", "--json"))
    assert {test["name"]: test["new"] for test in entry["unpassed_tests"]} == {"a": False, "b": True, "c": True, "d": True}
    assert marks_in_junit(tmp_path / "junit.xml") == ["false", "true", "true", "true"]


FAILS_BY_SEED = r"""
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  if (std::atol(argv[1]) % 5 == 0) std::printf("%%Error: fifo.sv:12: %s\n", argv[2]);
}
"""


def test_a_failure_of_a_seed_is_new_only_if_its_section_had_no_such_error(tine, compile_program, tmp_path):
    def night(number, errors, pinned):
        tests = {name: {"args": ["{seed}", error], "seeds": 40} for name, error in errors.items()}
        tests["pinned"] = {"args": ["{seed}", "stuck"], "seeds": [pinned]}
        flags = ("--seed", number, "--night", f"n{number}", "--junit", tmp_path / "junit.xml")
        return tine.run("--tests", write_list(tmp_path, tests), *flags, compile_program(FAILS_BY_SEED))

    night(1, {"same": "overflow", "changed": "overflow"}, 5)
    ran = night(2, {"same": "overflow", "changed": "underflow", "same-too": "overflow"}, 10)
    [entry] = json.loads(tine.check("ls", "--night", "n2", "--failed", "--json"))
    marks = {test["name"]: test["new"] for test in entry["unpassed_tests"]}
    sections = {(name.rpartition("-")[0], is_new) for name, is_new in marks.items()}
    assert sections == {("same", False), ("changed", True), ("same-too", True), ("pinned", False)}
    rows = tine.check("tests", ran.result["run"]).splitlines()
    assert {row.split()[0] for row in rows if "new: " in row} == {name for name, is_new in marks.items() if is_new}
    assert [mark == "true" for mark in marks_in_junit(tmp_path / "junit.xml")] == list(marks.values())


def test_a_night_is_listed_cancelled_waited_for_and_exported_as_one(anywhere, bench, tmp_path):
    def submit(name, night, tests):
        return anywhere.submit("--tests", write_list(tmp_path, tests), "--slots", 2, "--name", name, "--night", night, bench)

    runs = [submit("fine", "friday", {"a": ["say=a"]}), submit("mixed", "friday", MIXED)]
    assert anywhere("wait", "--night", "friday").code == 1
    hanging = {"first": ["say=first"], "stuck": ["hang"]}
    runs.append(submit("hung", "friday", hanging))
    other = submit("other", "saturday", hanging)
    try:
        wait_until(lambda: verdicts(anywhere, runs[2])["first"] == "passed", "one test has passed")
        assert [entry["run"] for entry in json.loads(anywhere.check("ls", "--night", "friday", "--json"))] == runs
        assert anywhere.check("__complete", "--", "wait", "--night", "f") == "friday\n"
        assert anywhere("export", "--night", "friday", tmp_path / "kept").code == 2
        anywhere.check("cancel", "--night", "friday")
        assert [entry["status"] for entry in json.loads(anywhere.check("ls", "--json"))][:3] == ["ok", "failed", "aborted"]
        assert verdicts(anywhere, other)["stuck"] in ("waiting", "running")
    finally:
        for run in runs[2], other:
            anywhere("cancel", run)
    assert verdicts(anywhere, runs[2]) == {"first": "passed", "stuck": "unfinished"}

    waited = anywhere("wait", "--night", "friday", "--junit", tmp_path / "junit.xml", collect=True)
    assert waited.code == 4 and "1 unfinished: stuck" in waited.stderr and [result["run"] for result in waited.result] == runs
    assert waited.files[f"{runs[2]}/first/stdout.log"] == b"first\n"
    report = ElementTree.parse(tmp_path / "junit.xml").getroot()
    suites = [[suite.get(key) for key in ("name", "tests", "failures", "errors")] for suite in report]
    assert suites == [["fine", "1", "0", "0"], ["mixed", "4", "3", "0"], ["hung", "2", "0", "1"]]

    rest = anywhere.run("--tests", write_list(tmp_path, {"first": [], "stuck": []}), "--failed-in", runs[2], bench)
    assert verdicts(anywhere, rest.result["run"]) == {"stuck": "passed"}

    anywhere.check("export", "--night", "friday", tmp_path / "kept")
    elsewhere = {"TINE_HOME": str(tmp_path / "elsewhere"), "TINE_CLUSTER": ""}
    assert sorted(anywhere.check("import", tmp_path / "kept", env=elsewhere).split()) == sorted(runs)
    again = anywhere("wait", "--night", "friday", collect=True, env=elsewhere)
    for run in runs:  # A receipt names its own folder.
        del again.files[f"{run}/.tine-out"], waited.files[f"{run}/.tine-out"]
    assert again.files == waited.files


def test_a_running_job_shows_what_runs_and_the_verdicts_behind_a_hung_test(anywhere, bench, tmp_path):
    run = anywhere.submit("--tests", write_list(tmp_path, {"stuck": ["hang"], "good": [], "bad": UNDERFLOW}), "--slots", 2, bench)
    try:
        wanted = {"stuck": "running", "good": "passed", "bad": "failed"}
        wait_until(lambda: verdicts(anywhere, run) == wanted, "only the hung test is left")
        report = anywhere.check("ls")
        assert "3 tests: 1 passed, 1 failed, 1 running" in report and "running: stuck for " in report and "underflow" in report
    finally:
        anywhere("cancel", run)
    assert verdicts(anywhere, run) == wanted | {"stuck": "unfinished"}
    assert "1 unfinished: stuck" in anywhere.check("ls")


NAMED_FORK = """
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main() {
  const auto test = [](std::size_t i) { std::printf("child %zu\\n", i); if (i % 2 == 1) std::exit(1); };
  const auto name = [](std::size_t i) { return i < 2 ? "case-" + std::to_string(i) : "twin"; };
  return tine::fork_each(4, test, {.name = name}).join_all().size();
}
"""


def test_the_names_that_a_fork_gives_are_reported_and_accepted_too(tine, compile_program, tmp_path):
    run = tine.run("--junit", tmp_path / "junit.xml", "--no-backtrace", compile_program(NAMED_FORK)).result["run"]
    cases = ElementTree.parse(tmp_path / "junit.xml").iter("testcase")
    assert [case.get("name") for case in cases] == ["case-0", "case-1", "twin", "twin"]
    assert verdicts(tine, run)["case-1"] == "failed" and tine.check("logs", run, "--task", "case-1") == "child 1\n"
    assert [line.split()[4] for line in tine.check("ls").splitlines() if line.startswith("  tine ")] == ["case-1", "0.3"]
    refused = tine("replay", run, "--task", "twin")
    assert refused.code == 2 and "0.2 or 0.3" in refused.stderr


def test_a_night_that_nobody_named_is_bad_usage(tine, tmp_path):
    for command in ("wait",), ("cancel",), ("export", tmp_path / "kept"):
        for flags in ("--night", "never"), ("--night", ""), ():
            assert tine(*command, *flags).code == 2
