"""Finds the live records in the database of a member of etcd: a bbolt file, whose bucket "key" has every revision."""

import struct
import typing

_PAGE_BYTES = 4096
_HEADER_BYTES = _ELEMENT_BYTES = 16
_IS_BRANCH = 1
_KEY_FIELD, _VALUE_FIELD = 1, 5  # Of etcd's KeyValue, a protocol buffer.


class Record(typing.NamedTuple):
    key: bytes
    whole: range  # Offsets in the file, as is the next.
    value: range


def live_records(data):
    """The latest revision of each key that has a value. Freed pages and older revisions have the same bytes."""
    metas = [struct.unpack_from("<Q24xQ", data, page * _PAGE_BYTES + 32) for page in (0, 1)]
    root, _ = max(metas, key=lambda meta: meta[1])
    bucket = next(value for name, value in _leaves(data, root * _PAGE_BYTES) if name == b"key")
    (page,) = struct.unpack_from("<Q", data, bucket.start)
    latest = {}
    for _, whole in _leaves(data, page * _PAGE_BYTES if page else bucket.start + 16):  # A small bucket is inline.
        fields = _byte_fields(data, whole)
        key = data[fields[_KEY_FIELD].start : fields[_KEY_FIELD].stop]
        latest[key] = Record(key, whole, fields.get(_VALUE_FIELD))
    return [record for record in latest.values() if record.value]


def _leaves(data, page_at):
    """Each key below that page, in order, with where its value is."""
    flags, count = struct.unpack_from("<HH", data, page_at + 8)
    for at in range(page_at + _HEADER_BYTES, page_at + _HEADER_BYTES + count * _ELEMENT_BYTES, _ELEMENT_BYTES):
        if flags & _IS_BRANCH:
            yield from _leaves(data, struct.unpack_from("<Q", data, at + 8)[0] * _PAGE_BYTES)
        else:
            distance, key_bytes, value_bytes = struct.unpack_from("<III", data, at + 4)
            value_at = at + distance + key_bytes
            yield data[at + distance : value_at], range(value_at, value_at + value_bytes)


def _byte_fields(data, message):
    fields, at = {}, message.start
    while at < message.stop:
        tag, at = _varint(data, at)
        number, at = _varint(data, at)
        if tag & 7 == 2:
            fields[tag >> 3], at = range(at, at + number), at + number
    return fields


def _varint(data, at):
    number = shift = 0
    while data[at] & 0x80:
        number, shift, at = number | (data[at] & 0x7F) << shift, shift + 7, at + 1
    return number | data[at] << shift, at + 1
