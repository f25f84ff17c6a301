"""The page, in real Chromium, leads from a test's name to its history, its row and its error."""

import re

import pytest

from harness.browser import Browser, start_dashboard
from harness.listed import SUBJECT, by_name, verdicts, write_list
from harness.processes import wait_until
from harness.verilated import driven_bench

WRONG = ["say=%Error: tb.sv:9: wrong sum", "exit=1"]
ODD = "a b#<i>é%"

# The lowest contrast of any kind of badge, on a card, on a row under the pointer and on the page itself.
LOWEST_CONTRAST = """
const paint = document.createElement('canvas').getContext('2d', {willReadFrequently: true});
const light = (...layers) => {
  for (paint.fillStyle of layers) paint.fillRect(0, 0, 1, 1);
  const [r, g, b] = [...paint.getImageData(0, 0, 1, 1).data].map((c) => (c /= 255) <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4);
  return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
};
return Math.min(...['ok', 'failed', 'conflict', 'aborted', 'running', 'queued', 'new'].flatMap((kind) => {
  const style = getComputedStyle(document.body.appendChild(Object.assign(document.createElement('span'), {className: `badge ${kind}`})));
  return ['--card', '--stripe', '--page'].map((ground) => {
    const ratio = light(style.color) / light(style.getPropertyValue(ground), style.backgroundColor);
    return Math.max(ratio, 1 / ratio);
  });
}));
"""


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    with Browser(tmp_path_factory.mktemp("browser")) as started:
        yield started


@pytest.fixture
def bench(compile_program):
    return compile_program(SUBJECT)


def test_a_tests_name_finds_its_row_and_its_verdict_on_each_night(tine, bench, browser, tmp_path):
    others = {f"seq-{number}": WRONG for number in range(10, 50)}
    for night in 1, 2, 3:
        listed = write_list(tmp_path, others | {"seq-1": WRONG if night > 1 else [], ODD: WRONG})
        run = tine.run("--tests", listed, "--name", "core", "--night", f"n{night}", bench).result["run"]
    address = start_dashboard(tine)[1]
    browser.open(address)
    browser.await_text("#failed-tests tbody tr", "\tn1\t")
    browser.enter("input[type=search]", "seq-1")
    card = browser.await_text("#named-test", "Failing since n2")
    assert f"seed {by_name(tine, run)['seq-1']['seed']}" in card and f"tine debug {run} --task seq-1" in card and "wrong sum" in card
    assert browser.texts("#named-test .brief .badge") == ["n1: passed", "n2: failed", "n3: failed"]
    assert "seq-10" not in browser.texts("main")[0]
    browser.click("seq-1")
    assert "but not in n1" in browser.await_text("#past", "Failing since n2")

    browser.open(f"{address}#run/{run}")
    browser.await_text("#tests .pager", "of 42")
    browser.find("#tests .pager button:nth-of-type(3)").click()
    browser.await_text("#tests .pager", "16 to 30")
    browser.enter("#tests input", "seq-1")
    assert browser.texts("#tests tbody a")[:2] == ["seq-1", "seq-10"]
    browser.find("#tests tbody a").click()
    browser.await_text("h1", "seq-1")
    browser.driver.back()
    assert browser.find("#tests input").get_property("value") == "seq-1" and len(browser.texts("#tests tbody a")) == 11
    has_green = """return [...document.querySelectorAll('#profile *')].map((element) => getComputedStyle(element))
                     .some((style) => style.getPropertyValue('--tone') === style.getPropertyValue('--ok'))"""
    assert browser.texts("#profile") and not browser.driver.execute_script(has_green)

    browser.open(f"{address}#test/{run}/a%20b%23%3Ci%3E%C3%A9%25")
    browser.await_text("h1", ODD)
    browser.open(f"{address}#test/{run}/seq-99")
    browser.await_text("#trouble", "seq-99")
    for scheme in "dark", "light":
        browser.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": [{"name": "prefers-color-scheme", "value": scheme}]})
        assert browser.driver.execute_script(LOWEST_CONTRAST) >= 4.5, scheme


def test_a_tests_log_opens_at_its_error(tine, bench, browser, tmp_path):
    error = "%Error: tb.sv:9: <wrong> sum"
    tests = {"last": [*(f"write={letter}.log,fine" for letter in "abcdefghij"), f"write=k.log,one\r\n{error}\r\nthree"],
             "first": [f"say={error}", "flood=2"], "middle": ["flood=1", f"say={error}", "flood=1"],
             "stderr": ["say=fine", f"warn={error}"], "exits": ["say=fine", "warn=no such file", "exit=3"]}
    tests["last"] = {"args": tests["last"], "logs": ["*.log"]}
    run = tine.run("--tests", write_list(tmp_path, tests), bench).result["run"]
    address = start_dashboard(tine)[1]
    is_in_view = """const [mark, box] = ['#log mark', '#log .text'].map((each) => document.querySelector(each).getBoundingClientRect());
                    return mark.top >= box.top && mark.bottom <= box.bottom"""
    logs = {"exits": "stderr.log", "first": "stdout.log", "middle": "stdout.log", "stderr": "stderr.log", "last": "k.log"}
    for name, log in logs.items():
        browser.open(f"{address}#test/{run}/{name}")
        browser.await_text("h1", name)
        assert browser.texts("#log button[aria-pressed=true]") == [log]
        if name != "exits":
            assert browser.texts("#log mark")[0].strip() == error
            wait_until(lambda: browser.driver.execute_script(is_in_view), "the error is in view")
    assert re.search(r"And 3 more logs: h.log, i.log, j.log\s+tine wait \w+ --out logs --only last", browser.texts("#log")[0])


def test_a_cancelled_list_a_dead_node_and_an_outage(start_cluster, browser, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    listed = write_list(tmp_path, {"hangs": ["+time=increment"], "ends": ["+cycles=20"]}, clock="tb.clk")
    run = cluster.submit("--tests", listed, driven_bench())
    wait_until(lambda: verdicts(cluster, run) == {"hangs": "running", "ends": "passed"}, "one test is left")
    cluster.check("cancel", run)
    address = start_dashboard(cluster)[1]
    browser.open(f"{address}#test/{run}/hangs")
    browser.click("Replay its last cycles")
    browser.enter("#wave .time", 30)
    browser.await_text("#wave", "to 30, in cycles of tb.clk")

    browser.click("Runs")
    assert "tine debug" not in browser.await_text("#failures", run) and browser.texts("#missing-nodes") == [""]
    cluster.kill("n2")
    browser.await_text("#missing-nodes", "1 of 3 nodes")
    for node in "n0", "n1":
        cluster.kill(node)
    browser.driver.refresh()
    browser.await_text("pre", "cannot reach the cluster")
    for node in "n0", "n1", "n2":
        cluster.restart(node)
    browser.await_text("#finished", run)
    assert browser.driver.current_url.endswith("#runs")
