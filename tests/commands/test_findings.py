"""A test is waived only if each of its findings is, and old only if each is."""

import dataclasses
import fnmatch
import json
import random

import pytest

from harness.images import shell_image
from harness.listed import SUBJECT, by_name, verdicts, write_list
from harness.verilated import verilate_text

# The line of each cause, given a number and a checkout, and some waivers that name just that cause.
OF_BENCH = {
    "parity": ("[{0}] %Error: {1}/uart.sv:12: parity differs at {0}", ["parity differs", r"^%Error: \S+:12: parity"]),
    "burst": ("%Error: dma.sv:7: burst of {0:x} overran", ["burst of", r"dma\.sv:7:"]),
    "other burst": ("%Error: dma.sv:8: a burst in {0:x} overran", [r"dma\.sv:8:"]),
    "beat": ("UVM_ERROR {1}/a.sv(3) @ {0}: env [SB] lost beat", ["lost beat", "^UVM_ERROR"]),
    "lane": ("MISMATCH in lane {0}", ["in lane", "^a line matches fail: MISMATCH in"]),
}
OF_STEPS = {
    "before": ("ERROR: {1}/gen.v:2: no room for {0}", ["no room", "^before failed: ERROR"]),
    "after": ("%Error: check.sv:10: trace parts at {0}", ["trace parts", "^after failed: %Error: check"]),
    "also after": ("MISMATCH of digest {0}", ["of digest", "^after failed: a line matches fail: MISMATCH of"]),
}
# The bench's arguments for each.
OF_ENDS = {
    "exit": (["warn=the checksum is wrong", "exit=3"], ["^exit with status 3|checksum"]),
    "crash": (["crash"], ["^bad access"]),
    "abort": (["warn=error: a packet is unmatched", "unmatched"], ["^abort was called|unmatched"]),
    "limit": (["hang"], ["^passed max_ticks"]),
    "wrong": ([], ["result differs"]),
}
WAIVERS = {cause: patterns for causes in (OF_BENCH, OF_STEPS, OF_ENDS) for cause, (_, patterns) in causes.items()}


@dataclasses.dataclass
class Plan:
    lines: list  # Causes, with repeats.
    steps: set
    ending: str
    is_wrong: bool
    has_steps: bool


def findings_of(plan, waived):
    """The model: all that the test shows. A part runs only if the one before it has come to its end with nothing but waived errors."""
    found = plan.steps & {"before"}
    if found - waived:
        return found
    found |= {*plan.lines, plan.ending} - {""}
    if plan.has_steps:
        if plan.ending or found - waived:
            return found
        found |= plan.steps
        if found - waived:
            return found
    return found | ({"wrong"} if plan.is_wrong else set())


def verdict_of(found, waived):
    return "failed" if found - waived else "waived" if found else "passed"


def is_new(found, waived, found_in_baseline):
    return bool(found - waived - found_in_baseline)


def draw_plan(draw):
    has_steps = draw.random() < 0.4
    steps = {cause for cause in OF_STEPS if has_steps and draw.random() < 0.35}
    ending = draw.choice(["", "", "", "", "exit", "crash", "abort", "" if has_steps else "limit"])
    return Plan(draw.choices([*OF_BENCH], k=draw.randrange(5)), steps, ending, draw.random() < 0.25, has_steps)


def keys_of(plan, draw, checkout):
    def line(causes, cause):
        return causes[cause][0].format(draw.randrange(10**4, 10**9) | 1 << 4, checkout)

    def echo(causes):
        return "".join(f"echo '{line(OF_STEPS, cause)}' {draw.choice(['', '>&2'])}; " for cause in sorted(causes)) + "true"

    arguments = ["write=sim.log,", f"write=result,{'other' if plan.is_wrong else 'right'}"]
    for cause in plan.lines:
        arguments += [draw.choice(["say={}", "warn={}", "append=sim.log,{}\n"]).format(line(OF_BENCH, cause))]
        arguments += draw.choice([[], ["say=going on"], ["say=%Error: injected on purpose"]])
    keys = {"args": [*arguments, "warn=done", *(OF_ENDS[plan.ending][0] if plan.ending else [])]}
    keys |= {"max_ticks": 3000} if plan.ending == "limit" else {}
    return keys | ({"before": echo(plan.steps & {"before"}), "after": echo(plan.steps - {"before"})} if plan.has_steps else {})


class Night:
    def __init__(self, plans, draw, folder):
        causes = draw.sample([*WAIVERS], k=draw.randrange(6, 13))
        globs = {cause: draw.choice(["*", "*", "*", "[ab]*", "c*"]) for cause in causes}
        waivers = [{"test": globs[cause], "error": draw.choice(WAIVERS[cause]), "reason": cause} for cause in causes]
        self.waived = {name: {cause for cause in causes if fnmatch.fnmatch(name, globs[cause])} for name in plans}
        self.found = {name: findings_of(plan, self.waived[name]) for name, plan in plans.items()}
        self.verdicts = {name: verdict_of(self.found[name], self.waived[name]) for name in plans}
        folder.mkdir()
        (folder / "golden").write_text("right")
        tests = {name: keys_of(plan, draw, folder) for name, plan in plans.items()}
        self.list = write_list(folder, tests, waivers, fail="MISMATCH", excuse="on purpose", logs=["sim.log"], expect={"result": "golden"},
                               image=str(shell_image()))


@pytest.mark.parametrize("seed", range(6))
def test_verdicts_and_the_gate_agree_with_a_plain_model(seed, tine, compile_program, tmp_path):
    draw = random.Random(seed)
    plans = {f"{'abc'[number % 3]}{number}": draw_plan(draw) for number in range(60)}
    monday = Night(plans, draw, tmp_path / "monday")
    for name, plan in plans.items():
        fewer = dataclasses.replace(plan, lines=draw.sample(plan.lines, k=draw.randint(0, len(plan.lines))))
        more = dataclasses.replace(plan, lines=draw.sample([*plan.lines, draw.choice([*OF_BENCH])], k=len(plan.lines) + 1))
        ended = dataclasses.replace(plan, ending=draw.choice(["", "exit", "crash", "abort"]))
        plans[name] = draw.choice([plan, fewer, more, ended, draw_plan(draw)])
    change = Night(plans, draw, tmp_path / "change")

    def run(night, *flags):
        return tine.run("--name", "core", "--tests", night.list, *flags, compile_program(SUBJECT))

    assert verdicts(tine, run(monday, "--night", "monday").result["run"]) == monday.verdicts
    gate = ["--baseline", "monday", "--fail-on", "new"]
    ran = run(change, *gate)
    found = by_name(tine, ran.result["run"], "--baseline", "monday")
    assert {name: test["verdict"] for name, test in found.items()} == change.verdicts
    new = {name for name in plans if is_new(change.found[name], change.waived[name], monday.found[name])}
    assert {name for name, test in found.items() if test["new"]} == new
    assert new and ran.code == 1
    needed = {cause for name in plans for cause in change.found[name] & change.waived[name]}
    assert not needed & {test.get("unneeded_waiver") for test in found.values()}

    old = [name for name in plans if name not in new]
    assert "failed" in [change.verdicts[name] for name in old]
    assert run(change, *gate, *(f"--only={name}" for name in old)).code == 0
    assert run(change, *gate, *(f"--only={name}" for name in [*old, draw.choice(sorted(new))])).code == 1
    tine.check("replay", ran.result["run"])


KNOWN = "echo '%Error: uart.sv:12: parity differs'"
WAIVER = {"test": "*", "error": "parity differs", "reason": "BUG-1"}


def run_scripts(tine, folder, scripts, *flags, waivers=(), **top):
    tests = {name: {"command": ["sh", "-c", script]} for name, script in scripts.items()}
    (folder / "bench").mkdir(exist_ok=True)
    return tine.run("--tests", write_list(folder / "bench", tests, waivers, image=str(shell_image()), **top), *flags)


def test_an_exit_is_part_of_an_error_only_if_it_says_no_more(tine, tmp_path):
    make = "echo 'make: *** [Makefile:2: sim] Error {}' >&2; exit 2".format
    told = {"plain": f"{KNOWN}; exit 1", "make": f"{KNOWN}; {make(1)}", "stop": f"{KNOWN}; echo Aborting...; kill -ABRT $$"}
    more = {"status": f"{KNOWN}; exit 3", "words": f"{KNOWN}; echo no golden file; exit 1", "abort": f"{KNOWN}; kill -ABRT $$",
            "stderr": f"{KNOWN}; echo no golden file >&2; exit 1", "crash-in-make": f"{KNOWN}; {make(139)}",
            "hang": f"{KNOWN}; while :; do :; done"}
    ran = run_scripts(tine, tmp_path, told | more, waivers=[WAIVER], timeout=1)
    expected = dict.fromkeys(told, "waived") | dict.fromkeys(more, "failed") | {"hang": "timeout"}
    assert verdicts(tine, ran.result["run"]) == expected


def test_a_waiver_copied_from_a_reason_names_its_ending_and_its_error_and_no_other(tine, tmp_path):
    scripts = {"same": f"{KNOWN}; exit 3", "more": f"{KNOWN}; echo '%Error: dma.sv:7: overran'; exit 3", "bare": "exit 3"}
    waiver = WAIVER | {"error": "^exit with status 3, for %Error: uart.sv:12: parity differs$"}
    ran = run_scripts(tine, tmp_path, scripts, waivers=[waiver])
    assert verdicts(tine, ran.result["run"]) == {"same": "waived", "more": "failed", "bare": "failed"}


def gate_codes(tine, folder, monday, changes, **top):
    run_scripts(tine, folder, {"t": monday}, "--night", "monday", **top)
    return [run_scripts(tine, folder, {"t": one}, "--baseline", "monday", "--fail-on", "new", **top).code for one in [monday, *changes]]


def test_the_gate_looks_behind_the_last_line_of_make(tine, tmp_path):
    def checker(*lines):
        return "".join(f"echo '{line}'; " for line in lines) + "echo 'make: *** [Makefile:2: test] Error 1' >&2; exit 2"

    old = ["FAILED parity: odd is sent as even", "1 of 4 cases did not pass"]
    changes = [checker("FAILED framing: no stop bit", old[1]), checker("overrun: a byte is wrong", *old), checker("no licence")]
    assert gate_codes(tine, tmp_path, checker(*old), [checker("errors: 0", "going on", *old), *changes]) == [0, 0, 1, 1, 1]


@pytest.mark.parametrize("last", ["done", "1 of 4 tests FAILED"])
def test_an_exit_that_names_no_cause_is_compared_by_all_its_text(last, tine, tmp_path):
    checker = f"echo '{{}}'; echo '{last}'; exit 1".format
    changes = [checker("parity: 7 is sent as 6"), checker("framing: no stop bit")]
    assert gate_codes(tine, tmp_path, checker("parity: 1 is sent as 0"), changes) == [0, 0, 1]


@pytest.mark.xfail(strict=True, reason="W3570: a line in plain words is no finding")
def test_the_gate_sees_a_new_failure_in_plain_words_beside_an_old_one_that_is_named(tine, tmp_path):
    old = "echo 'FAILED parity: odd is sent as even'; exit 1"
    assert gate_codes(tine, tmp_path, old, [f"echo 'framing: no stop bit'; {old}"]) == [0, 1]


@pytest.mark.parametrize("version", [1, 2])
def test_a_cocotb_failure_is_known_by_its_exception(version, tine, tmp_path):
    def cocotb(line, words):
        traceback = ["Traceback (most recent call last):", f'  File "/ci/tb/bench.py", line {line}, in adds', "    assert dut.x.value == 1",
                     f"AssertionError: {words}", "assert 0 == 1"]
        failed = f"  1.00ns WARNING  cocotb.regression      {'adds' if version == 1 else 'bench.adds'} failed"
        indented = [" " * 40 + text for text in traceback]
        lines = ["  0.00ns INFO     cocotb.regression      running bench.adds (1/1)",
                 *([failed, *indented] if version == 1 else [*indented, failed]),
                 "  ** bench.adds       FAIL     1.00    0.00    9.10  **", "  ** TESTS=1 PASS=0 FAIL=1 SKIP=0    1.00   0.01   9.10  **"]
        return "".join(f"echo '{text}'; " for text in lines) + "exit 1"

    carry = cocotb(16, "the carry was lost")
    assert gate_codes(tine, tmp_path, carry, [cocotb(15, "the sum is wrong"), cocotb(20, "the carry was lost")]) == [0, 1, 1]
    scripts = {"carry": carry, "sum": cocotb(15, "the sum is wrong")}
    ran = run_scripts(tine, tmp_path, scripts, waivers=[WAIVER | {"error": "carry was lost"}])
    assert verdicts(tine, ran.result["run"]) == {"carry": "waived", "sum": "failed"}


def test_pyuvms_summary_may_count_only_its_excused_messages(tine, tmp_path):
    def pyuvm(*messages):
        lines = [f"  9.00ns ERROR    ..tb/testbench.py(278) [uvm_test_top.env.scoreboard]: [sb] {words}" for words in messages]
        lines += [f"  9.00ns INFO     ..ing/uvm_report_server.py(349) [uvm_test_top]: UVM_ERROR   :    {len(messages)}"]
        return "".join(f"echo '{line}'; " for line in lines)

    scripts = {"negative": pyuvm("injected", "injected"), "more": pyuvm("injected", "lost"), "later": pyuvm("injected") + pyuvm("lost")}
    ran = run_scripts(tine, tmp_path, scripts, excuse="injected")
    assert verdicts(tine, ran.result["run"]) == {"negative": "passed", "more": "failed", "later": "failed"}


def test_an_error_behind_very_many_others_is_neither_waived_nor_old(tine, tmp_path):
    def errors(count):
        return f'i=0; while [ $i -lt {count} ]; do i=$((i+1)); echo "%Error: uart.sv:$i: parity differs"; done; '

    late = "echo '%Error: dma.sv:7: overran'"
    assert gate_codes(tine, tmp_path, errors(300), [errors(300) + late]) == [0, 1]
    waivers = [WAIVER, WAIVER | {"error": "lost beat", "reason": "BUG-2"}]
    scripts = {"known": errors(300) + "echo '%Error: a.sv:1: lost beat'", "late": errors(300) + late, "fine": "true"}
    found = by_name(tine, run_scripts(tine, tmp_path, scripts, waivers=waivers).result["run"])
    assert [found[name]["verdict"] for name in scripts] == ["waived", "failed", "passed"] and "unneeded_waiver" not in found["fine"]


def test_a_report_shows_the_new_error_that_is_behind_an_old_one(tine, tmp_path):
    run_scripts(tine, tmp_path, {"t": KNOWN})
    ran = run_scripts(tine, tmp_path, {"t": f"{KNOWN}; echo; echo '%Error: dma.sv:7: overran'"}, "--junit", tmp_path / "junit.xml")
    assert "also: %Error: dma.sv:7: overran" in (tmp_path / "junit.xml").read_text()
    assert "1 failed, with a new error: %Error: dma.sv:7: overran" in ran.stderr
    assert [(one["kind"], one["file"], one["line"]) for one in by_name(tine, ran.result["run"])["t"]["findings"]] == [
        ("error", "stdout.log", 1), ("error", "stdout.log", 3)]


def test_why_looks_into_that_new_error_and_not_the_old_one(tine, compile_program, tmp_path):
    old, new = "%Error: uart.sv:12: parity differs\n", "%Error: dma.sv:7: overran\n"
    runs = []
    for night, text in enumerate(["fine\n", old, old + "more\n", old + new]):
        (tmp_path / "text").write_text(text)
        listed = write_list(tmp_path, {"t": {"args": ["show=text"], "files": {"text": "text"}}})
        runs.append(tine.run("--night", f"n{night}", "--tests", listed, compile_program(SUBJECT)).result["run"])
    [answer] = json.loads(tine.check("why", "--night", "n3", "--json"))
    assert (answer["cause"], answer["last_good"], answer["first_bad"]) == ("inputs", runs[2], runs[3]), answer


def test_the_page_of_a_test_has_each_finding_as_text(tine, tmp_path):
    page = pytest.importorskip("harness.browser")
    run = run_scripts(tine, tmp_path, {"uart": f"{KNOWN}; echo '%Error: a.sv:7: <b>late</b>'"}).result["run"]
    with page.Browser(tmp_path / "browser") as browser:
        browser.open(page.start_dashboard(tine)[1])
        browser.click(run)
        browser.await_text("#tests", "uart")
        browser.click("uart")
        browser.await_text("#outcome", "Also: %Error: a.sv:7: <b>late</b>")
        assert browser.complaints() == []


def test_a_list_has_each_waiver_once(tine, compile_program, tmp_path):
    def size_of_run(waivers):
        tests = {f"t{number}": [f"say={number}"] for number in range(300)}
        run = tine.run("--tests", write_list(tmp_path, tests, waivers), compile_program(SUBJECT)).result["run"]
        tine.check("export", run, tmp_path / run)
        return (tmp_path / run).stat().st_size

    draw = random.Random(1)
    waivers = [WAIVER | {"reason": draw.randbytes(100).hex()} for _ in range(300)]
    assert size_of_run(waivers) < size_of_run(waivers[:1]) + 10 * 300 * 200


def test_a_noisy_test_needs_each_of_many_waivers(tine, tmp_path):
    noise = 'i=0; while [ $i -lt 3000 ]; do i=$((i+1)); echo "%Error: a.sv:1: bug $((i % {}))."; done'.format
    waivers = [WAIVER | {"error": rf"bug {number}\.", "reason": f"BUG-{number}"} for number in range(500)]
    found = by_name(tine, run_scripts(tine, tmp_path, {"known": noise(500), "fine": "true"}, waivers=waivers).result["run"])
    assert found["known"]["verdict"] == "waived" and "unneeded_waiver" not in found["fine"]
    assert "bug 500." in by_name(tine, run_scripts(tine, tmp_path, {"t": noise(501)}, waivers=waivers).result["run"])["t"]["reason"]


COUNTS = """
module tb;
  initial begin
    #1 if ($test$plusargs("known")) $error("parity differs");
    #1 if ($test$plusargs("shown")) $display("%%Error: injected on purpose");
    #1 if ($test$plusargs("stop")) $stop;
    if ($test$plusargs("hang")) forever #1;
    $finish;
  end
endmodule
"""


def test_verilators_count_and_a_timeouts_error_are_findings(tine, tmp_path):
    bench, goes_on = verilate_text({"tb.sv": COUNTS}), "+verilator+error+limit+9"
    tests = {"known": ["+known", goes_on], "stops": ["+known"], "known-stop": ["+known", "+stop", goes_on], "shown": ["+shown", goes_on],
             "shown-stop": ["+shown", "+stop", goes_on], "last-stop": ["+known", "+stop", "+verilator+error+limit+2"]}
    ran = tine.run("--tests", write_list(tmp_path, tests, [WAIVER], excuse="on purpose"), bench)
    assert verdicts(tine, ran.result["run"]) == dict.fromkeys(tests, "failed") | {"known": "waived", "stops": "waived", "shown": "passed"}

    hangs = ["--tests", write_list(tmp_path, {"soak": ["+hang", goes_on]}, timeout=0.2), "--fail-on", "new", "--baseline", "monday", bench]
    assert tine.run(*hangs[:2], "--night", "monday", bench).code == 1
    assert [tine.run(*hangs, *more).code for more in ([], ["--", "+known"])] == [0, 1]
