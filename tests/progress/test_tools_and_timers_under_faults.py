"""Tests with tools and timers keep their verdicts and hashes, whatever is killed, paused or preempted, and whenever.

A seed chooses the faults, their victims and the gaps between them. TINE_TOOL_FAULT_SEEDS=FIRST:END tries others.
"""

import contextlib
import os
import random
import signal
import time

import pytest

from harness.listed import verdicts, write_list
from harness.processes import descendants, signalling, wait_until
from harness.tools import processes_below, write_script

SEEDS = range(*map(int, os.environ.get("TINE_TOOL_FAULT_SEEDS", "0:3").split(":")))
WATCHDOG_S = 2
BENCH = r"""
#include <sys/time.h>
#include <tine/tine.h>
#include <unistd.h>
#include <csignal>
#include <cstdio>
#include <string>
int questions[2], answers[2];
volatile sig_atomic_t has_rung;
std::string Ask(int number) {
  dprintf(questions[1], "(push)(declare-const x Int)(assert (= (* 3 x) %d))(check-sat)(eval (+ x base))(pop)\n", 3 * number);
  std::string reply;
  for (char letter, lines = 0; lines < 2 && read(answers[0], &letter, 1) == 1; lines += letter == '\n') reply += letter;
  return reply;
}
void Arm(int timer, long microseconds) {
  const itimerval once = {{}, {microseconds / 1'000'000, microseconds % 1'000'000}};
  setitimer(timer, &once, nullptr);
}
// It lasts until the gate opens. Every round is checked, and only the first few leave a trace.
void Solve(int first, const std::string& how) {
  const std::string at_first = Ask(0);
  for (int round = 0; round < 5 || (how != "hung" && tine::io::read("gate", 0, 1).at(0) == std::byte{'0'}); ++round) {
    has_rung = 0;
    Arm(ITIMER_PROF, WATCHDOG_S * 1'000'000), Arm(how == "real" ? ITIMER_REAL : ITIMER_VIRTUAL, 20'000);
    const std::string reply = Ask(first + round);
    if (reply != (how == "fickle" ? at_first : "sat\n" + std::to_string(100 + first + round) + "\n")) std::exit(2);
    if (round < 5) std::fputs(reply.c_str(), stdout), std::fflush(stdout);
    while (!has_rung) continue;
  }
  Arm(ITIMER_PROF, 0);
}
int main(int, char** argv) {
  const std::string how = argv[1];
  for (int number : {SIGALRM, SIGVTALRM}) std::signal(number, [](int) { has_rung = 1; });
  pipe(questions), pipe(answers);
  if (fork() == 0) dup2(questions[0], 0), dup2(answers[1], 1), execlp("solver", "solver", "-in", nullptr);
  if (how != "fickle") dprintf(questions[1], "(define-const base Int 100)\n");
  std::fputs(Ask(1).c_str(), stdout);
  if (how == "forking") tine::parallel_for(2, [&](size_t i) { Solve(10 * i, how); }, {.keep = tine::only()});
  else Solve(0, how);
  if (how == "watchdog") alarm(1), std::signal(SIGALRM, SIG_DFL);
  for (has_rung = 0; how == "watchdog" || how == "hung";) has_rung = 0;
  return how == "failing";
}""".replace("WATCHDOG_S", str(WATCHDOG_S))
VERDICTS = {"real": "passed", "processor": "passed", "forking": "passed", "failing": "failed", "watchdog": "failed", "hung": "timeout"}
FAULTS = [("kill", "z3"), ("pause", "z3"), ("kill", "tine-sandbox"), ("pause", "tine-sandbox"), ("kill", "lead"), ("pause", "lead"),
          ("preempt", "task")]


class Night:
    def __init__(self, cluster, compile_program, folder, solver, names):
        self.cluster, self.gate = cluster, folder / "gate"
        cluster.check("cluster", "tools", "--set", f"{write_script(folder / 'solver', solver)},true")
        self.other = compile_program('#include <cstdlib>\nint main() { return std::system("true"); }')
        wait_until(lambda: cluster.run("--no-backtrace", self.other).code == 0, "the nodes have heard")
        listed = write_list(folder, {name: {"args": [name], "timeout": 1 if name == "hung" else 900} for name in names})
        self.job = ("--seed", 1, "--no-backtrace", "--live", f"gate={self.gate}", "--tests", listed, compile_program(BENCH))
        self.gate.write_text("1")

    def run(self, faults, dice):
        self.gate.write_text("0")
        running = self.cluster.start_run(*self.job)
        wait_until(running.run_id, "the job is accepted")
        for verb, victim in faults:
            time.sleep(dice.uniform(0, 1))
            print(verb, victim)
            self.strike(running, verb, victim, dice)
        with self.gate.open("r+") as file:
            file.write("1")
        return running.wait()

    def strike(self, running, verb, victim, dice):
        def find():
            name = victim if victim in ("z3", "sed") else "tine-sandbox"
            return [pid for node in nodes for pid in processes_below(node["pid"], name)] or running.process.poll() is not None

        nodes, lead = self.cluster.nodes(), self.cluster.lead_of(running.run_id())
        if (found := wait_until(find, f"there is a {victim}")) is True:
            return
        pids = [found[int(dice.random() * len(found))]]
        if verb == "preempt":
            assert self.cluster.run("--priority", 1, self.other).code == 0
        elif (verb, victim) == ("kill", "lead"):
            self.cluster.kill(lead)
            self.cluster.restart(lead)
        else:
            if victim == "lead":
                pids = [top := self.cluster.node(lead)["pid"], *descendants(top)]
            with contextlib.ExitStack() as stack:
                for pid in pids:
                    send = stack.enter_context(signalling(pid))
                    send(signal.SIGKILL if verb == "kill" else signal.SIGSTOP)
                    stack.callback(send, signal.SIGCONT)
                time.sleep(dice.choice([0.2, WATCHDOG_S + 0.5]) if verb == "pause" else 0)


@pytest.mark.parametrize("seed", SEEDS)
def test_no_fault_changes_a_verdict_or_a_hash(start_cluster, compile_program, tmp_path, seed):
    cluster, dice = start_cluster(3, "--slots", 1), random.Random(seed)
    names = dice.sample(list(VERDICTS), len(VERDICTS))
    night = Night(cluster, compile_program, tmp_path, 'echo starting >&2; exec /usr/bin/z3 "$@"', names)
    calm = cluster.run(*night.job)
    upset = night.run(dice.sample(FAULTS, len(FAULTS)), dice)
    for outcome in (calm, upset):
        assert outcome.code == 1 and verdicts(cluster, outcome.result["run"]) == VERDICTS, outcome
    assert upset.files == calm.files and upset.result["output_hash"] == calm.result["output_hash"]
    # The steps have the tick at which a test timed out, which is logged.
    assert cluster.run("--input-log", upset.result["run"], *night.job[2:]).answer == upset.answer


@pytest.mark.parametrize("seed", SEEDS[:1])
def test_a_tool_that_differs_at_each_start_aborts_the_job_and_fails_no_test(start_cluster, compile_program, tmp_path, seed):
    """A43. A test fails if it sees the replies of two starts."""
    cluster, dice = start_cluster(3, "--slots", 1), random.Random(seed)
    night = Night(cluster, compile_program, tmp_path, r'exec sed -u "s/.*/sat\n$$/"', ["fickle"])
    assert cluster.run(*night.job).code == 0
    upset = night.run(dice.sample([("kill", "sed"), ("kill", "tine-sandbox"), ("kill", "lead")], 3), dice)
    if upset.code == 0:  # No reply had been logged for good.
        cluster.check("replay", upset.result["run"])
    else:
        assert upset.result["status"] == "aborted" and "replied otherwise" in upset.stderr, upset
        assert verdicts(cluster, upset.result["run"])["fickle"] not in ("passed", "failed")
