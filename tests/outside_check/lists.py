"""A client that runs lists of long tests, and faults that are aimed at those tests while they run."""

import contextlib
import os
import re
import signal
import tempfile
import time
from collections.abc import Callable
from typing import Any

import clients
import faults
import list_model
import nights
from farm import Node, until

faults.FAMILIES["lists"] = [f"{way}_amid_a_list" for way in "kill lose_lead pause cut drain restart restart_all kill_tools cancel".split()]
HABITS = {"run_list": 6, "read_list": 8, "rerun_list": 1, "replay_list": 2}


class Lister(clients.Client):
    def draw_list(self, tests: int, blocks: int) -> dict[str, Any]:
        """From few salts, so that lists come again, with other costs and with a history."""
        salt = self.world.jobs[0]["salt"] + self.rng.randrange(8)
        return {"kind": "listed", "salt": salt, "a": tests, "b": blocks, "c": 0, "rich": self.world.rich}

    def do_run_list(self) -> None:
        if run := self.start("run", self.draw_list(6, 100), *["--verify"] * (self.rng.random() < 0.1)).get("run"):
            self.ask("tests", run, "--json")

    def _some_test(self, run: str) -> str:
        return str(self.rng.choice(list_model.tests_of(self.world.runs[run]["job"])).name)

    def do_read_list(self) -> None:
        if run := self.some_run("listed"):
            name = self._some_test(run)
            for verb, *args in ["wait"], ["logs"], ["tests", "--json"], ["steps", "--json"]:
                self.ask(verb, run, *args)
            self.ask("logs", run, "--task", name, task=name)
            self.tine("wait", run, "--only", name, fetch=True, probe="only", about=run, only=name)

    def do_rerun_list(self) -> None:
        if run := self.some_run("listed"):
            known = self.world.runs[run]
            self.start("run", known["job"], "--input-log", run, log_of=run, origin=known["origin"])

    def do_replay_list(self) -> None:
        if run := self.some_run("listed"):
            self.ask("replay", run, "--batch", "--task", self._some_test(run))

    def do_peek_in_time(self) -> None:
        if run := self.some_run("listed"):
            tests = list_model.tests_of(self.world.runs[run]["job"])
            self.peek_in_time(run, self.rng.choice([test for test in tests if test.way in list_model.FAILURES] or tests))

    def peek_in_time(self, run: str, test: list_model.Test) -> None:
        """With an empty TINE_HOME, so the first has only the checkpoints that were saved with the run."""
        time = self.rng.randint(2, 60 if test.way in list_model.ENDLESS else test.blocks)
        with tempfile.TemporaryDirectory(dir=self.world.farm.folder) as home:
            def ask(verb: str, *args: object, **notes: object) -> None:
                self.tine(verb, run, "--task", test.name, *args, probe=f"{verb} in time", about=run, test=test.name, home=home, **notes)

            ask("debug", "--", "-batch", "-ex", "monitor checkpoints")
            ask("peek", "--time", time, "logged_link", "--raw", time=time)
            ask("peek", "--end", "logged_link", "--raw")
            ask("peek", "--end", "chatted_lines", "--raw")
            ask("blame", "--time", time, "logged_link", "--json", time=time)

    def follow(self, run: str) -> None:
        self.wait(run)
        self.ask("tests", run, "--json")
        self.ask("logs", run)
        self.tine("replay", run, "--batch", run=run, given=run)


class Lists(nights.Nights):
    def note_resumptions(self) -> None:
        for line, node in self._said(r"goes on from its checkpoint .*"):
            if found := re.search(r"run (\w+): task (\S+) goes on from its checkpoint on (\w+), after ([\d.]+) s", line):
                self.recorder.write("resumed", run=found[1], task=found[2], node=node.name, source=found[3], work_s=float(found[4]))
        for line, node in self._said("another has its slot"):
            if found := re.search(r"run (\w+): task (\S+) is saved", line):
                self.recorder.write("yielded", run=found[1], task=found[2], node=node.name)

    def _begin_list(self, **job: int) -> tuple[Lister, str | None]:
        """Returns when its first tests have run for some seconds."""
        client = Lister(self.world, "bob", self.rng.random())
        if run := client.start("submit", client.draw_list(len(self.farm.nodes) + 2, 180) | job).get("run"):
            until(lambda: '"running"' in client.ask("tests", run, "--json")["stdout"], 20)
            time.sleep(self.rng.uniform(1.5, 4))
            client.ask("tests", run, "--json")
        return client, run

    def _amid_a_list(self, strike: Callable[[Node], Any], **job: int) -> None:
        """`strike` is given the run's lead. The next fault may meet the list's end, or its replay."""
        client, run = self._begin_list(**job)
        if run:
            faults.beside(lambda: client.follow(run))
            strike(self._lead_of(run))
            client.ask("tests", run, "--json")

    def _lead_or_not(self, lead: Node) -> Node:
        return lead if self.rng.random() < 0.5 else self.pick(1, self.others(lead))[0]

    def kill_amid_a_list(self) -> None:
        """One worker after another, so that a test may resume twice."""

        def kill(lead: Node) -> None:
            for turn, node in enumerate(self.pick(2, self.others(lead))):
                self._kill_at_once("kill", [node], [node] * (turn == 0 and self.rng.random() < 0.5), lambda: time.sleep(2))

        self._amid_a_list(kill)

    def lose_lead_amid_a_list(self) -> None:
        self._amid_a_list(lambda lead: self._kill_at_once("lose_lead", [lead], self.rng.choice([[], [lead]]), lambda: None))

    def pause_amid_a_list(self) -> None:
        """Its tests wake when they have been started elsewhere."""

        def pause(node: Node) -> None:
            with self.fault("pause", [node]):
                node.signal(signal.SIGSTOP)
                self.hold(4, 7, 20)
                node.signal(signal.SIGCONT)

        self._amid_a_list(lambda lead: pause(self._lead_or_not(lead)))

    def cut_amid_a_list(self) -> None:
        self._amid_a_list(lambda lead: getattr(self, self.rng.choice(["cut", "cut_one_way", "cut_partly"]))(self._lead_or_not(lead)))

    def drain_amid_a_list(self) -> None:
        def drain(node: Node) -> None:
            with self.fault("drain", [node], [node]):
                if self._change("drain", "--node", node.name):
                    node.kill()
                    node.empty_disk()
                    node.start()
                self._change("resume", "--node", node.name)

        if len(self.farm.nodes) > 3:
            self._amid_a_list(lambda lead: drain(self._lead_or_not(lead)))

    def restart_amid_a_list(self) -> None:
        """By SIGTERM: a worker, and then the lead."""
        self._amid_a_list(lambda lead: [(self.restart(n), self.settle(repair=False)) for n in [*self.pick(1, self.others(lead)), lead]])

    def restart_all_amid_a_list(self) -> None:
        def restart(_: Node) -> None:
            with self.fault("kill_all", self.farm.nodes, gently=(gently := self.rng.random() < 0.5)):
                faults.together(*(lambda node=node: node.kill(gently) for node in self.farm.nodes))
                self.start(self.farm.nodes)

        self._amid_a_list(restart)

    def kill_tools_amid_a_list(self) -> None:
        def kill(_: Node) -> None:
            node = max(self.farm.nodes, key=lambda node: len(node.solvers()))
            with self.fault("kill_tools", [node], count=len(solvers := node.solvers())):
                for solver in solvers:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(solver, signal.SIGKILL)

        self._amid_a_list(kill, salt=1)

    def cancel_amid_a_list(self) -> None:
        """One test never ends. Nodes go, the others resume, and then it is cancelled."""
        client, run = self._begin_list(c=1)
        if run:
            self._strike("cancel_amid_a_list", run)
            self.hold(0, 8)
            client.ask("tests", run, "--json")
            until(lambda: client.ask("cancel", run)["code"] != 4, 90, 1)
            client.wait(run)
            for verb, *args in ["tests", "--json"], ["steps", "--json"], ["logs"]:
                client.ask(verb, run, *args)
