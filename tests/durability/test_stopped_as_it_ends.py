"""L3550, L3611: a test that is stopped while it is judged, as it ends or as its tool dies keeps what it had written."""

import json
import signal

import pytest

from harness.images import shell_image
from harness.listed import by_name, write_list
from harness.processes import descendants, send_signal, wait_until
from harness.tools import processes_below, write_script

BENCH = r"""#include <cstdio>
#include <cstdlib>
#include <random>
int main(int argc, char** argv) {
  std::mt19937_64 random;
  fputs("own\n", fopen("stdout.log", "w")), fputs("wave\n", fopen("wave.vcd", "w"));
  for (int line = atoi(argv[1]); line > 0; --line) printf("%020lu%020lu%020lu%019lu\n", random(), random(), random(), random() / 2);
  puts("done"), fflush(nullptr), fclose(fopen("ended", "w"));
  return argc > 2 && system(argv[2]) != 0;
}"""
LINE_BYTES = 80
LINES = 45_000  # A cancel of one test has room for them.
# It stands in for gigabytes of logs: the search of those lines takes many seconds.
SLOW_TO_SEARCH = "|".join(f"[0-{digit}].{{{20 + digit}}}[{digit + 1}-9].{{25}}x" for digit in range(1, 9)) + "|(?:[0-4].?.?.?){100}x"


@pytest.fixture(params=["alone", pytest.param("cluster", marks=pytest.mark.cluster)])
def service(request, tine, start_cluster):
    return tine if request.param == "alone" else start_cluster(3, "--slots", 1)


def await_last_file(service, run, name="one"):
    """That file is empty, so nothing has been shown."""
    wait_until(lambda: (read := service("logs", run, "--task", name, "--file", "ended")).code == 0 and not read.stderr, "it is done")


def is_whole(text, lines):
    return len(text) == lines * LINE_BYTES + len(b"done\n") and text.endswith(b"\ndone\n")


@pytest.mark.parametrize("what", [["--task", "one"], []], ids=["test", "run"])
@pytest.mark.parametrize("step", [False, True], ids=["plain", "with_after"])
def test_a_bench_that_is_being_judged_keeps_its_files(what, step, service, compile_program, tmp_path):
    steps = {"after": "true", "image": [str(shell_image())]} if step else {}
    lines = LINES if what else 4 * LINES
    run = service.submit("--tests", write_list(tmp_path, {"one": [str(lines)]}, fail=SLOW_TO_SEARCH, **steps), compile_program(BENCH))
    try:
        await_last_file(service, run)
    finally:
        service.check("cancel", run, *what)
    files = service.wait(run).files
    assert by_name(service, run)["one"]["verdict"] == "unfinished"
    assert is_whole(files["one/stdout.log"], lines) and (files["one/stdout.log.own"], files["one/wave.vcd"]) == (b"own\n", b"wave\n")


@pytest.mark.parametrize("what", [["--task", "one"], []], ids=["test", "run"])
def test_a_command_that_is_being_judged_can_be_read_and_keeps_its_files(what, service, compile_program, tmp_path):
    text = service.run(compile_program(BENCH), "--", LINES).stdout
    (tmp_path / "text").write_text(text)
    command = {"command": "cat text > sim.log; echo said; : > ended", "files": {"text": "text"}, "logs": ["sim.log"], "timeout": 600}
    run = service.submit("--tests", write_list(tmp_path, {"one": command}, fail=SLOW_TO_SEARCH, image=[str(shell_image())]))
    try:
        await_last_file(service, run)
        assert service.check("logs", run, "--task", "one") == "said\n"
    finally:
        service.check("cancel", run, *what)
    files = service.wait(run).files
    assert by_name(service, run)["one"]["verdict"] == "unfinished"
    assert is_whole(files["one/sim.log"], LINES) and files["one/stdout.log"] == b"said\n"


def test_looks_while_it_is_judged_do_not_change_its_result(tine, compile_program, tmp_path):
    job = ["--tests", write_list(tmp_path, {"one": ["5000"]}, fail=SLOW_TO_SEARCH + "|^own"), compile_program(BENCH)]
    run = tine.submit(*job)

    def has_failed():
        tine("logs", run, "--task", "one", "--file", "stdout.log.own")
        return by_name(tine, run)["one"]["verdict"] == "failed"

    wait_until(has_failed, "it has been judged")
    assert tine.wait(run).files == tine.run(*job).files
    tine.check("replay", run)


def test_a_test_that_is_cancelled_as_it_ends_has_its_verdict_or_its_text(service, compile_program, tmp_path):
    """Each is cancelled a little earlier in its judging than the last."""
    tests = {f"t{lines}": [str(lines)] for lines in range(100, 1300, 200)}
    for name, arguments in tests.items():
        run = service.submit("--tests", write_list(tmp_path, {name: arguments}, fail=SLOW_TO_SEARCH), compile_program(BENCH))
        await_last_file(service, run, name)
        said = json.loads(service.check("cancel", run, "--task", name, "--json"))
        assert is_whole(service.wait(run).files[f"{name}/stdout.log"], int(arguments[0]))
        assert by_name(service, run)[name]["verdict"] == ("unfinished" if said["cancelled"] else "passed")


def start_with_tool(tine, program, tmp_path, script):
    tool = write_script(tmp_path / "solver", script)
    tests = write_list(tmp_path, {"one": [str(LINES), "solver"]})
    running = tine.start_run("--tests", tests, program, env={"TINE_TOOLS": str(tool)})
    wait_until(lambda: processes_below(running.pid, "sleep"), "the tool is at work")
    return running


def test_a_signal_to_every_process_leaves_a_test_that_waits_for_a_tool_its_files(tine, compile_program, tmp_path):
    running = start_with_tool(tine, compile_program(BENCH), tmp_path, "sleep 600")
    for pid in descendants(running.pid):
        send_signal(pid, signal.SIGTERM)
    send_signal(running.pid, signal.SIGTERM)
    files = running.wait().files
    assert is_whole(files["one/stdout.log"], LINES) and files["one/wave.vcd"] == b"wave\n"


def test_a_test_that_started_again_for_its_tool_keeps_what_it_had_written(tine, compile_program, tmp_path):
    slow_to_start = BENCH + "\nconst long spun = [] { volatile long i = 0; while (i < 8'000'000'000) i = i + 1; return i; }();"
    running = start_with_tool(tine, compile_program(slow_to_start), tmp_path, "sleep 600")
    send_signal(*processes_below(running.pid, "solver"), signal.SIGTERM)
    wait_until(lambda: tine("logs", running.run_id(), "--task", "one", "--file", "ended").stderr, "it has started again", timeout_s=30)
    send_signal(running.pid, signal.SIGTERM)
    assert running.wait().files["one/stdout.log"].endswith(b"done\n")


@pytest.mark.xfail(strict=True, reason="W3612: the status with which a tool answers an outside signal is taken for its reply")
def test_a_tool_that_exits_at_an_outside_signal_does_not_fail_its_test(tine, compile_program, tmp_path):
    running = start_with_tool(tine, compile_program(BENCH), tmp_path, "trap 'exit 1' TERM; sleep 5 & wait")
    send_signal(*processes_below(running.pid, "solver"), signal.SIGTERM)
    assert running.wait().code == 0
