"""A test can be debugged while others of its list run, and its page follows it."""

import json
import random

import pytest
from test_opening_at_the_error import BENCH

from harness.browser import Browser, start_dashboard
from harness.debugger import assert_in_order, gdb
from harness.images import shell_image
from harness.listed import SUBJECT, write_list
from harness.live import FOR_EVER, await_text, await_verdicts, hung_command
from harness.processes import wait_until
from harness.verilated import verilate_text
from harness.waves import read_wave

ENDLESS = BENCH.replace("#300_000 $finish;", 'if (!$test$plusargs("endless")) #300_000 $finish;')


def bench():
    return verilate_text({"tb.sv": ENDLESS}, "--assert")


@pytest.mark.parametrize("nodes", [None, 3])
def test_a_failed_test_shows_what_it_will_once_its_run_has_ended(nodes, tine, start_cluster, tmp_path):
    service = start_cluster(nodes, "--slots", 1) if nodes else tine
    draw = random.Random(1)
    counts = {"joined": draw.randrange(1, 14_000), "behind": draw.randrange(1, 14_000)}
    failing = {name: [f"+at={count}", "+uvm"] for name, count in counts.items()}
    tests = {"joined": failing["joined"], "endless": ["+endless", "+at=-20000"], "behind": failing["behind"]}
    run = service.submit(*([] if nodes else ["--slots", 2]), "--tests", write_list(tmp_path, tests, timeout=3600), bench())

    def look():
        seen = {"endless": service.check("peek", run, "--task", "endless", "--time", 55_000, "tb.count")}
        for name, count in counts.items():
            assert int(service.check("peek", run, "--task", name, "--end", "tb.count"), 16) == count
            service.check("wave", run, "--task", name, "-o", tmp_path / "w.vcd")
            seen[name] = read_wave(tmp_path / "w.vcd"), service.check("blame", run, "--task", name, "--end", "tb.count")
        assert f"time {10_000 * count}" in service("debug", run, "--task", name, "--end", "--", "-batch").stderr
        return seen

    try:
        await_verdicts(service, run, joined="failed", behind="failed", endless="running")
        while_running = look()
        assert int(while_running["endless"], 16) == 6
        assert 'has no test "other"' in service("wave", run, "--task", "other", "-o", tmp_path / "w.vcd").stderr
    finally:
        service.check("cancel", run, "--task", "endless")
    service.wait(run)
    assert look() == while_running
    if not nodes:
        unbounded = service("wave", run, "--task", "endless", "-o", tmp_path / "w.vcd")
        assert unbounded.code == 2 and "give a time" in unbounded.stderr, unbounded


@pytest.mark.parametrize("nodes", [None, 1])
def test_gdb_has_the_values_that_a_failed_test_logged(nodes, tine, start_cluster, compile_program, tmp_path):
    service = start_cluster(nodes, "--slots", 2) if nodes else tine
    tests = write_list(tmp_path, {"holds": ["hang"], "crashes": ["fork=1,clock", "clock", "crash"]})
    run = service.submit(*([] if nodes else ["--slots", 2]), "--tests", tests, compile_program(SUBJECT, "-g"))
    try:
        await_verdicts(service, run, crashes="failed", holds="running")
        times = service.check("logs", run, "--task", "crashes").split()
        text = gdb(service, run, "crashes", "continue", "backtrace", "continue")
        assert_in_order(text, "SIGSEGV", "Obey")
        assert len(times) == 2 and times[1] in text, text
    finally:
        service.check("cancel", run)


def test_gdb_opens_commands_that_have_failed_or_never_end(tine, compile_program, tmp_path):
    image = [str(shell_image())]
    tests = {"hangs": hung_command(), "step": {"image": image, "before": f"echo done; {FOR_EVER}"},
             "fails": {"image": image, "command": "exit 3"}}
    run = tine.submit("--slots", 3, "--tests", write_list(tmp_path, tests), compile_program(SUBJECT, "-g"))

    def look():
        assert "exited with code 03" in gdb(tine, run, "fails", "continue")
        for name, flags in [("hangs", []), ("hangs", ["--process", 100]), ("step", ["--part", "before"])]:
            assert "sh (100) starts" in gdb(tine, run, name, flags=flags)
        refused = tine("debug", run, "--task", "hangs", "--end", "--", "-batch")
        assert refused.code == 2 and "did not end in the run" in refused.stderr, refused
        bench = tine.start("debug", run, "--task", "step", "--", "-batch")
        wait_until(lambda: "give --part before" in bench.text_so_far("stderr"), "it says what it waits for")
        bench.kill()

    try:
        await_verdicts(tine, run, fails="failed")
        for name in ["hangs", "step"]:
            await_text(tine, run, name)
        look()
    finally:
        for name in ["hangs", "step"]:
            tine.check("cancel", run, "--task", name)
    tine.wait(run)
    look()


def test_why_takes_a_failed_test_that_is_behind_a_running_one(tine, compile_program, tmp_path):
    def flags(holds, breaks):
        tests = write_list(tmp_path, {"holds": holds, "breaks": breaks})
        return "--name", "job", "--slots", 2, "--tests", tests, compile_program(SUBJECT)

    assert tine.run(*flags([], [])).code == 0
    run = tine.submit(*flags(["hang"], ["exit=1"]))
    try:
        await_verdicts(tine, run, holds="running", breaks="failed")
        assert json.loads(tine.check("why", run, "--task", "breaks", "--json"))["cause"] == "inputs"
        refused = tine("why", run, "--task", "holds")
        assert refused.code == 2 and "its verdict is running" in refused.stderr, refused
    finally:
        tine.check("cancel", run)


def test_the_page_follows_a_running_test_and_has_a_failed_ones_waveform(tine, compile_program, tmp_path):
    counting = tine.submit("--slots", 1, "--tests", write_list(tmp_path, {"counts": ["warn=<b>x</b>", "hang"]}), compile_program(SUBJECT))
    run = tine.submit("--slots", 2, "--tests", write_list(tmp_path, {"endless": ["+endless", "+at=-20000"], "fails": ["+at=7"]}), bench())
    try:
        _, address = start_dashboard(tine)
        with Browser(tmp_path / "browser") as browser:
            browser.open(f"{address}#test/{counting}/0.0")
            browser.await_text("#outcome", f"tine cancel {counting} --task counts")
            first = browser.await_text("#log pre", " ")
            browser.await_text("#log pre", f"\n{int(first.splitlines()[-2].split()[0]) + 1000} ")
            browser.click("stderr.log")
            browser.await_text("#log pre", "<b>x</b>")
            tine.check("cancel", counting, "--task", "counts")
            browser.await_text("#outcome", "cancelled by ")
            assert browser.texts("#log pre") == ["constructed\n<b>x</b>\n"]

            await_verdicts(tine, run, fails="failed", endless="running")
            browser.open(f"{address}#test/{run}/0.1")
            browser.add_signal("count", "count")
            assert browser.complaints() == []
    finally:
        for each in [counting, run]:
            tine.check("cancel", each)
