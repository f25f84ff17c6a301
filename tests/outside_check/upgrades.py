"""Rolling upgrades from an earlier installed release, and back, by the steps of operations.md. Needs `--earlier`."""

import subprocess

import faults
import sharing
from farm import TINE

faults.FAMILIES["upgrades"] = ["change_release"]


class Upgrades(sharing.Sharing):
    def change_release(self) -> None:
        """Each node in turn goes to the other release, and then the clients. The level stays, so the next such fault can go back."""
        tine = self.farm.first_tine if self.farm.tine == TINE else TINE
        release = subprocess.check_output([tine, "--version"], text=True).split()[1].rstrip(",")
        for node in self.pick(len(self.farm.nodes)):
            begun = self.begin_some(2, rounds=200)
            with self.fault("change_release", [node], release=release):
                node.kill(gently=self.rng.random() < 0.75)
                node.tine = tine
                node.start()
            if not self.settle(repair=False):
                return
            self.admin.status(changed=node.name, release=release)
            self.acknowledge_some(10, begun)
            self.hold(0, 1, 3)
        self.farm.tine = tine
        faults.beside(self._go_over_saved_runs)

    def _go_over_saved_runs(self) -> None:
        client, runs = self.bob(), [run for run in self.world.answered if run not in self.world.removed]
        for run in client.rng.sample(runs, min(6, len(runs))):
            client.wait(run)
            client.ask("replay", run, "--batch")
