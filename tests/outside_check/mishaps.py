"""More faults, each of a kind that has been behind a bug. The rules of faults.py hold for them too."""

import contextlib
import os
import signal
import threading
import time

import faults
from clients import Client
from farm import until
from faults import both_ways, together

faults.FAMILIES |= {
    # With --real-disks.
    "power": "power_cut power_cut_all power_cut_all_and_two_lost power_cut_amid_repair power_cut_amid_a_change".split(),
    "dry": "dry_disks dry_disks_then_power_cut".split(),
    # With --site-etcd.
    "site": "site_rolls site_restarts site_is_cut_off site_goes_back site_goes_back_unseen site_goes_back_with_holders_down".split(),
    "clocks": "wrong_clock wrong_clock_of_a_user".split(),
    "errors": "disk_errors".split(),
    "engine": "kill_sandboxes stop_sandboxes crawl cut_lead_briefly".split(),
    "admin": "replace grow_and_shrink change_with_a_node_down kill_all_amid_a_change kill_etcd_often".split(),
    "stale": """ancient_disk log_back_in_place old_disk_after_missed_change swapped_disks paused_members_outlive_recover
        restart_after_recover recover_twice""".split(),
    "wandering": "wander wander_and_recover".split(),
}


class Mishaps(faults.Faults):
    def __init__(self, world, seed):
        super().__init__(world, seed)
        self.site = self.farm.site
        self.has_ancient = set()

    # Power, and syncs that really fail.

    def cut_power(self, nodes):
        """All stand still first, so that none sees its disk go and acts on that."""
        with contextlib.ExitStack() as locks:
            for node in nodes:
                locks.enter_context(node.lock)
            for node in nodes:
                node.should_run = False
                node.signal(signal.SIGSTOP)
            for node in nodes:
                node.real_disk.cut_power()
        together(*(lambda node=node: (node.kill(), node.real_disk.restore_power()) for node in nodes))

    def just_as_one_is_acknowledged(self):
        threads = self.begin_some()
        until(lambda: not all(thread.is_alive() for thread in threads), 15, 0.002)

    def power_cut(self):
        nodes = self.pick(self.rng.choice([1, 2]))
        with self.fault("power_cut", nodes, power=True):
            self.cut_power(nodes)
            self.start_and_question(nodes)

    def power_cut_all(self, lost=()):
        self.just_as_one_is_acknowledged()
        with self.fault("power_cut_all", self.farm.nodes, lost, power=True):
            self.cut_power(self.farm.nodes)
            for node in lost:
                node.empty_disk()
            self.start(self.farm.nodes)

    def power_cut_all_and_two_lost(self):
        """So each of the three copies must have been synced."""
        self.power_cut_all(self.pick(2))

    def power_cut_amid_repair(self):
        [node] = self.pick(1)
        with self.fault("power_cut_amid_repair", self.farm.nodes, [node], power=True):
            node.kill()
            node.empty_disk()
            node.start()
            time.sleep(self.rng.uniform(0.2, 6))
            self.cut_power(self.farm.nodes)
            self.start(self.farm.nodes)

    def power_cut_amid_a_change(self):
        self.kill_all_amid_a_change(self.cut_power, power=True)

    def _run_dry(self, nodes):
        """The nodes may be restarted before there is room again, so that only the page cache knows what they wrote."""
        restarts = self.rng.random() < 0.6
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(node.real_disk.dry())
            self.acknowledge_some(5)
            self.hold(1, 4)
            if restarts:
                self.stop(nodes)
        for node in nodes:
            if not node.real_disk.is_writable():  # ext4 has given up, so its host is rebooted.
                self.cut_power([node])
            if not node.should_run:
                node.start()

    def dry_disks(self):
        nodes = self.pick(self.rng.choice([1, 2]))
        with self.fault("dry_disks", nodes, nodes, power=True):
            self._run_dry(nodes)
            self.acknowledge_some(15)
            self.cut_power(nodes)  # Lest what only the page cache has should count as a third loss later.
            self.start(nodes)

    def dry_disks_then_power_cut(self):
        """Of every node. No block that a sync has confirmed is harmed, though etcd may spoil its logs."""
        with self.fault("dry_disks_then_power_cut", self.farm.nodes, self.farm.nodes, power=True):
            self._run_dry(self.farm.nodes)
            self.acknowledge_some(30)
            self.just_as_one_is_acknowledged()
            self.cut_power(self.farm.nodes)
            self.start(self.farm.nodes)

    def disk_errors(self):
        nodes, order = self.pick(self.rng.choice([1, 2])), f"{self.rng.choice(['r', 's', 'w', 'rws'])} {self.rng.choice([3, 30, 100])}"
        with self.fault("disk_errors", nodes, order=order):
            for node in nodes:
                node.set_link("disk-errors", order)
            self.hold()
            if self.rng.random() < 0.4:
                self.stop(nodes)
                self.start(nodes)
                self.hold(1, 3)
            for node in nodes:
                node.set_link("disk-errors", "none")

    # A site's etcd.

    def site_rolls(self):
        """ "Restart the site's members one at a time, which costs nothing." """
        with self.fault("site_rolls", self.farm.nodes if len(self.site.members) < 3 else []):
            for member in self.pick(len(self.site.members), self.site.members):
                member.kill()
                self.hold(0, 3)
                self.site.start([member])
                self.site.wait_until_healthy()
                self.hold(1, 3)

    def site_restarts(self):
        with self.fault("site_restarts", self.farm.nodes):
            self.site.stop()
            self.hold(0, 3, 7)
            self.site.start(self.site.members)
            self.site.wait_until_healthy()

    def site_is_cut_off(self):
        nodes = self.pick(self.rng.choice([1, 2, len(self.farm.nodes)]))
        with self.fault("site_is_cut_off", nodes), self.rules(*both_ways(nodes, self.site.members)):
            self.hold()

    def _site_goes_back(self, name, away, leave=None, come_back=None):
        how = self.rng.choice(["snapshot", "snapshot_and_new_token", "files", "files", "empty"])
        with self.fault(name, self.farm.nodes, self.site.members, how=how):
            self.may_need_recover = False  # With every node up, nothing is documented to need it.
            begun = self.begin_some(1, rounds=200)
            time.sleep(self.rng.choice([0.3, 1]))
            self.site.back_up()
            self.acknowledge_some(begun=begun + self.begin_some())
            (leave or self.stop)(away)
            self.site.stop()
            self.site.go_back(how)
            self.site.start(self.site.members)
            self.site.wait_until_healthy()
            (come_back or self.start)(away)

    def site_goes_back(self):
        self._site_goes_back("site_goes_back", [])

    def site_goes_back_unseen(self):
        """While every node is paused, or down."""
        pausing = (lambda nodes: self.signal(nodes, signal.SIGSTOP), lambda nodes: self.signal(nodes, signal.SIGCONT))
        self._site_goes_back("site_goes_back_unseen", self.farm.nodes, *self.rng.choice([pausing, (None, None)]))

    def site_goes_back_with_holders_down(self):
        """Some nodes miss what etcd then forgets, and are alone with it afterwards. Perhaps someone runs `recover`."""
        ignorant = self.pick(max(1, len(self.farm.nodes) - 3) if len(self.farm.nodes) < 7 else 3)
        knowing = self.others(*ignorant)

        def come_back(_):
            self.start_and_question(ignorant)
            if self.rng.random() < 0.5:
                self._recover(knowing)
            self.start(knowing)

        with self.fault("nodes_away", self.farm.nodes):
            self.stop(ignorant)
            self._site_goes_back("site_goes_back_with_holders_down", knowing, come_back=come_back)

    # Clocks. One is wrong at a time, and that is no reason for anything to fail.

    def _offset_s(self):
        return self.rng.choice([-1, 1]) * self.rng.choice([90, 2 * 86400, 40 * 86400])

    def wrong_clock(self):
        node, offset_s = self.rng.choice([self.farm.latest_lead(), None]) or self.pick(1)[0], self._offset_s()
        with self.fault("wrong_clock", [], clock_of=node.name, offset_s=offset_s):
            node.set_link("clock", offset_s)
            self.acknowledge_some(10)
            self.rng.choice([lambda: self.hold(7, 20), lambda: self.kill(node), lambda: self.kill(*self.pick(1))])()
            node.set_link("clock", 0)

    def wrong_clock_of_a_user(self):
        """On a host that also runs a node."""
        [node], offset_s = self.pick(1), self._offset_s()
        with self.fault("wrong_clock", [], clock_of=node.name, offset_s=offset_s):
            node.set_link("clock", offset_s)
            self.world.wrong_clocks["bob"] = node.folder / "clock"
            self.acknowledge_some(10)
            self.hold(7, 20)
            node.set_link("clock", 0)
            del self.world.wrong_clocks["bob"]

    # Of tasks.

    def signal(self, nodes, number):
        for node in nodes:
            node.signal(number)

    def _hit_sandboxes(self, name, number, times):
        [node] = self.pick(1)
        with self.fault(name, [node]):
            for _ in range(times):
                with contextlib.suppress(ProcessLookupError, IndexError):
                    os.kill(self.rng.choice(until(node.sandboxes, 2, 0.05)), number)
                time.sleep(self.rng.random())

    def kill_sandboxes(self):
        self._hit_sandboxes("kill_sandboxes", signal.SIGKILL, 6)

    def stop_sandboxes(self):
        """For good."""
        self._hit_sandboxes("stop_sandboxes", signal.SIGSTOP, 2)

    def crawl(self):
        """It runs a twentieth of the time."""
        [node] = self.pick(1)
        with self.fault("crawl", [node]):
            for _ in range(self.rng.choice([20, 50])):
                node.signal(signal.SIGSTOP)
                time.sleep(0.475)
                node.signal(signal.SIGCONT)
                time.sleep(0.025)

    def cut_lead_briefly(self):
        """For about a lease, so that it is back just after it has been replaced."""
        for lead in self._leads():
            with self.fault("cut", [lead]), self.rules(*both_ways([lead], self.others(lead))):
                time.sleep(self.rng.uniform(4, 8))

    # Changes.

    def _tell_users(self):
        for user in "alice", "bob":
            self.admin.tine("cluster", "status", user=user)

    def _with_new_hosts(self, count, *args):
        """Runs a change that adds nodes, and starts each once its folder is there. Returns whether it succeeded."""
        indexes, outcome = [self.farm.new_machine() for _ in range(count)], []
        hosts = ",".join(self.farm.machines[index][0] for index in indexes)

        def start(index):
            if until((self.farm.dir / f"nodes/n{index}/node.toml").exists, 100):
                time.sleep(1)
                self.farm.adopt(index)

        together(
            lambda: outcome.append(self._change(*args, "--hosts", hosts, *self.farm.rack_flags(indexes), *self.farm.resources)),
            *(lambda index=index: start(index) for index in indexes),
        )
        return outcome[0]

    def _retire(self, node, is_removed):
        node.kill()
        if is_removed:
            node.empty_disk()
            self.farm.nodes.remove(node)
        else:
            node.start()

    def grow_from(self, count, to):
        """Before the clients begin. Returns whether the cluster is ready at its full size."""
        self.keep_ancient_disks()
        for job in self.world.jobs[:3]:
            Client(self.world, "alice", 0).start("run", job)
        while len(self.farm.nodes) < to:
            with self.fault("add", self.farm.nodes):
                self._with_new_hosts(self.rng.randint(1, to - len(self.farm.nodes)), "add")
            if not self.settle(repair=False):
                return False
        self._tell_users()
        return True

    def replace(self):
        [node] = self.pick(1)
        with self.fault("replace", [node], [node]):
            self.may_need_recover = False
            if self.rng.random() < 0.5:
                node.kill()
            node.should_run = False  # A node that has been removed may end.
            self._retire(node, self._with_new_hosts(1, "replace", "--node", node.name))
        self._tell_users()

    def grow_and_shrink(self):
        with self.fault("add", []):
            self._with_new_hosts(2, "add")
        self._tell_users()
        if self.settle(repair=False):
            nodes = self.pick(2)
            with self.fault("remove", nodes):
                for node in nodes:
                    node.should_run = False
                is_removed = self._change("remove", "--node", ",".join(node.name for node in nodes))
                for node in nodes:
                    self._retire(node, is_removed)
            self._tell_users()

    def _some_change(self, spared=()):
        [node] = self.pick(1, self.others(*spared))
        kind = self.rng.choice(["add", "replace", "drain", "remove"] if len(self.farm.nodes) > 3 else ["add", "replace"])
        with self.fault(kind, [node] * (kind != "add")):
            if kind == "add":
                self._with_new_hosts(1, "add")
            elif kind == "drain":
                self._change("drain", "--node", node.name)
                self._change("resume", "--node", node.name)
            else:
                node.may_end = True
                change = (kind, "--node", node.name)
                is_removed = self._with_new_hosts(1, *change) if kind == "replace" else self._change(*change)
                with self.power_switch:
                    self._retire(node, is_removed)
                node.may_end = False
        self._tell_users()

    def _change_amid(self, mishap, spared=()):
        """A try that fails while the mishap lasts does not count as one."""
        self.is_undisturbed.clear()
        together(lambda: self._some_change(spared), lambda: (mishap(), self.is_undisturbed.set()))

    def change_with_a_node_down(self):
        """It goes down just before the change or amid it, and comes back within half a minute."""
        [node] = self.pick(1)

        def mishap():
            time.sleep(self.rng.choice([0, 0, 1, 3]) * self.rng.random())
            with self.fault("kill", [node]):
                node.kill()
                self.hold(3, 12, 25)
                node.start()

        self._change_amid(mishap, [node])

    def kill_all_amid_a_change(self, stop=None, **notes):
        def mishap():
            time.sleep(self.rng.choice([0.5, 2, 5]) * self.rng.random())
            with self.power_switch, self.fault("kill_all_amid_a_change", nodes := list(self.farm.nodes), **notes):
                (stop or self.stop)(nodes)
                self.start(nodes)

        self._change_amid(mishap)

    def kill_etcd_often(self):
        nodes = self.pick(self.rng.choice([1, 2]), self.farm.members())
        with self.fault("kill_etcd_often", nodes):
            for _ in range(6):
                for node in nodes:
                    node.signal_etcd(signal.SIGKILL)
                time.sleep(self.rng.uniform(0.3, 2.5))

    # Of stale state.

    def keep_ancient_disks(self):
        for node in self.farm.nodes:
            if node.name not in self.has_ancient:
                node.copy_disk("ancient")
                self.has_ancient.add(node.name)

    def ancient_disk(self):
        """One or two disks go back to before every change and `recover` so far. Perhaps all nodes restart."""
        self.keep_ancient_disks()
        old = self.pick(self.rng.choice([1, 2]))
        if self.rng.random() < 0.5 and self.farm.nodes[0] not in old:
            old[0] = self.farm.nodes[0]
        down = self.rng.choice([old, list(self.farm.nodes)])
        with self.fault("ancient_disk", down, old, went_back=True):
            self.stop(down)
            for node in old:
                node.put_back_old_disk("ancient", keep=True)
            self.start_and_question(old)
            self.start([node for node in down if node not in old])

    def log_back_in_place(self):
        """A paused member's log is overwritten by an older one. It wakes with those that lag, while the rest are down."""
        members = self.pick(len(self.farm.members()), self.farm.members())
        old, lagging = members[0], members[1 : 1 + (len(members) - 1) // 2]
        rest = [node for node in members[1:] if node not in lagging]
        with self.fault("log_back_in_place", self.farm.nodes, [old], went_back=True):
            self.signal(lagging, signal.SIGSTOP)
            self.acknowledge_some(10, self.copy_amid_jobs([old]) + self.begin_some())
            old.signal(signal.SIGSTOP)
            self.stop(rest)
            for file in (old.folder / "old").glob("etcd/data/member/wal/*.wal"):
                with contextlib.suppress(OSError), open(old.disk / file.relative_to(old.folder / "old"), "r+b") as log:
                    log.write(file.read_bytes())
            if self.rng.random() < 0.5:
                old.signal_etcd(signal.SIGKILL)
            self.signal([old, *lagging], signal.SIGCONT)
            self.question([old, *lagging])
            self.start(rest)
        self._lose("empty_disk", [old], []) if self.settle() else None  # The damage may be silent.

    def old_disk_after_missed_change(self):
        """One node misses an `add`. Then another's disk goes back to before it, and those two start first."""
        away, old = self.pick(2)
        self.acknowledge_some(10, self.copy_amid_jobs([old]))

        def mishap():
            with self.fault("old_disk_after_missed_change", self.farm.nodes, [old], went_back=True):
                self.hold(3, 7)
                self.acknowledge_some(10)
                nodes = list(self.farm.nodes)
                self.stop(nodes)
                old.put_back_old_disk()
                self.start_and_question([away, old])
                self.start([node for node in nodes if node not in (away, old)])
            self.is_undisturbed.set()

        self.is_undisturbed.clear()
        with self.fault("add", [away]):
            away.kill()
            adding = threading.Thread(target=self._with_new_hosts, args=(1, "add"))
            adding.start()
            mishap()
            self.settle(repair=False)
            adding.join()
        self._tell_users()

    def swapped_disks(self):
        """Two nodes start on copies of each other's disks, and may refuse them. Then each gets its own again."""
        nodes = self.pick(2)
        with self.fault("swapped_disks", nodes, nodes):
            self.stop(nodes)
            for node in nodes:
                node.copy_disk()
            for node, other in zip(nodes, reversed(nodes)):
                node.put_back_old_disk(other.folder / "old", keep=True)
                node.start()
                node.should_run = False
            self.hold(3, 7)
            self.stop(nodes)
            for node in nodes:
                node.put_back_old_disk()
            self.start(nodes)

    def _most_members(self):
        members = self.farm.members()
        return self.pick(len(members) // 2 + 1, members)

    def paused_members_outlive_recover(self):
        """They wake while the others are down."""
        paused = self._most_members()
        with self.fault("paused_members_outlive_recover", self.farm.nodes):
            self.signal(paused, signal.SIGSTOP)
            self._recover(paused)
            self.stop(others := self.others(*paused))
            self.signal(paused, signal.SIGCONT)
            self.question(paused)
            self.start(others)

    def restart_after_recover(self):
        """Those that went on restart, just as the others come back. No disk is harmed."""
        down = self._most_members()
        with self.fault("restart_after_recover", self.farm.nodes):
            self.stop(down)
            self._recover(down)
            self.stop(self.others(*down))
            self.start(self.farm.nodes)

    def recover_twice(self):
        """On one side, and then, while that side is down, on the other."""
        first = self._most_members()
        second = self.others(*first)
        with self.fault("recover_twice", self.farm.nodes, recover=True):
            self.stop(first)
            self._recover(first)
            self.stop(second)
            self.start_and_question(first)
            self._recover(second)
            self.start_and_question(second)

    # No script at all.

    def wander(self, may_recover=False):
        """Thirty steps at random, none of which waits for the cluster. Only two nodes, chosen first, lose anything."""
        nodes, doomed = list(self.farm.nodes), self.pick(2)
        down, paused, cuts = [], [], contextlib.ExitStack()

        def some(among):
            return self.pick(self.rng.randint(1, len(among)), among) if among else []

        def awake():
            return [node for node in nodes if node not in down + paused]

        def stop(chosen):
            self.cut_power(chosen) if nodes[0].real_disk and self.rng.random() < 0.7 else self.stop(chosen)
            paused[:] = [node for node in paused if node not in chosen]
            down.extend(chosen)

        def start(chosen):
            self.start(chosen)
            down[:] = [node for node in down if node not in chosen]

        def pause(chosen):
            self.signal(chosen, signal.SIGSTOP)
            paused.extend(chosen)

        def wake(chosen):
            self.signal(chosen, signal.SIGCONT)
            paused[:] = [node for node in paused if node not in chosen]

        def lose(chosen):
            stop([node for node in chosen if node not in down])
            for node in chosen:
                node.put_back_old_disk(keep=True) if self.rng.random() < 0.75 else node.empty_disk()
            start(chosen)

        def cut(chosen):
            cuts.close()
            if others := self.others(*chosen):
                cuts.enter_context(self.rules(*self.rng.choice([both := both_ways(chosen, others), both, both[:1]])))

        def few():
            return some(awake())[:2]

        steps = [
            ("stop", 3, few, stop),
            ("stop", 1, lambda: some(awake() + paused), stop),
            ("start", 3, lambda: some(down), start),
            ("start", 3, lambda: list(down), start),
            ("pause", 2, few, pause),
            ("wake", 4, lambda: some(paused), wake),
            ("copy", 1, lambda: [node for node in some(doomed) if node not in paused], lambda c: [n.copy_disk() for n in c]),
            ("lose", 2, lambda: some(doomed), lose),
            ("cut", 1.5, lambda: some(nodes), cut),
            ("heal", 3, list, lambda _: cuts.close()),
            ("acknowledge", 4, list, lambda _: self.acknowledge_some(4, self.begin_some(2))),
            ("question", 0.5, lambda: some(awake()), lambda chosen: chosen and self.question(chosen)),
            ("recover", 1.5 * may_recover, list, lambda _: self.admin.tine("cluster", "recover", interrupt=(20, signal.SIGKILL), wandering=True)),
        ]
        self.copy_amid_jobs(doomed)
        with self.fault("wander", nodes, doomed, went_back=True, recover=may_recover), cuts:
            for name, _, choose, act in self.rng.choices(steps, [step[1] for step in steps], k=30):
                chosen = choose()
                self.recorder.write("step", name=name, nodes=[node.name for node in chosen])
                act(chosen)
                time.sleep(self.rng.choice([0, 0.2, 1, 3]) * self.rng.random())
            wake(list(paused))
            start(list(down))
        self.may_need_recover |= may_recover  # The only members that it went on with may have lost their disks.

    def wander_and_recover(self):
        self.wander(may_recover=True)
