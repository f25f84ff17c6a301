"""Faults that are aimed at nights of tests whose logs are being saved, at repair, and at racks. Not for `--noise`."""

import re
import signal
import time
from collections.abc import Callable
from typing import Any

import burdens
import clients
import faults
from farm import Node, until

faults.FAMILIES |= {
    "nights": ["amid_a_night", "abort_a_night"],
    "repairs": ["restarts_amid_repair", "restart_without_some_packs"],
    "racks": ["rack_is_lost"],  # With --racks.
    "census": ["change_before_all_are_heard"],
}


class Nights(burdens.Burdens):
    def _said(self, pattern: str) -> list[tuple[str, Node]]:
        """The lines of the nodes' logs that match, oldest first."""
        logs = [(node, (node.folder / "log").read_text(errors="replace")) for node in self.farm.nodes]
        return sorted(((line, node) for node, log in logs for line in re.findall(f"^.*{pattern}", log, re.M)), key=lambda s: s[0])

    def _saved_tasks(self, run: str) -> int:
        return max((int(line.split()[-1]) for line, _ in self._said(rf"run {run}: its progress is saved, with \d+")), default=0)

    def _lead_of(self, run: str) -> Node:
        said = self._said(f"run {run}: leading")
        return said[-1][1] if said else self.pick(1)[0]

    def _kill_at_once(self, name: str, nodes: list[Node], lost: list[Node], meanwhile: Callable[[], Any]) -> None:
        """By a power cut, if the disks are real. The disks of `lost` go too."""
        has_power = bool(nodes[0].real_disk)
        with self.fault(name, nodes, lost, power=has_power):
            (self.cut_power if has_power else self.stop)(nodes)
            for node in lost:
                node.empty_disk()
            faults.together(meanwhile, lambda: (self.hold(0, 3, 12), self.start(nodes)))

    def _strike(self, name: str, run: str, meanwhile: Callable[[], Any] = lambda: None) -> None:
        lead = self._lead_of(run)
        two = self.rng.choice([[lead, *self.pick(1, self.others(lead))], self.pick(2, self.others(lead))])
        lost = two[: 2 if len(self.farm.nodes) >= 5 else 1]
        nodes, lost = self.rng.choice([([lead], []), ([lead], [lead]), (two, []), (two, lost), (list(self.farm.nodes), lost[:1])])
        self._kill_at_once(name, nodes, lost, meanwhile)

    def amid_a_night(self) -> None:
        """Once some of its tests have been saved."""
        client, job = self.bob(), clients.draw_night(self.rng, is_long=True)
        if run := client.start("submit", job, *["--verify"] * (self.rng.random() < 0.3)).get("run"):
            until(lambda: self._saved_tasks(run), 10, 0.1)
            client.ask("logs", run)
            self._strike("amid_a_night", run)
            if self.settle(repair=False):
                client.wait(run)
                client.ask("replay", run, "--batch")

    def abort_a_night(self) -> None:
        """One test never ends, so those after it are not joined. It is cancelled in peace, or just as nodes go."""
        client, job = self.bob(), clients.draw_night(self.rng) | {"kind": "stuck"}
        if not (run := client.start("submit", job).get("run")):
            return
        until(lambda: self._saved_tasks(run) >= job["a"] - 1, self.rng.choice([2, 20, 20]), 0.2)
        client.ask("logs", run)
        client.ask("steps", run, "--json")
        saved = self._saved_tasks(run)

        def cancel() -> None:
            time.sleep(self.rng.choice([0, 0, 7]))
            until(lambda: client.ask("cancel", run)["code"] != 4, 60, 1)

        self._strike("abort_a_night", run, cancel) if self.rng.random() < 0.8 else cancel()
        if self.settle(repair=False):
            cancel()
            client.wait(run, saved=saved)
            client.ask("logs", run)
            client.ask("steps", run, "--json")
            client.start("run", job | {"kind": "night"}, "--input-log", run, whole_of=run)

    def _lose_two_once_repaired(self, name: str, spared: Node) -> None:
        if self.settle(confirmations=1) and self.is_repaired:
            self._empty(name, self.pick(2, self.others(spared)))

    def restarts_amid_repair(self) -> None:
        """Nodes restart while they make a lost disk's copies. Two more disks go as soon as no run is said to be short."""
        self._empty("restarts_amid_repair", first := self.pick(1))
        for _ in range(3):
            time.sleep(self.rng.uniform(0.5, 5))
            self._kill_at_once("restarts_amid_repair", self.pick(self.rng.choice([1, 2])), [], lambda: None)
        self._lose_two_once_repaired("restarts_amid_repair", *first)

    def restart_without_some_packs(self) -> None:
        """A node restarts with its index whole, but its vault's packs gone or cut short. Then as above."""
        [node] = self.pick(1)
        with self.fault("restart_without_some_packs", [node], [node]):
            node.kill()
            for pack in node.disk.glob("vault/packs/*"):
                pack.unlink() if self.rng.random() < 0.3 else pack.write_bytes(pack.read_bytes()[: pack.stat().st_size // 2])
            node.start()
        self._lose_two_once_repaired("restart_without_some_packs", node)

    def rack_is_lost(self) -> None:
        rack = self.farm.rack_of(int(self.rng.choice(self.farm.nodes).name[1:]))
        nodes = [node for node in self.farm.nodes if self.farm.rack_of(int(node.name[1:])) == rack]
        latest = [run for run in self.world.answered if run not in self.world.removed][-20:]
        self._kill_at_once("rack_is_lost", nodes, nodes, lambda: [self.bob().wait(run, without_rack=rack) for run in latest])

    def change_before_all_are_heard(self) -> None:
        """After `recover`, and while nodes are still down, a drain is asked for."""
        down = self._most_members()
        [node] = self.pick(1, self.others(*down))
        with self.fault("change_before_all_are_heard", self.farm.nodes):
            self.stop(down)
            self._recover(down)
            self.admin.tine("cluster", "drain", "--node", node.name, interrupt=(8, signal.SIGKILL), unheard=True)
            self.start(down)
        if self.settle(repair=False):
            self.admin.status(undrained=node.name)
            self._change("resume", "--node", node.name)
