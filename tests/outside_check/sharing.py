"""Users who share a cluster: preemption, orderly stops, outsiders, revocation, quotas and backups, each amid faults."""

import itertools
import signal
import time
from collections.abc import Callable
from typing import Any

import clients
import faults
import lists
from farm import Node, until

faults.FAMILIES["sharing"] = "preempt_a_list preempt_endless_tests chase_a_test revoke_amid_faults pass_a_quota".split()
QUESTIONS = [
    *(["wait"], ["wait"], ["logs"], ["steps"], ["tests"], ["profile"], ["export", "file"], ["cancel"], ["rm"]),
    *(["replay", "--batch"], ["replay", "--task", "0.0"], ["peek", "--step", "1", "cells"], ["blame", "cells"]),
]
_leavers = itertools.count()


class Outsider(clients.Client):
    def pry(self, run: str, user: str | None = None, digits: tuple[int, ...] = (2, 7, 99)) -> None:
        """As a user of another group, or as one who has been revoked."""
        verb, *args = self.rng.choice(QUESTIONS)
        words = ["ls", "--json"] if len(digits) > 1 and self.rng.random() < 0.1 else [verb, run[: self.rng.choice(digits)], *args]
        self.tine(*words, user=user or self.rng.choice(self.world.outsiders), fetch=words[0] == "wait", probe="outsider")

    def do_pry(self) -> None:
        if runs := list(self.world.runs):
            self.pry(self.rng.choice(runs[-self.rng.choice([3, 1000]):]))


class Archivist(clients.Client):
    def do_back_up(self) -> None:
        self.tine("export", "--all", self.world.farm.folder / "backup", probe="backup")
        self.world.stop.wait(8)

    def restore(self) -> None:
        """Into an empty TINE_HOME."""
        since, home = self.world.recorder.now(), {"local": True, "home": str(self.world.farm.folder / "restored")}
        runs = [run for run in dict.fromkeys(self.world.answered) if run not in self.world.removed]
        self.do_back_up()
        self.tine("import", self.world.farm.folder / "backup", imported=None, **home)
        self.tine("ls", "--json", probe="restored", since=since, **home)
        for index, run in enumerate(self.rng.sample(runs, min(30, len(runs)))):
            self.wait(run, copy_of=run, **home)
            if index < 4:
                self.tine("replay", run, "--task", "0.0", run=run, copy_of=run, **home)


class Sharing(lists.Lists):
    def _fill_the_slots(self, **job: int) -> tuple[lists.Lister, str | None]:
        client, slots = lists.Lister(self.world, "dave", self.rng.random(), "bob"), int(self.farm.resources[1]) * len(self.farm.nodes)
        if run := client.start("submit", client.draw_list(slots + 2, 150) | job).get("run"):
            until(lambda: '"running"' in client.ask("tests", run, "--json")["stdout"], 20)
            time.sleep(2)
        return client, run

    def _end(self, client: lists.Lister, run: str) -> None:
        until(lambda: client.ask("cancel", run)["code"] != 4, 90, 1)
        client.wait(run)

    def preempt_a_list(self) -> None:
        """A list of higher priority takes its slots. Once a test has yielded with a checkpoint, nodes go."""
        client, run = self._fill_the_slots()
        if run and (urgent := client.start("submit", client.draw_list(len(self.farm.nodes) + 2, 120), "--priority", 9).get("run")):
            faults.beside(lambda: client.wait(run))
            faults.beside(lambda: client.wait(urgent))
            until(lambda: self._said(f"run {run}: .* another has its slot"), 10)
            self._strike("preempt_a_list", run)

    def preempt_endless_tests(self) -> None:
        """Only by taking their slots can a higher priority, or another user, get an answer."""
        client, run = self._fill_the_slots(c=2)
        if run:
            limit = 90, signal.SIGINT
            for user, priority in ("dave", 9), ("bob", 0):
                client.start("run", client.draw_list(2, 10), "--priority", priority, user=user, urgent=True, interrupt=limit)
            self._end(client, run)

    def _stop_gently(self, nodes: list[Node]) -> None:
        with self.fault("sigterm", nodes):
            faults.together(*(lambda node=node: node.kill(gently=True) for node in nodes))
            self.start(nodes)

    def _drain_and_kill(self, node: Node) -> None:
        with self.fault("drain", [node]):
            if self._change("drain", "--node", node.name):
                node.kill()
                node.start()
            self._change("resume", "--node", node.name)

    def chase_a_test(self) -> None:
        """All nodes get SIGTERM. Then the node where an endless test goes on does; and, of four or more, the next is drained."""
        client, run = self._begin_list(c=1, a=3)
        if not run:
            return

        def said(what: str) -> list[tuple[float, Node]]:
            return [(float(line.split()[-1]), node) for line, node in self._said(rf"run {run}: task 0\.1 {what}.* after [\d.]+")]

        ways: dict[str, Callable[[], Any]] = {
            "SIGTERM to all": lambda: self._stop_gently(self.farm.nodes),
            "SIGTERM": lambda: self._stop_gently([said("goes on")[-1][1]]),
            "drain": lambda: self._drain_and_kill(said("goes on")[-1][1]),
        }
        until(lambda: '"running"' in "".join(client.ask("tests", run, "--json")["stdout"].splitlines()[1:2]), 60)
        time.sleep(2)
        for way in list(ways)[: len(self.farm.nodes) - 1]:
            saves, resumptions = said("is saved"), said("goes on")
            is_saved = bool(saves) and (not resumptions or saves[-1][0] > resumptions[-1][0])  # It has yielded its slot.
            ways[way]()
            self.settle(repair=False)
            until(lambda: len(said("goes on")) > len(resumptions), 40)
            saved = [work for work, _ in said("is saved")[len(saves) - is_saved:]]
            resumed = [work for work, _ in said("goes on")[len(resumptions):]]
            self.recorder.write("moved", about=run, way=way, saved=saved, resumed=resumed)
            if not resumed:
                break
            time.sleep(1)
        self._end(client, run)

    def _new_user(self) -> str:
        self.admin.tine("cluster", "add-user", "--user", user := f"user{next(_leavers)}", "--group", "team")
        return user

    def revoke_amid_faults(self) -> None:
        """A node misses it, and is then the only one asked. Then all restart, or etcd goes back to before it."""
        user, run = self._new_user(), self.admin.some_run()
        if not run or self.admin.tine("steps", run, user=user, probe="before revocation")["code"] != 0:
            return

        def pry(host: str, seconds: float) -> None:
            outsider = Outsider(self.world, user, self.rng.random(), host)
            until(lambda: outsider.pry(run, user), seconds, 0.05)

        def revoke() -> bool:
            return bool(until(lambda: self.admin.tine("cluster", "revoke", "--user", user)["code"] == 0, 60))

        [absent] = self.pick(1, self.farm.members())
        with self.fault("misses_a_revocation", [absent]):
            absent.kill()
            absent.copy_disk()
            is_revoked = revoke()
            self.world.outsiders += [user] * is_revoked
            assert is_revoked, "`revoke` failed for a minute, with one node down"
            pry("bob", 1)
            with self.witness_reaches_only([absent]):
                absent.start()
                pry("witness", 4)
        if not self.settle():
            return
        others, goes_back = self.others(absent), self.rng.random() < 0.5
        with self.fault("after_a_revocation", self.farm.nodes, [absent] * goes_back, recover=goes_back):
            self.stop(self.farm.nodes)
            if goes_back:
                absent.put_back_old_disk()
            absent.start()
            if goes_back:
                self._recover(others)
            self.start(others)
            pry("bob", 4)

    def pass_a_quota(self) -> None:
        """Two more of that user's jobs come: at once, and after a node is killed."""
        user, job = self._new_user(), self.admin.some_job()
        client = clients.Client(self.world, user, 0, "bob")
        if client.start("run", job)["code"] in (0, 1, 3) and self.admin.tine("cluster", "quota", "--user", user, "--bytes", 1)["code"] == 0:
            for meanwhile in lambda: self._kill_at_once("kill", self.pick(1), [], lambda: None), lambda: None:
                client.tine("submit", self.farm.tools / "bench", probe="past quota")
                meanwhile()
