"""After a loss a fresh tool is fed the logged input. A missing, killed or different tool is never a task's failure."""

import os
import signal

import pytest

from harness.command import Tine
from harness.hopping import HOPPING_TINE, Hops
from harness.listed import write_list
from harness.processes import wait_until
from harness.tools import CLIENT, processes_below, write_script

BEFORE = ["z3", "-in", ">(declare-const x Int)(assert (= (* 3 x) 21))(check-sat)", "<", "gate"]
AFTER = [">(eval (+ x %))", "<"]
OF_CHILDREN = "sat\n" + "".join(f"{7 + i}\n" for i in range(6))


class GatedRun:
    """It has had one reply from z3, and waits at its gate."""

    def __init__(self, tine, compile_program, steps, **options):
        self.gate = tine.new_folder() / "gate"
        self.gate.write_text("0")
        self.running = tine.start_run("--live", f"gate={self.gate}", compile_program(CLIENT), "--", *BEFORE, *steps, **options)
        wait_until(lambda: self.running.text_so_far() == "sat\n", "z3 has replied")

    def finish(self):
        with self.gate.open("r+") as file:
            file.write("1")
        return self.running.wait()


def restart_with_path(cluster, node, folder):
    for name in "etcd", "etcdctl":
        if not (folder / name).exists():
            (folder / name).symlink_to(f"/usr/bin/{name}")
    cluster.check("cluster", "restart", "--node", node, env={"PATH": str(folder)})


@pytest.mark.parametrize("victim, number", [("z3", signal.SIGKILL), ("z3", signal.SIGSTOP), ("tine-tool", signal.SIGKILL)])
def test_a_killed_tool_is_replaced(tine, compile_program, victim, number):
    run = GatedRun(tine, compile_program, AFTER)
    (process,) = processes_below(run.running.pid, victim)
    os.kill(process, number)
    outcome = run.finish()
    assert (outcome.code, outcome.stdout) == (0, "sat\n7\n"), outcome


@pytest.mark.parametrize("successor", ["echo unsat; exec cat", "exit 0"])
def test_a_fresh_tool_that_replies_otherwise_aborts_the_job(tine, compile_program, tmp_path, successor):
    tool = write_script(tmp_path / "z3", 'exec /usr/bin/z3 "$@"')
    run = GatedRun(tine, compile_program, AFTER, env={"TINE_TOOLS": str(tool)})
    write_script(tool, successor)
    os.kill(*processes_below(run.running.pid, "z3"), signal.SIGKILL)
    outcome = run.finish()
    assert outcome.result["status"] == "aborted" and "replied otherwise" in outcome.stderr, outcome


@pytest.mark.parametrize("forks", [False, True])
def test_a_task_that_resumes_from_a_checkpoint_goes_on_with_a_fresh_tool(tine, compile_program, tmp_path, forks):
    rounds = range(1, 4 if forks else 13)
    steps = [step for i in rounds for step in (f">(define-const x{i} Int (+ x{i - 1} % 1))(simplify x{i})", "<", "spin")]
    job = (compile_program(CLIENT), "--", "z3", "-in", ">(define-const x0 Int 0)(check-sat)", "<", *["fork"] * forks, *steps)
    expected = ["sat"] + [str(i * (child + 1)) for child in range(6 if forks else 1) for i in rounds]
    with Tine(tine.folder, HOPPING_TINE) as hopping:
        recording, rerunning = Hops(tmp_path / "recording"), Hops(tmp_path / "rerunning")
        while recording.count("resumed") < 5:  # They move at random.
            first = hopping.run("--slots", 2, *job, env=recording.env)
            assert first.stdout.split() == expected and recording.count("taken") > 0, first
        while rerunning.count("resumed") < 5:
            again = hopping.run("--slots", 2, "--input-log", first.result["run"], *job, env=rerunning.env | {"TINE_TOOLS": "none"})
            assert again.answer == first.answer
    tine.check("replay", first.result["run"])


@pytest.mark.parametrize("top", [{}, {"branch_at": "call"}], ids=["whole", "branched"])
def test_a_listed_test_that_resumes_goes_on_with_a_fresh_tool(compile_program, tmp_path, top):
    rounds = [step for i in range(1, 9) for step in (f">(define-const x{i} Int (+ x{i - 1} 1))(simplify x{i})", "<", "spin")]
    listed = write_list(tmp_path, {"a": []}, args=["z3", "-in", ">(define-const x0 Int 0)(check-sat)", "<", "branch", *rounds], **top)
    hops = Hops(tmp_path / "hops")
    with Tine(tmp_path / "tine", HOPPING_TINE) as hopping:
        while hops.count("resumed") < 15:  # It moves at random.
            outcome = hopping.run("--tests", listed, compile_program(CLIENT), env=hops.env)
            assert outcome.code == 0 and hops.count("taken") > 0, outcome
            assert outcome.files["a/stdout.log"].endswith(b"1\n2\n3\n4\n5\n6\n7\n8\n")


def test_a_missing_tool_aborts_the_job(tine, compile_program, tmp_path):
    outcome = tine.run(compile_program(CLIENT), "--", "z3", "-in", env={"PATH": str(tmp_path)})
    assert outcome.result["status"] == "aborted" and "the tool z3 is not installed" in outcome.stderr, outcome


def test_a_task_goes_on_with_a_fresh_tool_after_losing_its_node(start_cluster, compile_program):
    cluster = start_cluster(4, "--slots", 1)
    run = GatedRun(cluster, compile_program, ["fork", *AFTER])
    cluster.kill(cluster.lead_of(run.running.run_id()))
    outcome = run.finish()
    assert (outcome.code, outcome.stdout) == (0, OF_CHILDREN), outcome


def test_tasks_move_to_the_one_node_whose_tool_is_right(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    other = write_script(tmp_path / "other" / "z3", "echo unsat; exec cat").parent
    (missing := tmp_path / "missing").mkdir()
    run = GatedRun(cluster, compile_program, ["fork", "spin", "spin", "spin", *AFTER])
    lead = cluster.lead_of(run.running.run_id())
    second, third = sorted({"n0", "n1", "n2"} - {lead})
    restart_with_path(cluster, second, other)
    restart_with_path(cluster, lead, missing)
    outcome = run.finish()
    assert (outcome.code, outcome.stdout) == (0, OF_CHILDREN), outcome

    restart_with_path(cluster, second, missing)
    restart_with_path(cluster, third, missing)
    outcome = cluster.run(compile_program(CLIENT), "--", "z3", "-in")
    assert outcome.result["status"] == "aborted" and "the tool z3 is not installed" in outcome.stderr, outcome
