"""Reads the packs of a run's files as docs/formats/run.md describes them, with none of Tine's code."""

import ctypes
import functools
import io

from promises.vault_reader import HASH_BYTES, File, hash_of

VERSION = 1


@functools.cache
def _zstd() -> ctypes.CDLL:
    library = ctypes.CDLL("libzstd.so.1")
    library.ZSTD_decompress.restype = ctypes.c_size_t
    return library


def _number(stream: io.BytesIO) -> int:
    number = 0
    for shift in range(0, 64, 7):
        (byte,) = stream.read(1)
        number |= (byte & 0x7F) << shift
        if byte < 0x80:
            break
    return number


def index_bytes_in(record: bytes, file: File) -> int:
    """If the record names that file as a pack, this is the size of its index."""
    return _number(io.BytesIO(record[record.index(file.root) + HASH_BYTES:] + b"\0"))


def blobs_in(pack: bytes, index_bytes: int) -> dict[bytes, bytes]:
    """Those that match their hashes, by hash. None, if it is no pack."""
    if not 0 < index_bytes <= len(pack) or pack[-index_bytes] != VERSION:
        return {}
    frames, index = io.BytesIO(pack), io.BytesIO(pack[len(pack) - index_bytes + 1:])
    blobs = {}
    try:
        for _ in range(_number(index)):
            stored = frames.read(_number(index))
            listed = [(index.read(HASH_BYTES), _number(index)) for _ in range(_number(index))]
            raw = ctypes.create_string_buffer(min(sum(size for _, size in listed), 2 << 20))
            _zstd().ZSTD_decompress(raw, ctypes.c_size_t(len(raw)), stored, ctypes.c_size_t(len(stored)))
            contents = io.BytesIO(raw.raw)
            blobs.update({digest: blob for digest, size in listed if hash_of(blob := contents.read(size)) == digest})
    except (ValueError, OverflowError):
        return {}
    return blobs


def is_whole_in(blobs: dict[bytes, bytes], file: File) -> bool:
    hashes = [file.root]
    for _ in range(file.index_levels):
        if not all(digest in blobs for digest in hashes):
            return False
        level = b"".join(blobs[digest] for digest in hashes)
        hashes = [level[at:at + HASH_BYTES] for at in range(0, len(level), HASH_BYTES)]
    return all(digest in blobs for digest in hashes) and sum(len(blobs[digest]) for digest in hashes) == file.size
