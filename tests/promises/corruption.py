"""Damage under a running node, aimed at what is in use. Nobody tells the node, and these faults do not restart it."""

import contextlib
import os
import shutil
import struct
import time

from promises import etcd_reader, jobs
from promises.scene import crash
from promises.vault_reader import CHUNK_BYTES, HASH_BYTES, File, VaultReader

_HEAD_BYTES = 16  # Of a value in etcd: where its ids, stages and flags are.


def _flip(path, offset, bit):
    """Returns whether the byte was still there."""
    with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
        if byte := os.pread(file.fileno(), 1, offset):
            return bool(os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << bit]), offset))
    return False


def _note_hits(scene, hits, what):
    scene.notes.extend([f"{hits} {what}", "aimed" if hits else "missed"])


def _some_runs(scene, count):
    runs = scene.census.runs()
    return scene.random.sample(runs, min(count, len(runs)))


def _places_in_packs(vault, files):
    return [place for file in files for chunk in vault.chunks(file) or [] if (place := vault.place_in_pack(chunk))]


def rot_packs(scene):
    """Chunks of acknowledged runs' own files: one or thirty have a flipped bit, or a pack is cut short or deleted."""
    host, how = scene.claim(), scene.variant("one bit", "thirty bits", "cut short", "deleted")
    runs = _some_runs(scene, 500)
    with VaultReader(host.disk) as vault:
        files = {file for run in runs for file in vault.pinned(run.id)} - set(_shared_files())
        places = sorted(set(_places_in_packs(vault, files)))
    places = scene.random.sample(places, min(len(places), 30 if how == "thirty bits" else 1))
    for pack, offset in places:
        with contextlib.suppress(FileNotFoundError):
            if how == "deleted":
                os.unlink(pack)
            elif how == "cut short":
                os.truncate(pack, offset + scene.random.randrange(CHUNK_BYTES))
            else:
                _flip(pack, offset + scene.random.randrange(CHUNK_BYTES), scene.random.randrange(8))
    _note_hits(scene, len(places), f"chunks: {how}")


def _shared_files():
    return [File.of(data) for data in (jobs.workload().read_bytes(), *map(jobs.input_data, range(jobs.SHARED_INPUTS)))]


def rot_shared_file(scene):
    """One bit in the program, or in each of the inputs that many jobs use. New runs must not count that copy."""
    program, *inputs = _shared_files()
    files, recent = scene.variant([program], inputs), scene.census.runs()[-200:]

    def held(host):
        with VaultReader(host.disk) as vault:
            pinned = {file for run in recent for file in vault.pinned(run.id)}
            return [places for file in files if file in pinned and (places := _places_in_packs(vault, [file]))]

    host = scene.claim_one_of([host for host in list(scene.hosts) if held(host)])
    chunks = [scene.random.choice(places) for places in held(host)]
    hits = sum(_flip(pack, offset + scene.random.randrange(CHUNK_BYTES), 0) for pack, offset in chunks)
    _note_hits(scene, hits, "inputs" if files is inputs else "program")


def rot_index(scene):
    """A bit of a live manifest, small blob or blob's name, wherever the index and its log have it; or all of both."""
    host, how = scene.claim(), scene.variant("manifest", "blob", "name", "zeroed")
    runs = _some_runs(scene, 100)
    paths = [path for name in ("index.db", "index.db-wal") if (path := host.disk / "vault" / name).exists()]
    if how == "zeroed":
        for path in paths:
            with open(path, "r+b") as file:
                file.write(bytes(path.stat().st_size))
        return _note_hits(scene, len(paths), "files zeroed")
    with VaultReader(host.disk) as vault:
        runs = [run.id for run in runs if vault.manifest(run.id)]
        small = [file for run in runs for file in sorted(vault.pinned(run)) if 64 < file.size < CHUNK_BYTES]
        targets = {
            "manifest": [vault.manifest(run) for run in runs],
            "blob": [blob for file in small if (blob := vault.blob(file.root))],
            "name": [file.root for file in small],
        }[how]
    hits, byte, bit = 0, scene.random.randrange(HASH_BYTES), scene.random.randrange(8)
    for path in paths if targets else []:
        data, at = path.read_bytes(), -1
        while (at := data.find(targets[0][:64], at + 1)) >= 0:
            hits += _flip(path, at + byte, bit)
    _note_hits(scene, hits, f"places of a {how}")


def lose_folder(scene):
    host, name = scene.claim(), scene.variant("vault", "vault/packs", "input-logs", "etcd", ".")
    shutil.rmtree(host.disk / name, ignore_errors=True)  # The node may be adding files, and a small disk is mounted.
    host.disk.mkdir(exist_ok=True)
    scene.notes.append(name)


def rot_input_log(scene):
    """A bit of one replica's log of a running job. Then the job's lead is killed, so that the logs are read."""
    with scene.clients.stage("short_vigil", must_finish=True) as job:

        def find():
            run = scene.clients.run_of(job)
            return run and (lead := scene.hosts.lead_of(run)) and len(scene.input_logs(run)) > 1 and (run, lead)

        run, wanted_lead = scene.aim(find) or ("*", None)
        lead = scene.claim(wanted_lead)
        host = scene.claim_one_of(list(scene.input_logs(run)))
        time.sleep(0.5)
        hits = 0
        for path in scene.input_logs(run).get(host, []):
            with contextlib.suppress(FileNotFoundError, ValueError):
                hits += _flip(path, scene.random.randrange(path.stat().st_size), scene.random.randrange(8))
        _note_hits(scene, hits, "logs")
        if scene.random.random() < 0.5:  # So that the replica cannot answer from its memory.
            host.kill()
            host.start()
        crash(scene, [lead])


def rot_etcd(scene):
    """One bit in each of some live records of one member. Many, since few bits leave a record looking sound.

    A bit outside a value often ends the member at once, which would hide the rest. So there is only one of those.
    """
    host, how = scene.claim_one_of(scene.hosts.etcd_members()), scene.variant("head", "head", "value", "whole")
    path = host.disk / "etcd/data/member/snap/db"

    def find():
        """It may be rejoining, or write over a page as that is read."""
        with contextlib.suppress(OSError, LookupError, StopIteration, RecursionError, struct.error):
            return etcd_reader.live_records(path.read_bytes())

    records = scene.aim(find) or []
    records = scene.random.sample(records, min(len(records), {"head": 200, "value": 50, "whole": 1}[how]))
    hits = 0
    for record in records:
        offsets = {"head": record.value[:_HEAD_BYTES], "value": record.value, "whole": record.whole}[how]
        hits += _flip(path, scene.random.choice(offsets), scene.random.choice([0, scene.random.randrange(8)]))
    scene.notes.append(f"{hits} records: {how}")
    keys = b" ".join(record.key for record in records).decode(errors="replace")
    scene.clients.look_soon([run.id for run in scene.census.runs() if run.id in keys])
