"""Speaking to a node's port without `tine`, as an intruder would. See docs/formats/wire.md and base/codec.h."""

import ctypes
import functools
import socket
import ssl
import struct
from pathlib import Path

from harness.build import compile_tool
from harness.command import TIMEOUT_S

HELLO, ALIVE, MESSAGE, GOODBYE, REQUEST, PROBE, REPLY = range(7)
LEVELS = b"tine 6-11"  # The body of a client's hello.
CATALOG_PROTOCOL = 5  # As in src/cluster/catalog/courier.h.
RELAY, PLACE_FILE, SUBMIT_RUN, FIND_RUN, LIST_RUNS, STOP_RUN = range(6)


def number(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + number(value >> 7)


@functools.cache
def _crc_library():
    return ctypes.CDLL(compile_tool(Path(__file__).with_name("crc32c.cc"), "-shared", "-fPIC"))


def crc32c(data):
    return _crc_library().crc32c(data, ctypes.c_size_t(len(data))) % 2**32


def frame(kind, body=b"", channel=0):
    header = struct.pack("<BBI", kind, channel, len(body))
    return header + struct.pack("<I", crc32c(header + body)) + body


def request(kind, fields=b""):
    return frame(REQUEST, bytes([CATALOG_PROTOCOL, kind]) + fields)


def identity_in(folder):
    return folder / "credentials/identity.pem"


def dial(address, identity=None, tls=True):
    """`identity` is a file with a certificate and its key. The other side is believed, whoever it is."""
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), TIMEOUT_S)
    if not tls:
        return connection
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if identity:
        context.load_cert_chain(identity)
    return context.wrap_socket(connection)


def ask(connection, *frames):
    """Says hello and sends the frames. Returns the body of the first reply, or None if it is hung up on first."""
    try:
        connection.sendall(frame(HELLO, LEVELS) + b"".join(frames))
        with connection.makefile("rb") as stream:
            while len(header := stream.read(10)) == 10:
                kind, _, size, _ = struct.unpack("<BBII", header)
                body = stream.read(size)
                if kind == REPLY:
                    return body
    except (ssl.SSLError, ConnectionError):
        pass
    return None
