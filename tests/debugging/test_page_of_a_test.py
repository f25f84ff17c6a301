"""A failed test's page, in real Chromium, has its error, log, commands and waveform, for those who may read its run."""

import json
import re
import subprocess
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest
from selenium.webdriver import ActionChains, Keys

from harness.browser import Browser, start_dashboard
from harness.build import BUILD
from harness.command import TIMEOUT_S
from harness.listed import SUBJECT, write_list
from harness.processes import wait_until
from harness.waves import read_wave, until
from test_signals import ARGUMENTS, CYCLES, bench, line_of, native, run_list

HOSTILE = """-<img src=x onerror="document.title='owned'"> $(touch owned); `touch owned`"""
THROWS = """
#include <tine/tine.h>
#include <cstdio>
#include <stdexcept>
int main() {
  return tine::fork_each(2, [](std::size_t i) {
    for (int line = 0; line < 30000; ++line) std::printf("line %d of %zu\\n", line, i);
    if (i == 0) throw std::runtime_error("no parity");
  }).join_all().size();
}
"""


@pytest.fixture
def browser(tmp_path):
    with Browser(tmp_path / "browser") as started:
        yield started


def fetch(address):
    try:
        with urlopen(address, timeout=TIMEOUT_S) as reply:
            return reply.status, reply.read()
    except HTTPError as error:
        return error.code, error.read()


def paste(tine, command):
    folder = tine.new_folder()
    env = tine.env | {"PATH": f"{BUILD / 'bin'}:{tine.env['PATH']}"}
    done = subprocess.run(["bash", "-O", "failglob", "-c", command], cwd=folder, env=env, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert done.returncode == 0 and not (folder / "owned").exists(), done
    return done.stdout


def picture(browser):
    return browser.driver.execute_script("return document.querySelector('#wave canvas').toDataURL()")


def test_its_waveform_is_as_in_a_native_dump_and_its_commands_can_be_pasted(tine, browser):
    run = run_list(tine, {"passes": [], HOSTILE: ["+fail=77"]}, args=ARGUMENTS)
    dump = native(CYCLES, "+seed=7")
    address = start_dashboard(tine)[1]
    browser.open(f"{address}#run/{run}")
    browser.find("#failed-tests a").click()
    browser.await_text("#outcome pre", line_of("$fatal"))
    assert browser.texts("h1") == [HOSTILE] and "Assertion failed" in browser.texts("#log pre")[0]

    browser.await_text("#wave", "From 0 to 775, in steps of 1 ns")
    assert next(iter(browser.signals())) == "tb.clk"
    searches = {"REGS[5]": "tb.cpu.regs[5]", "lane[1] wide": "tb.cpu.lane[1].unit.wide", "level": "tb.level", "sum": "tb.sum"}
    for words, name in searches.items():
        browser.add_signal(words, name)
    for time in 0, 214, 215, 770:
        browser.enter("#wave .time", time)
        shown = browser.signals()
        for name in "tb.clk", *searches.values():
            assert (float(shown[name]) if name == "tb.level" else int(shown[name], 16)) == until(dump[name], time)[-1][1], (name, time)
    assert len(shown["tb.cpu.lane[1].unit.wide"]) == 25

    browser.add_signal("row[3]", "tb.cpu.row[3]")
    browser.find("#wave canvas").send_keys(Keys.LEFT)
    changed = until(dump["tb.cpu.row[3]"], 769)[-1][0]
    blame, peek, debug, wave = browser.texts("#wave .command")
    assert f"changed at time {changed} " in paste(tine, blame) and debug == f"tine debug {run} --task 0.1 --time {changed}"
    assert paste(tine, peek) == f"0x{browser.signals()['tb.cpu.row[3]']}\n" and paste(tine, f"{wave} && ls") == "wave.fst\n"
    assert "Assertion failed" in paste(tine, browser.texts("#outcome .command")[-1])

    browser.click("Fit")
    whole = picture(browser)
    ActionChains(browser.driver).drag_and_drop_by_offset(browser.find("#wave canvas"), 60, 0).perform()
    assert picture(browser) != whole
    browser.click("Fit")
    assert picture(browser) == whole
    browser.find("#wave canvas").click()
    assert 300 < int(browser.find("#wave .time").get_property("value")) < 500

    loaded = browser.driver.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert loaded and all(name.startswith(address) for name in loaded)
    assert browser.texts("main img") == [] and browser.complaints() == []


def test_a_bench_without_time_is_shown_by_evaluations_and_at_any_earlier_one(tine, browser):
    run = run_list(tine, {"t": ["+cycles=20000", "+fail=12000"]})
    browser.open(f"{start_dashboard(tine)[1]}#test/{run}/0.0")
    first, last = re.search(r"From (\d+) to (\d+)", browser.await_text("#wave", "in evaluations.").replace(",", "")).groups()
    browser.add_signal("cycle", "tb.cycle")
    assert int(last) - int(first) == 20_000 and int(browser.signals()["tb.cycle"], 16) in (12000, 12001)

    browser.enter("#wave .time", "1,000")
    browser.await_text("#wave", "From 1 to 1,000,")
    assert paste(tine, browser.texts("#wave .command")[1]) == f"0x{browser.signals()['tb.cycle']}\n"
    assert int(browser.signals()["tb.cycle"], 16) == 1000 * 4 // 11  # Four cycles have eleven evaluations.
    browser.click("Back to the end")
    browser.await_text("#wave", f"to {int(last):,},")
    assert browser.complaints() == []


def test_without_a_model_it_says_so_and_still_has_the_ends_of_the_logs(tine, compile_program, browser, tmp_path):
    tests = {"t": ["say=booted", f"write=uart.txt,%Error: {HOSTILE}"]}
    listed = tine.run("--tests", write_list(tmp_path, tests, logs=["*.txt"]), compile_program(SUBJECT)).result["run"]
    address = start_dashboard(tine)[1]
    browser.open(f"{address}#test/{listed}/0.0")
    browser.await_text("#wave", "There is no waveform: the program has no Verilated model")
    assert browser.texts("#log button") == ["stdout.log", "stderr.log", "uart.txt"] and HOSTILE in browser.texts("#log pre")[0]
    assert HOSTILE in browser.texts("#outcome pre")[0]
    browser.click("stdout.log")
    assert "booted\n" in browser.texts("#log pre")[0] and browser.texts("main img") == []

    browser.open(f"{address}#run/{tine.run(compile_program(THROWS)).result['run']}")
    browser.click("Log and waveform")
    assert browser.await_text("#log pre", "line 29999 of 0\n").startswith("line 2")
    assert browser.texts("h1") == ["Task 0.0"] and "no parity" in browser.texts("#outcome pre")[0] and browser.complaints() == []


def test_only_those_who_may_still_read_the_run_get_its_page_or_waveform(start_cluster, tmp_path):
    cluster = start_cluster(1, "--slots", 1)
    for user in "alice", "bob":
        cluster.check("cluster", "add-user", "--user", user)
    alice, bob = ({"TINE_CLUSTER": str(cluster.dir / "users" / user), "BROWSER": "true"} for user in ("alice", "bob"))
    run = cluster.run("--tests", write_list(tmp_path, {"t": [*ARGUMENTS, "+fail=77"]}), bench(), env=alice).result["run"]
    hers, his = (f"{start_dashboard(cluster, env=env)[1]}api/" for env in (alice, bob))
    wave = f"wave/{run}/0.0/time/end"
    paths = [f"test/{run}/0.0", wave, f"{wave}/changes/0", f"{wave}/file"]

    wait_until(lambda: fetch(hers + wave)[0] != 202, "the waveform is made")
    assert json.loads(fetch(hers + wave)[1])["to"] == "775" and [fetch(hers + path)[0] for path in paths] == [200] * 4
    (tmp_path / "saved.fst").write_bytes(fetch(f"{hers}{wave}/file")[1])
    assert until(read_wave(tmp_path / "saved.fst")["tb.sum"], 770) == until(native(CYCLES, "+seed=7")["tb.sum"], 770)
    for path in "--help/time/end", "0.0/time/-1", "0.0/time", "0.0/time/end/changes/999999", "0.0/time/end/changes/", "0.0/time/end/..":
        assert fetch(f"{hers}wave/{run}/{path}")[0] == 404, path

    assert [fetch(his + path) for path in paths] == [fetch(f"{his}run/{run}")] * 4 and fetch(his + wave)[0] >= 400
    cluster.check("cluster", "revoke", "--user", "alice")
    for path in paths:
        status, text = fetch(hers + path)
        assert status >= 400 and b"revoked" in text, (path, status, text)
