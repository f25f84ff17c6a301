"""The web page, in real Chromium, and what else a node serves over HTTP."""

import http.client
import json
import re
import signal
import ssl
import urllib.parse
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families
from selenium.webdriver import ActionChains, Keys

from harness.browser import Browser, start_dashboard
from harness.command import TIMEOUT_S
from harness.listed import SUBJECT, write_list
from harness.processes import wait_until
from harness.wire import identity_in

HOSTILE = """<img src=x onerror="document.title='owned'"><script>document.title='owned'</script>"""
MANY_TASKS = """
#include <tine/tine.h>
int main() { return tine::fork_each(60'000, [](std::size_t i) { if (i == 59'990) throw 1; }).join_all().size(); }
"""


@pytest.fixture(scope="module")
def bugs(compile_program):
    return compile_program(Path(__file__).parents[1] / "cli/bugs.cc")


@pytest.fixture
def browser(tmp_path):
    with Browser(tmp_path / "browser") as started:
        yield started


def get(connection, path, method="GET"):
    connection.request(method, path)
    response = connection.getresponse()
    return response.status, response.read().decode()


def get_from_node(cluster, node, path, identity):
    """As Prometheus would: it checks the node's certificate, and shows `identity` if there is one."""
    context = ssl.create_default_context(cafile=cluster.dir / "credentials/node-authority.pem")
    if identity:
        context.load_cert_chain(identity)
    return get(http.client.HTTPSConnection(cluster.node(node)["address"], context=context, timeout=TIMEOUT_S), path)


def test_the_morning_report_leads_to_each_runs_cause_and_shows_hostile_text_as_text(start_cluster, bugs, browser):
    cluster = start_cluster(3)
    jobs = [("mismatch", 3), ("mismatch", 5), ("throw", 7, HOSTILE), ("race", 2), ("none", 0)]
    runs = [cluster.wait(cluster.submit("--name", HOSTILE, bugs, "--", *job)).result["run"] for job in jobs]
    address = start_dashboard(cluster)[1]
    browser.open(address)

    browser.await_text("#finished", runs[4])
    assert [text.split("\n")[0] for text in browser.texts("summary")] == ["2 failed", "1 failed", "1 conflict"]
    assert f"tine replay {runs[1]} --task 0.5" in browser.texts("details[open] .command")
    assert HOSTILE in browser.texts("summary")[1] and HOSTILE in browser.texts("#finished td")

    browser.click(runs[0])
    browser.await_text("#outcome", "x3 is 0x20369cd")
    browser.await_text(".legend", "failed: 5")
    browser.click("0.3")
    browser.await_text("#task pre", "booted\nx3 is")

    browser.open(f"{address}#run/{runs[2]}")
    browser.await_text("#steps", HOSTILE)
    browser.open(f"{address}#run/{runs[3]}")
    browser.await_text("#outcome", "tasks 0.2 and 0.3 both wrote hits")

    loaded = browser.driver.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert loaded and all(name.startswith(address) for name in loaded)
    assert browser.texts("main img, main script") == [] and browser.complaints() == []


def test_the_page_follows_a_run_through_the_loss_of_a_node_and_then_of_its_own_server(
    start_cluster, compile_program, browser, tmp_path
):
    cluster = start_cluster(5, "--slots", 1)
    go = tmp_path / "go"
    go.touch()
    running = cluster.start_run("--live", f"go={go}", compile_program(Path(__file__).parents[1] / "cli/patient.cc"))
    run = wait_until(running.run_id, "the run has an id")
    address = start_dashboard(cluster)[1]
    browser.open(address)
    browser.await_text("#queue", run)
    browser.click(run)
    browser.await_text("#outcome", "Waiting for task 0.0, which n")

    def task_away_from_the_lead():
        for task in "0.0", "0.1", "0.2", "0.3":
            browser.find("#timeline input").send_keys(Keys.CONTROL, "a", Keys.NULL, task, Keys.ENTER)
            rows = [row.split("\t") for row in browser.texts("#task tbody tr")]
            for node, *_, attempt in rows:
                if attempt == "running" and node != cluster.lead_of(run):
                    return task, node
        return None

    task, victim = wait_until(task_away_from_the_lead, "another node runs a task")
    cluster.kill(victim)
    browser.await_text(".legend", "lost with its node")
    go.write_text("go")
    assert running.wait().code == 0
    browser.await_text("main .badge", "ok")
    browser.await_text(".legend", "retry")
    browser.click(task)
    assert re.search(rf"{victim}\s.*lost with its node\n.*retry", browser.await_text("#task table", "retry"), re.DOTALL)

    browser.click("Nodes")
    browser.await_text("tbody tr", f"{victim}\tdown")
    browser.driver.refresh()
    server = browser.await_text("#viewer", "admin, through n").split()[-1]
    cluster.restart(victim)
    cluster.kill(server)
    browser.await_text("tbody tr", f"{server}\tdown")
    browser.open(f"{address}#run/{run}")
    browser.await_text(".legend", "retry")


def test_the_page_goes_by_tests_names_and_says_which_failures_are_new(tine, compile_program, browser, tmp_path):
    bench, name = compile_program(SUBJECT), HOSTILE.replace("/", "")
    tests = {"good": [], "old": ["say=[5] %Error: alu.sv:3: sum is 7"]}
    tine.run("--tests", write_list(tmp_path, tests), bench)
    tests |= {"also": ["say=[90] %Error: alu.sv:3: sum is 8"], name: ["say=booted", f"say=%Error: {HOSTILE}"]}
    run = tine.run("--tests", write_list(tmp_path, tests), "--night", "friday", bench).result["run"]
    browser.open(start_dashboard(tine)[1])

    browser.await_text("#failed-tests summary", "3 failed")
    browser.find("option[value=friday]").click()
    assert [text.split("\n")[:2] for text in browser.texts("summary")] == [["1 failed", "new error"], ["2 failed", "1 new"]]
    assert HOSTILE in browser.texts("summary")[0] and browser.texts("details[open] .command") == [f"tine debug {run} --task 0.3"]
    browser.find("details[open] a").click()
    browser.click("where it ran")
    browser.await_text("#task .text", f"booted\n%Error: {HOSTILE}")
    assert browser.texts("#task h2") == [name] and browser.texts("#tests td.name") == ["also", name, "old", "good"]

    browser.find("#tests input").send_keys("sum is 7")
    assert browser.texts("#tests td.name") == ["old"]
    browser.find("#timeline input").send_keys("also", Keys.ENTER)
    browser.await_text("#task .command", f"tine debug {run} --task also")
    assert browser.texts("main img, main script") == [] and browser.complaints() == []


def test_a_draining_node_is_marked_and_listed_first(start_cluster, browser):
    cluster = start_cluster(4, "--slots", 1)
    cluster.check("cluster", "drain", "--node", "n3")
    browser.open(f"{start_dashboard(cluster)[1]}#nodes")
    browser.await_text("tbody tr:first-child", "n3\tdraining")
    assert browser.texts(".map .draining") == ["n3"]


def test_a_run_of_60000_tasks_is_drawn_and_paged_without_a_cluster(tine, compile_program, browser):
    run = tine.wait(tine.submit(compile_program(MANY_TASKS))).result["run"]
    browser.open(start_dashboard(tine, run[:6])[1])
    legend = browser.await_text(".legend", "finished")
    assert sum(int(number.replace(",", "")) for number in re.findall(r": ([\d,]+)", legend)) == 60_001
    assert "failed: 1" in legend  # Though it is so short that it shares its bar.

    def picture():
        return browser.driver.execute_script("return document.querySelector('canvas').toDataURL()")

    whole = picture()
    ActionChains(browser.driver).drag_and_drop_by_offset(browser.find("canvas"), 100, 0).perform()
    assert picture() != whole
    browser.click("Zoom out")
    assert picture() == whole

    browser.click("Last")
    browser.await_text("#steps", "59,976 to 60,000 of 60,000")
    browser.find("#steps input").click()
    wait_until(lambda: browser.texts("#steps td:nth-child(2)") == ["0.59990"], "only the failed step is listed")
    assert browser.complaints() == []


def test_the_browser_is_opened_without_the_secret_on_its_command_line_and_nothing_is_served_without_it(tine, tmp_path):
    opener = tmp_path / "opener"
    opener.write_text(f'#!/bin/sh\necho "$@" >{tmp_path}/part && mv {tmp_path}/part {tmp_path}/opened\n')
    opener.chmod(0o755)
    running, address = start_dashboard(tine, env={"BROWSER": str(opener)})
    wait_until((tmp_path / "opened").exists, "the browser is started")
    opened = Path((tmp_path / "opened").read_text().strip())
    assert address in opened.read_text() and opened.parent.stat().st_mode & 0o077 == 0

    parts = urllib.parse.urlsplit(address)
    connection = http.client.HTTPConnection(parts.netloc, timeout=TIMEOUT_S)
    assert parts.hostname == "127.0.0.1" and get(connection, f"{parts.path}api/night/all")[0] == 200
    for path in ("/", "/main.js", "/api/night/all", f"{parts.path[:-2]}x/", f"{parts.path[:-2]}/"):
        assert get(connection, path)[0] == 403, path
    for path in ("../../etc/passwd", "api/", "api/run/x", "api/text/a00000000000/0", "api/steps/a00000000000"):
        assert get(connection, parts.path + path)[0] == 404, path
    assert get(connection, parts.path, "POST")[0] == 405

    running.process.send_signal(signal.SIGINT)
    assert running.wait().code == 0 and not opened.exists()


def test_the_metrics_count_the_bin(start_cluster, bugs):
    cluster = start_cluster(1, "--slots", 3)
    cluster.check("cluster", "retain", "--bin-days", 0, "--days", 1 / 86400)
    cluster.submit(bugs, "--", "none", 0)

    def in_bin():
        families = text_string_to_metric_families(get_from_node(cluster, "n0", "/metrics", identity_in(cluster.dir))[1])
        values = {sample.name: sample.value for family in families for sample in family.samples}
        return values["tine_runs_in_bin"] == 1 and values["tine_bin_bytes"]

    assert wait_until(in_bin, "it has expired") == json.loads(cluster.check("bin", "list", "--json"))[0]["bytes"]


def test_the_list_of_runs_is_never_older_than_an_acknowledgement(start_cluster, bugs):
    cluster = start_cluster(3, "--slots", 1)
    for _ in range(5):
        run = cluster.run(bugs, "--", "none", 0).result["run"]
        night = json.loads(get_from_node(cluster, "n0", "/api/night/all", identity_in(cluster.dir))[1])
        assert [entry["status"] for entry in night["runs"] if entry["run"] == run] == ["ok"]


def test_every_node_serves_the_page_and_its_metrics_to_a_user_and_to_nobody_else(start_cluster, bugs, tmp_path):
    cluster = start_cluster(2, "--slots", 3)
    assert cluster.run(bugs, "--", "none", 0).code == 0
    attempts = 0
    for node in "n0", "n1":
        assert "<title>Tine</title>" in get_from_node(cluster, node, "/", identity_in(cluster.dir))[1]
        metrics = get_from_node(cluster, node, "/metrics", identity_in(cluster.dir))[1]
        families = list(text_string_to_metric_families(metrics))
        assert all(family.documentation and family.type in ("counter", "gauge") for family in families)
        values = {sample.name: sample.value for family in families for sample in family.samples}
        assert (values["tine_ready"], values["tine_slots"], values["tine_live_nodes"]) == (1, 3, 2)
        attempts += values["tine_attempts_total"]
    assert attempts >= 9

    cluster.check("cluster", "init", "--cluster", tmp_path / "other", "--hosts", "127.0.0.1")
    for identity in None, identity_in(tmp_path / "other"), identity_in(cluster.dir / "nodes/n1"):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            get_from_node(cluster, "n0", "/metrics", identity)
    with pytest.raises((http.client.HTTPException, ConnectionError)):
        get(http.client.HTTPConnection(cluster.node("n0")["address"], timeout=TIMEOUT_S), "/metrics")
