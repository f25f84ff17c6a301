"""Faults that meet what a cluster has piled up: many runs, purged ones, a huge job, or an answer that does not fit. Not for `--noise`."""

import contextlib
import signal
import threading
import time

import faults
import model
import ordeals
from clients import Client
from farm import until
from faults import together

FREEING_S = 40
ROOM_MIB = 64

faults.FAMILIES |= {
    "stock": "losses_in_a_row loss_amid_repair loss_amid_removals".split(),  # Best with --stock.
    "purges": "purge_beside_long_jobs purge_after_an_interrupted_submit purge_a_twin".split(),
    "crowding": ["small_jobs_beside_a_waiting_one"],  # With --real-disks.
    "extremes": "cancel_as_the_lead_dies two_lost_after_submit kills_amid_60000_tasks kills_amid_the_deepest_forks".split(),
}


def count_pieces(node, pieces):
    """How many of these are anywhere in its vault."""
    found = set()
    for path in node.disk.glob("vault/packs/*"):
        with contextlib.suppress(OSError):
            content = path.read_bytes()
            found |= {piece for piece in pieces if piece in content}
    return len(found)


class Burdens(ordeals.Ordeals):
    def bob(self):
        return Client(self.world, "bob", self.rng.random())

    def outputs(self, mib, seconds=0):
        """A job whose files no other has."""
        return {"kind": "outputs", "salt": self.rng.getrandbits(40), "a": mib, "b": 0, "c": seconds}

    # Many runs.

    def stock_up(self, count):
        """Before the clients begin. Each run has a log and results of its own. To ask each node alone for all would take an hour."""
        job, client = {"kind": "logged", "salt": 3, "a": 2, "b": 1, "c": 0}, self.bob()
        together(*[lambda: [client.start("run", job) for _ in range(count // 12)]] * 12)
        self.unaudited = set(self.world.answered) - set(self.world.answered[::25])

    def _empty(self, name, nodes):
        with self.fault(name, nodes, nodes, went_back=True):
            self.stop(nodes)
            for node in nodes:
                node.empty_disk()
            self.start(nodes)

    def losses_in_a_row(self):
        """Two disks go as soon as the cluster first says that it has made up for the last two."""
        spared = []
        for _ in range(2):
            self._empty("losses_in_a_row", spared := self.pick(2, self.others(*spared[: len(self.farm.nodes) - 2])))
            if not self.settle(confirmations=1) or not self.is_repaired:
                return

    def loss_amid_repair(self):
        """The second disk goes while copies are being made on it and from it, and the first goes again."""
        first, second = self.pick(2)
        for node in first, second, first:
            self._empty("loss_amid_repair", [node])
            time.sleep(self.rng.uniform(1, 12))
        self.may_need_recover |= len(self.farm.members()) < 5

    def loss_amid_removals(self):
        """Runs go into the bin, and out of it again or for good, while their copies are made."""
        runs = [run for run in self.world.answered if run not in self.world.removed and self.world.runs[run]["user"] == "bob"]
        runs = self.rng.sample(runs, min(36, len(runs)))
        self.world.removed.update(runs)
        self._empty("loss_amid_removals", self.pick(self.rng.choice([1, 2])))
        together(*(lambda part=runs[at::6], client=self.bob(): list(map(client.remove, part)) for at in range(6)))

    # Purges.

    def _begin(self, job):
        """Returns once it has written its files."""
        client = self.bob()
        if run := client.start("submit", job).get("run"):
            until(lambda: client.tine("logs", run, run=run, given=run)["stdout"], 20)
        return run

    def _run_and_purge(self, job, before_rm=lambda: None):
        run = self.bob().start("run", job).get("run")
        if run not in self.world.answered or run in self.world.removed:
            return False
        self.world.removed.add(run)
        before_rm()
        return self._rm(run) and self.admin.tine("bin", "purge", run, run=run)["code"] == 0

    def purge_beside_long_jobs(self):
        """Older jobs are under way all the while."""
        long = [self._begin(self.outputs(1, FREEING_S + 20)) for _ in range(len(self.farm.nodes) // 2 + 1)]
        self._purge_and_look()
        together(*(lambda run=run: self.bob().wait(run) for run in filter(None, long)))

    def purge_after_an_interrupted_submit(self):
        job = {"kind": "inputs", "salt": self.rng.getrandbits(40), "a": 8, "b": 100_000_000, "c": 0}
        (self.farm.folder / f"inputs/{job['salt']}").write_bytes(model.input_of(job))
        self.bob().start("submit", job, interrupt=(0.5, signal.SIGINT))
        self._purge_and_look()

    def _purge_and_look(self):
        """The purged run's bytes are looked for in every vault."""
        job, before = self.outputs(32), {}
        pieces = [model.output_of(job["salt"], index)[5000:5032] for index in range(0, job["a"], 2)]
        counts = lambda: {node.name: count_pieces(node, pieces) for node in self.farm.nodes}
        if self._run_and_purge(job, lambda: before.update(counts())) and sum(before.values()) > 2 * len(pieces):
            start = self.recorder.now()
            met = until(lambda: max(counts().values()) <= len(pieces) // 4, FREEING_S, 3)
            self.recorder.write("freed", start=start, met=met, before=before, after=counts())

    def purge_a_twin(self):
        """Runs with the very files of a job under way are purged until it ends. Then two of its holders may be lost."""
        twin = self.outputs(self.rng.choice([1, 8]))
        if run := self._begin(twin | {"c": self.rng.choice([8, 20])}):
            fetched = []
            (waiter := threading.Thread(target=lambda: fetched.append(self.bob().wait(run)))).start()
            while waiter.is_alive():
                self._run_and_purge(twin)
                waiter.join(self.rng.choice([0, 1, 8]))
            time.sleep(ordeals.HEARING_S)
            if holders := self.named((fetched[0]["result"] or {}).get("replicas", [])):
                self._empty("purge_a_twin", self.pick(2, holders))
                self.bob().carry_away(run)

    # An answer that does not fit.

    def small_jobs_beside_a_waiting_one(self):
        """Only two disks have room for a job's answer. All have room for the small jobs, together."""
        nodes, client = self.pick(len(self.farm.nodes) - 2), self.bob()
        if run := self._begin(self.outputs(ROOM_MIB * 3 // 2, 8)):
            with self.fault("full_but_for_small_jobs", nodes), contextlib.ExitStack() as stack:
                for node in nodes:
                    stack.enter_context(node.real_disk.nearly_full(ROOM_MIB))
                time.sleep(12)
                for _ in range(10):
                    client.start("run", self.outputs(1), "--timeout", 20, fits=True)
                    time.sleep(1)
            client.wait(run)

    # Extremes.

    def cancel_as_the_lead_dies(self):
        client = self.bob()
        if run := client.start("submit", {"kind": "rounds", "salt": 7, "a": 2, "b": 3000, "c": 30_000}).get("run"):
            until(lambda: client.tine("steps", run, "--json", run=run, given=run)["stdout"].count("\n") > 40, 30)
            leads = [node for node in self.farm.nodes if f"run {run}: leading" in (node.folder / "log").read_text(errors="replace")]
            together(lambda: self.kill(*self.pick(1, leads)), lambda: (time.sleep(0.02), client.ask("cancel", run)))
            client.wait(run)
            client.ask("steps", run, "--json")

    def two_lost_after_submit(self):
        """Its input is in no other run. Two of the nodes that have it go at once."""
        job = {"kind": "inputs", "salt": self.rng.getrandbits(40), "a": 8, "b": 2_000_000, "c": 30_000}
        (self.farm.folder / f"inputs/{job['salt']}").write_bytes(data := model.input_of(job))
        if run := self.bob().start("submit", job).get("run"):
            holders = [node for node in self.farm.nodes if count_pieces(node, [data[5000:5032]])]
            self.recorder.write("input copies", run=run, nodes=[node.name for node in holders])
            self._empty("two_lost_after_submit", self.pick(2, holders if len(holders) > 1 else None))
            if self.settle(repair=False):
                self.bob().wait(run)

    def _kills_amid(self, job):
        if run := self.bob().start("submit", job).get("run"):
            for _ in range(2):
                time.sleep(self.rng.uniform(0.5, 4))
                self.kill(self.rng.choice([self.farm.latest_lead(), None]) or self.pick(1)[0])
            self.bob().wait(run)

    def kills_amid_60000_tasks(self):
        self._kills_amid({"kind": "rounds", "salt": 9, "a": 4000, "b": 15, "c": 0})

    def kills_amid_the_deepest_forks(self):
        self._kills_amid({"kind": "tree", "salt": self.rng.randrange(3), "a": 255, "b": 1, "c": 200_000})
