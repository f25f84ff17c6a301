"""Faults that are aimed at a request: a removal, a second command of the same kind, or a job that must wait. Not for `--noise`."""

import contextlib
import signal
import time

import faults
import mishaps
from clients import Client
from farm import until
from faults import together

LONG_S = 75  # Longer than any minute's patience.
HEARING_S = 8  # operations.md gives a holder about a second to hear of a removal.

faults.FAMILIES |= {
    "removals": "removals_then_disks_go_back removals_then_etcd_goes_back holder_dies_after_rm holder_returns_after_rm".split(),
    "missed_rm": ["holder_misses_rm"],
    "rivals": "two_recovers two_drains drain_and_resume drained_and_two_more_lost".split(),
    "waits": "log_replica_stays_away alone_amid_a_move".split(),
    "full": ["full_disks", "full_disks_and_a_restart"],  # With --real-disks.
}


class Ordeals(mishaps.Mishaps):
    def __init__(self, world, seed):
        super().__init__(world, seed)
        self.removals = None  # While a list: runs are removed between each copy of a disk and its return.

    def named(self, names):
        return [node for node in self.farm.nodes if node.name in names]

    def others_are_down(self, nodes):
        """Starts only these, and asks for the cluster's status."""
        self.start(nodes)
        time.sleep(2)
        self.admin.status(down=[node.name for node in self.others(*nodes)])

    def ask_alone(self, node, runs):
        witness = Client(self.world, "alice", 0, "witness")
        with self.witness_reaches_only([node]):
            together(*(lambda run=run: witness.wait(run, interrupt=(12, signal.SIGKILL)) for run in runs))

    # Removals.

    def _rm(self, run):
        self.world.removed.add(run)
        return self.admin.ask("rm", run)["code"] == 0

    def acknowledge_some(self, seconds=20, begun=None):
        super().acknowledge_some(seconds, begun)
        if begun and self.removals is not None:
            runs = [run for run in self.world.answered if self.world.runs[run]["job"]["salt"] == 1]
            for run in runs[-4:]:
                if run not in self.world.removed and self._rm(run):
                    if self.rng.random() < 0.4:
                        self.removals.append((run, "rm"))
                    elif self.admin.tine("bin", "purge", run, run=run)["code"] == 0:
                        self.removals.append((run, "purge"))
            time.sleep(HEARING_S)

    def _removals_then(self, scenario):
        """At most two disks go back, so a holder of each run still knows."""
        self.removals = removals = []
        scenario()
        self.removals = None
        if self.settle():
            for run, how in removals:
                self.admin.wait(run, heard=how)
            self.admin.tine("bin", "list", "--json", heard=dict(removals))
            self.world.binned += [run for run, how in removals if how == "rm"]

    def removals_then_disks_go_back(self):
        scenarios = [self.two_old_disks] + [self.old_minority, self.old_disks_and_lagging_member] * (not self.site)
        self._removals_then(self.rng.choice(scenarios))

    def removals_then_etcd_goes_back(self):
        self._removals_then(self._all_that_may_goes_back)

    def _all_that_may_goes_back(self):
        """etcd and two disks, to when a job was under way. Those two come back first."""
        old = self.pick(2, None if self.site else self.farm.members())
        with self.fault("etcd_and_two_disks_go_back", self.farm.nodes, old, went_back=True, recover=True):
            begun = self.copy_amid_jobs(old)
            if self.site:
                self.site.back_up()
            self.acknowledge_some(40, begun + self.begin_some())
            (self.cut_power if old[0].real_disk else self.stop)(self.farm.nodes)
            for node in old:
                node.put_back_old_disk()
            if self.site:
                self.site.stop()
                self.site.go_back(self.rng.choice(["snapshot", "files"]))
                self.site.start(self.site.members)
                self.site.wait_until_healthy()
            self.start_and_question(old)
            if not self.site or self.rng.random() < 0.5:
                self._recover(self.others(*old))
            self.start(self.others(*old))

    def _fresh_run(self):
        """Its id and one of its holders, or nothing."""
        event = Client(self.world, "bob", self.rng.random()).start("run", {"kind": "logged", "salt": 2, "a": 2, "b": 2, "c": 0})
        if (holders := self.named((event["result"] or {}).get("replicas", []))) and event["run"] not in self.world.removed:
            self.world.removed.add(event["run"])
            return event["run"], self.rng.choice(holders)

    def _leave_alone(self, name, holder, run):
        with self.fault(name, self.farm.nodes):
            (self.cut_power if holder.real_disk else self.stop)(self.farm.nodes)
            self.others_are_down([holder])
            self.ask_alone(holder, [run])
            self.start(self.others(holder))

    def holder_dies_after_rm(self):
        if (found := self._fresh_run()) and self._rm(found[0]):
            self._leave_alone("holder_dies_after_rm", found[1], found[0])

    def holder_misses_rm(self, returns=False):
        if found := self._fresh_run():
            run, holder = found
            with self.fault("kill", [holder]):
                holder.kill()
                self.hold(0, 0, 12)  # Perhaps it is replaced first.
                if self._rm(run) and self.rng.random() < 0.5:
                    self.admin.tine("bin", "purge", run, run=run)
                if returns:
                    holder.start()
            if not returns or self.settle() and not time.sleep(HEARING_S):
                self._leave_alone("holder_returns_after_rm" if returns else "holder_misses_rm", holder, run)

    def holder_returns_after_rm(self):
        """It has been back in touch with etcd before it is left alone."""
        self.holder_misses_rm(returns=True)

    # Two commands at once.

    def _about_together(self, *calls):
        delays = [self.rng.choice([0, 0.1, 2]) * self.rng.random() for _ in calls]
        together(*(lambda call=call, delay=delay: (time.sleep(delay), call()) for call, delay in zip(calls, delays)))

    def two_recovers(self):
        down = self._most_members()
        with self.fault("two_recovers", self.farm.nodes):
            self.stop(down)
            if self.rng.random() < 0.5:
                self.stop(self.others(*down))
                self.others_are_down(self.others(*down))
            self._about_together(*[lambda: self._recover(down)] * 2)
            self.start_and_question(down)

    def _lose_drained(self, drained, more=()):
        with self.fault("drained_are_lost", lost := [*drained, *more], lost, went_back=True):
            self.stop(lost)
            for node in lost:
                node.empty_disk()
            self.start_and_question(lost)

    def _resume(self, nodes):
        if self.settle(repair=False):
            self._change("resume", "--node", ",".join(node.name for node in nodes))

    def two_drains(self):
        """With under five nodes, three must be left, so not both may succeed."""
        nodes, drained, may_both = self.pick(2), [], len(self.farm.nodes) >= 5

        def drain(node):
            order = "drain", "--node", node.name
            if self._change(*order) if may_both else self.admin.tine("cluster", *order)["code"] == 0:
                drained.append(node)

        with self.fault("two_drains", nodes):
            self._about_together(*(lambda node=node: drain(node) for node in nodes))
            self.recorder.write("drained", nodes=[node.name for node in drained], of=len(self.farm.nodes))
        if drained:
            self._lose_drained(drained)
        self._resume(nodes)

    def drain_and_resume(self):
        """Either may give up. Then `resume` is the last word."""
        if len(self.farm.nodes) > 3:
            [node] = self.pick(1)
            with self.fault("drain_and_resume", [node]):
                self._about_together(*(lambda v=v: self.admin.tine("cluster", v, "--node", node.name) for v in ("drain", "resume")))
            self._resume([node])

    def drained_and_two_more_lost(self):
        """A drained node "can be stopped at no risk", so it is not one of the two that may be lost."""
        if len(self.farm.nodes) > 3:
            node, *more = self.pick(3)
            with self.fault("drain", [node]):
                is_drained = self._change("drain", "--node", node.name)
            if is_drained:
                self._lose_drained([node], more)
            self._resume([node])

    # Long waits.

    @contextlib.contextmanager
    def _jobs_under_way(self):
        """Gives those that have been seen to log a value. All are fetched afterwards."""
        client = Client(self.world, "bob", self.rng.random())
        jobs = [{"kind": "logged", "salt": 0, "a": 2, "b": rounds, "c": 8000} for rounds in (100, 300)]
        runs = list(filter(None, (client.start("submit", job).get("run") for job in jobs)))
        yield [run for run in runs if until(lambda: client.tine("logs", run, run=run, given=run)["stdout"], 10)]
        if self.settle(repair=False):
            together(*(lambda run=run: client.wait(run) for run in runs))

    def log_replica_stays_away(self):
        """All three nodes with a job's input log restart, and one takes long over it. No disk is harmed."""
        with self._jobs_under_way() as runs:
            replicas = [node for run in runs[-1:] for node in self.farm.nodes if any(node.disk.glob(f"input-logs/{run}*"))]
            if replicas:
                [late] = self.pick(1, replicas)
                with self.fault("log_replica_stays_away", replicas):
                    self.stop(replicas)
                    self.start([node for node in replicas if node is not late])
                    time.sleep(LONG_S)
                    self.admin.status(down=[late.name])
                    late.start()

    def full_disks(self, restarts=False):
        """Fewer than three have room."""
        nodes = self.pick(len(self.farm.nodes) - self.rng.choice([2, 2, 0]))
        with self._jobs_under_way(), self.fault("full_disks", nodes), contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(node.real_disk.full())
            time.sleep(LONG_S / 2)
            if restarts:
                self.kill(self.farm.latest_lead() or nodes[0])
            time.sleep(LONG_S / 2)

    def full_disks_and_a_restart(self):
        self.full_disks(restarts=True)

    def alone_amid_a_move(self):
        """Copies have begun to move, when etcd goes and each node is asked alone. It must call its runs acknowledged."""
        [node] = self.pick(1)
        runs, nodes = [run for run in self.world.answered if run not in self.world.removed][-12:], self.farm.nodes
        with self.fault("alone_amid_a_move", nodes):
            with self.rules(*faults.both_ways([node], self.others(node))):
                time.sleep(self.rng.uniform(8, 16))
            with self.rules(faults.link(nodes, nodes + (self.site.members if self.site else []), verdict=faults.RESET)):
                for asked in self.pick(3):
                    self.ask_alone(asked, runs)
