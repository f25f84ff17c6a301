"""Clean faults: a node stops, is cut off, or comes back with a damaged disk. Each is soon undone."""

import contextlib
import signal
import time

from promises.scene import LEASE_S, both_ways, crash, cut, freeze


def kill(scene):
    crash(scene, [scene.claim()])


def kill_lead(scene):
    crash(scene, [scene.claim_lead()])


def kill_lead_as_it_acknowledges(scene):
    """The job's last line has reached its client, and its result has not."""
    lead = scene.claim_lead(lambda running: "merged" in running.text_so_far())
    time.sleep(scene.random.uniform(0, 0.01))
    crash(scene, [lead])


def pause(scene):
    freeze(scene, [scene.claim()])


def pause_lead(scene):
    freeze(scene, [scene.claim_lead()])


def pause_lead_until_replaced(scene):
    """It wakes while its successor is still at work, having shown text that the old lead knows nothing of."""
    with scene.clients.stage("vigil") as job:

        def find_running():
            return scene.clients.running_of(job)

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
    crash(scene, [scene.claim()], lambda host: host.wipe())


def destroy_two_replicas_once_acknowledged(scene):
    before = scene.clients.last_acknowledged()

    def find():
        """Only replicas that can be lost at once, since a wait would let the moment pass."""
        if (result := scene.clients.last_acknowledged()) is not before:
            ready = [host for host in scene.hosts if host.name in result["replicas"] and scene.can_lose(host)]
            return len(ready) >= 2 and ready

    replicas = scene.aim(find) or []
    scene.random.shuffle(replicas)
    crash(scene, [scene.claim(*replicas), scene.claim(*replicas)], lambda host: host.wipe())


def old_disk(scene):
    """The copy was made by an earlier fault of this kind if there is one, and else a moment ago."""
    host = scene.claim(*(host for host in scene.hosts if host.has_old_disk()))
    if not host.has_old_disk():
        host.copy_disk()
        time.sleep(3)
    crash(scene, [host], lambda _: host.restore_old_disk())


def copy_disk(scene):
    """A short pause, in which a copy is made for old_disk."""
    host = scene.claim(*(host for host in scene.hosts if not host.has_old_disk()))
    if not host.has_old_disk():
        host.copy_disk()


def flip_bits(scene):
    crash(scene, [scene.claim()], lambda host: scene.notes.extend(host.flip_bit(scene.random) for _ in range(4)))


def rot_disk(scene):
    """So many flipped bits that every kind of file is hit where it matters."""
    crash(scene, [scene.claim()], lambda host: [host.flip_bit(scene.random) for _ in range(200)])


def jump_clock(scene):
    """The clock stays wrong until it jumps again."""
    offset_s = scene.random.choice([0, -60, 60, -86400, 86400])
    scene.notes.append(f"{offset_s:+}")
    scene.claim_lead().set_clock(offset_s)
    time.sleep(2)


def full_disk(scene):
    """Other faults may have every host whose disk can be filled, or may have removed them. Then a disk stalls."""
    candidates = [host for host in scene.hosts if host.has_small_disk]
    deadline = time.monotonic() + 2 * LEASE_S
    while candidates and not any(map(scene.can_lose, candidates)) and time.monotonic() < deadline:
        time.sleep(0.1)
    host = scene.claim(*scene.random.sample(candidates, len(candidates)))
    if host.has_small_disk:
        with host.disk_full():
            scene.hold_past_the_lease()
    else:
        scene.notes.append("stalled, not filled")
        host.set_disk_delay(3600, 0)
        scene.hold_past_the_lease()
        host.set_disk_delay(0, 0)


def cut_off(scene):
    cut(scene, both_ways([scene.claim()], scene.hosts))


def cut_off_lead(scene):
    cut(scene, both_ways([scene.claim_lead()], scene.hosts))


def cut_one_way(scene):
    host, is_mute = scene.claim(), scene.random.random() < 0.5
    scene.notes.append("mute" if is_mute else "deaf")
    cut(scene, [(host, other) if is_mute else (other, host) for other in scene.hosts])


def cut_some_links(scene):
    """One node loses half of its peers. All can still reach each other through a third."""
    host = scene.claim()
    peers = scene.random.sample([other for other in scene.hosts if other is not host], len(scene.hosts) // 2)
    scene.notes.extend(peer.name for peer in peers)
    cut(scene, both_ways([host], peers))


def cut_lead_then_kill_it(scene):
    """For its last half second it reaches only two peers: enough to go on working, and seldom those that keep its log."""
    lead = scene.claim_lead()
    peers = scene.random.sample([other for other in scene.hosts if other is not lead], len(scene.hosts) - 3)
    links = [(a.address, b.address) for a, b in both_ways([lead], peers)]
    scene.router.cut(links)
    time.sleep(0.5)
    crash(scene, [lead], lambda _: scene.router.mend(links))


def split_in_two(scene):
    hosts = [scene.claim() for _ in scene.hosts]
    cut(scene, both_ways(hosts[: len(hosts) // 2], hosts[len(hosts) // 2 :]))


def lose_quorum(scene):
    members = scene.hosts.etcd_members()
    victims = [scene.claim(host) for host in scene.random.sample(members, len(members) // 2 + 1)]
    scene.random.choice([crash, freeze])(scene, victims)


def crash_everything(scene):
    crash(scene, [scene.claim() for _ in scene.hosts])
