"""Faults that each start a long job, and fall when it has most to make again. It must finish. See exposed.cc."""

import contextlib
import os
import time

from promises.scene import LEASE_S, both_ways, crash, cut

EXPOSURE_S = 120  # For the job to get that far. Then the fault falls anyway.
HAND_OVER_S = 2.5  # A lead gives its children's results to a neighbour within 2 s.


def _await(find, most_s):
    deadline = time.monotonic() + most_s
    while not (found := find()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return found


@contextlib.contextmanager
def _exposed(scene, kind):
    """Gives a function that finds the job's present lead."""
    with scene.clients.stage(kind, must_finish=True, size_mib=scene.hosts.memory_mib * 3 // 2) as job:

        def is_exposed():
            with contextlib.suppress(FileNotFoundError):
                return (running := scene.clients.running_of(job)) and "exposed" in running.text_so_far()

        _await(lambda: scene.clients.running_of(job), LEASE_S)
        _await(lambda: is_exposed() or not scene.clients.running_of(job), EXPOSURE_S)
        scene.notes.append("aimed" if is_exposed() else "missed")
        yield lambda: scene.hosts.lead_of(scene.clients.run_of(job))
        for host in list(scene.turn.claimed):
            scene.turn.release_when_ready(host)


def cut_off_lead_as_it_overwrites(scene):
    """It is back, with all that it wanted to say, while its successor is further behind."""
    with _exposed(scene, "sweep") as find_lead:
        lead = scene.claim(find_lead())

        def hold():
            _await(lambda: find_lead() not in (lead, None), 4 * LEASE_S)
            time.sleep(3)

        cut(scene, both_ways([lead], scene.hosts), hold)


def kill_lead_after_second_tries(scene):
    with _exposed(scene, "second_tries") as find_lead:
        time.sleep(HAND_OVER_S)
        crash(scene, [scene.claim(find_lead())])


def kill_worker_that_holds_text(scene):
    with _exposed(scene, "printers") as find_lead:
        time.sleep(4)  # For all but the long child to end.
        lead = find_lead()
        crash(scene, [scene.claim_one_of([host for host in scene.hosts if host is not lead])])


def rot_spill_file(scene):
    """Some bits of the first file that has grown to half of a node's memory."""
    half_bytes = scene.hosts.memory_mib << 19

    def find():
        for host in list(scene.hosts):
            with contextlib.suppress(OSError):
                for file in host.spill_files():
                    if file.stat().st_size > half_bytes:
                        return host, file

    with _exposed(scene, "spiller"):
        host, path = _await(find, 4 * LEASE_S) or (None, None)
        hits = 0
        if scene.claim(host) is host:
            with contextlib.suppress(OSError, IndexError), open(path, "r+b") as file:
                for at in scene.random.sample(range(half_bytes), 4):
                    hits += os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        scene.notes.append(f"{hits} bits")


def _checkpoints_of_tests(scene):
    files = {host: list(host.disk.glob("checkpoints/*.0.*")) for host in list(scene.hosts)}
    return {host: own for host, own in files.items() if own}


def kill_nodes_with_checkpoints(scene):
    """The lead, and then twice a node that runs a test or holds a copy for one."""
    with _exposed(scene, "long_tests") as find_lead:
        for turn in range(3):
            _await(lambda: len(_checkpoints_of_tests(scene)) > 1, 4 * LEASE_S)
            time.sleep(2)  # For the copies to be made, or made afresh.
            host = scene.claim_one_of(list(_checkpoints_of_tests(scene))) if turn else scene.claim(find_lead())
            crash(scene, [host])
            scene.turn.release_when_ready(host)


def rot_checkpoints_and_kill(scene):
    """A bit flips in half of the checkpoints, on every node; and one of those nodes is killed."""
    with _exposed(scene, "long_tests"):
        _await(lambda: len(_checkpoints_of_tests(scene)) > 1, 4 * LEASE_S)
        host = scene.claim_one_of(list(_checkpoints_of_tests(scene)))
        paths = [path for own in _checkpoints_of_tests(scene).values() for path in own]
        for path in scene.random.sample(paths, len(paths) // 2):
            with contextlib.suppress(OSError, IndexError, ValueError), open(path, "r+b") as file:
                at = scene.random.randrange(path.stat().st_size)
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        crash(scene, [host])
