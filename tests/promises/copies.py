"""Counts the copies of acknowledged runs that are really on the nodes' disks.

A node has a copy of one of a run's files if it has a sound manifest for the run, which pins the file, and every blob of
that file has the right hash. The files are those that a client sent or was given; the run's record, which is the file
that contains its output hash; and those whose roots the record contains, such as the steps and the input log.
An output that is whole in one of those, which is then a pack, needs no copy of its own.
"""

import contextlib
import dataclasses

from promises import pack_reader
from promises.vault_reader import CHUNK_BYTES, VaultReader

COPIES = 3


@dataclasses.dataclass(frozen=True)
class AcknowledgedRun:
    """As its client knows it."""

    id: str
    output_hash: str
    files: frozenset  # The program, the inputs, the text and the outputs.
    rerun_of: str | None = None  # The run whose input log it was given.


class Counter:
    def __init__(self):
        self._proofs = set()
        self._named_files = {}  # By run: its record, and what that names. They stay needed if every copy goes.
        self._packed = {}  # By pack and run: those of the run's files that are whole in it.

    def short_runs(self, disks, runs, unreadable=()):
        """Of `runs`, those with a file that has too few copies on readable nodes: {run: {file: all its holders}}.

        `disks` gives each node's data folder. They are read one after another, so a copy that moves may be missed.
        A run is therefore short only if it is so twice.
        """
        first = self._look(disks, runs, unreadable)
        return first and self._look(disks, [run for run in runs if run.id in first], unreadable)

    def _look(self, disks, runs, unreadable):
        short = {}
        with contextlib.ExitStack() as stack:
            vaults = {node: stack.enter_context(VaultReader(disk, self._proofs)) for node, disk in disks.items()}
            for run in runs:
                if files := self._short_files(run, vaults, unreadable):
                    short[run.id] = files
        return short

    def _short_files(self, run, vaults, unreadable):
        pins = {node: vault.pinned(run.id) for node, vault in vaults.items()}

        def short_among(files):
            holders = {f: [n for n, vault in vaults.items() if f in pins[n] and vault.is_whole(f)] for f in files}
            return {str(f): nodes for f, nodes in holders.items() if len(set(nodes).difference(unreadable)) < COPIES}

        known = [self._named_files[run.id]] if run.id in self._named_files else []
        if not known or short_among(known[0]):
            # A lead that was replaced may have left a record of the same answer, which is rightly collected.
            # The same record, read again, would leave out a file that every node has lost.
            known += [files for files in self._read_records(run, vaults, pins) if not (known and files <= known[0])]
        if not known:
            return short_among(run.files) | {"its record": []}
        self._named_files[run.id] = min(known, key=lambda files: len(short_among(files)))
        packed = set().union(*(self._packed.get((file, run.id), ()) for file in self._named_files[run.id]))
        return short_among(run.files - packed | self._named_files[run.id])

    def _read_records(self, run, vaults, pins):
        """For each record of the run's answer that some node has: that file, and those that it names."""
        pinned = set().union(*pins.values())
        given_log = pinned & self._named_files.get(run.rerun_of, set())
        for file in (file for file in pinned - run.files if file.size <= CHUNK_BYTES):
            record = next(filter(None, (vaults[node].blob(file.root) for node in vaults if file in pins[node])), b"")
            if bytes.fromhex(run.output_hash) in record:
                named = {other for other in pinned if other.root in record}
                for other in named - run.files:
                    self._look_inside(run, other, pack_reader.index_bytes_in(record, other), vaults)
                yield {file} | named | given_log

    def _look_inside(self, run, file, index_bytes, vaults):
        for vault in vaults.values():
            if (file, run.id) not in self._packed and vault.is_whole(file):
                blobs = pack_reader.blobs_in(b"".join(vault.blob(chunk) or b"" for chunk in vault.chunks(file)), index_bytes)
                self._packed[file, run.id] = {output for output in run.files if pack_reader.is_whole_in(blobs, output)}
