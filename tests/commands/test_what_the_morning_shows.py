"""Neither `tine ls` nor the page hides a failure."""

import json
import shlex
import time
from xml.etree import ElementTree

import pytest

from harness.listed import SUBJECT, verdicts, write_list
from harness.processes import wait_until

WRONG_SUM = ["say=%Error: tb.sv:29: wrong sum"]


def test_errors_that_differ_by_a_word_in_quotes_are_two_groups(tine, compile_program, tmp_path):
    for night in {"fifo": "overflow"}, {"fifo": "deadlock", "dma": "data_integrity"}:
        tests = {name: [f"say=%Error: checks.sv:40: check '{word}' failed"] for name, word in night.items()}
        assert tine.run("--tests", write_list(tmp_path, tests), compile_program(SUBJECT)).code == 1
    failed = json.loads(tine.check("ls", "--failed", "--json"))[-1]["unpassed_tests"]
    assert len({test["signature"] for test in failed}) == 2, failed
    assert all(test["new"] for test in failed)


def test_ls_failed_lists_the_failures_of_a_job_that_still_runs(tine, compile_program, tmp_path):
    failing = {f"random-{seed}": WRONG_SUM for seed in range(6)}
    tine.start_run("--slots", 2, "--tests", write_list(tmp_path, failing | {"soak": [f"spin={10**18}"]}), compile_program(SUBJECT))
    wait_until(lambda: "6 failed" in tine("ls").stdout, "ls shows the failures")
    listed = tine.check("ls", "--failed")
    assert [name for name in failing if name in listed] == list(failing)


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


def last_failures(tine):
    return {test["name"]: test for test in json.loads(tine.check("ls", "--failed", "--json"))[-1]["unpassed_tests"]}


@pytest.mark.parametrize("form", ["lane {:02x} is stuck", "mem.read({}) gave no reply"])
def test_one_error_with_other_values_is_one_old_group(form, tine, compile_program, tmp_path):
    for night in (0xAB, 0xFF), (0x3C, 0xDE):
        tests = {f"random-{i}": [f"say=%Error: tb.sv:29: {form.format(value)}"] for i, value in enumerate(night)}
        tine.run("--tests", write_list(tmp_path, tests), compile_program(SUBJECT))
    [(_, is_new)] = {(test["signature"], test["new"]) for test in last_failures(tine).values()}
    assert is_new is False


# After a boot that does as the first argument says, it forks a test for each other one, which is that test's last words.
FORKED = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int argc, char** argv) {
  const std::string boot = argv[1];
  tine::fork([] {}, {.name = [](std::size_t) { return "reset"; }}).join();
  if (boot == "crash") std::abort();
  for (volatile int turn = 0; boot == "hang";) turn = 0;
  const auto test = [&](std::size_t i) {
    if (*argv[2 + i] != 0) std::fprintf(boot == "stdout" ? stdout : stderr, "start\n%s\n\n", argv[2 + i]), std::exit(1);
  };
  const auto name = [](std::size_t i) { return std::string(1, 'p' + i); };
  return !tine::fork_each(argc - 2, test, {.name = name}).join_all().empty() && boot != "tolerant";
}
"""


@pytest.fixture
def run_forked(tine, compile_program):
    return lambda *arguments, flags=(): tine.run("--no-backtrace", *flags, compile_program(FORKED), "--", *arguments)


@pytest.mark.parametrize("stream", ["stderr", "stdout"])
def test_forked_tests_are_grouped_by_their_last_words(stream, tine, run_forked):
    run_forked(stream, "not empty", "not empty")
    run_forked(stream, "not empty", "bus timed out")
    assert [(test["reason"], test["new"]) for test in last_failures(tine).values()] == [
        ("exit with status 1, after: not empty", False),
        ("exit with status 1, after: bus timed out", True),
    ]


def test_a_run_that_is_ok_still_shows_its_failed_tests_and_is_compared_with(tine, run_forked):
    assert run_forked("tolerant", "bad parity", "").code == run_forked("tolerant", "bad parity", "bad parity").code == 0
    assert {name: test["new"] for name, test in last_failures(tine).items()} == {"p": False, "q": True}


@pytest.mark.parametrize("boot", ["hang", "crash"])
def test_a_run_that_ended_before_its_fork_makes_no_failure_new(boot, tine, run_forked):
    run_forked("whole", "bad parity")
    run_forked(boot, "bad parity", flags=("--timeout", 2))
    run_forked("whole", "bad parity", "a test that was added")
    assert {name: test["new"] for name, test in last_failures(tine).items()} == {"p": False, "q": True}


def test_an_error_of_the_last_run_is_not_new_by_the_run_before(tine, compile_program, tmp_path):
    bench = compile_program(SUBJECT)
    tine.run("--tests", write_list(tmp_path, {"p": [], "q": []}), bench)
    run = tine.submit("--tests", write_list(tmp_path, {"p": WRONG_SUM, "q": ["hang"]}), "--slots", 2, bench)
    try:
        wait_until(lambda: verdicts(tine, run)["p"] == "failed", "one has failed")
    finally:
        tine.check("cancel", run)
    assert "1 failed, 1 new:" in tine.run("--tests", write_list(tmp_path, {"p": [], "q": WRONG_SUM}), bench).stderr


INJECTS_FAULTS = """
#include <tine/tine.h>
#include <cstdlib>
int main(int argc, char**) { return tine::fork_each(5, [](std::size_t) { std::abort(); }).join_all().size() == 5 && argc > 1; }
"""


def test_ls_counts_failed_tests_and_not_their_children(tine, compile_program, tmp_path):
    for arguments, note in ([], "(2 tests)"), (["fail"], "(2 tests, 1 failed)"):
        tine.run("--tests", write_list(tmp_path, {"ecc": [], "parity": arguments}), compile_program(INJECTS_FAULTS))
        assert note in tine.check("ls")


def test_the_commands_that_ls_gives_work_while_a_job_runs_and_once_it_is_cancelled(tine, compile_program, tmp_path):
    def paste_all():
        [command] = [shlex.split(line, comments=True) for line in tine.check("ls").splitlines() if "--task bad" in line]
        tine.check(*command[1:], *(["--", "-batch"] if command[1] == "debug" else []))

    run = tine.submit("--slots", 2, "--tests", write_list(tmp_path, {"soak": ["hang"], "bad": WRONG_SUM}), compile_program(SUBJECT))
    try:
        wait_until(lambda: verdicts(tine, run)["bad"] == "failed", "one has failed")
        paste_all()
        assert list(last_failures(tine)) == ["bad"]
    finally:
        tine.check("cancel", run)
    paste_all()


def test_ls_failed_says_what_it_could_not_read(tine, compile_program, tmp_path):
    tine.run("--tests", write_list(tmp_path, {f"random-{seed}": WRONG_SUM for seed in range(1000)}), compile_program(SUBJECT))
    for pack in (tine.home / "vault/packs").iterdir():
        pack.write_bytes(bytes(pack.stat().st_size))
    listed = tine("ls", "--failed", "--json")
    assert listed.code == 4 and json.loads(listed.stdout)[0]["unpassed_tests"] is None, listed
    assert "could not be read" in tine.check("ls")


@pytest.mark.parametrize("nodes", [0, 1])
def test_ls_goes_by_when_a_run_ended(nodes, tine, start_cluster, compile_program, tmp_path):
    where, took_s = start_cluster(nodes) if nodes else tine, 5
    listed, bench = write_list(tmp_path, {"soak": ["hang"]}), compile_program(SUBJECT)
    before = time.time()
    run = where.run("--timeout", took_s, "--tests", listed, bench).result["run"]
    # This reaches back to the middle of the run, or to later if the command is slow.
    wait_until(lambda: run in where.check("ls", "--since", f"{int(time.time() - before) - 2}s"), "it is listed", timeout_s=20)
    wait_until(lambda: run not in where.check("ls", "--since", "0s"), "it is too old")


def test_only_fetches_a_test_whose_name_looks_like_a_pattern(tine, compile_program, tmp_path):
    run = tine.run("--tests", write_list(tmp_path, {"a[0]": WRONG_SUM, "a0": []}), compile_program(SUBJECT)).result["run"]
    assert "a[0]/stdout.log" in tine.wait(run, "--only", "a[0]").files


def test_a_nights_junit_cases_are_distinct_though_its_runs_have_one_name(tine, compile_program, tmp_path):
    for arguments in WRONG_SUM, []:
        tine.run("--night", "friday", "--tests", write_list(tmp_path, {"smoke": arguments}), compile_program(SUBJECT))
    assert tine("wait", "--night", "friday", "--junit", tmp_path / "night.xml").code == 1
    assert [case.get("classname") for case in ElementTree.parse(tmp_path / "night.xml").iter("testcase")] == ["subject", "subject (2)"]
