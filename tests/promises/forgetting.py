"""Faults after which most of etcd's members, together, know less than the cluster has told its clients."""

import time

from promises.scene import LEASE_S

LOOK_S = 2 * LEASE_S + 2  # Long enough for a job that looks unfinished to be given a new lead, and be run again.


def _forget(scene, meanwhile=lambda: None):
    """Two members miss what the other three commit. Then those two come back, with an old disk of one of the three."""
    members = scene.hosts.etcd_members()
    members = [scene.claim(host) for host in scene.random.sample(members, len(members))]
    others = [scene.claim() for _ in range(len(scene.hosts) - len(members))]
    behind, old, knowing = members[: len(members) // 2], members[len(members) // 2], members[len(members) // 2 + 1 :]
    restarted = scene.variant(others, [])
    scene.notes.extend([f"{old.name} is old", *(f"{host.name} knows" for host in knowing), f"{len(restarted)} others"])

    with scene.clients.stage("late_clock") as job:
        scene.aim(lambda: scene.clients.run_of(job))
        time.sleep(0.5)
        for host in behind:
            host.kill()
        old.discard_old_disk()
        old.copy_disk()
    forgotten = [scene.clients.run_of(job), *(run.id for run in scene.census.runs()[-10:])]
    for host in (*knowing, old, *restarted):
        host.kill()
    old.restore_old_disk()
    for host in (old, *behind, *restarted):
        host.start()
    scene.clients.look_soon(forgotten)
    time.sleep(LEASE_S)
    with scene.clients.demanding_results_from([host.name for host in (*behind, *others)]):
        scene.clients.look_soon(forgotten)
        time.sleep(LOOK_S - LEASE_S)
    meanwhile()
    scene.clients.look_soon(forgotten)
    time.sleep(2)
    for host in knowing:
        host.start()
    scene.clients.look_soon(forgotten)


def old_disk_while_a_minority_is_down(scene):
    _forget(scene)


def go_on_without_proof(scene):
    """The same, but the administrator does not wait for the members that know. They come back afterwards."""

    def recover():
        scene.clients.administer("cluster", "recover")
        time.sleep(LOOK_S)

    _forget(scene, recover)
