"""Rule 20: a task may talk to a listed tool, and its replies are logged values."""

import subprocess
from pathlib import Path

import pytest

from harness import build
from harness.listed import by_name, write_list
from harness.processes import wait_until
from harness.tools import CLIENT

LIKE_LINUX = Path(__file__).parent.parent / "calls" / "tools_like_linux.cc"
SYSTEM = "#include <cstdlib>\nint main(int, char** argv) { return std::system(argv[1]); }"


def test_each_way_of_using_a_tool_does_what_linux_does_and_replays_without_it(tine, compile_program, tmp_path):
    plain = subprocess.run([build.compile_tool(LIKE_LINUX)], cwd=tmp_path, capture_output=True, text=True, check=True)
    assert plain.stdout.count("((x 7))") == 4
    program = compile_program(LIKE_LINUX)
    first = tine.run(program, env={"TINE_TOOLS": "z3,/usr/bin/wc"})
    assert (first.code, first.stdout) == (0, plain.stdout), first
    assert first.files["answer"] == (tmp_path / "answer").read_bytes()

    without = {"TINE_TOOLS": "none", "PATH": str(tmp_path)}
    tine.check("replay", first.result["run"], env=without)
    assert tine.run("--input-log", first.result["run"], program, env=without).answer == first.answer


def test_each_child_has_a_copy_of_an_inherited_tool(tine, compile_program):
    steps = [">(declare-const x Int)(declare-const y Int)(assert (= y (+ x 10)))(check-sat)", "<", ">(push)", "fork"]
    outcome = tine.run(compile_program(CLIENT), "--", "z3", "-in", *steps, ">(assert (= x %))(check-sat)(eval y)", "<", "<")
    assert outcome.stdout == "sat\n" + "".join(f"sat\n{10 + i}\n" for i in range(6)), outcome


def test_each_branched_test_has_a_copy_of_the_boots_tool(tine, compile_program, tmp_path):
    steps = ["z3", "-in", ">(define-const x Int 6)(check-sat)", "<", "branch", ">(simplify (* x 7))", "<"]
    outcome = tine.run("--tests", write_list(tmp_path, {"a": [], "b": []}, args=steps, branch_at="call"), compile_program(CLIENT))
    assert outcome.code == 0 and all(outcome.files[f"{name}/stdout.log"].endswith(b"42\n") for name in "ab"), outcome


@pytest.mark.parametrize("name, listed", [("python3", "z3"), ("z3", "none"), ("z3", "/usr/bin/wc")])
def test_a_program_that_is_not_listed_fails_the_task_by_name(tine, compile_program, name, listed):
    outcome = tine.run("--no-backtrace", compile_program(CLIENT), "--", name, "-in", env={"TINE_TOOLS": listed})
    assert f"cannot start {name}, from fork: it is not a listed tool" in outcome.result["failure"]["reason"]
    tine.check("replay", outcome.result["run"], env={"TINE_TOOLS": name})


@pytest.mark.parametrize("command", ["mkdir -p logs", "z3 -in | tee log", "z3 $FLAGS", "z3 -in; ls", "z3 -in 1>log"])
def test_a_bench_that_needs_a_shell_is_told_so(tine, compile_program, command):
    reason = tine.run("--no-backtrace", compile_program(SYSTEM), "--", command).result["failure"]["reason"]
    assert f"cannot run `{command}`, from $system, system or popen: a task has no shell" in reason


def test_a_tools_processor_time_is_its_tasks(tine, compile_program):
    burn = ">(ulimit -t 1; while :; do :; done); echo done"
    outcome = tine.run(compile_program(CLIENT), "--", "dash", "-s", burn, "<", env={"TINE_TOOLS": "dash"})
    assert outcome.stdout == "done\n", outcome
    assert outcome.result["stats"]["task_cpu_seconds"] > 0.8


def test_a_test_whose_tool_never_replies_times_out(tine, compile_program, tmp_path):
    tests = {"quick": {"args": [">echo done", "<"], "timeout": 100}, "stuck": {"args": [">while :; do :; done", "<"], "timeout": 1}}
    listed = write_list(tmp_path, tests, args=["dash", "-s"])
    outcome = tine.run("--tests", listed, compile_program(CLIENT), env={"TINE_TOOLS": "dash"})
    run = outcome.result["run"]
    assert {name: test["verdict"] for name, test in by_name(tine, run).items()} == {"quick": "passed", "stuck": "timeout"}, outcome
    assert outcome.files["quick/stdout.log"] == b"done\n"
    tine.check("replay", run)


@pytest.mark.parametrize("listed", ["bin/z3", "z3,,wc", "z3,/opt/z3"])
def test_a_bad_list_of_tools_is_refused(tine, compile_program, listed):
    outcome = tine.run(compile_program(CLIENT), "--", "z3", "-in", env={"TINE_TOOLS": listed})
    assert outcome.code == 2 and "TINE_TOOLS" in outcome.stderr, outcome


def test_the_administrator_lists_tools_for_running_nodes(start_cluster, compile_program):
    cluster = start_cluster(1, "--slots", 1)
    job = ("--no-backtrace", compile_program(CLIENT), "--", "cat", "-", ">hello", "<")
    assert cluster.check("cluster", "tools") == "z3\n"
    assert "cannot start cat" in cluster.run(*job, env={"TINE_TOOLS": "cat"}).result["failure"]["reason"]
    assert cluster.check("cluster", "tools", "--set", "z3,/bin/cat") == "z3,/bin/cat\n"
    wait_until(lambda: cluster.run(*job).stdout == "hello\n", "the node has heard")
    cluster.restart("n0")
    assert cluster.run(*job).stdout == "hello\n"
