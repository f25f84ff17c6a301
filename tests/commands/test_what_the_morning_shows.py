"""Neither `tine ls` nor the page hides a failure."""

import json

import pytest

from harness.listed import SUBJECT, write_list
from harness.processes import wait_until

WRONG_SUM = ["say=%Error: tb.sv:29: wrong sum"]


@pytest.mark.xfail(reason="W126: a quote and a word that begins with b, d, h or o pass for a number", strict=True, raises=AssertionError)
def test_errors_that_differ_by_a_word_in_quotes_are_two_groups(tine, compile_program, tmp_path):
    for night in {"fifo": "overflow"}, {"fifo": "deadlock", "dma": "data_integrity"}:
        tests = {name: [f"say=%Error: checks.sv:40: check '{word}' failed"] for name, word in night.items()}
        assert tine.run("--tests", write_list(tmp_path, tests), compile_program(SUBJECT)).code == 1
    failed = json.loads(tine.check("ls", "--failed", "--json"))[-1]["unpassed_tests"]
    assert len({test["signature"] for test in failed}) == 2, failed
    assert all(test["new"] for test in failed)


@pytest.mark.xfail(reason="W127: only a run that has ended counts as failed", strict=True, raises=AssertionError)
def test_ls_failed_lists_the_failures_of_a_job_that_still_runs(tine, compile_program, tmp_path):
    failing = {f"random-{seed}": WRONG_SUM for seed in range(6)}
    tine.start_run("--slots", 2, "--tests", write_list(tmp_path, failing | {"soak": [f"spin={10**18}"]}), compile_program(SUBJECT))
    wait_until(lambda: "6 failed" in tine("ls").stdout, "ls shows the failures")
    listed = tine.check("ls", "--failed")
    assert [name for name in failing if name in listed] == list(failing)


@pytest.mark.xfail(reason="B106: only ten tests of a group are searched", strict=True, raises=AssertionError)
def test_the_page_finds_a_run_by_its_last_failed_test(tine, compile_program, tmp_path):
    page = pytest.importorskip("harness.browser")
    failing = {f"random-{letter}": WRONG_SUM for letter in "abcdefghijkl"}
    run = tine.run("--tests", write_list(tmp_path, failing), compile_program(SUBJECT)).result["run"]
    with page.Browser(tmp_path / "browser") as browser:
        browser.open(page.start_dashboard(tine)[1])
        browser.await_text("main", run)
        for name in "random-a", "random-l":
            browser.enter("input[type=search]", "no such test")
            wait_until(lambda: run not in "".join(browser.texts("main")), "no run is found")
            browser.enter("input[type=search]", name)
            wait_until(lambda: run in "".join(browser.texts("main")), f"the run is found by {name}", timeout_s=15)
