"""A list whose tests each fit the node gets its answer."""

import random

import pytest

from harness.images import image_of
from harness.listed import SUBJECT, verdicts, write_list
from harness.open_bugs import BrokenPromise, promise
from harness.processes import wait_until

SHARING = """$table = "a"; $table x= 50 << 20;
for (1 .. 8) { fork or do { for (1 .. 5e6) {} exit } }
1 while wait > 0;
"""

PRINTS_AND_HANGS = r"""#include <cstdio>
#include <cstdlib>
#include <random>
int main(int count, char** words) {
  if (count == 1) return 0;
  std::mt19937_64 random(std::atoi(words[1]));
  for (int line = 0; line < 320'000; ++line) std::printf("%016lx\n", random());
  std::fflush(stdout);
  for (volatile bool hangs = true; hangs;) continue;
}"""

# As SystemC makes its threads' stacks: mmap, and mprotect for a guard page.
STACKS = "for (1 .. 30000) { $stack = syscall(9, 0, 65536, 3, 34, -1, 0); syscall(10, $stack, 4096, 0) == 0 or die }"


def promise_no_abort(outcome, cause):
    promise(outcome.result["status"] != "aborted" or cause not in outcome.result["reason"], outcome.result)


def test_hung_tests_can_be_cancelled_one_by_one(tine, compile_program, tmp_path):
    hung = {f"hung{number:02}": [str(number)] for number in range(30)}
    tests = write_list(tmp_path, hung | {"sound": []})
    run = tine.submit("--slots", 1, "--memory", "64M", "--tests", tests, compile_program(PRINTS_AND_HANGS))
    try:
        for name in hung:
            wait_until(lambda: verdicts(tine, run).get(name, "waiting") != "waiting", f"{name} has its turn")
            wait_until(lambda: verdicts(tine, run)[name] != "running" or len(tine("logs", run, "--task", name).stdout) >= 5 << 20,
                       "it has printed all")
            tine("cancel", run, "--task", name)
        promise_no_abort(tine.wait(run), "64 MiB")
        assert verdicts(tine, run)["sound"] == "passed"
    finally:
        tine("cancel", run)


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3302: what tests have read of an image is never dropped")
def test_tests_that_each_read_another_file_of_the_lists_folder(tine, tmp_path):
    (folder := tmp_path / "list").mkdir()
    for number in range(16):
        (folder / f"vectors{number}").write_bytes(random.Random(number).randbytes(8 << 20))
    tests = write_list(folder, {f"t{number}": {"command": f"cksum vectors{number}"} for number in range(16)}, image=str(image_of("cksum")))
    outcome = tine.run("--slots", 1, "--memory", "128M", "--tests", tests)
    assert "passed" in verdicts(tine, outcome.result["run"]).values(), outcome
    promise_no_abort(outcome, "128 MiB")
    assert outcome.code == 0, outcome


def run_perl(tine, folder, script, *flags, **keys):
    folder.mkdir()
    (folder / "script.pl").write_text(script)
    tests = write_list(folder, {"t": {"command": "perl script.pl"}}, image=str(image_of("perl")), **keys)
    return tine.run("--slots", 1, *flags, "--tests", tests)


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3303: pages that forked processes share are charged once for each")
def test_a_command_is_charged_once_for_what_its_processes_share(tine, tmp_path):
    alone = run_perl(tine, tmp_path / "alone", SHARING.replace("1 .. 8", "1 .. 1"), "--memory", "256M")
    assert alone.code == 0, alone
    outcome = run_perl(tine, tmp_path / "eight", SHARING, "--memory", "256M")
    promise_no_abort(outcome, "256 MiB")
    assert outcome.code == 0, outcome


def test_a_command_can_make_many_stacks(tine, tmp_path):
    outcome = run_perl(tine, tmp_path / "list", STACKS, timeout=2)
    verdict = verdicts(tine, outcome.result["run"])["t"]
    promise(verdict != "timeout", outcome)
    assert verdict == "passed", outcome


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H620: a test that is given up ends its run as aborted")
def test_a_test_that_fits_nowhere_ends_alone(tine, tmp_path):
    tests = {"large": {"command": """perl -e '$x = "a"; $x x= 300 << 20; for (1 .. 1e8) {}'"""}, "sound": {"command": "true"}}
    outcome = tine.run("--slots", 1, "--memory", "128M", "--tests", write_list(tmp_path, tests, image=str(image_of("perl"))))
    assert verdicts(tine, outcome.result["run"])["sound"] == "passed", outcome
    promise_no_abort(outcome, "test large was given up")
    assert outcome.code == 1 and outcome.result["output_hash"], outcome


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="H3631: a list has no limit by default")
def test_one_hung_seed_does_not_hold_a_job_whose_tests_took_no_time_before(tine, compile_program, tmp_path):
    program = compile_program(SUBJECT)
    for _ in range(3):
        tine.check("run", "--name", "night", "--tests", write_list(tmp_path, {"t": ["spin=1"]}), program)
    outcome = tine.run("--name", "night", "--timeout", 5, "--tests", write_list(tmp_path, {"t": [f"spin={1 << 60}"]}), program)
    promise_no_abort(outcome, "--timeout")
    assert verdicts(tine, outcome.result["run"]) == {"t": "timeout"}
