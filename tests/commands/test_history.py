"""`tine history`, labels, baselines and --fail-on."""

import json
import random
import re

import pytest

from harness.listed import SUBJECT, write_list
from harness.users import add_user

ERRORS = {"sum": "%Error: alu.sv:9: wrong sum", "parity": "%Error: uart.sv:12: parity differs"}


def run_night(tine, program, folder, plan, *flags, name="core"):
    """`plan` has each test's error, or None. A name that ends in s has three seeds."""
    tests = {
        test: {"args": [f"say={ERRORS.get(error, 'fine')} {{seed}}"], **({"seeds": 3} if test.endswith("s") else {})}
        for test, error in plan.items()
    }
    return tine.run("--name", name, "--tests", write_list(folder, tests), *flags, program)


def history(tine, *words):
    return json.loads(tine.check("history", "--json", *words))


def check_against_model(tine, program, folder, seed):
    draw = random.Random(seed)
    plan = dict.fromkeys(["add", "mul", "div", "bursts", "frames"])
    nights = []
    for number in range(10):
        plan = {test: draw.choice([None, None, *ERRORS]) if draw.random() < 0.3 else error for test, error in plan.items()}
        tonight = {test: error for test, error in plan.items() if test == "add" or draw.random() < 0.9}
        ran = run_night(tine, program, folder, tonight, "--night", f"n{number}", "--label", f"commit=c{number}")
        nights.append((ran.result["run"], tonight))
        if number == 7:
            run_night(tine, program, folder, dict.fromkeys(plan), "--only", "add")
            run_night(tine, program, folder, dict.fromkeys(plan), name="other")

    def size(test):
        return 3 if test.endswith("s") else 1

    [job] = history(tine, "core")
    assert [(row["run"], row["night"], row["labels"], row["passed"], row["failed"]) for row in job["runs"]] == [
        (run, f"n{i}", {"commit": f"c{i}"}, sum(size(t) for t in tests if not tests[t]), sum(size(t) for t in tests if tests[t]))
        for i, (run, tests) in enumerate(nights)
    ]
    since = {}
    for run, tests in nights:  # A night that lacks a test tells nothing of it.
        since = {test: since.get(test, run) for test in since | tests if tests.get(test, True)}
    since = {test: run for test, run in since.items() if test in nights[-1][1]}
    assert {one["test"].removesuffix("-*"): one["since"]["run"] for one in job["failing"]} == since

    for test in plan:
        [job] = history(tine, "core", test)
        had = [(run, tests[test]) for run, tests in nights if test in tests]
        assert [(row["run"], row["verdict"]) for row in job["runs"]] == [(run, "failed" if error else "passed") for run, error in had]
        assert job["pass_rate"] == pytest.approx(sum(not error for _, error in had) / len(had))
        assert all(row["cpu_seconds"] > 0 for row in job["runs"])
        assert bool(job["failing"]) == bool(had[-1][1])


@pytest.mark.parametrize("seed", range(3))
def test_generated_nights_agree_with_a_plain_model(seed, tine, compile_program, tmp_path):
    check_against_model(tine, compile_program(SUBJECT), tmp_path, seed)


def test_on_a_cluster_a_user_has_only_what_they_may_read(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(3)
    nightly, checker, stranger = add_user(cluster, "nightly", "dv"), add_user(cluster, "checker", "dv"), add_user(cluster, "stranger")
    program = compile_program(SUBJECT)
    night = run_night(nightly, program, tmp_path, {"add": "sum", "mul": None}, "--night", "n1", "--label", "commit=abc").result["run"]
    assert run_night(checker, program, tmp_path, {"add": "sum", "mul": None}, "--baseline", "n1", "--fail-on", "new").code == 0
    assert sorted(job["user"] for job in history(checker, "core")) == ["checker", "nightly"]
    [job] = history(checker, "core", "add", "--user", "nightly")
    assert job["failing"][0]["since"]["labels"] == {"commit": "abc"}
    for words in ("history", "core"), ("ls", "--baseline", "n1"), ("ls", "--baseline", night):
        assert stranger(*words).code == 2


def test_the_text_says_since_when_a_test_has_failed(tine, compile_program, tmp_path):
    runs = [
        run_night(tine, compile_program(SUBJECT), tmp_path, {"add": error, "bursts": None}, "--night", f"n{i}", "--label", f"commit=c{i}")
        for i, error in enumerate([None, "sum", "sum"])
    ]
    good, bad, _ = (ran.result["run"] for ran in runs)
    for words in ["core"], ["core", "add"]:
        text = tine.check("history", *words)
        assert f"add has failed since n1 (run {bad}, commit=c1), in 2 runs: {ERRORS['sum']}" in text, text
        assert f"but not in n0 (run {good}, commit=c0)" in text
    assert "3 runs: 10 of 12 tests passed, 83.3%" in tine.check("history", "core")
    assert re.search(r"n2 .* passed +1 +1 +0 +100% .* \d+ +commit=c2", tine.check("history", "core", "bursts-2"))


@pytest.mark.cluster
def test_a_run_on_its_own_nodes_is_of_the_same_job_as_one_without(tine, compile_program, tmp_path):
    program, plan = compile_program(SUBJECT), {"add": "sum"}
    assert run_night(tine, program, tmp_path, plan, "--night", "n0").code == 1
    again = run_night(tine, program, tmp_path, plan, "--night", "n1", "--nodes", 1, "--fail-on", "new")
    assert again.code == 0, again
    assert "add has failed since n0" in tine.check("history", "core")


def test_what_is_unknown_is_named(tine, compile_program, tmp_path):
    program = compile_program(SUBJECT)
    run = run_night(tine, program, tmp_path, {"add": None}).result["run"]
    for words in (["history", "nope"], ["history", "core", "nope"], ["ls", "--baseline", "nope"], ["wait", run, "--baseline", "nope"],
                  ["tests", run, "--baseline", "nope"], ["run", "--baseline", "nope", program], ["run", "--label", "nope", program],
                  ["wait", run, "--fail-on", "nope"]):
        refused = tine(*words)
        assert refused.code == 2 and "nope" in refused.stderr, refused
    assert tine("run", "--label", "a=" + "x" * 2000, program).code == 2
    assert len(json.loads(tine.check("ls", "--json"))) == 1


def test_only_what_the_baseline_lacked_is_new(tine, compile_program, tmp_path):
    def gate(plan, *flags, **options):
        return run_night(tine, compile_program(SUBJECT), tmp_path, plan, "--fail-on", "new", *flags, **options)

    old = {"add": "sum", "bursts": "parity", "mul": None}
    night = gate(old, "--night", "n1")
    assert night.code == 1 and "count as new" in night.stderr
    worse = gate(old | {"mul": "sum"}, "--baseline", "n1", "--night", "n2")
    assert worse.code == 1
    assert gate(old | {"mul": "sum"}, "--baseline", "n1").code == 1, "trying again makes nothing old"
    assert gate(old | {"add": "parity"}, "--baseline", "n1").code == 1
    assert gate(old, "--baseline", "n1", name="another").code == 1
    same = gate(old, "--baseline", night.result["run"], name="renamed")
    assert (same.code, same.result["status"]) == (0, "failed")

    def new_in_n2(*flags):
        [run] = json.loads(tine.check("ls", "--failed", "--json", "--night", "n2", *flags))
        return [test["name"] for test in run["unpassed_tests"] if test["new"]]

    assert new_in_n2() == ["mul"]
    later = gate(old | {"mul": "sum"}, "--night", "n3").result["run"]
    assert new_in_n2("--baseline", "n3") == new_in_n2("--baseline", later) == []
    assert tine("wait", "--night", "n2", "--fail-on", "new").code == 1
    assert tine("wait", "--night", "n2", "--fail-on", "new", "--baseline", "n3").code == 0
    assert tine("wait", worse.result["run"], "--fail-on", "new", "--baseline", worse.result["run"]).code == 1
    assert tine("wait", "--night", "n2", "--baseline", "n3").code == 1
    assert tine("wait", "--night", "n2", "--fail-on", "new", "--baseline", "n2").code == 2


def test_a_failure_that_is_no_tests_is_never_old(tine, compile_program, tmp_path):
    listed = write_list(tmp_path, {"add": []}, branch_at="call", args=["exit=3"])
    for words in 2 * [["--tests", listed]] + 2 * [[]]:
        assert tine.run("--fail-on", "new", *words, compile_program(SUBJECT), *([] if words else ["--", "exit=3"])).code == 1


def test_labels_stay_text_and_travel_with_their_run(tine, compile_program, tmp_path):
    label = "<b>x</b>\n\x1b[2J=1"
    ran = run_night(tine, compile_program(SUBJECT), tmp_path, {"add": None}, "--label", f"note={label}")
    assert ran.result["labels"] == {"note": label}
    assert all("\x1b" not in text and "note=<b>x</b>" in text for text in (tine.check("ls"), tine.check("history", "core")))
    tine.check("export", ran.result["run"], tmp_path / "run.tine")
    elsewhere = {"env": {"TINE_HOME": str(tmp_path / "elsewhere")}}
    tine.check("import", tmp_path / "run.tine", **elsewhere)
    assert [run["labels"] for run in json.loads(tine.check("ls", "--json", **elsewhere))] == [{"note": label}]


def test_the_page_has_the_history_of_a_job_and_of_a_test(tine, compile_program, tmp_path):
    page = pytest.importorskip("harness.browser")
    runs = [
        run_night(tine, compile_program(SUBJECT), tmp_path, {"add": None, "bursts": error}, "--night", f"n{i}", "--label", f"commit=<i>{i}")
        for i, error in enumerate([None, "sum", "sum"])
    ]
    with page.Browser(tmp_path / "browser") as browser:
        browser.open(page.start_dashboard(tine)[1])
        browser.click(runs[-1].result["run"])
        browser.await_text("main", "commit=<i>2")
        browser.click("history")
        browser.await_text("#failing", f"n1 {runs[1].result['run']} commit=<i>1")
        browser.await_text("#history", "1 of 4")
        browser.click(runs[-1].result["run"])
        browser.click("bursts-2")
        browser.await_text("h1", "bursts-2")
        browser.click("history")
        browser.await_text("h1", "History of bursts")
        browser.await_text("#history", "3 of 3")
        assert browser.complaints() == []
