"""How many disks the promises allow to be lost just now: two, until there has been time to repair them."""

import math
import time

REPAIR_S = 20  # A damaged disk counts as lost until its node has been ready for this long, with a quorum.


class DiskAllowance:
    def __init__(self):
        self._repaired_at = {}  # For each fault that damaged disks, by its number: when, and how many.
        self._outages = []  # Of the faults that have ended: a host's name, and when it went and came back.

    def can_lose(self, disks):
        now = time.monotonic()
        return disks + sum(lost for at, lost in list(self._repaired_at.values()) if at > now) <= 2

    def can_lose_on(self, host, number):
        """Whether that fault may damage this host. It may have the last copy, so its outages gave repair no time."""
        now, unrepaired = time.monotonic(), 0
        for other, (at, lost) in list(self._repaired_at.items()):
            since = at - REPAIR_S
            out_s = sum(max(0, end - max(start, since)) for name, start, end in self._outages if name == host.name)
            unrepaired += lost * (other == number or at + out_s > now)
        return unrepaired <= 2

    def take(self, number, disks):
        self._repaired_at[number] = (math.inf, disks)

    def give_back_at(self, number, moment):
        self._repaired_at[number] = (moment, self._repaired_at[number][1])

    def add_outage(self, name, start):
        self._outages.append((name, start, time.monotonic()))

    def restart_clocks(self, began):
        """Of the repairs that a fault on more than two nodes, which `began` then, has interrupted."""
        for number, (at, _) in list(self._repaired_at.items()):
            if began < at < math.inf:
                self.give_back_at(number, time.monotonic() + REPAIR_S)
