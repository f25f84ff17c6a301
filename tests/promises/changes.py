"""Faults while the administrator is at work: adding, draining and removing nodes, and using the bin.

Besides those here, whichever fault is drawn next falls at the same time.
"""

import concurrent.futures
import time

from promises.hosts import Host
from promises.scene import crash


def _administer(scene, *arguments, interruption=None):
    """Runs `tine cluster ...` until it succeeds. `interruption` is called soon after it starts."""
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        done = pool.submit(scene.clients.administer, "cluster", *arguments)
        if interruption:
            time.sleep(scene.random.choice([0.03, 0.1, 0.5, 1.5]))
            interruption()
        return done.result()


def _draw_interruption(scene, host):
    """The command is killed, and must be run again; or the node that it is about is."""
    if scene.random.random() < 0.5:
        scene.notes.append("the command is killed")
        return scene.clients.kill_administrators_command
    scene.notes.append(f"{host.name} is killed")
    return lambda: crash(scene, [host])


def add_node(scene, interruption=None):
    """Returns the new host, started and claimed."""
    address, prefix = scene.hosts.attach_machine()
    name = _administer(scene, "add", "--hosts", address, *scene.hosts.resources, interruption=interruption).strip()
    host = Host(name, address, prefix, scene.hosts.folder / "nodes" / name)
    host.start()
    scene.turn.admit(host)
    return host


def remove_node(scene, host, interruption=None):
    _administer(scene, "remove", "--node", host.name, interruption=interruption)
    scene.turn.dismiss(host)
    host.kill()
    host.discard_disks()


def replace_node(scene):
    """A removed node should have nothing that is needed, so its disk does not count among the two that may be lost."""
    new = add_node(scene, scene.clients.kill_administrators_command if scene.random.random() < 0.5 else None)
    time.sleep(scene.random.uniform(0, 0.5))
    crash(scene, [new])
    scene.turn.release_when_ready(new)
    old = scene.claim(*scene.random.sample([host for host in scene.hosts if host is not new], len(scene.hosts) - 1))
    remove_node(scene, old, _draw_interruption(scene, old))


def drain_and_empty_disk(scene):
    """Nor does that of a drained node."""
    host = scene.claim()
    _administer(scene, "drain", "--node", host.name, interruption=_draw_interruption(scene, host))
    crash(scene, [host], lambda _: host.wipe())
    _administer(scene, "resume", "--node", host.name)


def drain_a_log_and_lose_its_lead(scene):
    """The other holders of a running job's input log are drained and emptied. So only one disk is lost: the lead's."""
    with scene.clients.stage("vigil", must_finish=True) as job:

        def find():
            run = scene.clients.run_of(job)
            return run and len(holders := scene.input_logs(run)) >= 3 and (holders, scene.hosts.lead_of(run))

        holders, wanted_lead = scene.aim(find) or ([], None)
        lead = scene.claim(wanted_lead)
        drained = [scene.claim(*holders), scene.claim(*holders)]
        names = ",".join(host.name for host in drained)
        _administer(scene, "drain", "--node", names)
        scene.notes.append("in time" if scene.clients.running_of(job) else "after the job had ended")
        crash(scene, [*drained, lead], lambda host: host.wipe())
        _administer(scene, "resume", "--node", names)


def kill_holder_as_the_bin_is_used(scene):
    """A run is removed and restored, and a holder of its results is killed during one or the other."""
    job, replicas = scene.aim(scene.clients.reserve_for_removal) or (None, [])
    host = scene.claim_one_of([host for host in list(scene.hosts) if host.name in replicas])
    is_binned = job and scene.random.random() < 0.5 and scene.clients.remove(job)

    def use_the_bin():
        if is_binned or (job and scene.clients.remove(job)):
            scene.clients.restore(job)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        done = pool.submit(use_the_bin)
        time.sleep(scene.random.uniform(0, 0.05))
        crash(scene, [host])
        done.result()
