"""A list can expect a failure or excuse a line, and neither hides any other failure."""

import fnmatch
import json
import random
import re
from xml.etree import ElementTree

import pytest

from harness.listed import SUBJECT, by_name, verdicts, write_list
from harness.processes import wait_until
from harness.verilated import verilate_text

PARITY = "%Error: uart.sv:12: parity differs"
KNOWN = {"test": "uart", "error": "parity differs", "reason": "BUG-12"}
LINES = [PARITY, "%Error: dma.sv:7: burst overran", "UVM_ERROR a.sv(3) @ 5: env [SB] lost beat", "MISMATCH in lane two", "all is well"]
WORDS = ["parity differs", "burst overran", "lost beat", "lane two", "exit with status"]


def expected_verdict(name, lines, exit_code, waivers, excuse):
    """docs/waivers.md, for subject.cc."""
    errors = [line for line in lines if re.match("%Error|UVM_ERROR", line) and not (excuse and excuse in line)]
    bad = errors + [line for line in lines if "MISMATCH" in line]
    if not bad and exit_code == 0:
        return "passed"
    covering = [waiver["error"] for waiver in waivers if fnmatch.fnmatch(name, waiver["test"])]
    findings = bad + (["exit with status"] if exit_code else [])
    return "waived" if all(any(words in text for words in covering) for text in findings) else "failed"


@pytest.mark.parametrize("seed", range(8))
def test_generated_lists_agree_with_a_plain_model(seed, tine, compile_program, tmp_path):
    draw = random.Random(seed)
    excuses = ["", "", *WORDS[:4]]
    plans = {
        f"{draw.choice('abc')}{number}": (draw.choices(LINES, k=draw.randrange(4)), draw.choice([0, 0, 3]), draw.choice(excuses))
        for number in range(120)
    }
    waivers = [{"test": draw.choice(["a*", "b*", "*", "[bc]*"]), "error": draw.choice(WORDS), "reason": f"R{i}"} for i in range(seed + 1)]
    expected = {name: expected_verdict(name, lines, code, waivers, excuse) for name, (lines, code, excuse) in plans.items()}
    assert "waived" in expected.values()
    tests = {
        name: {"args": [*(f"say={line}" for line in lines), f"exit={code}"], "excuse": excuse}
        for name, (lines, code, excuse) in plans.items()
    }
    listed = write_list(tmp_path, tests, waivers, fail="MISMATCH")
    ran = tine.run("--tests", listed, compile_program(SUBJECT))
    assert verdicts(tine, ran.result["run"]) == expected
    assert (ran.code, ran.result["status"]) == (1, "failed")
    assert expected[by_task(tine, ran)[ran.result["first_error"]["task"]]] == "failed"

    calm = [word for name, verdict in expected.items() if verdict != "failed" for word in ("--only", name)]
    ran = tine.run("--tests", listed, *calm, compile_program(SUBJECT))
    assert (ran.code, ran.result["status"]) == (0, "ok"), ran
    assert verdicts(tine, ran.result["run"]) == {name: verdict for name, verdict in expected.items() if verdict != "failed"}
    tine.check("replay", ran.result["run"])


@pytest.mark.parametrize("seed", range(3))
def test_hundreds_of_waivers_are_each_used_or_pointed_out(seed, tine, compile_program, tmp_path):
    draw = random.Random(seed)
    errors = {f"{draw.choice('abc')}{number}": draw.choice([None, draw.randrange(60)]) for number in range(80)}
    waivers = [{"test": draw.choice(["*", "a*", "*-2", draw.choice([*errors])]), "error": f"bug {draw.randrange(90)}$", "reason": f"R{i}"}
               for i in range(200)]
    waivers.append({"test": "*", "error": f"bug {next(filter(None, errors.values()))}$", "reason": "the last, which is needed"})
    tests = {name: {"args": [] if error is None else [f"say=%Error: a.sv:1: bug {error}"], "seeds": 2} for name, error in errors.items()}
    ran = tine.run("--tests", write_list(tmp_path, tests, waivers), compile_program(SUBJECT))

    def covering(name):
        return [waiver for waiver in waivers if waiver["test"] == name[:-2] or fnmatch.fnmatch(name, waiver["test"])]

    found = by_name(tine, ran.result["run"])
    matching = {name: [waiver["reason"] for waiver in covering(name) if waiver["error"] == f"bug {errors[name[:-2]]}$"] for name in found}
    needed = {reason for reasons in matching.values() for reason in reasons}
    for name, test in found.items():
        unneeded = [waiver["reason"] for waiver in covering(name) if errors[name[:-2]] is None and waiver["reason"] not in needed]
        assert (test.get("waiver"), test.get("unneeded_waiver")) == ((matching[name] + [None])[0], ([None] + unneeded)[-1]), name
    assert len(found) == 160 and {test["verdict"] for test in found.values()} == {"passed", "failed", "waived"}


def by_task(tine, ran):
    return {test["task"]: name for name, test in by_name(tine, ran.result["run"]).items()}


def run_with_waivers(tine, program, folder, reason="BUG-12", *flags):
    tests = {"uart": {"args": [f"say={PARITY} {{seed}}"], "seeds": 2}, "dma": ["say=fine"], "alu": []}
    waivers = [KNOWN | {"reason": reason}, {"test": "dma", "error": "overran", "reason": "BUG-7"}]
    return tine.run("--tests", write_list(folder, tests, waivers), "--junit", folder / "junit.xml", *flags, program)


def check_every_report(tine, program, folder):
    reason = '<b>BUG-12</b> & "more"'
    ran = run_with_waivers(tine, program, folder, reason)
    run = ran.result["run"]
    assert ran.code == 0 and "4 tests: 2 passed, 2 waived" in ran.stderr, ran
    for text in ran.stderr, tine.check("ls"):
        assert f"2 waived, for {reason}: uart-1, uart-2" in text and "no longer in need of the waiver for BUG-7: dma" in text, text
    assert re.search(r"uart-1 .* waived .*BUG-12.*parity differs", tine.check("tests", run))
    tests = by_name(tine, run)
    assert (tests["uart-2"]["waiver"], tests["dma"]["unneeded_waiver"]) == (reason, "BUG-7")
    assert "waiver" not in tests["alu"] and "unneeded_waiver" not in tests["alu"]
    suite = ElementTree.parse(folder / "junit.xml").find("testsuite")
    assert (suite.get("failures"), suite.get("skipped")) == ("0", "2")
    assert suite.find("testcase[@name='uart-1']/skipped").get("message") == f"waived: {reason}"
    assert PARITY in tine.check("logs", run, "--task", "uart-1")


def test_every_report_shows_a_waived_test_as_waived(tine, compile_program, tmp_path):
    check_every_report(tine, compile_program(SUBJECT), tmp_path)


def test_the_same_holds_on_a_cluster(start_cluster, compile_program, tmp_path):
    check_every_report(start_cluster(3), compile_program(SUBJECT), tmp_path)


def test_a_running_job_shows_it_too(tine, compile_program, tmp_path):
    listed = write_list(tmp_path, {"soak": [f"spin={10**18}"], "uart": [f"say={PARITY}"]}, [KNOWN])
    run = wait_until(tine.start_run("--slots", 2, "--tests", listed, compile_program(SUBJECT)).run_id, "the run has begun")
    wait_until(lambda: verdicts(tine, run)["uart"] not in ("waiting", "running"), "uart has ended")
    assert verdicts(tine, run)["uart"] == "waived"
    tine.check("cancel", run)
    assert tine.wait(run).code == 4 and verdicts(tine, run) == {"soak": "unfinished", "uart": "waived"}


def test_failed_in_tries_the_waived_ones_too(tine, compile_program, tmp_path):
    first = run_with_waivers(tine, compile_program(SUBJECT), tmp_path)
    again = run_with_waivers(tine, compile_program(SUBJECT), tmp_path, "BUG-12", "--failed-in", first.result["run"])
    assert list(verdicts(tine, again.result["run"])) == ["uart-1", "uart-2"]


def test_the_page_shows_waivers_as_text(tine, compile_program, tmp_path):
    page = pytest.importorskip("harness.browser")
    reason = "<img src=x onerror=alert(1)> BUG-12"
    run = run_with_waivers(tine, compile_program(SUBJECT), tmp_path, reason).result["run"]
    with page.Browser(tmp_path / "browser") as browser:
        browser.open(page.start_dashboard(tine)[1])
        browser.await_text("#waivers", f"2 waived, for {reason}")
        browser.click(run)
        browser.await_text("#tests", "waived")
        browser.await_text("#waivers", "no longer in need of the waiver for BUG-7")
        browser.click("uart-1")
        browser.await_text("#outcome", f"Waived: {reason}")
        assert browser.complaints() == []


@pytest.mark.parametrize(
    "waiver, words",
    [
        (KNOWN | {"test": "uatr"}, 'no test is named "uatr"'),
        ({"test": "uart", "error": "parity differs"}, "needs 'reason'"),
        (KNOWN | {"reason": 12}, "needs 'reason'"),
        (KNOWN | {"error": ""}, "needs 'error'"),
        (KNOWN | {"error": "parity|"}, "would hide other errors"),
        (KNOWN | {"error": "[SB]"}, "would hide other errors"),
        (KNOWN | {"error": "parity ("}, "not an RE2 expression"),
        (KNOWN | {"ticket": "7"}, 'no key "ticket"'),
    ],
)
def test_a_bad_waiver_is_refused_with_its_line(waiver, words, tine, compile_program, tmp_path):
    ran = tine("run", "--tests", write_list(tmp_path, {"uart": []}, [waiver]), compile_program(SUBJECT))
    assert ran.code == 2 and re.search(r"tests.toml:\d+: ", ran.stderr) and words in ran.stderr, ran
    assert json.loads(tine.check("ls", "--json")) == []


def test_uvms_summary_may_count_only_the_excused_lines(tine, compile_program, tmp_path):
    line = "say=UVM_ERROR a.sv(3) @ 5: env [SB] \x1b[31minjected\x1b[0m on purpose"
    tests = {
        "all": [line, line, "say=UVM_ERROR :    2", "say=UVM_FATAL :    0"],
        "more": [line, "say=UVM_ERROR :    2"],
        "fatal": [line, "say=UVM_ERROR :    1", "say=UVM_FATAL :    1"],
    }
    ran = tine.run("--tests", write_list(tmp_path, tests, excuse="injected on purpose"), compile_program(SUBJECT))
    assert verdicts(tine, ran.result["run"]) == {"all": "passed", "more": "failed", "fatal": "failed"}


def test_nor_may_it_count_more_than_the_waived_ones(tine, compile_program, tmp_path):
    line = "say=UVM_ERROR a.sv(3) @ 5: env [SB] parity differs"
    tests = {"all": [line, line, "say=UVM_ERROR :    2"], "more": [line, "say=UVM_ERROR :    2"], "named": ["say=UVM_ERROR :    7"]}
    waivers = [KNOWN | {"test": "*"}, {"test": "named", "error": "UVM_ERROR : +7", "reason": "BUG-7"}]
    ran = tine.run("--tests", write_list(tmp_path, tests, waivers), compile_program(SUBJECT))
    assert verdicts(tine, ran.result["run"]) == {"all": "waived", "more": "failed", "named": "waived"}


STOPS = """
module tb;
  initial begin
    #1 $display("drew %h", $urandom);
    if ($test$plusargs("wrong")) $error("sum is wrong");
    if ($test$plusargs("early")) $stop;
    $display("DONE");
    $stop;
  end
endmodule
"""


def test_a_bench_may_end_at_an_excused_stop(tine, tmp_path):
    tests = {
        "ends": [],
        "unexcused": {"excuse": ""},
        "early": ["+early"],
        "wrong": ["+wrong"],
        "wrong-and-on": ["+wrong", "+verilator+error+limit+9"],
        "injects": {"args": ["+wrong", "+verilator+error+limit+2"], "excuse": r"sum is wrong|tb.sv:8: Verilog \$stop"},
        "lacks-pass": {"pass": "ALL GOOD"},
        "seeded": {"args": ["+verilator+seed+{seed}"], "seeds": 2},
        "alike": {"seeds": 2},
        "known": ["+wrong"],
    }
    waiver = {"test": "known", "error": "sum is wrong", "reason": "BUG-3"}
    ran = tine.run("--tests", write_list(tmp_path, tests, [waiver], excuse=r"tb.sv:8: Verilog \$stop"), verilate_text({"tb.sv": STOPS}))
    found = by_name(tine, ran.result["run"])
    assert {name for name, test in found.items() if test["verdict"] == "passed"} == {"ends", "injects", "seeded-1", "seeded-2"}, found
    assert "its seeds all ran alike" in found["alike-1"]["reason"] and found["known"]["verdict"] == "waived"


GOES_ON = """
module tb;
  int errors;
  initial begin
    void'($value$plusargs("errors=%d", errors));
    repeat (errors) #1 $error("injected");
    if ($test$plusargs("uvm")) $display("UVM_ERROR a.sv(3) @ 5: env [SB] injected");
    if ($test$plusargs("stop")) $stop;
    if ($test$plusargs("last")) $error("injected at last");
    $finish;
  end
endmodule
"""


def test_an_excused_line_does_not_hide_a_stop_that_printed_no_error(tine, tmp_path):
    kinds = {"one": ["+errors=1"], "three": ["+errors=3"], "uvm": ["+uvm"]}
    tests = kinds | {f"{name}-stop": [*arguments, "+stop"] for name, arguments in kinds.items()}
    # Verilator ends these two itself, at the ninth error.
    kinds["limit"] = tests["limit"] = ["+errors=8", "+last"]
    tests["limit-stop"] = ["+errors=7", "+stop", "+last"]
    listed = write_list(tmp_path, tests, excuse=r"injected|tb.sv:9: Verilog \$stop", args=["+verilator+error+limit+9"])
    ran = tine.run("--tests", listed, verilate_text({"tb.sv": GOES_ON}))
    assert verdicts(tine, ran.result["run"]) == {name: "passed" if name in kinds else "failed" for name in tests}


def test_a_failed_boot_is_not_blamed_on_an_excused_line(tine, tmp_path):
    listed = write_list(tmp_path, {"t": []}, excuse="injected", args=["+uvm", "+stop"], branch_at=50)
    ran = tine.run("--tests", listed, verilate_text({"tb.sv": GOES_ON}))
    assert "Verilog $stop" in ran.result["first_error"]["reason"], ran
