"""Reads a node's vault as docs/formats/vault.md describes it, with none of Tine's code, and without disturbing it."""

import contextlib
import ctypes
import functools
import os
import shutil
import sqlite3
import tempfile
import typing
from pathlib import Path

from promises import programs

CHUNK_BYTES = 64 << 10
HASH_BYTES = 32
FAN_OUT = CHUNK_BYTES // HASH_BYTES
_HASHER_BYTES = 2048  # More than sizeof(blake3_hasher).
_LOG_HEADER_BYTES = 32


@functools.cache
def _blake3():
    return ctypes.CDLL(programs.path("blake3.so"))


def hash_of(data):
    library, hasher, digest = _blake3(), ctypes.create_string_buffer(_HASHER_BYTES), ctypes.create_string_buffer(32)
    library.blake3_hasher_init(hasher)
    library.blake3_hasher_update(hasher, data, ctypes.c_size_t(len(data)))
    library.blake3_hasher_finalize(hasher, digest, ctypes.c_size_t(HASH_BYTES))
    return digest.raw


def _pieces(data, size):
    return [data[at : at + size] for at in range(0, len(data), size)]


class File(typing.NamedTuple):
    root: bytes
    size: int

    @classmethod
    def of(cls, contents):
        """The name that these contents have in every vault. They must not be empty."""
        level = contents
        while len(level) > CHUNK_BYTES:
            level = b"".join(map(hash_of, _pieces(level, CHUNK_BYTES)))
        return cls(hash_of(level), len(contents))

    def __str__(self):
        return f"{self.root.hex()[:12]} ({self.size} bytes)"

    @property
    def index_levels(self):
        levels = 0
        while CHUNK_BYTES * FAN_OUT**levels < self.size:
            levels += 1
        return levels


def _is_sealed(value):
    """A hash, a length, and the bytes that have that hash."""
    if not isinstance(value, bytes):
        return False
    last_of_length = next((at for at in range(HASH_BYTES, len(value)) if value[at] < 0x80), len(value))
    return hash_of(value[last_of_length + 1 :]) == value[:HASH_BYTES]


def _copy_index(vault, scratch):
    """A copy takes none of SQLite's locks. It is consistent if the log, copied last, was not started over meanwhile."""
    log, copy = vault / "index.db-wal", scratch / "index.db"
    while True:
        with open(log, "rb") if log.exists() else open(os.devnull, "rb") as opened:
            header = os.pread(opened.fileno(), _LOG_HEADER_BYTES, 0)
            shutil.copyfile(vault / "index.db", copy)
            (scratch / log.name).write_bytes(opened.read())
            if os.pread(opened.fileno(), _LOG_HEADER_BYTES, 0) == header:
                return copy


class VaultReader:
    """What a vault held when this was made. Whatever cannot be read is not there. Use it in a `with` block."""

    def __init__(self, data_folder, proofs=None):
        """`proofs` is a set that the caller keeps, so that no chunk is read again while its pack is unchanged."""
        self._vault = data_folder / "vault"
        self._proofs = set() if proofs is None else proofs
        self._scratch = tempfile.TemporaryDirectory(prefix="index-", dir=data_folder.parent)
        self._whole, self._pack_versions = {}, {}
        try:
            self._index = sqlite3.connect(_copy_index(self._vault, Path(self._scratch.name)))
            self._index.text_factory = bytes
        except (OSError, sqlite3.Error):
            self._index = sqlite3.connect(":memory:")
        # Closing it folds the log into the copy, which need not be synced.
        self._rows("PRAGMA synchronous = OFF")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._index.close()
        self._scratch.cleanup()

    def manifest(self, run):
        """Its bytes, if they are there and sound."""
        rows = self._rows("SELECT manifest FROM manifests WHERE run = ?", int(run, 16))
        return next((manifest for manifest, in rows if _is_sealed(manifest)), None)

    def pinned(self, run):
        """The files that are kept here for the run, whole or not."""
        query = "SELECT root, size FROM pins JOIN files ON files.id = pins.file WHERE run = ?"
        rows = self._rows(query, int(run, 16)) if self.manifest(run) else []
        return {File(root, size) for root, size in rows if isinstance(root, bytes) and isinstance(size, int)}

    def is_whole(self, file):
        if file not in self._whole:
            chunks = self.chunks(file)
            self._whole[file] = bool(chunks) and all(map(self._has, chunks))
        return self._whole[file]

    def chunks(self, file):
        """Their hashes. None if the file's own index is not whole."""
        hashes = [file.root]
        for _ in range(file.index_levels):
            indexes = [self.blob(digest) for digest in hashes]
            if None in indexes:
                return None
            hashes = _pieces(b"".join(indexes), HASH_BYTES)
        return hashes

    def blob(self, digest):
        """Its bytes, if they are there and have that hash."""
        rows = self._rows("SELECT bytes FROM blobs WHERE hash = ? AND pack IS NULL", digest)
        data = rows[0][0] if rows else None
        with contextlib.suppress(OSError):
            if not rows and (place := self.place_in_pack(digest)):
                with open(place[0], "rb", buffering=0) as pack:
                    data = os.pread(pack.fileno(), CHUNK_BYTES, place[1])
        return data if isinstance(data, bytes) and hash_of(data) == digest else None

    def place_in_pack(self, digest):
        """A path and an offset; or None, for a blob that is absent or is kept in the index itself."""
        for pack, position in self._rows("SELECT pack, position FROM blobs WHERE hash = ?", digest):
            if isinstance(pack, int) and isinstance(position, int) and 0 <= position < 1 << 32:
                return f"{self._vault}/packs/{pack:016x}", position * CHUNK_BYTES

    def _has(self, digest):
        if not (place := self.place_in_pack(digest)):
            return self.blob(digest) is not None
        proof = (digest, place, self._version(place[0]))
        if proof not in self._proofs and self.blob(digest) is not None:
            self._proofs.add(proof)
        return proof in self._proofs

    def _version(self, pack):
        if pack not in self._pack_versions:
            try:
                status = os.stat(pack)
                self._pack_versions[pack] = (status.st_ino, status.st_ctime_ns, status.st_size)
            except OSError:
                self._pack_versions[pack] = None
        return self._pack_versions[pack]

    def _rows(self, query, *parameters):
        try:
            return self._index.execute(query, parameters).fetchall()
        except (sqlite3.Error, UnicodeError, MemoryError):
            return []
