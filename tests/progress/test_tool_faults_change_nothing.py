"""A tool's second start, and its last words, reach neither a log nor a verdict."""

import os
import signal

import pytest

from harness.listed import verdicts, write_list
from harness.processes import cpu_seconds_below, wait_until
from harness.tools import processes_below, write_script

READS_ONE_LINE = """
#include <cstdio>
int main(int, char** argv) {
  char line[200] = "";
  std::fgets(line, sizeof line, popen(argv[1], "r"));
  std::fputs(line, stdout);
}"""


@pytest.mark.parametrize("warning", ["careful", "process $$"])
def test_a_fresh_tool_does_not_repeat_its_stderr(tine, compile_program, warning):
    source = """
    #include <sys/stat.h>
    #include <sys/wait.h>
    #include <tine/tine.h>
    #include <cstdio>
    int main(int, char** argv) {
      FILE* tool = popen("dash -s 2>> errors", "w");
      std::fprintf(tool, "echo %s >&2\\n", argv[1]), std::fflush(tool);
      for (struct stat errors = {}; errors.st_size == 0; stat("errors", &errors)) waitpid(-1, nullptr, WNOHANG);
      tine::fork([&] { std::fputs("echo later >&2\\n", tool), pclose(tool); }, {.keep = tine::only()}).join();
    }"""
    outcome = tine.run(compile_program(source), "--", warning, env={"TINE_TOOLS": "dash"})
    assert [line.split()[0] for line in outcome.files["errors"].decode().splitlines()] == [warning.split()[0], "later"], outcome


@pytest.mark.parametrize("command", ["solver", "solver 2>&1"])
@pytest.mark.parametrize("ending", ["", "echo the solver has failed; sleep 0.3;"], ids=["at_once", "after_a_pause"])
def test_a_wrappers_last_words_are_no_reply(tine, compile_program, tmp_path, command, ending):
    tool = write_script(tmp_path / "solver", f"tail -f /bin/sh -c 0 || {{ code=$?; {ending} exit $code; }}")
    running = tine.start_run(compile_program(READS_ONE_LINE), "--", command, env={"TINE_TOOLS": str(tool)})
    (victim,) = wait_until(lambda: processes_below(running.pid, "tail"), "the solver works")
    write_script(tmp_path / "sound", "echo unsat").replace(tool)
    os.kill(victim, signal.SIGKILL)
    outcome = running.wait()
    assert (outcome.code, outcome.stdout) == (0, "unsat\n") and "Killed" not in outcome.stderr, outcome


def test_a_wrapper_that_lacks_its_solver_is_missing(tine, compile_program, tmp_path):
    tool = write_script(tmp_path / "solver", "no-such-solver")
    outcome = tine.run(compile_program(READS_ONE_LINE), "--", "solver 2>&1", env={"TINE_TOOLS": str(tool)})
    assert (outcome.result["status"], outcome.stdout) == ("aborted", "") and "exited with 127" in outcome.stderr, outcome


def test_work_that_a_moved_tool_redoes_counts_once(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(4, "--slots", 1)
    tool = write_script(tmp_path / "solver", "(ulimit -t 5; while :; do :; done); sleep 1.5; echo unsat")
    cluster.check("cluster", "tools", "--set", f"{tool},echo")
    program = compile_program(READS_ONE_LINE)
    wait_until(lambda: cluster.run("--no-backtrace", program, "--", "echo").code == 0, "the nodes have heard")
    running = cluster.start_run("--tests", write_list(tmp_path, {"t": ["solver"]}, timeout=6), program)
    nodes = cluster.nodes()

    def far_on():
        return [node["id"] for node in nodes for pid in processes_below(node["pid"], "tine-tool") if cpu_seconds_below(pid) > 2.5]

    cluster.restart(wait_until(far_on, "the solver is half way")[0])
    assert verdicts(cluster, running.wait().result["run"]) == {"t": "passed"}
