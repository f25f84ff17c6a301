"""Lets faults fall, within what the promises allow: two nodes down at a time, and two disks lost before repair.

A lasting fault is a third, once the cluster has had time to work around it. Even then most members of etcd stay sound.
"""

import concurrent.futures
import contextlib
import itertools
import math
import random
import sys
import threading
import time

from promises import mix
from promises.allowance import REPAIR_S, DiskAllowance
from promises.check import STALL_S
from promises.scene import Scene

RECOVERY_S = 90  # For a node to be ready again after a fault.
COPIES_S = 60  # For every run to have all its copies again.
FINDING_S = 30  # More than that, if there is silent damage that has to be found first.
NOTICE_S = 3  # For a node to notice silent damage and stop being ready, if it is going to.
LASTING_S = 120
_MOST_TURNS = 64  # Two at work, and the rest waiting for their repairs.


def _raise_any_error(futures):
    for future in futures:
        if future.done():
            future.result()


class Nemesis:
    def __init__(self, hosts, clients, census, router, recorder, lasting_s=LASTING_S):
        self.hosts = hosts
        self.clients = clients
        self.census = census
        self.router = router
        self.recorder = recorder
        self.lasting_s = lasting_s
        self.places = threading.Semaphore(2)
        self.administrator = threading.Lock()
        self.disks = DiskAllowance()
        self.lock = threading.Lock()
        self.turns = []  # Those that have begun, and whose repair has not been judged.
        self.calm_since = 0  # The end of the latest fault on more than two nodes.

    def inflict(self, faults, count, seed):
        """The seed decides the faults and their order, except that one which is not allowed just now is put off."""
        waiting = mix.plan(faults, count, seed)
        rounds = {fault: itertools.count(seed) for fault in faults}
        with concurrent.futures.ThreadPoolExecutor(_MOST_TURNS) as pool:
            started = []
            while waiting:
                self.places.acquire()
                while not (chosen := self._first_allowed(waiting)):
                    _raise_any_error(started)
                    time.sleep(0.1)
                _raise_any_error(started)
                waiting.remove(chosen)
                number, fault = chosen
                for _ in range(fault.width - 1):
                    self.places.acquire()
                self.restart_the_dead()
                self.disks.take(number, fault.disks)
                self.turns.append(Turn(self, number, fault, next(rounds[fault])))
                started.append(pool.submit(self.turns[-1].play, random.Random(f"fault {seed} {number}")))
        _raise_any_error(started)
        self.restart_the_dead()

    def _first_allowed(self, waiting):
        """Those that need two disks, or every node, are not overtaken by rivals, or all would fall at the end."""
        going_on = [turn.fault for turn in list(self.turns) if not turn.is_over]
        is_lasting, is_changing = any(f.is_lasting for f in going_on), any(f.is_change for f in going_on)
        can_spare_member = self.unsound_members() < 2
        awaits_disks = awaits_every_node = False
        for number, fault in waiting:
            clashes = (
                (is_lasting and (fault.is_lasting or fault.needs_every_node))
                or (fault.is_lasting and awaits_every_node)
                or (fault.is_change and is_changing)
                or (fault.needs_member and not can_spare_member)
            )
            if not clashes and self.disks.can_lose(fault.disks) and not (fault.disks and awaits_disks):
                return number, fault
            awaits_disks |= bool(fault.disks) and not clashes
            awaits_every_node |= fault.needs_every_node

    def claimed(self):
        return {host for turn in list(self.turns) for host in turn.claimed}

    def unsound_members(self):
        """How many of etcd's. A change counts as one, since a member may be moving."""
        members = self.hosts.etcd_members()
        return sum(turn.unsound_members(members) for turn in list(self.turns))

    def wait_until_ready(self, hosts, after):
        """A node that does not come back is a mishap. It is given a new disk, so that the run can go on."""
        deadline = time.monotonic() + RECOVERY_S
        while late := self._not_ready(hosts):
            overdue = time.monotonic() > deadline
            for host in late:
                if overdue or host.exit_code() is not None:
                    self._mishap(host, f"was not ready after {after}")
                    host.kill()
                    host.wipe()
                    host.start()
            deadline += RECOVERY_S * overdue
            time.sleep(0.2)

    def _not_ready(self, hosts):
        status = self.hosts.status()
        return [host for host in hosts if not status.get(host.name, {}).get("ready")]

    def await_repair(self, number=None):
        """Until every run has been seen with all its copies, or a count that began too late has not. Records which."""
        start, shortage = self.recorder.now(), self.census.follow()
        allowed_s = COPIES_S
        while not shortage.is_over.wait(0.2):
            if any(turn.fault.is_silent for turn in list(self.turns)):
                allowed_s = COPIES_S + FINDING_S
            if shortage.counted_at and shortage.counted_at > max(start, self.calm_since) + allowed_s:
                self.census.give_up(shortage)
                break
        short = shortage.runs
        fields = {"short": len(short), "examples": dict(list(short.items())[:5]), "short_at": shortage.counted_at}
        self.recorder.add("repair", start=start, fault=number, **fields)
        if short:
            sys.stderr.write(f"{len(short)} runs are still short of copies after fault {number}\n")

    def await_agreement(self):
        """At the end: counts every run once more, and lets the cluster come to say that none is short."""
        self.await_repair()
        deadline = time.monotonic() + COPIES_S
        while self.census.ask() and time.monotonic() < deadline:
            time.sleep(0.5)

    def restart_the_dead(self):
        with self.lock:
            for host in set(self.hosts) - self.claimed():
                if host.exit_code() is not None:
                    self._mishap(host, "ended by itself")
                    host.kill()
                    host.start()

    def _mishap(self, host, what):
        log = host.log.read_text(errors="replace")[-1500:]
        self.recorder.add("mishap", node=host.name, what=what, code=host.exit_code(), log=log)
        print(f"{host.name} {what}", file=sys.stderr)


class Turn:
    """One fault, from when it is allowed to fall until the copies that it cost are back."""

    def __init__(self, nemesis, number, fault, round):
        self.fault = fault
        self.round = round  # One more than that of the last fault of this kind.
        self.notes = []
        self.claimed = []
        self.is_over = False
        self.is_judged = threading.Event()
        self._nemesis = nemesis
        self._number = number
        self._places = fault.width
        self._hit_at = {}  # By host.
        self._lasted = None  # For a lasting fault: from when until when, in the record's time.

    def play(self, draw):
        nemesis, fault = self._nemesis, self.fault
        if fault.is_silent or fault.is_lasting:
            nemesis.census.await_something_to_lose()
        start, began = nemesis.recorder.now(), time.monotonic()
        try:
            if not fault.is_mild:
                nemesis.calm_since = math.inf
            with self.as_administrator() if fault.is_change else contextlib.nullcontext():
                fault.inflict(Scene(nemesis.hosts, nemesis.clients, nemesis.census, nemesis.router, draw, self))
            undone = nemesis.recorder.now()
            time.sleep(NOTICE_S * fault.is_silent)
            nemesis.wait_until_ready(self.claimed if fault.is_mild else nemesis.hosts, str(self))
            self._record(start, undone)
            for host, at in self._hit_at.items() if fault.is_outage else []:
                nemesis.disks.add_outage(host.name, at)
            if not fault.is_mild:
                nemesis.disks.restart_clocks(began)
        finally:
            if not fault.is_mild:
                nemesis.calm_since = nemesis.recorder.now()
            self.claimed, self.is_over = [], True
            self._give_back_places()
        if (fault.disks or fault.is_change) and not fault.is_lasting:
            self._await_repair()
        nemesis.turns.remove(self)
        self.is_judged.set()

    def __str__(self):
        return f"fault {self._number}, {self.fault.name} {self.notes}"

    def claim(self, wanted, draw):
        with self._nemesis.lock:
            taken, anyone = self._nemesis.claimed(), draw.sample(self._nemesis.hosts, len(self._nemesis.hosts))
            free = [host for host in (*wanted, *anyone) if host in anyone and host not in taken]
            host = next(filter(self._keeps_quorum, free), free[0])
            self.claimed.append(host)
        if any(wanted) and host not in wanted:
            self.notes.append("turned aside")
        while not self._can_lose_disk(host):
            time.sleep(0.1)
        self._hit_at[host] = time.monotonic()
        return host

    def can_lose(self, host):
        return host not in self._nemesis.claimed() and self._can_lose_disk(host) and self._keeps_quorum(host)

    def _can_lose_disk(self, host):
        return not self.fault.disks or self._nemesis.disks.can_lose_on(host, self._number)

    def _keeps_quorum(self, host):
        members = self._nemesis.hosts.etcd_members()
        return self.fault.needs_every_node or host not in members or self._nemesis.unsound_members() < 2

    def unsound_members(self, members):
        """A member with silent damage may start over at any moment."""
        hosts = list(self._hit_at) if self.fault.is_silent else self.claimed
        return max(sum(host in members for host in hosts), self.fault.is_change and bool(self.claimed))

    def admit(self, host):
        with self._nemesis.lock:
            self.claimed.append(host)
            self._nemesis.hosts.append(host)
        self._hit_at[host] = time.monotonic()

    def release_when_ready(self, host):
        self._nemesis.wait_until_ready([host], str(self))
        self.claimed.remove(host)

    def dismiss(self, host):
        with self._nemesis.lock:
            self._nemesis.hosts.remove(host)
            self.claimed.remove(host)

    def as_administrator(self):
        return self._nemesis.administrator

    def last(self):
        """Holds a lasting fault. It stays until the commands and repairs that began in its time are done, or late."""
        nemesis, began = self._nemesis, time.monotonic()
        start = nemesis.recorder.now()
        if self.fault.is_mild:
            nemesis.await_repair(self._number) if self.fault.disks else time.sleep(min(REPAIR_S, nemesis.lasting_s))
            nemesis.disks.give_back_at(self._number, time.monotonic())
            self._give_back_places()
        # One that leaves no place for another fault is all that happens, so less of it will do.
        time.sleep(max(0, began + nemesis.lasting_s / (1 if self.fault.is_mild else 4) - time.monotonic()))
        repairing = [turn for turn in list(nemesis.turns) if turn.is_over and self.fault.is_mild]
        nemesis.clients.await_present_commands(STALL_S + 1)
        for turn in repairing:
            turn.is_judged.wait(2 * (COPIES_S + FINDING_S))
        self._lasted = (start, nemesis.recorder.now())

    def _await_repair(self):
        """The next disk may go after REPAIR_S, repaired or not. But silent damage must be found first; and beside a
        lasting fault whose node still counts as a holder, repair may take twice as long."""
        disks, now = self._nemesis.disks, time.monotonic()
        is_hindered = any(t.fault.is_lasting and not t.fault.disks and not t.is_over for t in list(self._nemesis.turns))
        latest = math.inf if self.fault.is_silent else now + REPAIR_S * (1 + is_hindered)
        disks.give_back_at(self._number, latest)
        self._nemesis.await_repair(self._number)
        if self.fault.is_silent or (is_hindered and time.monotonic() < latest):
            disks.give_back_at(self._number, max(now + REPAIR_S * (not self.fault.is_only_in_vault), time.monotonic()))

    def _give_back_places(self):
        places, self._places = self._places, 0
        for _ in range(places):
            self._nemesis.places.release()

    def _record(self, start, undone):
        fault, names = self.fault, [host.name for host in self._hit_at]
        self._nemesis.recorder.add(
            "fault",
            start=start,
            undone=undone,
            number=self._number,
            name=fault.name,
            nodes=names,
            notes=self.notes,
            mild=fault.is_mild,
            damages=bool(fault.disks),
            silent=fault.is_silent,
            forgets=fault.forgets,
            lasted=self._lasted,
        )
        sys.stderr.write(f"{start:7.1f} s  fault {self._number}: {fault.name} {' '.join(names + self.notes)}\n")
