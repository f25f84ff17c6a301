"""What a fault has to work with. Each fault is a function of a Scene that breaks something, holds it, and undoes it."""

import dataclasses
import random
import signal
import time

LEASE_S = 5  # As `tine cluster init` sets it.
AIM_S = 5  # How long an aimed fault looks for its moment. Then it falls anyway.


@dataclasses.dataclass
class Scene:
    hosts: list
    clients: object
    census: object
    router: object
    random: random.Random
    turn: object  # See nemesis.py.

    @property
    def notes(self):
        return self.turn.notes

    def claim(self, *wanted):
        """Gives the fault a host that no other fault has: the first free one of those, or else any.

        For a fault that damages disks, it waits until `can_lose(host)`.
        """
        return self.turn.claim(wanted, self.random)

    def claim_one_of(self, hosts):
        return self.claim(*self.random.sample(hosts, len(hosts)))

    def can_lose(self, host):
        return self.turn.can_lose(host)

    def variant(self, *choices):
        """Faults of one kind take their choices in turn, from where the seed says, so that a few of them have all."""
        return choices[self.turn.round % len(choices)]

    def hold(self):
        """Sometimes too short for anyone to notice, sometimes past the lease."""
        time.sleep(self.random.choice([0, 0.3, 1, 2, LEASE_S + 4]))

    def hold_past_the_lease(self):
        """Now and then also past the 20 s for which clients and orphaned tasks are waited for."""
        time.sleep(self.random.choice([LEASE_S + 2] * 5 + [25]))

    def aim(self, find):
        deadline = time.monotonic() + AIM_S
        while not (found := find()) and time.monotonic() < deadline:
            time.sleep(0.001)
        self.notes.append("aimed" if found else "missed")
        return found

    def claim_lead(self, ready=lambda running: True):
        """The lead of a job whose `tine run` is waiting, and is `ready`."""

        def find():
            for running in self.clients.attended():
                try:
                    if ready(running) and (run := running.run_id()) and (lead := self.hosts.lead_of(run)):
                        return lead
                except FileNotFoundError:
                    continue  # It has just ended.

        return self.claim(self.aim(find))

    def input_logs(self, run="*"):
        """The files of a running job's input log, by host."""
        logs = {host: list(host.disk.glob(f"input-logs/{run}-*")) for host in list(self.hosts)}
        return {host: files for host, files in logs.items() if files}


def crash(scene, hosts, while_down=lambda host: None):
    for host in hosts:
        host.signal(signal.SIGKILL)
    for host in hosts:
        host.kill()
        while_down(host)
    scene.hold()
    for host in hosts:
        host.start()


def freeze(scene, hosts):
    for host in hosts:
        host.signal(signal.SIGSTOP)
    scene.hold_past_the_lease()
    for host in hosts:
        host.signal(signal.SIGCONT)


def cut(scene, pairs, hold=None):
    links = [(a.address, b.address) for a, b in pairs if a is not b]
    scene.router.cut(links)
    (hold or scene.hold_past_the_lease)()
    scene.router.mend(links)


def both_ways(some, others):
    return [pair for a in some for b in others for pair in ((a, b), (b, a))]
