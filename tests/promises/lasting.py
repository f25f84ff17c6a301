"""Faults that do not heal. Each is undone only when minutes have passed, and all that it held up has been judged.

Once the cluster has had time to work around one, two more nodes may go down, as they might after a node's death.
"""

from promises import changes, jobs
from promises.hosts import PORT
from promises.scene import both_ways, cut
from promises.vault_reader import File, VaultReader

FOR_EVER_S = 10**6


def _claim_holder_of_the_program(scene):
    """Nearly every job needs those three, so no disk matters more."""
    program, recent = File.of(jobs.workload().read_bytes()), scene.census.runs()[-20:]

    def holds(host):
        with VaultReader(host.disk) as vault:
            return any(program in vault.pinned(run.id) for run in recent)

    return scene.claim_one_of(list(filter(holds, list(scene.hosts))))


def _stay_unreadable(scene, host):
    host.is_unreadable = True
    scene.turn.last()
    host.is_unreadable = False


def hang_disk(scene):
    """Its syncs never return. Half of the time, nor do its reads and writes."""
    host, hangs_reads = _claim_holder_of_the_program(scene), scene.variant(False, True)
    scene.notes.append("everything" if hangs_reads else "syncs")
    host.set_disk_delay(FOR_EVER_S, FOR_EVER_S * hangs_reads)
    _stay_unreadable(scene, host)
    host.set_disk_delay(0, 0)


def slow_disk(scene):
    host, sync_s = _claim_holder_of_the_program(scene), scene.variant(0.5, 3, 30)
    scene.notes.append(f"{sync_s} s a sync")
    host.set_disk_delay(sync_s, 0.002)
    scene.turn.last()
    host.set_disk_delay(0, 0)


def close_port(scene):
    """The node can dial out, and cannot be dialled. Half of the time, nor can its etcd."""
    host, ports = scene.claim(), scene.variant([PORT], [PORT, PORT + 1, PORT + 2])
    scene.notes.extend(map(str, ports))
    with scene.router.closing(host.address, ports):
        _stay_unreadable(scene, host)


def cut_some_links_for_good(scene):
    host = scene.claim()
    peers = scene.random.sample([other for other in scene.hosts if other is not host], len(scene.hosts) // 2)
    scene.notes.extend(peer.name for peer in peers)
    cut(scene, both_ways([host], peers), scene.turn.last)


def split_but_for_one_node(scene):
    """Two halves that cannot reach each other, and one node that reaches both. No other fault falls meanwhile."""
    _bridge, *hosts = [scene.claim() for _ in scene.hosts]
    cut(scene, both_ways(hosts[::2], hosts[1::2]), scene.turn.last)


def never_return(scene):
    """Its host is gone, disk and all. In the end it is replaced."""
    host = scene.claim()
    host.kill()
    host.discard_disks()
    scene.turn.last()
    with scene.turn.as_administrator():
        changes.add_node(scene)
        changes.remove_node(scene, host)
