"""The faults. Each is a function of a Scene that breaks something, holds it, and undoes it."""

import contextlib
import dataclasses
import random
import signal
import time

LEASE_S = 5  # As `tine cluster init` sets it.
AIM_S = 5  # How long an aimed fault looks for its moment. Then it falls anyway.


@dataclasses.dataclass
class Scene:
    """`claim(*wanted)` gives the fault a host that no other fault has: the first free one of those, or else any.

    For a fault that damages disks, it waits until `can_lose(host)`.
    """

    hosts: list
    clients: object
    router: object
    random: random.Random
    claim: object
    can_lose: object
    notes: list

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


def _crash(scene, hosts, while_down=lambda host: None):
    for host in hosts:
        host.signal(signal.SIGKILL)
    for host in hosts:
        host.kill()
        while_down(host)
    scene.hold()
    for host in hosts:
        host.start()


def _freeze(scene, hosts):
    for host in hosts:
        host.signal(signal.SIGSTOP)
    scene.hold_past_the_lease()
    for host in hosts:
        host.signal(signal.SIGCONT)


def _cut(scene, pairs):
    links = [(a.address, b.address) for a, b in pairs if a is not b]
    scene.router.cut(links)
    scene.hold_past_the_lease()
    scene.router.mend(links)


def _both_ways(some, others):
    return [pair for a in some for b in others for pair in ((a, b), (b, a))]


def kill(scene):
    _crash(scene, [scene.claim()])


def kill_lead(scene):
    _crash(scene, [scene.claim_lead()])


def kill_lead_as_it_acknowledges(scene):
    """The job's last line has reached its client, and its result has not."""
    lead = scene.claim_lead(lambda running: "merged" in running.text_so_far())
    time.sleep(scene.random.uniform(0, 0.01))
    _crash(scene, [lead])


def pause(scene):
    _freeze(scene, [scene.claim()])


def pause_lead(scene):
    _freeze(scene, [scene.claim_lead()])


def pause_lead_until_replaced(scene):
    """It wakes while its successor is still at work, having shown text that the old lead knows nothing of."""
    with scene.clients.stage("vigil") as find_running:

        def shown():
            with contextlib.suppress(FileNotFoundError):
                return len(running.text_so_far()) if (running := find_running()) else 0

        lead = scene.claim_lead(lambda running: running is find_running() and shown())
        lead.signal(signal.SIGSTOP)
        time.sleep(1)
        before, deadline = shown(), time.monotonic() + 3 * LEASE_S
        while shown() == before and time.monotonic() < deadline:
            time.sleep(0.05)
        time.sleep(1.5)
        lead.signal(signal.SIGCONT)


def empty_disk(scene):
    _crash(scene, [scene.claim()], lambda host: host.wipe())


def drain_and_empty_disk(scene):
    """A drained node should have nothing that is needed, so its disk does not count among the two that may be lost."""
    host = scene.claim()
    scene.hosts.administer("drain", host)
    _crash(scene, [host], lambda _: host.wipe())
    scene.hosts.administer("resume", host)


def destroy_two_replicas_once_acknowledged(scene):
    before = scene.clients.last_acknowledged()

    def find():
        """Only replicas that can be lost at once, since a wait would let the moment pass."""
        if (result := scene.clients.last_acknowledged()) is not before:
            ready = [host for host in scene.hosts if host.name in result["replicas"] and scene.can_lose(host)]
            return len(ready) >= 2 and ready

    replicas = scene.aim(find) or []
    scene.random.shuffle(replicas)
    _crash(scene, [scene.claim(*replicas), scene.claim(*replicas)], lambda host: host.wipe())


def old_disk(scene):
    """The copy was made by an earlier fault of this kind if there is one, and else a moment ago."""
    host = scene.claim(*(host for host in scene.hosts if host.has_old_disk()))
    if not host.has_old_disk():
        host.copy_disk()
        time.sleep(3)
    _crash(scene, [host], lambda _: host.restore_old_disk())


def copy_disk(scene):
    """A short pause, in which a copy is made for old_disk."""
    host = scene.claim(*(host for host in scene.hosts if not host.has_old_disk()))
    if not host.has_old_disk():
        host.copy_disk()


def flip_bits(scene):
    _crash(scene, [scene.claim()], lambda host: scene.notes.extend(host.flip_bit(scene.random) for _ in range(4)))


def rot_disk(scene):
    """So many flipped bits that every kind of file is hit where it matters."""
    _crash(scene, [scene.claim()], lambda host: [host.flip_bit(scene.random) for _ in range(200)])


def jump_clock(scene):
    """The clock stays wrong until it jumps again."""
    offset_s = scene.random.choice([0, -60, 60, -86400, 86400])
    scene.notes.append(f"{offset_s:+}")
    scene.claim_lead().set_clock(offset_s)
    time.sleep(2)


def full_disk(scene):
    candidates = [host for host in scene.hosts if host.has_small_disk]
    with scene.claim(*scene.random.sample(candidates, len(candidates))).disk_full():
        scene.hold_past_the_lease()


def cut_off(scene):
    _cut(scene, _both_ways([scene.claim()], scene.hosts))


def cut_off_lead(scene):
    _cut(scene, _both_ways([scene.claim_lead()], scene.hosts))


def cut_one_way(scene):
    host, is_mute = scene.claim(), scene.random.random() < 0.5
    scene.notes.append("mute" if is_mute else "deaf")
    _cut(scene, [(host, other) if is_mute else (other, host) for other in scene.hosts])


def cut_some_links(scene):
    """One node loses half of its peers. All can still reach each other through a third."""
    host = scene.claim()
    peers = scene.random.sample([other for other in scene.hosts if other is not host], len(scene.hosts) // 2)
    scene.notes.extend(peer.name for peer in peers)
    _cut(scene, _both_ways([host], peers))


def cut_lead_then_kill_it(scene):
    """For its last half second it reaches only two peers: enough to go on working, and seldom those that keep its log."""
    lead = scene.claim_lead()
    peers = scene.random.sample([other for other in scene.hosts if other is not lead], len(scene.hosts) - 3)
    links = [(a.address, b.address) for a, b in _both_ways([lead], peers)]
    scene.router.cut(links)
    time.sleep(0.5)
    _crash(scene, [lead], lambda _: scene.router.mend(links))


def split_in_two(scene):
    hosts = [scene.claim() for _ in scene.hosts]
    _cut(scene, _both_ways(hosts[: len(hosts) // 2], hosts[len(hosts) // 2 :]))


def lose_quorum(scene):
    status = scene.hosts.status()
    members = [host for host in scene.hosts if status[host.name]["etcd"]]
    victims = [scene.claim(host) for host in scene.random.sample(members, len(members) // 2 + 1)]
    scene.random.choice([_crash, _freeze])(scene, victims)


def crash_everything(scene):
    _crash(scene, [scene.claim() for _ in scene.hosts])


@dataclasses.dataclass(frozen=True)
class Fault:
    inflict: object
    weight: int  # 0: it is not drawn, but falls at fixed places among those that are.
    width: int = 1  # How many of the two nodes that may be down at a time it takes up.
    disks: int = 0  # How many it damages.
    is_mild: bool = True
    is_outage: bool = True  # Whether it keeps other nodes from reading its node's copies.
    needs_namespaces: bool = False
    is_default: bool = True  # Otherwise --only must name it.

    @property
    def name(self):
        return self.inflict.__name__


FAULTS = [
    Fault(kill, 12),
    Fault(kill_lead, 12),
    Fault(kill_lead_as_it_acknowledges, 12),
    Fault(pause, 4),
    Fault(pause_lead, 4),
    Fault(pause_lead_until_replaced, 0),
    Fault(empty_disk, 4, disks=1),
    Fault(drain_and_empty_disk, 12, is_default=False),
    Fault(cut_lead_then_kill_it, 1, needs_namespaces=True, is_default=False),
    Fault(destroy_two_replicas_once_acknowledged, 2, width=2, disks=2),
    Fault(copy_disk, 2),
    Fault(old_disk, 3, disks=1),
    Fault(flip_bits, 3, disks=1),
    Fault(rot_disk, 1, disks=1),
    Fault(jump_clock, 3, is_outage=False),
    Fault(full_disk, 3, is_outage=False, needs_namespaces=True),
    Fault(cut_off, 2, needs_namespaces=True),
    Fault(cut_off_lead, 2, needs_namespaces=True),
    Fault(cut_one_way, 3, needs_namespaces=True),
    Fault(cut_some_links, 3, needs_namespaces=True),
    Fault(split_in_two, 1, width=2, is_mild=False, needs_namespaces=True),
    Fault(lose_quorum, 2, width=2, is_mild=False),
    Fault(crash_everything, 2, width=2, is_mild=False),
]
