"""Rule 17: an aborted run keeps all that had finished, and only a job that is ok looks green."""

import json
import signal
import time
import xml.etree.ElementTree as xml
from pathlib import Path
from urllib.request import urlopen

import pytest

from harness.debugger import gdb
from harness.etcd import SiteEtcd
from harness.processes import wait_until

NIGHT = Path(__file__).parents[1] / "cli/night.cc"
ERROR = "%Error: fifo.sv:9: overflow"


def verdicts(file):
    suite = xml.parse(file).find("testsuite")
    cases = {case.get("name"): {child.tag: child for child in case} for case in suite.iter("testcase")}
    counts = [len(cases), *(sum(tag in case for case in cases.values()) for tag in ("failure", "error"))]
    assert [int(suite.get(name)) for name in ("tests", "failures", "errors")] == counts
    return cases


def kinds(cases):
    return {name: "error" if "error" in case else "failure" if "failure" in case else "passed" for name, case in cases.items()}


def start_night(tine, program, junit, mode, stuck, *flags):
    """Returns once all but the stuck tests have ended. Only the page shows that of one which is not joined."""
    running = tine.start_run("--junit", junit, "--slots", 4, *flags, program, "--", mode, stuck)
    run = wait_until(running.run_id, "the run is accepted")
    page = tine.start("dashboard", env={"BROWSER": "true"})
    address = wait_until(lambda: page.text_so_far().strip().rstrip("/"), "the address is printed")

    def have_ended():
        try:
            with urlopen(f"{address}/api/run/{run}") as reply:
                return json.load(reply)["progress"]["done"] == 9 - len(stuck)
        except OSError:
            return False

    wait_until(have_ended, "the tests have ended")
    return running, run


@pytest.fixture
def night(compile_program):
    return compile_program(NIGHT)


@pytest.fixture(params=["standalone", pytest.param("cluster", marks=pytest.mark.cluster)])
def anywhere(request):
    if request.param == "standalone":
        return request.getfixturevalue("tine")
    return request.getfixturevalue("start_cluster")(4, "--slots", 1, "--memory", "256M")


def test_all_that_had_ended_is_kept_joined_or_not(anywhere, night, tmp_path):
    tine = anywhere
    running, run = start_night(tine, night, tmp_path / "junit", "plain", "25")
    tine.check("cancel", run)
    outcome = running.wait()
    assert outcome.code == 4 and outcome.result["steps"] <= 2, outcome
    ended = [0, 1, 3, 4, 6, 7]
    assert outcome.files == {f"logs/{i}": bytes([ord("a") + i]) * (i * 50_000) for i in ended} | {"nested": b"11"}
    assert "2 tasks did not finish: 0.2, 0.5" in outcome.stderr and "task 0.6 failed" in outcome.stderr, outcome

    cases = verdicts(tmp_path / "junit")
    assert kinds(cases) == {f"0.{i}": "passed" for i in ended} | {"0.2": "error", "0.5": "error", "0.6": "failure"}
    assert ERROR in cases["0.6"]["failure"].get("message")
    assert "".join(cases[f"0.{i}"]["system-out"].text for i in ended) == outcome.stdout == tine.check("logs", run)
    for i in ended:
        logs = tine("logs", run, "--task", f"0.{i}")
        assert (logs.code, logs.stderr) == (0, f"test {i} ends\n")
        assert logs.stdout.startswith(f"test {i} at ") and logs.stdout == cases[f"0.{i}"]["system-out"].text
        # The saved log has the time that it printed.
        assert logs.stdout.splitlines()[0] in gdb(tine, run, f"0.{i}", "continue")
    assert json.loads(tine.check("ls", "--json"))[0]["failed_tasks"] == 1
    tine.check("replay", run)


def test_it_outlasts_two_of_its_holders(start_cluster, night, tmp_path):
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    running, run = start_night(cluster, night, tmp_path / "junit", "plain", "0")
    running.process.send_signal(signal.SIGINT)
    first = running.wait()
    assert len(first.files) == 8 and len(first.result["replicas"]) == 3, first
    for node in first.result["replicas"][:2]:
        cluster.destroy(node)
    assert cluster.wait(run).answer == first.answer


def test_the_results_of_a_dead_worker_are_whole_or_named(start_cluster, night, tmp_path):
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    running, run = start_night(cluster, night, tmp_path / "junit", "plain", "0")
    for node in sorted({f"n{i}" for i in range(5)} - {cluster.lead_of(run)})[:2]:
        cluster.kill(node)
    cluster.check("cancel", run)
    outcome = running.wait()
    found = kinds(verdicts(tmp_path / "junit"))
    assert sorted(found) == [f"0.{i}" for i in range(8)] and found["0.0"] == "error"
    for i in range(1, 8):
        kept = outcome.files.get(f"logs/{i}") == bytes([ord("a") + i]) * (i * 50_000) and f"test {i} at" in outcome.stdout
        assert kept != (found[f"0.{i}"] == "error"), outcome


def test_a_timeout_that_falls_while_etcd_is_away_loses_nothing(start_cluster, night, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, "--memory", "256M", *site.flags)
        run = cluster.submit("--timeout", 15, night, "--", "plain", "7")
        wait_until(lambda: "test 6 at" in cluster("logs", run).stdout, "seven are joined")
        site.kill(0)
        time.sleep(60)  # The fault's shape: well past the timeout.
        site.start()
        wait_until(lambda: cluster("ls").code == 0, "etcd is back")
        assert len(cluster.wait(run).files) == 8


def test_text_that_the_root_sends_to_its_own_file_is_kept_as_text(tine, night, tmp_path):
    running, run = start_night(tine, night, tmp_path / "junit", "redirect", "4")
    tine.check("cancel", run)
    stdout = running.wait().stdout
    assert [i for i in range(8) if stdout.count(f"test {i} at") == 1] == [0, 1, 2, 3, 5, 6, 7]


def test_the_second_to_make_a_file_is_not_green_though_neither_was_joined(tine, night, tmp_path):
    running, run = start_night(tine, night, tmp_path / "junit", "clash", "0")
    tine.check("cancel", run)
    assert running.wait().files["same"] == b"2"
    cases = verdicts(tmp_path / "junit")
    assert "failure" not in cases["0.2"] and cases["0.4"]["failure"].get("message") == "conflict: two tasks made /out/same"


def test_children_that_were_given_up_still_have_no_effect(tine, night, tmp_path):
    running = tine.start_run("--junit", tmp_path / "junit", "--slots", 4, night, "--", "abandon", "")
    wait_until(lambda: "given up" in running.text_so_far(), "the root has given them up")
    running.process.terminate()
    assert list(running.wait().files) == ["logs/0"]
    assert kinds(verdicts(tmp_path / "junit")) == {"0.0": "passed", "0": "error"}


def test_a_root_that_runs_out_of_memory_loses_no_child(anywhere, night, tmp_path):
    (gate := tmp_path / "gate").touch()
    flags = "--memory", "256M", "--live", f"gate={gate}", "--live", "endless=/dev/zero"
    running, _ = start_night(anywhere, night, tmp_path / "junit", "hog", "", *flags)
    gate.write_text("open")
    outcome = running.wait()
    assert outcome.code == 4 and len(outcome.files) == 9, outcome


@pytest.mark.parametrize("body, kind", [("return 3;", "failure"), ("for (volatile int i = 1; i;);", "error")])
def test_a_run_that_went_wrong_in_no_child_is_not_green(body, kind, tine, compile_program, tmp_path):
    program = compile_program(f"int main() {{ {body} }}")
    tine.run("--junit", tmp_path / "junit", *(["--timeout", 1] if kind == "error" else []), program)
    assert kinds(verdicts(tmp_path / "junit")) == {"0": kind}


def test_what_a_child_appended_to_the_roots_log_is_kept_as_its_text(tine, compile_program):
    running = tine.start_run(compile_program(r"""#include <tine/tine.h>
    #include <cstdio>
    int main() {
      FILE* log = fopen("log", "w");
      tine::fork([=] { fputs("a test's line\n", log); }).join();
      puts("joined"), fflush(stdout);
      tine::fork([] { for (volatile bool spins = true; spins;) continue; }).join();
    }"""))
    wait_until(lambda: "joined" in running.text_so_far(), "the first child is joined")
    tine.check("cancel", running.run_id())
    outcome = running.wait()
    assert outcome.result["status"] == "aborted" and "a test's line" in outcome.stdout, outcome


@pytest.mark.parametrize("log", ['fopen("log", "w")', 'freopen("log", "w", stdout)'])
def test_a_child_that_wrote_to_the_roots_log_replays(log, tine, compile_program):
    running = tine.start_run(compile_program(r"""#include <tine/tine.h>
    #include <cstdio>
    int main() {
      FILE* log = LOG;
      tine::fork([=] {
        for (int i = 0; i < 50'000; ++i) fprintf(log, "line %d\n", i);
        fflush(log), fputs("done\n", stderr);
      }).join();
      fputs("joined\n", stderr);
      tine::fork([] { for (volatile bool spins = true; spins;) continue; }).join();
    }""".replace("LOG", log)))
    wait_until(lambda: "joined" in running.text_so_far("stderr"), "the first child is joined")
    run = running.run_id()
    tine.check("cancel", run)
    assert "line 49999" in running.wait().stdout
    tine.check("replay", run, "--task", "0.0")
