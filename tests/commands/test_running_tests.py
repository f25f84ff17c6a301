"""A running test can be read, followed and cancelled, and leaves what it had flushed however it is stopped."""

import contextlib
import json
import signal
import xml.etree.ElementTree as ElementTree
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.images import shell_image
from harness.listed import SUBJECT, by_name, verdicts, write_list
from harness.live import FOR_EVER, TALKER, await_text, await_verdicts, hung_command, logs_in
from harness.processes import descendants, send_signal, wait_until
from harness.users import add_user

LOGS = ["stdout.log", "stderr.log", "sim.log"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("running")) as cluster:
        yield cluster.up(3, "--slots", 1)


@pytest.fixture(params=["alone", pytest.param("cluster", marks=pytest.mark.cluster)])
def service(request, tine):
    """It has three slots for each run that `submit` is given."""
    service = tine if request.param == "alone" else request.getfixturevalue("cluster")
    runs = []

    def submit(*arguments):
        runs.append(service.submit(*(["--slots", 3] if service is tine else []), *arguments))
        return runs[-1]

    service.begin = submit
    yield service
    for run in runs:
        service("cancel", run)


def logs_of(files, name):
    return {log: files.get(f"{name}/{log}") for log in LOGS}


def test_what_hung_tests_had_flushed_can_be_read_and_is_kept_by_a_cancel(service, compile_program, tmp_path):
    steps = {"args": ["2", "3", "end"], "image": [str(shell_image())], "before": "printf first", "after": f"echo last; {FOR_EVER}"}
    tests = {"bench": ["1", "40", "hang"], "command": hung_command(), "steps": steps}
    run = service.begin("--tests", write_list(tmp_path, tests), compile_program(TALKER))
    shown = {name: await_text(service, run, name, "last\n" if name == "steps" else "done\n") for name in tests}
    wait_until(lambda: service("logs", run, "--task", "bench", "--file", "sim.log").stdout.endswith("done\n"), "it has logged")
    shown["bench"] = service("logs", run, "--task", "bench")
    log = service.check("logs", run, "--task", "bench", "--file", "sim.log")
    assert shown["steps"].stdout.startswith("first\n")
    missing = service("logs", run, "--task", "bench", "--file", "other.log")
    assert missing.code == 2 and 'no file "other.log" so far' in missing.stderr, missing
    following = service.start("logs", run, "--task", "bench", "--follow")

    service.check("cancel", run)
    ended = service.wait(run, "--junit", tmp_path / "report.xml")
    assert set(verdicts(service, run).values()) == {"unfinished"}
    for name in ["bench", "steps"]:
        assert ended.files[f"{name}/stdout.log"].decode() == shown[name].stdout == service.check("logs", run, "--task", name)
    assert [kept.decode() for kept in logs_of(ended.files, "bench").values()] == [shown["bench"].stdout, shown["bench"].stderr, log]
    assert ended.files["command/stdout.log"] == b"done\n"
    followed = following.wait()
    assert (followed.code, followed.stdout, followed.stderr) == (0, shown["bench"].stdout, shown["bench"].stderr)
    assert "done" in ElementTree.parse(tmp_path / "report.xml").find(".//testcase[@name='command']/system-out").text


def test_a_cancelled_test_keeps_its_files_and_the_run_has_an_answer_that_replays(service, compile_program, tmp_path):
    command = hung_command() | {"command": f"echo logged > sim.log; echo done; {FOR_EVER}"}
    hangs = ["1", "20", "hang"]
    tests = {"bench": hangs, "command": command, "holds": hangs, "waits": hangs, "passes": ["5", "5", "end"]}
    waivers = [{"test": "*", "error": "cancel", "reason": "no waiver covers a cancel"}]
    run = service.begin("--tests", write_list(tmp_path, tests, waive=waivers), compile_program(TALKER))
    wait_until(lambda: list(verdicts(service, run).values()).count("running") >= 3, "all slots are taken")
    for name in ["waits", "holds"]:
        assert json.loads(service.check("cancel", run, "--task", name, "--json")) == {"run": run, "name": name, "cancelled": True}
    await_verdicts(service, run, passes="passed", waits="unfinished")
    assert not json.loads(service.check("cancel", run, "--task", "passes", "--json"))["cancelled"]
    assert json.loads(service.check("cancel", run, "--task", "waits", "--json"))["cancelled"]
    shown = {name: await_text(service, run, name) for name in ["bench", "command"]}
    following = service.start("logs", run, "--task", "bench", "--follow", "--json")
    for name in shown:
        service.check("cancel", run, "--task", name)

    ended = service.wait(run)
    assert (ended.code, ended.result["status"]) == (1, "failed") and "1 passed, 4 unfinished" in ended.stderr, ended
    for name, test in by_name(service, run).items():
        assert test["verdict"] == "passed" if name == "passes" else test["reason"].startswith("cancelled by "), test
    assert ended.files["bench/stdout.log"].decode() == shown["bench"].stdout
    assert logs_in(following.wait().stdout) == {log: ended.files[f"bench/{log}"] for log in LOGS[:2]}
    assert logs_of(ended.files, "command") == dict(zip(LOGS, [b"done\n", b"", b"logged\n"], strict=True))
    service.check("replay", run)
    service.check("replay", run, "--task", "bench")


def test_a_run_stops_at_its_most_failures_and_counts_no_waived_one(service, compile_program, tmp_path):
    tests = {"holds": ["warn=here", "hang"], "waived": ["exit=3"], "one": ["exit=1"], "two": ["exit=2"]}
    waivers = [{"test": "waived", "error": "status 3", "reason": "known"}]
    listed = write_list(tmp_path, tests, waive=waivers)
    stopped = service.wait(service.begin("--max-failures", 2, "--tests", listed, compile_program(SUBJECT)))
    assert stopped.result["status"] == "aborted" and "--max-failures of 2" in stopped.stderr, stopped
    found = verdicts(service, stopped.result["run"])
    assert (found["holds"], found["one"], found["two"]) == ("unfinished", "failed", "failed")
    service.check("replay", stopped.result["run"], "--task", "two")

    run = service.begin("--max-failures", 3, "--tests", listed, compile_program(SUBJECT))
    await_verdicts(service, run, waived="waived", one="failed", two="failed")
    service.check("cancel", run, "--task", "holds")
    assert service.wait(run).result["status"] == "failed"


@pytest.mark.cluster
def test_the_second_pass_of_verify_does_not_stop_at_the_most_failures(start_cluster, compile_program, tmp_path):
    """The failure is last in the first pass. It is first in the second, which has no need to wait."""
    program = compile_program("""
        #include <tine/tine.h>
        #include <unistd.h>
        int main(int argc, char**) {
          for (volatile long n = 0; argc > 1 && n < 1'000'000'000;) n = n + 1;
          while (argc == 1 && tine::io::read("gate", 0, 1).at(0) == std::byte{'0'}) usleep(100'000);
          return argc == 1;
        }""")
    cluster = start_cluster(2, "--slots", 2)
    gate = tmp_path / "gate"
    gate.write_text("0")
    tests = write_list(tmp_path, {"fails": [], "passes": ["long"]})
    running = cluster.start_run("--verify", "--max-failures", 1, "--live", f"gate={gate}", "--tests", tests, program)
    await_verdicts(cluster, wait_until(running.run_id, "the run is accepted"), passes="passed")
    with gate.open("r+") as opened:
        opened.write("1")
    ended = running.wait()
    assert (ended.code, ended.result["status"]) == (1, "failed") and "second pass" in cluster.node_logs(), ended


def test_a_test_that_waits_for_its_children_can_be_read_and_cancelled(service, compile_program, tmp_path):
    run = service.begin("--tests", write_list(tmp_path, {"forks": ["warn=forking", "fork=2,hang"]}), compile_program(SUBJECT))
    wait_until(lambda: service("logs", run, "--task", "forks").stderr == "constructed\nforking\n", "it has forked")
    service.check("cancel", run, "--task", "0.0")
    assert service.wait(run).result["status"] == "failed"
    service.check("replay", run)


def test_a_waiting_test_says_so_and_never_starts_once_it_is_cancelled(tine, compile_program, tmp_path):
    tests = write_list(tmp_path, {"holds": ["1", "1", "hang"], "waits": ["2", "1", "end"]})
    run = tine.submit("--slots", 1, "--tests", tests, compile_program(TALKER))
    try:
        await_text(tine, run, "holds")
        assert "is waiting for a slot" in tine("logs", run, "--task", "waits").stderr
        tine.check("cancel", run, "--task", "waits")
    finally:
        tine.check("cancel", run, "--task", "holds")
    assert tine.wait(run).files["waits/stdout.log"] == b"" and verdicts(tine, run)["waits"] == "unfinished"


def test_a_line_that_is_all_that_a_test_has_flushed_is_shown_and_outlasts_a_signal(tine, compile_program, tmp_path):
    program = compile_program('#include <cstdio>\nint main() { std::printf("no end"), std::fflush(stdout); for (volatile int n;;) n = 0; }')
    running = tine.start_run("--tests", write_list(tmp_path, {"quiet": []}), program)
    await_text(tine, wait_until(running.run_id, "the run is accepted"), "quiet", "no end")
    running.process.terminate()
    assert running.wait().files["quiet/stdout.log"] == b"no end"


def test_a_long_log_is_followed_and_kept_whole(tine, compile_program, tmp_path):
    run = tine.submit("--tests", write_list(tmp_path, {"long": ["flood=6", "warn=done", "spin=1000000000000"]}), compile_program(SUBJECT))
    try:
        following = tine.start("logs", run, "--task", "long", "--follow")
        wait_until(lambda: "done" in following.text_so_far("stderr") and len(following.text_so_far()) > 6_280_000, "all is shown")
    finally:
        tine.check("cancel", run, "--task", "long")
    kept = tine.wait(run).files["long/stdout.log"]
    followed = following.wait()
    assert len(kept) > 6_280_000 and kept == followed.stdout.encode()
    assert set(followed.stdout) == {".", "\n"} and "no longer begins" not in followed.stderr, followed.stderr


REWRITER = r"""
#include <fcntl.h>
#include <unistd.h>
#include <string>
int main() {
  const int log = open("sim.log", O_WRONLY | O_CREAT, 0644);
  for (long round = 0;; ++round) {
    const std::string line = "round " + std::to_string(round) + "\n";
    if (pwrite(log, line.data(), line.size(), 0) < 0) return 1;
    for (volatile int i = 0; i < 1'000'000; i = i + 1) continue;
  }
}
"""


def test_a_follower_is_told_when_a_log_is_rewritten(tine, compile_program, tmp_path):
    run = tine.submit("--tests", write_list(tmp_path, {"t": []}), compile_program(REWRITER))
    try:
        wait_until(lambda: "round" in tine("logs", run, "--task", "t", "--file", "sim.log").stdout, "it has begun")
        following = tine.start("logs", run, "--task", "t", "--file", "sim.log", "--follow")
        wait_until(lambda: "no longer begins with all that is above" in following.text_so_far("stderr"), "the follower is told")
    finally:
        tine.check("cancel", run)


def test_what_is_no_test_is_named(tine, compile_program, tmp_path):
    program = compile_program(SUBJECT)
    listed = tine.run("--tests", write_list(tmp_path, {"one": ["say=é"]}), program).result["run"]
    plain = tine.run(program).result["run"]
    for command in [["cancel"], ["logs", "--follow"]]:
        for run, task, message in [(listed, "other", 'has no test "other"'), (listed, "0", "has no test 0"), (plain, "0.0", "has no list")]:
            refused = tine(*command, run, "--task", task)
            assert refused.code == 2 and message in refused.stderr, refused
    assert tine("run", "--max-failures", 0, "--tests", tmp_path / "tests.toml", program).code == 2
    assert "keeps its verdict" in tine("cancel", listed, "--task", "one").stderr
    assert logs_in(tine.check("logs", listed, "--task", "one", "--json"))["stdout.log"] == "é\n".encode()


@pytest.mark.cluster
def test_a_group_may_follow_a_test_but_only_its_owner_may_cancel_it(cluster, compile_program, tmp_path):
    alice, carol, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "carol", "cpu"), add_user(cluster, "bob")
    run = alice.submit("--tests", write_list(tmp_path, {"secret": ["1", "1", "hang"]}), compile_program(TALKER))
    try:
        await_text(carol, run, "secret")
        for command in [["logs"], ["logs", "--follow"], ["cancel"], ["debug"]]:
            refused = bob(*command, run, "--task", "secret")
            assert refused.code == 2 and "done" not in refused.stdout and "no run" in refused.stderr, refused
        refused = carol("cancel", run, "--task", "secret")
        assert refused.code == 2 and "only they and the administrator" in refused.stderr, refused
        assert verdicts(alice, run) == {"secret": "running"}
    finally:
        alice.check("cancel", run, "--task", "secret")
    alice.wait(run)
    assert by_name(carol, run)["secret"]["reason"] == "cancelled by alice"


def test_a_test_that_runs_out_of_attempts_is_named(tine, compile_program, tmp_path):
    tests = write_list(tmp_path, {"sound": ["say=one"], "doomed": ["spin=1000000000000"]})
    running = tine.start_run("--slots", 1, "--tests", tests, compile_program(SUBJECT))

    def has_given_up():
        for pid in descendants(running.pid):
            with contextlib.suppress(OSError):
                if int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) > 200_000_000:  # Only that test works so long.
                    send_signal(pid, signal.SIGKILL)
        return running.process.poll() is not None

    wait_until(has_given_up, "the run has ended", timeout_s=300)
    assert "test doomed could not be run in 11 attempts" in running.wait().stderr
