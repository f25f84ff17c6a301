"""W127 and B106: in real Chromium, the page hides no failure, passes nothing old for current, and offers commands that work."""

import os
import re
import signal
import subprocess

import pytest

from harness.browser import Browser, start_dashboard
from harness.build import BUILD
from harness.command import TIMEOUT_S
from harness.listed import SUBJECT, verdicts, write_list
from harness.open_bugs import BrokenPromise, promise
from harness.processes import wait_until

WRONG_SUM = ["say=%Error: tb.sv:29: wrong sum"]
FAILING = {f"random-{seed}": WRONG_SUM for seed in range(4)}


@pytest.fixture
def browser(tmp_path):
    with Browser(tmp_path / "browser") as started:
        yield started


@pytest.fixture
def start_night(compile_program, tmp_path):
    """Submits a list whose first test never ends, and waits until the others have failed."""

    def start(cluster):
        run = cluster.submit("--tests", write_list(tmp_path, {"soak": ["hang"]} | FAILING), compile_program(SUBJECT))
        wait_until(lambda: list(verdicts(cluster, run).values()) == ["running", *["failed"] * 4], "only the soak is left")
        return run

    return start


def count_green(browser):
    return browser.driver.execute_script("""
        const value = (element, name) => getComputedStyle(element).getPropertyValue(name);
        return [...document.querySelectorAll('main *')].filter((e) => e.offsetWidth && value(e, '--tone') === value(e, '--ok')).length""")


def paste_all(browser, folder):
    """Into a terminal that has none of Tine's variables. Returns the commands' verbs."""
    titles = browser.driver.execute_script("return [...document.querySelectorAll('.command')].map((button) => button.title)")
    by_verb = {re.search(r"\btine (\w+)", title)[1]: title.removeprefix("Click to copy: ") for title in titles}
    env = {"PATH": f"{BUILD / 'bin'}:{os.environ['PATH']}", "HOME": str(folder)}
    for verb, command in sorted(by_verb.items(), key=lambda item: "--follow" in item[1]):  # That ends with the cancel.
        words = ["bash", "-c", command + (" -- -batch" if verb == "debug" else "")]
        done = subprocess.run(words, cwd=folder, env=env, stdin=subprocess.DEVNULL, capture_output=True, timeout=TIMEOUT_S)
        # The test fails again, and its job has no earlier run.
        code, words = {"rerun": (1, b"wrong sum"), "why": (1, b"nothing to compare")}.get(verb, (0, b""))
        assert done.returncode == code and words in done.stdout + done.stderr, done
    return set(by_verb)


def test_a_running_jobs_failures_are_shown_with_their_logs_and_are_not_green(start_cluster, start_night, browser):
    cluster = start_cluster(1, "--slots", 2)
    run = start_night(cluster)
    address = start_dashboard(cluster)[1]
    browser.open(f"{address}#run/{run}/0.1")
    browser.await_text(".tile", "failed\n4")
    assert count_green(browser) == 0
    browser.await_text("#task .text", "wrong sum")
    browser.click("Runs")
    browser.await_text("#queue", run)
    browser.await_text("#failed-tests summary", "4 failed")
    browser.click("random-2")
    browser.await_text("#log pre", "wrong sum")
    browser.open(f"{address}#test/{run}/0.77")
    browser.await_text("#trouble", "no task 0.77")


def test_only_commands_that_work_in_any_terminal_are_offered(start_cluster, start_night, browser):
    cluster = start_cluster(1, "--slots", 2)
    run = start_night(cluster)
    address = start_dashboard(cluster, "--cluster", cluster.dir.name, cwd=cluster.dir.parent)[1]

    def offered(view, task, last_part="main"):
        browser.open("about:blank")
        browser.open(f"{address}#{view}/{run}/{task}")
        browser.find("#task .text" if view == "run" else "#outcome")
        browser.find(last_part)
        return paste_all(browser, cluster.new_folder())

    assert [offered("run", "0.1"), offered("test", "0.1")] == [{"logs"}, {"debug", "logs", "rerun"}]
    cluster.check("cancel", run)
    assert offered("run", "0.1", "#task .command") == {"debug", "profile", "replay"}
    assert [offered("test", "0.1", "#wave .stack .row"), offered("test", "0.0")] == [{"debug", "logs", "rerun", "why"}, {"debug"}]
    assert offered("test", "0") == {"replay", "logs"}
    refused = cluster("debug", run, "--task", "0", "--", "-batch")
    assert refused.code == 2 and "runs none of the program" in refused.stderr, refused
    run = start_night(cluster)
    assert offered("test", "0.0") == {"debug", "cancel", "logs"}


def test_each_test_that_hung_has_a_bar_of_its_own(tine, compile_program, browser, tmp_path):
    hanging = {f"soak-{i}": ["hang"] for i in range(4)}
    run = tine.submit("--slots", 4, "--tests", write_list(tmp_path, hanging), compile_program(SUBJECT))
    try:
        wait_until(lambda: len(re.findall("running +for [2-9]", tine.check("tests", run))) == 4, "all have run for a while")
    finally:
        tine.check("cancel", run)
    browser.open(f"{start_dashboard(tine)[1]}#run/{run}")
    for name in hanging:
        browser.enter("#timeline input", name)
        browser.await_text("#task h2", name)
        assert browser.texts("#task tbody tr"), name


def test_no_failure_is_denied_and_the_time_goes_on_while_the_lead_changes(start_cluster, start_night, browser):
    cluster = start_cluster(3, "--slots", 1)
    run = start_night(cluster)
    browser.open(f"{start_dashboard(cluster)[1]}#run/{run}")
    browser.await_text(".tile", "failed\n4")
    browser.driver.execute_script("""
        const main = document.querySelector('main');
        new MutationObserver(() => seen.push(main.innerText)).observe(main, {childList: true, subtree: true});
        window.seen = [main.innerText]""")
    cluster.kill(cluster.lead_of(run))
    wait_until(lambda: re.search("failed\n4.*changed its lead", browser.texts("main")[0], re.DOTALL), "the new lead shows them")
    seen = browser.driver.execute_script("return seen")
    assert [text for text in seen if not re.search("failed\n(4|unknown)|What had failed counts as waiting", text)] == []
    commands = ["tests", run], ["ls", "--failed"]
    wait_until(lambda: all("has changed its lead" in cluster(*words).stderr for words in commands), "the commands say so too")
    times = [float(found[1]) for text in seen if (found := re.search(r"so far\n([\d.]+) s", text))]
    assert times == sorted(times) and not re.search(r"so far\n[\d.]+ ms", seen[-1])


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_nodes_are_not_up_once_nobody_can_tell(fault, start_cluster, browser):
    cluster = start_cluster(1)
    browser.open(f"{start_dashboard(cluster)[1]}#nodes")
    browser.await_text("tbody tr", "n0\tup")
    browser.await_text("#viewer", "n0")
    pid = cluster.node("n0")["pid"]
    os.kill(pid, fault)
    try:
        wait_until(lambda: browser.find("#trouble").is_displayed(), "there is a banner")
        assert count_green(browser) == 0 and "n0\tunknown" in browser.texts("tbody tr")[0]
        wait_until(lambda: browser.texts("#viewer") == [""], "the header names no node")
    finally:
        if fault == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)


def test_the_last_node_of_three_says_that_it_is_not_ready(start_cluster, browser):
    cluster = start_cluster(3, "--slots", 1)
    browser.open(f"{start_dashboard(cluster)[1]}#nodes")
    browser.await_text("tbody tr", "n2\tup")
    for node in "n0", "n1":
        cluster.kill(node)
    browser.await_text("#trouble", "n2 is up, but not ready")
    browser.await_text("#viewer", "through n2")
    assert count_green(browser) == 0


def test_old_runs_look_old_and_a_page_that_was_opened_in_an_outage_recovers(start_cluster, compile_program, browser):
    cluster = start_cluster(1)
    run = cluster.run(compile_program(SUBJECT)).result["run"]
    browser.open(start_dashboard(cluster)[1])
    browser.await_text("#finished", run)
    assert count_green(browser) > 0
    cluster.kill("n0")
    assert "cannot reach the cluster" in browser.await_text("#trouble", "cluster")
    assert "is as of" in browser.texts("#trouble")[0] and count_green(browser) == 0
    browser.driver.refresh()
    cluster.restart("n0")
    browser.find("#finished a")


def test_text_has_no_escapes_and_no_half_letters_and_commands_find_their_home(tine, compile_program, browser, tmp_path):
    tests = {f"t{pad}": ["say=\033[1;32mbooted\033[0m", f"say=%Error: \033[31m{'y' * pad}{'誤' * 200}"] for pad in range(3)}
    run = tine.run("--tests", write_list(tmp_path, tests), compile_program(SUBJECT)).result["run"]
    address = start_dashboard(tine)[1]
    for page, part in ("#runs", "#failed-tests"), (f"#run/{run}", "#tests"), (f"#test/{run}/0.0", "#log"):
        browser.open(address + page)
        browser.await_text(part, "誤")
        assert not re.search("\ufffd|\033|\\[\\d", browser.texts("main")[0]), page
    browser.open(f"{address}#run/{run}")
    browser.find("#tests")
    assert paste_all(browser, tine.new_folder()) == {"debug", "profile"}


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="W3128: a run's steps and timeline know nothing of waivers")
def test_a_waived_test_is_nowhere_shown_as_failed(tine, compile_program, browser, tmp_path):
    tests = write_list(tmp_path, FAILING, waive=[{"test": "*", "error": "wrong sum", "reason": "BUG-1"}])
    run = tine.run("--tests", tests, compile_program(SUBJECT)).result["run"]
    assert set(verdicts(tine, run).values()) == {"waived"}
    browser.open(f"{start_dashboard(tine)[1]}#run/{run}")
    steps = browser.await_text("#steps table", "0.3")
    promise("failed" not in steps, steps)
