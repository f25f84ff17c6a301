"""`tine why` names the run and the part that broke a test, and only a cause that it has shown."""

import contextlib
import json
import random
import signal
from pathlib import Path

import pytest

from harness.browser import Browser, start_dashboard
from harness.images import shell_image
from harness.listed import verdicts, write_list
from harness.processes import wait_until
from harness.saved_builds import ALSO_BAD, ALSO_GOOD, BAD, BROKEN, GOOD, build_of, runs_of, why
from harness.users import add_user, get_page
from harness.verilated import verilate_text

SEED = 13  # The bad builds fail with it, and with no other.


def night(tine, folder, build, *flags, seed=SEED, rom="fine", arguments=(), name="random"):
    (folder / "rom").write_text(rom + "\n")
    tests = {name: {"args": ["+seed={seed}", *arguments], "seeds": [1, seed], "files": {"rom": "rom"}}}
    ran = tine("run", "--tests", write_list(folder, tests), "--name", "job", *flags, build_of(build))
    assert ran.code in (0, 1), ran
    return runs_of(tine)[-1]["run"]


def cause(answer):
    return answer["cause"], answer["last_good"], answer["first_bad"]


def test_a_build_is_named_although_its_assertion_has_moved_since(tine, tmp_path):
    runs = [night(tine, tmp_path, build, "--night", f"n{i}") for i, build in enumerate((GOOD, ALSO_GOOD, BAD, ALSO_BAD))]
    answer = why(tine, runs[3], "random-13")
    assert cause(answer) == ("program", runs[1], runs[2]) and "another line" in answer["notes"][0], answer
    text = tine.check("why", runs[3], "--task", "random-13")
    assert f"came with the program of run {runs[2]} (night n2)" in text
    tine.check(*text.split("To see it pass: tine ")[1].split())


def test_a_new_seed_or_test_finds_an_old_bug(tine, tmp_path):
    runs = [night(tine, tmp_path, build, seed=2) for build in (BAD, BAD)]
    answer = why(tine, night(tine, tmp_path, BAD), "random-13")
    assert cause(answer) == ("old_bug", None, None) and answer["summary"].startswith("A new seed found an old bug"), answer
    assert runs[1] in answer["summary"]
    answer = why(tine, night(tine, tmp_path, BAD, name="added"), "added-13")
    assert answer["cause"] == "old_bug" and answer["summary"].startswith("A new test found an old bug"), answer


def test_changed_inputs_are_the_cause_and_not_the_build_that_came_with_them(tine, tmp_path):
    runs = [night(tine, tmp_path, build, rom=rom) for build, rom in ((GOOD, "fine"), (ALSO_GOOD, "bad"), (ALSO_GOOD, "bad"))]
    answer = why(tine, runs[2], "random-13")
    assert cause(answer) == ("inputs", runs[0], runs[1]) and answer["changes"] == ["the file rom"], answer
    tine.check(*answer["passes_with"].split()[1:])


def test_no_cause_is_named_without_a_program_that_passes(tine, tmp_path):
    first = night(tine, tmp_path, GOOD)
    tine.check("rm", first)  # As if it had expired.
    alone = night(tine, tmp_path, BAD)
    assert "No earlier run" in why(tine, alone, "random-13", code=1)["summary"]
    answer = why(tine, night(tine, tmp_path, ALSO_BAD), "random-13", code=1)
    assert cause(answer) == ("unknown", None, None) and alone in answer["summary"], answer


def test_another_error_on_the_old_program_is_quoted_and_names_no_build(tine, tmp_path):
    night(tine, tmp_path, BROKEN, name="other")
    answer = why(tine, night(tine, tmp_path, BAD), "random-13", code=1)
    assert cause(answer) == ("unknown", None, None) and "the reset never ends" in answer["summary"], answer


def test_a_failure_that_depends_on_the_clock_gets_no_cause(tine, tmp_path):
    """Each build fails half of the time. To name a cause, 14 trials would have to fall out just so."""
    for build, wanted in (GOOD, "passed"), (ALSO_GOOD, "failed"):
        # A run is good only if both seeds passed.
        while set(verdicts(tine, run := night(tine, tmp_path, build, arguments=["+flaky"])).values()) != {wanted}:
            tine.check("rm", run)
    answer = why(tine, run, "random-13", code=1)
    assert cause(answer) == ("unknown", None, None) and "the clock" in answer["summary"], answer


def test_an_error_with_a_time_stamp_has_a_cause_once_its_trials_have_been_repeated(tine, tmp_path):
    runs = [night(tine, tmp_path, build, arguments=["+stamped"]) for build in (GOOD, ALSO_GOOD)]
    answer = why(tine, runs[1], "random-13")
    assert cause(answer) == ("program", *runs) and len(answer["trials"]) >= 14, answer


def test_the_latest_arrival_of_a_bug_that_came_twice_is_named(tine, tmp_path):
    """No night's own seed met it."""
    runs = [night(tine, tmp_path, build, seed=2) for build in (GOOD, *[BAD] * 3, ALSO_GOOD, *[BAD] * 6)]
    answer = why(tine, night(tine, tmp_path, BAD), "random-13")
    assert cause(answer) == ("old_bug", runs[4], runs[5]), answer


@pytest.mark.parametrize("has_moved", [True, False])
def test_a_commands_source_tells_a_check_that_has_moved_from_another(tine, tmp_path, has_moved):
    """The script is its own source. Its checks have the same words."""
    checks = [f'[ "$(cat {name})" = 0 ] || echo "%Error: check.sh:LINE: mismatch"' for name in "ab"]
    runs = []
    for a, b, comments in [(0, 0, 0), (1, 0, 0), (1, 0, 3) if has_moved else (0, 1, 0)]:
        lines = ["#"] * comments + checks
        (tmp_path / "check.sh").write_text("\n".join(lines).replace("LINE", "$n") + "\n")
        (tmp_path / "run.sh").write_text('n=0; while read -r line; do n=$((n + 1)); eval "$line"; done <check.sh\n')
        (tmp_path / "a").write_text(f"{a}\n")
        (tmp_path / "b").write_text(f"{b}\n")
        tests = write_list(tmp_path, {"t": {}}, image=str(shell_image()), command=["sh", "run.sh"])
        runs.append(tine.run("--tests", tests, "--name", "job").result["run"])
    assert why(tine, runs[2], "t")["suspects"] == (runs[1:2] if has_moved else runs[1:])


@pytest.mark.parametrize("own_folders", [False, True])
def test_the_files_that_a_command_opened_come_first_wherever_its_checkout_is(tine, tmp_path, own_folders):
    for number in (1, 2):
        top = tmp_path / (f"night{number}" if own_folders else "night")
        files = {f"tb/a_notes/{i}": str(number) for i in range(120)} | {f"rtl/part{i}.v": "a + b" for i in range(20)}
        files |= {"rtl/part17.v": "a - b" if number == 2 else "a + b",
                  "tb/run.sh": 'for f in ../rtl/*.v; do [ "$(cat $f)" = "a + b" ] || echo "%Error: wrong sum"; done'}
        for name, text in files.items():
            (top / name).parent.mkdir(parents=True, exist_ok=True)
            (top / name).write_text(text + "\n")
        tests = write_list(top / "tb", {"t": {}}, image=[str(shell_image()), "../rtl"], command=["sh", "run.sh"])
        run = tine.run("--tests", tests, "--name", "job").result["run"]
    first, *rest = why(tine, run, "t")["changes"]
    assert first.endswith("/rtl/part17.v") and all(each.startswith("the unopened file a_notes/") for each in rest), (first, rest)


def test_a_forked_test_and_a_whole_job_have_causes_too(tine, compile_program):
    source = """#include <tine/tine.h>
    #include <stdexcept>
    int main() {
      return tine::fork_each(3, [](std::size_t i) { if (i == BUG) throw std::runtime_error("no parity"); }).join_all().size();
    }"""
    runs = [tine.run("--name", "job", "--no-backtrace", compile_program(source, f"-DBUG={bug}")).result["run"] for bug in (9, 1, 1)]
    assert cause(why(tine, runs[2], None)) == cause(why(tine, runs[2], "0.1")) == ("program", runs[0], runs[1])


@pytest.mark.parametrize("seed", range(10))
def test_generated_histories_of_a_command(tine, tmp_path, seed):
    """A bug comes with one night's script or stimulus. Some nights are broken, and some have seeds that miss it."""
    draw = random.Random(seed)
    count = draw.randrange(3, 9)
    bad, is_in_stimulus = draw.randrange(1, count), seed % 3 == 0
    broken = {i for i in range(1, count - 1) if not is_in_stimulus and draw.random() < 0.25}
    lucky = {i for i in range(count - 1) if not is_in_stimulus and draw.random() < 0.5}
    runs = []
    for i in range(count):
        folder = tmp_path / (f"night{i}" if seed % 2 else "bench")
        folder.mkdir(exist_ok=True)
        bug = f'[ "$1" = {SEED} ]' if i >= bad and not is_in_stimulus else '[ "$(cat stimulus)" = bad ]'
        fault = "echo no licence >&2; exit 3" if i in broken else f"if {bug}; then echo ERROR: dut.v:4: parity at {i}; fi"
        (folder / "dut.sh").write_text(fault + "\n")
        (folder / "notes").write_text(str(i // 3))
        (tmp_path / "stimulus").write_text("bad" if i >= bad and is_in_stimulus else "fine")
        test = {"seeds": [1, 2 if i in lucky else SEED], "files": {"stimulus": "../stimulus"}}
        tests = write_list(folder, {"t": test}, image=str(shell_image()), command=["sh", "dut.sh", "{seed}"])
        runs.append(tine.run("--tests", tests, "--name", "job").result["run"])

    answer = why(tine, runs[-1], f"t-{SEED}")
    good = max(i for i in range(bad) if i not in broken)
    first = min(i for i in range(bad, count) if i not in broken)
    was_missed = any(i >= bad for i in lucky - broken)
    assert answer["cause"] == ("inputs" if is_in_stimulus else "old_bug" if was_missed else "program"), answer
    assert (answer["last_good"], answer["suspects"]) == (runs[good], runs[good + 1:first + 1]), answer
    assert answer["first_bad"] == (runs[bad] if first == good + 1 else None)
    files = ["stimulus"] if is_in_stimulus else ["dut.sh"] + ["notes"] * (good // 3 != first // 3)
    changes = [each for each in answer["changes"] if "tests.toml" not in each and "folder" not in each]
    assert changes == [f"the {'unopened ' * (name == 'notes')}file {name}" for name in files]


def test_an_interrupted_why_leaves_no_trial(tine, tmp_path, compile_program):
    source = "int main(int count, char**) { for (volatile int turn = HANGS && count > 1; turn;) {} return !HANGS; }"
    for hangs, arguments in (1, []), (0, ["more"]):
        program = compile_program(source, f"-DHANGS={hangs}")
        run = tine.run("--tests", write_list(tmp_path, {"t": arguments}), "--name", "job", program).result["run"]
    asking = tine.start("why", run, "--task", "t")
    wait_until(lambda: any(each["name"] == f"trial for {run}" for each in runs_of(tine)), "a trial has begun")
    asking.process.send_signal(signal.SIGINT)
    assert asking.wait().code == 4 and [each["name"] for each in runs_of(tine)] == ["job", "job"]


def test_a_nights_new_errors_are_explained_once_for_all_who_may_read_them(start_cluster, tmp_path):
    cluster = start_cluster(3)
    alice, bob = add_user(cluster, "alice", "cpu", "io"), add_user(cluster, "bob", "cpu")
    carol, dave = add_user(cluster, "carol", "io"), add_user(cluster, "dave", "other")
    good = night(alice, tmp_path, GOOD, "--night", "monday")
    assert json.loads(bob.check("why", "--night", "monday", "--json")) == []
    bad = night(alice, tmp_path, BAD, "--night", "tuesday")
    assert dave("why", "--night", "tuesday").code == 2

    [answer] = json.loads(bob.check("why", "--night", "tuesday", "--json"))
    assert (answer["run"], answer["test"]["name"], *cause(answer)) == (bad, "random-13", "program", good, bad) and answer["trials"]
    [again] = json.loads(carol.check("why", "--night", "tuesday", "--json"))
    assert (cause(again), again["by"], again["trials"]) == (cause(answer), "bob", [])
    assert [each["run"] for each in runs_of(cluster)] == [good, bad] and json.loads(cluster.check("bin", "list", "--json")) == []
    assert runs_of(dave) == []
    assert f"why random-13 failed, as bob found:\n    {answer['summary']}\n" in carol.check("ls", "--night", "tuesday")
    assert [cause(each) for each in runs_of(alice)[-1]["why"]] == [cause(answer)]
    status, text = get_page(carol, cluster.nodes()[0]["address"], "/api/night/24h")
    assert status == 200 and answer["summary"] in text


def test_a_change_is_compared_with_its_baseline(tine, tmp_path):
    good = night(tine, tmp_path, GOOD)
    tests = tmp_path / "tests.toml"
    tine.run("--tests", tests, "--name", "ci", build_of(BAD))
    change = tine.run("--tests", tests, "--name", "ci", "--baseline", good, "--label", "commit=abc", build_of(ALSO_BAD)).result["run"]
    answer = why(tine, change, "random-13")
    assert cause(answer) == ("program", good, change) and answer["labels"] == {"commit": "abc"} and "commit=abc" in answer["summary"]


def test_the_page_finds_a_cause_and_then_shows_it_in_the_morning_report(tine, tmp_path):
    hostile = "<img src=x onerror=alert(1)>"
    good, bad = (night(tine, tmp_path, build, "--label", f"commit={hostile}") for build in (GOOD, BAD))
    with Browser(tmp_path / "browser") as browser:
        address = start_dashboard(tine)[1]
        browser.open(f"{address}#test/{bad}/0.1")
        browser.click("Find the cause")
        browser.await_text("#why", "Search again")
        assert f"It came with the program of run {bad} (commit={hostile})" in browser.texts("#why")[0]
        assert browser.texts("#why p a") == [bad, good] and f"tine rerun {bad} --task random-13" in browser.texts("#outcome .command")
        browser.open(f"{address}#runs")
        assert "random-13" in browser.await_text("#causes", f"passes with the program of run {good}")
        assert browser.complaints() == [] and len(runs_of(tine)) == 2


def test_a_night_is_explained_by_another_test_if_one_was_failing_already(tine, tmp_path, compile_program):
    # The one that was failing ends sooner, and so is tried first.
    source = """#include <cstdio>
    int main(int argc, char**) {
      for (volatile int i = 0; argc == 1 && i < 100'000'000;) i = i + 1;
      if (BUILD == 1 || argc > 1) std::puts(BUILD == 1 ? "%Error: overflow" : "%Error: never worked");
    }"""
    listed = write_list(tmp_path, {"sore": ["+sore"], "sound": []})
    ran = [tine.run("--tests", listed, "--name", "job", "--night", f"n{i}", compile_program(source, f"-DBUILD={i}")) for i in range(2)]
    good, bad = (each.result["run"] for each in ran)
    [answer] = json.loads(tine.check("why", "--night", "n1", "--json"))
    assert (answer["name"], *cause(answer)) == ("sound", "program", good, bad), answer
    assert "free of this error" not in why(tine, bad, "sore", code=1)["summary"]


BOOT = """
module tb; int sum /*verilator public*/;
  always #10 sum <= sum + STEP;
  initial begin #35 if (sum != 3) $fatal(1, "the boot is stuck"); #100 $finish; end
endmodule
"""


def test_the_build_that_broke_a_shared_boot_is_named(tine, tmp_path):
    listed = write_list(tmp_path, {"one": [], "two": {"pass": "never printed"}}, branch_at=50)
    builds = [verilate_text({"tb.sv": BOOT.replace("STEP", step)}) for step in "122"]
    runs = [tine.run("--tests", listed, "--name", "job", "--night", f"n{i}", build).result["run"] for i, build in enumerate(builds)]
    for answer in why(tine, runs[2], None), why(tine, runs[2], "two"), *json.loads(tine.check("why", "--night", "n1", "--json")):
        assert cause(answer) == ("program", runs[0], runs[1]) and "the boot is stuck" in answer["error"], answer
        assert (answer["time"], [signal["name"] for signal in answer["signals"]]) == (10, ["tb.sum"]), answer["notes"]
    tine.check(*answer["passes_with"].split()[1:])
    assert f"It came with the program of run {runs[1]}" in tine.check("ls", "--night", "n1")
    assert "tried" not in tine("why", "--night", "n1").stderr


def test_a_trial_of_old_inputs_that_have_no_limit_is_given_one(tine, tmp_path, compile_program):
    program = compile_program("int main(int argc, char**) { for (volatile int i = argc; i > 1;) i = 2; }")
    tine.check("run", "--tests", write_list(tmp_path, {"t": []}), "--name", "job", program)
    hung = tine.check("submit", "--tests", write_list(tmp_path, {"t": ["+hang"]}), "--name", "job", program).strip()
    tine.check("cancel", hung)
    limited = tine.run("--tests", write_list(tmp_path, {"t": ["+hang"]}, max_ticks=10**6), "--name", "job", program)
    asking = tine.start("why", limited.result["run"], "--task", "t")

    def flags_of_trial():
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if f"--inputs-of\0{hung}".encode() in (flags := path.read_bytes()):
                    return flags
        return None

    flags = wait_until(flags_of_trial, "the inputs that hang are tried")
    asking.process.send_signal(signal.SIGINT)
    asking.wait()
    assert b"--timeout-ms" in flags
