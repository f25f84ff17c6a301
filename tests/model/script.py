"""A script: a fork/join program as data, which interpreter.cc carries out with real stores and real forks.

A task's body is a list of the operations below. A script's memory is one row of offsets: three windows of `window`
bytes, in a global, on the first task's stack and on the heap, each with a block boundary at its middle; then the
first, second, middle and last byte of each of CELLS blocks that may be freed; and then SLOTS pointers to blocks from malloc.
"""

import dataclasses
import struct

WINDOWS = 3
CELLS = 8
CELL_BYTES = 4
SLOTS = 4
SLOT_BYTES = 16
ELEMENTS = "BHIQbhiqfd"  # As in the struct module.
REDUCTIONS = ["sum", "min", "max", "bit_or", "bit_and", "bit_xor"]
FAILURES = ["throw", "abort", "null", "exit"]


@dataclasses.dataclass
class Store:
    """Fills `count` runs of `size` bytes, `stride` apart."""

    offset: int
    size: int
    count: int
    stride: int
    value: int


@dataclasses.dataclass
class StoreSame:
    """Stores the bytes that are already there."""

    offset: int
    size: int


@dataclasses.dataclass
class Nudge:
    """Adds to each byte with atomic arithmetic, which is judged by net change."""

    offset: int
    size: int
    amount: int


@dataclasses.dataclass
class Resize:
    """Gives a slot's block a new size (0 frees it) by realloc or by malloc and free. New bytes get `value`."""

    slot: int
    size: int
    value: int
    in_place: int


@dataclasses.dataclass
class Free:
    """Frees a cell, and leaves the pointer to it alone."""

    cell: int


@dataclasses.dataclass
class Say:
    number: int


@dataclasses.dataclass
class Fail:
    kind: int


@dataclasses.dataclass
class Join:
    """Joins the next child of this task's fork number `fork`, or all the rest."""

    fork: int
    rest: int


@dataclasses.dataclass
class Reducer:
    offset: int
    count: int
    element: int
    reduction: int

    @property
    def code(self):
        return ELEMENTS[self.element]

    @property
    def place(self):
        return range(self.offset, self.offset + self.count * struct.calcsize(self.code))


@dataclasses.dataclass
class Fork:
    single: bool
    only: list[range] | None  # Two places, which may be empty.
    reducers: list[Reducer]
    bodies: list[list]


@dataclasses.dataclass
class Script:
    window: int
    body: list


_OPERATIONS = [Store, StoreSame, Nudge, Resize, Say, Fail, Join, Fork, Free]


def _encode_body(body):
    words = []
    for operation in body:
        words.append(_OPERATIONS.index(type(operation)))
        words += _encode_fork(operation) if isinstance(operation, Fork) else vars(operation).values()
    return [len(words), *words]


def _encode_fork(fork):
    words = [fork.single, fork.only is not None]
    words += [word for place in fork.only or [] for word in (place.start, len(place))]
    words += [len(fork.reducers), *(word for reducer in fork.reducers for word in vars(reducer).values())]
    return words + [len(fork.bodies), *(word for body in fork.bodies for word in _encode_body(body))]


def encode(scripts):
    """The interpreter's input: 32-bit words, with each list and body after its length."""
    words = [len(scripts)]
    for script in scripts:
        body = _encode_body(script.body)
        words += [len(body) + 1, script.window, *body]
    return struct.pack(f"<{len(words)}I", *words)
