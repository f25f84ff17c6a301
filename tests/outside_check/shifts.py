"""Faults that are aimed at suites, at transient nodes, at the queue of lists, and at etcd's seats."""

import re
import signal
import time
from collections.abc import Callable
from typing import Any

import faults
import suites
import upgrades
from farm import Node, until

faults.FAMILIES |= {
    "suites": [f"{way}_amid_a_suite" for way in "kill strike pause cut restart cancel set_back abort preempt".split()],
    "transients": ["transients_vanish", "transients_leave", "transient_stalls"],  # With --transient.
    "queue": ["crowd_of_lists"],
    "seats": ["member_is_replaced"],  # Of six nodes or more.
    "seven": ["one_host_stays_down", "three_members_down"],  # Of twelve or more.
}
SEAT_LIMIT_S = 150
RESUMED = r"run (\w+): task (\S+) goes on from its checkpoint on (\w+), after ([\d.]+) s"


class Shifts(upgrades.Upgrades):
    def __init__(self, world: Any, seed: int) -> None:
        super().__init__(world, seed)
        self.transients: list[Node] = []

    def lend(self, count: int) -> None:
        if count:
            assert self.admin.tine("cluster", "add-pool", "--pool", "spot", "--size", 50)["code"] == 0
        for index in range(count):
            (folder := self.farm.folder / f"transients/t{index}").mkdir(parents=True)
            address, enter = self.farm.router.attach(100 + index)
            node = Node(f"t{index}", address, enter, folder, self.farm.tools, False, self.farm.tine)
            node.flags = ["--transient", self.farm.dir / "users/spot", "--data-dir", folder, *self.farm.resources]
            node.start()
            self.transients.append(node)

    def note_resumptions(self) -> None:
        super().note_resumptions()
        for node in self.transients:
            for run, task, source, work_s in re.findall(RESUMED, (node.folder / "log").read_text()):
                self.recorder.write("resumed", run=run, task=task, node=node.name, source=source, work_s=float(work_s))

    def _amid_a_suite(self, strike: Callable[[suites.Planner, str, list[str]], Any]) -> None:
        """`strike` is given a client, the run, and its tests that have been running for some seconds."""
        client = suites.Planner(self.world, "bob", self.rng.random())
        suite, tests = client.draw_suite(suites.LONG)
        if run := client.submit(suite):
            for test in self.rng.sample(tests, self.rng.choice([0, 2])):
                client.follow(run, test)
            until(lambda: any(row["verdict"] == "running" for row in client.rows(run)), 20)
            strike(client, run, client.watch(run, self.rng.uniform(2, 7)))
            if self.settle(repair=False):
                client.watch(run, 5)
                client.finish(run)

    def kill_amid_a_suite(self) -> None:
        def kill(*_: object) -> None:
            for node in self.pick(3):
                self._kill_at_once("kill", [node], [], lambda: time.sleep(2))

        self._amid_a_suite(kill)

    def strike_amid_a_suite(self) -> None:
        self._amid_a_suite(lambda _, run, __: self._strike("strike_amid_a_suite", run))

    def pause_amid_a_suite(self) -> None:
        self._amid_a_suite(lambda _, run, __: self.pause(self._lead_or_not(self._lead_of(run))))

    def cut_amid_a_suite(self) -> None:
        def cut(client: suites.Planner, run: str, _: object) -> None:
            fault = getattr(self, self.rng.choice(["cut", "cut_one_way", "cut_partly"]))
            faults.together(lambda: fault(self._lead_or_not(self._lead_of(run))), lambda: client.watch(run, 10))

        self._amid_a_suite(cut)

    def restart_amid_a_suite(self) -> None:
        self._amid_a_suite(lambda *_: self._stop_gently(self.rng.choice([self.pick(2), list(self.farm.nodes)])))

    def cancel_amid_a_suite(self) -> None:
        """Tests are cancelled just before nodes go, or while they are away."""

        def cancel(client: suites.Planner, run: str, running: list[str]) -> None:
            client.cancel_tests(run, *running[:1])
            self._strike("cancel_amid_a_suite", run, lambda: client.cancel_tests(run, *running[1:3]))

        self._amid_a_suite(cancel)

    def set_back_amid_a_suite(self) -> None:
        """Tests are read, and lose their nodes. They are cancelled before they have caught up with what was read."""

        def set_back(client: suites.Planner, run: str, running: list[str]) -> None:
            for name in running:
                client.about("logs", run, "--task", name, test=name)
            with self.fault("kill", nodes := self.pick(2, self.others(self._lead_of(run)))):
                self.stop(nodes)
                self.start(nodes)
                client.cancel_tests(run, *running)

        self._amid_a_suite(set_back)

    def abort_amid_a_suite(self) -> None:
        def abort(client: suites.Planner, run: str, _: object) -> None:
            self._strike("abort_amid_a_suite", run, lambda: until(lambda: client.about("cancel", run, probe="abort")["code"] != 4, 90, 1))

        self._amid_a_suite(abort)

    def preempt_amid_a_suite(self) -> None:
        def preempt(client: suites.Planner, run: str, _: object) -> None:
            urgent = [client.submit(client.draw_suite(suites.LONG)[0], "--priority", 9) for _ in range(2)]
            until(lambda: self._said(f"run {run}: .* another has its slot"), 10)
            self._strike("preempt_amid_a_suite", run)
            for other in filter(None, urgent):
                client.finish(other)

        self._amid_a_suite(preempt)

    # No standing node is hampered by these, so the judge excuses nothing for them.

    def _stop_transients(self, name: str, gently: bool) -> None:
        with self.fault(name, [], transients=True):
            faults.together(*(lambda node=node: node.kill(gently) for node in self.transients))
            self.hold(0, 3, 12)
            self.start(self.transients)

    def transients_vanish(self) -> None:
        self._amid_a_suite(lambda *_: self._stop_transients("transients_vanish", gently=False))

    def transients_leave(self) -> None:
        self._amid_a_suite(lambda *_: self._stop_transients("transients_leave", gently=True))

    def transient_stalls(self) -> None:
        """One is paused and another is cut off, for so long that their tasks have gone on elsewhere when they return."""

        def stall(*_: object) -> None:
            paused, cut = self.pick(2, self.transients)
            with self.fault("transient_stalls", [], transients=True), self.rules(*faults.both_ways([cut], self.farm.nodes)):
                paused.signal(signal.SIGSTOP)
                self.hold(4, 12, 30)
                paused.signal(signal.SIGCONT)

        self._amid_a_suite(stall)

    def crowd_of_lists(self) -> None:
        """So many wait that they are in the queue. Then each node in turn is killed, and so its keeper is."""
        client = suites.Planner(self.world, "bob", self.rng.random())
        suite = client.draw_suite((12, 10))[0]
        runs = [client.submit(suite, user=self.rng.choice(["alice", "bob"]), in_crowd=True) for _ in range(3 * len(self.farm.nodes))]
        for node in self.pick(len(self.farm.nodes)):
            with self.fault("kill", [node]):
                node.kill()
                node.start()
            self.settle(repair=False)
        for run in filter(None, runs):
            client.finish(run)

    def _seats(self) -> list[str]:
        return [node["id"] for node in (self.admin.status() or {"nodes": []})["nodes"] if node["etcd"]]

    def member_is_replaced(self) -> None:
        """It stays away until its seat has moved. It returns with its old log of etcd, while two of the present members are down."""
        seats = until(self._seats, 20) or []
        [node] = self.pick(1, self.farm.members())
        with self.fault("member_is_replaced", [node]):
            start = self.recorder.now()
            node.kill()
            met = until(lambda: node.name not in (now := self._seats()) and len(now) == len(seats), SEAT_LIMIT_S, 2)
            self.recorder.write("seat moved", start=start, met=bool(met), node=node.name)
            self.acknowledge_some()
        with self.fault("former_member_returns", [node, *(down := self.pick(2, [n for n in self.farm.members() if n is not node]))]):
            self.stop(down)
            self.start_and_question([node])
            self.start(down)

    def _must_go_on(self, without: list[Node], begun: list[str]) -> None:
        client, start = self.bob(), self.recorder.now()
        until(lambda: self.is_ready(self.others(*without)), 90)
        job = {"kind": "logged", "salt": 1, "a": 2, "b": 2, "c": 1000}
        events = [client.start("run", job), *(client.wait(run, interrupt=(90, signal.SIGINT)) for run in begun)]
        self.recorder.write("went on", start=start, codes=[event["code"] for event in events], without=[node.name for node in without])

    def one_host_stays_down(self) -> None:
        """After a power cut, amid jobs that have an input log."""
        job = {"kind": "logged", "salt": 1, "a": 2, "b": 300, "c": 1000}
        begun = [run for _ in range(3) if (run := self.bob().start("submit", job).get("run"))]
        [node] = self.pick(1, self.farm.members())
        with self.fault("one_host_stays_down", self.farm.nodes, power=bool(node.real_disk)):
            (self.cut_power if node.real_disk else self.stop)(self.farm.nodes)
            self.start(self.others(node))
            self._must_go_on([node], begun)
            self.start_and_question([node])

    def three_members_down(self) -> None:
        with self.fault("three_members_down", down := self.pick(3, self.farm.members())):
            self.stop(down)
            self._must_go_on(down, [])
            self.start_and_question(down)
