"""A user who writes the requests of src/cluster/catalog/messages.h by hand, and so can say what `tine` would not."""

import contextlib
import io
import secrets
import time

from harness import wire
from harness.processes import wait_until
from harness.wire import number

LIST_BIN, READ_ERA = 13, 17
# What may be relayed.
OFFER_FILES, OFFER_BLOBS, PUT_BLOBS, GET_BLOBS, SHOW_RUN, WATCH_RUN, OBSERVE_RUN, SHOW_TEST = 1, 2, 3, 4, 14, 15, 20, 37
RESULTS, JOB, FIRST_PACKS = 1, 2, 67  # PartRoles.
OK = 2  # A RunStatus.
UNAVAILABLE = 2  # An ErrorKind.
_NAMED_BYTES = {}  # Of each part that has been seen in an entry.


class Refused(Exception):
    pass


class Unavailable(Refused):
    pass


def persist(request):
    """As `tine` does, it asks again while the node cannot answer just now."""

    def once():
        with contextlib.suppress(Unavailable):
            return [request()]

    return wait_until(once, "the node can answer")[0]


def text(value):
    return number(len(value.encode())) + value.encode()


def counted(items):
    items = list(items)
    return number(len(items)) + b"".join(items)


def optional(value):
    return b"\0" if value is None else b"\1" + value


def file_ref(file):
    return number(file[0]) + file[1]


def added_field(structs_to_skip, place, encoding):
    """What stands in front of an outermost struct, if one added field within it is set."""

    def sized(data):
        return number(len(data)) + data

    return b"\x80\x00" + sized(number(structs_to_skip) + sized(number(place) + sized(encoding)))


def get_blobs(node, hashes, run):
    """The fields of a Relay."""
    return added_field(1, 1, number(int(run, 16))) + counted([number(node)]) + number(GET_BLOBS) + counted(hashes) + bytes(2)


def spec(program, arguments=(), inputs=None, seed=1, given_log=None, name="", submit_ms=None, excerpt_of=None):
    """A RunSpec. Files are (size, root). An excerpt ends at the fork of task 0.5."""
    submit_ms = int(time.time() * 1000) if submit_ms is None else submit_ms
    named = counted(text(name) + file_ref(file) for name, file in (inputs or {}).items())
    job = file_ref(program) + counted(map(text, arguments)) + named + number(seed)
    user_priority_weight = text("") + number(0) + number(1)
    zigzag = 2 * submit_ms if submit_ms >= 0 else -2 * submit_ms - 1
    excerpt = excerpt_of and number(int(excerpt_of, 16)) + number(5) + b"\0"
    options = bytes(3) + optional(excerpt and number(64 << 20)) + optional(excerpt)
    return job + optional(given_log and file_ref(given_log)) + text(name) + user_priority_weight + number(zigzag) + options


class Fields(io.BytesIO):
    def number(self):
        byte = self.read(1)[0]
        return byte if byte < 0x80 else byte & 0x7F | self.number() << 7

    def skip_added_fields(self):
        if self.getvalue().startswith(b"\x80\x00", self.tell()):
            self.read(2)
            self.read(self.number())

    def numbers(self, count):
        return [self.number() for _ in range(count)]

    def text(self):
        return self.read(self.number()).decode()

    def file(self):
        return self.number(), self.read(32)


class Entry:
    """The start of the RunEntry of a run that has no options."""

    def __init__(self, fields):
        fields.skip_added_fields()
        self.run = f"{fields.numbers(3)[0]:012x}"
        self.program = fields.file()
        self.arguments = [fields.text() for _ in range(fields.number())]
        self.inputs = {fields.text(): fields.file() for _ in range(fields.number())}
        fields.numbers(2), fields.text(), fields.text()
        self.submit_ms = fields.numbers(8)[2] // 2
        self.holders, self.results, self.job, self.packs = {}, None, None, set()
        for _ in range(fields.number()):
            file, role = fields.file(), fields.number()
            self.holders[file] = fields.numbers(2 * fields.number())[::2]
            self.results = file if role == RESULTS else self.results
            self.job = file if role == JOB else self.job
            self.packs |= {file} if role >= FIRST_PACKS else set()
            _NAMED_BYTES[file] = fields.number()


def _unless_refused(reply):
    if reply.number() == 0:
        return reply
    reply.skip_added_fields()
    raise (Unavailable if reply.number() == UNAVAILABLE else Refused)(reply.text())


class Intruder:
    def __init__(self, cluster, user, node="n0"):
        folder = cluster.dir if user == "admin" else cluster.dir / "users" / user
        self.address, self.identity = cluster.node(node)["address"], wire.identity_in(folder)

    def dial(self):
        return wire.dial(self.address, self.identity)

    def ask(self, kind, fields=b""):
        with self.dial() as connection:
            return _unless_refused(Fields(wire.ask(connection, wire.request(kind, fields))))

    def find(self, run):
        return Entry(self.ask(wire.FIND_RUN, number(int(run, 16)) + b"\0"))

    def relay(self, fields):
        """The reply of the one node that it is for."""
        reply = self.ask(wire.RELAY, fields)
        reply.numbers(2)
        return _unless_refused(reply)

    def read(self, node, hashes, run):
        """Those of the blobs that the node gives, as being of that run."""
        reply = self.relay(get_blobs(node, hashes, run))
        return [reply.read(reply.number()) for _ in range(reply.number())]

    def fetch(self, run):
        """Finds the run, and reads so much of it that a new run may name its files: a holder goes through the smaller first."""
        entry = self.find(run)
        for (_size, root), nodes in entry.holders.items():
            assert all(self.read(node, [root], run) for node in nodes)
        return entry

    def submit(self, spec, holders, run=None, results=None, blamed_depth=None, added=b""):
        """`holders` says where each file is. With `results`, it is the import of a run that ended ok."""

        def part(file):
            nodes = counted(number(node) + number(0) for node in holders[file])
            return file_ref(file) + bytes([file == results]) + nodes + number(_NAMED_BYTES.get(file, 0))

        run = run or "f" + secrets.token_hex(7)
        cause = optional(blamed_depth and text("\0" * 4 * (blamed_depth + 1)) + text(""))
        ending = results and number(OK) + part(results) + cause + bytes(3)
        era = number(self.ask(READ_ERA).number())
        self.ask(wire.SUBMIT_RUN, added + number(int(run, 16)) + spec + counted(map(part, holders)) + optional(ending) + era)
        return run
