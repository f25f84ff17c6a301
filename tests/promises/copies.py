"""Counts the copies of acknowledged runs that are really on the nodes' disks.

A node has a copy of one of a run's files if it has a sound manifest for the run, which pins the file, and every blob of
that file has the right hash. The files are those that a client sent or was given; the run's record, which is the file
that contains its output hash; and those whose roots the record contains, such as the steps and the input log.
"""

import contextlib
import dataclasses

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
                pins = {node: vault.pinned(run.id) for node, vault in vaults.items()}
                if run.id not in self._named_files and not self._read_record(run, vaults, pins):
                    short[run.id] = {"its record": []}
                for file in run.files | self._named_files.get(run.id, set()):
                    holders = [node for node, vault in vaults.items() if file in pins[node] and vault.is_whole(file)]
                    if len(set(holders).difference(unreadable)) < COPIES:
                        short.setdefault(run.id, {})[str(file)] = holders
        return short

    def _read_record(self, run, vaults, pins):
        """Returns whether any node has it."""
        pinned = set().union(*pins.values())
        for node, vault in vaults.items():
            for file in pins[node] - run.files:
                record = file.size <= CHUNK_BYTES and vault.blob(file.root)
                if record and bytes.fromhex(run.output_hash) in record:
                    given_log = pinned & self._named_files.get(run.rerun_of, set())
                    self._named_files[run.id] = {file} | {other for other in pinned if other.root in record} | given_log
                    return True
        return False
