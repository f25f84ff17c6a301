"""What the contract says a script does: serially, byte by byte, with a whole copy of memory for every task.

It knows nothing of blocks, masks or snapshots, and shares no code with Tine.
"""

import dataclasses
import math
import operator
import struct
import zlib

from model.script import CELL_BYTES, CELLS, REDUCTIONS, SLOT_BYTES, SLOTS, WINDOWS, Fork

_COMBINE = [operator.add, min, max, operator.or_, operator.and_, operator.xor]
_TAIL_BYTES = CELLS * CELL_BYTES + SLOTS * SLOT_BYTES


class Unspecified(Exception):
    """The contract leaves this script's answer open, so it proves nothing."""


class Conflict(Exception):
    def __init__(self, task, others):
        self.task = task
        self.others = others  # For each conflicting offset, `other`, or None where the contract leaves it open.


class _Failed(Exception):
    pass


@dataclasses.dataclass(slots=True, frozen=True)
class _Write:
    time: int
    writer: str
    certain: bool = True  # A reduction that contributes the identity may or may not count as a write.


@dataclasses.dataclass
class _Forked:
    fork: Fork
    time: int
    memory: bytes
    blocks: list[bytes]
    freed: set[int]
    waiting: list[tuple[str, list]]


def _identity(reducer):
    size = struct.calcsize(reducer.code)
    lowest = -(1 << 8 * size - 1) if reducer.code.islower() else 0
    value = {"min": lowest - 1, "max": lowest, "bit_and": -1}.get(REDUCTIONS[reducer.reduction], 0)
    return (value % (1 << 8 * size)).to_bytes(size, "little") * reducer.count


def _combine(reducer, left, right):
    layout, size = f"<{reducer.count}{reducer.code}", struct.calcsize(reducer.code)
    values = list(map(_COMBINE[reducer.reduction], struct.unpack(layout, left), struct.unpack(layout, right)))
    if reducer.code not in "fd":
        return b"".join((value % (1 << 8 * size)).to_bytes(size, "little") for value in values)
    has_negative_zero = any(value == 0 and math.copysign(1, value) < 0 for value in struct.unpack(layout, left))
    if has_negative_zero or not all(abs(value) < 1e38 for value in values):
        raise Unspecified  # The sign of the identity, and the bits of a NaN.
    return struct.pack(layout, *values)


class Task:
    def __init__(self, name, memory, blocks, steps, first_child=0, freed=()):
        self.name = name
        self.memory = bytearray(memory)
        self.blocks = list(blocks)
        self.freed = set(freed)  # The offsets in cells that are no longer there.
        self.text = ""
        self.steps = steps  # The whole run's.
        self._start = bytes(memory)
        self._next_child = first_child
        self._forks = []
        self._time = 0  # Rises at each fork.
        self._last = {}  # By offset, the last store or merge.
        self._last_plain_merge = {}
        self._stored = {}  # By offset, whether it is certain that it or a descendant stored there, or only possible.
        self._before_nudges = {}  # By offset, its value before the atomic arithmetic since its last store or merge.
        self._nudged_at_a_step = set()  # Those of them that had another value at some fork or join.

    @classmethod
    def first(cls, name, script, steps, first_child=0):
        return cls(name, bytes(WINDOWS * script.window + _TAIL_BYTES), [b""] * SLOTS, steps, first_child)

    def checksum(self):
        return zlib.crc32(self.memory[:-_TAIL_BYTES] + b"".join(self.blocks))

    def run(self, body):
        """Returns whether the task ended well."""
        self._print(f"starts {self.checksum()}")
        try:
            for operation in body:
                getattr(self, f"_do_{type(operation).__name__.lower()}")(operation)
        except _Failed:
            return False
        return True

    def _print(self, line):
        self.text += f"{self.name} {line}\n"

    def _slot(self, slot):
        begin = len(self.memory) - (SLOTS - slot) * SLOT_BYTES
        return range(begin, begin + SLOT_BYTES)

    def _note(self, offsets, write):
        self._last.update(dict.fromkeys(offsets, write))
        for offset in offsets if self._before_nudges else []:
            self._before_nudges.pop(offset, None)
            self._nudged_at_a_step.discard(offset)

    def _note_nudges(self):
        self._nudged_at_a_step.update(at for at, before in self._before_nudges.items() if self.memory[at] != before)

    def _check_not_freed(self, offset):
        if offset in self.freed:
            raise Unspecified

    def store(self, offsets, values):
        self._check_not_freed(offsets.start)
        self.memory[offsets.start : offsets.stop] = values
        self._stored.update(dict.fromkeys(offsets, True))
        self._note(offsets, _Write(self._time, self.name))

    def _do_store(self, store):
        for run in range(store.count):
            begin = store.offset + run * store.stride
            self.store(range(begin, begin + store.size), bytes([store.value]) * store.size)

    def _do_storesame(self, same):
        self.store(range(same.offset, same.offset + same.size), self.memory[same.offset : same.offset + same.size])

    def _do_nudge(self, nudge):
        self._check_not_freed(nudge.offset)
        for offset in range(nudge.offset, nudge.offset + nudge.size):
            self._before_nudges.setdefault(offset, self.memory[offset])
            self.memory[offset] = (self.memory[offset] + nudge.amount) % 256

    def _do_resize(self, resize):
        self.blocks[resize.slot] = self.blocks[resize.slot][: resize.size].ljust(resize.size, bytes([resize.value]))
        self._stored.update(dict.fromkeys(self._slot(resize.slot), True))
        self._note(self._slot(resize.slot), _Write(self._time, self.name))

    def _do_free(self, free):
        begin = len(self.memory) - _TAIL_BYTES + free.cell * CELL_BYTES
        cell = range(begin, begin + CELL_BYTES)
        written = self.written_by_a_free(cell)
        self.store(written, self.memory[written.start : written.stop])
        self.freed.update(cell)

    def written_by_a_free(self, cell):
        return cell

    def _do_say(self, say):
        self._print(f"says {say.number}")

    def _do_fail(self, _):
        raise _Failed

    def _do_fork(self, fork):
        self._time += 1
        self._note_nudges()
        names = [f"{self.name}.{self._next_child + index}" for index in range(len(fork.bodies))]
        self._next_child += len(names)
        waiting = list(zip(names, fork.bodies))
        self._forks.append(_Forked(fork, self._time, bytes(self.memory), list(self.blocks), set(self.freed), waiting))

    def _do_join(self, join):
        forked = self._forks[join.fork]
        self._note_nudges()
        children = [self._join_next(forked) for _ in range(len(forked.waiting) if join.rest else 1)]
        for child, ended_well in children:
            if not ended_well:
                self._print(f"lost {child.name}")
            elif forked.fork.single:
                self._print(f"got {child.checksum()}")
        self._print(f"has {self.checksum()}")

    def _join_next(self, forked):
        name, body = forked.waiting.pop(0)
        memory = bytearray(forked.memory)
        for reducer in forked.fork.reducers:
            memory[reducer.place.start : reducer.place.stop] = _identity(reducer)
        child = type(self)(name, memory, forked.blocks, self.steps, freed=forked.freed)
        try:
            ended_well = child.run(body)
        except Conflict:
            self.text += child.text
            raise
        finally:
            self.steps.append(name)
        if ended_well:
            self.merge(child, forked)
        self.text += child.text
        return child, ended_well

    def written(self):
        """By offset, whether it is certain that this task wrote there."""
        return self._stored | {offset: True for offset in [*self._last, *self._before_nudges] if self._changed(offset)}

    def _changed(self, offset):
        return self.memory[offset] != self._start[offset]

    def merge(self, child, forked):
        fork = forked.fork
        reduced = {offset: child._changed(offset) for reducer in fork.reducers for offset in reducer.place}
        plain = {
            offset: certain
            for offset, certain in child.written().items()
            if offset not in reduced and (fork.only is None or any(offset in place for place in fork.only))
        }
        others = dict(self.plain_conflicts(plain, forked)) | dict(self._reduction_conflicts(reduced, forked))
        if others:
            raise Conflict(child.name, others)

        for offset in plain:
            self.memory[offset] = child.memory[offset]
        if fork.only is None:
            self.freed |= child.freed
        for slot in range(SLOTS):
            if self._slot(slot).start in plain:
                self.blocks[slot] = child.blocks[slot]
        for reducer in fork.reducers:
            place = slice(reducer.place.start, reducer.place.stop)
            self.memory[place] = _combine(reducer, self.memory[place], child.memory[place])
        for offset, certain in ({at: child._stored[at] for at in plain if at in child._stored} | reduced).items():
            self._stored[offset] = certain or self._stored.get(offset, False)
        for certain in (False, True):
            write = _Write(self._time, child.name, certain)
            stores = {offset: write for offset in plain if plain[offset] == certain}
            self._last_plain_merge.update(stores)
            self._note(stores, write)
            self._note({offset for offset in reduced if reduced[offset] == certain}, write)

    def plain_conflicts(self, offsets, forked):
        for offset, certain in offsets.items():
            last, value = self._last.get(offset), self.memory[offset]
            differs = value != forked.memory[offset]
            if last is None or last.time < forked.time:
                if differs:
                    yield offset, self.name if certain else None
            elif self._before_nudges.get(offset, value) == value:
                # Its arithmetic came last, and by rule 4 it counts, since the byte differs from what it was at the fork.
                writer = self.name if differs and offset in self._nudged_at_a_step else last.writer
                yield offset, writer if certain and last.certain else None
            else:
                yield offset, self.name if certain and (differs or last.writer == self.name) else None

    def _reduction_conflicts(self, offsets, forked):
        for offset, certain in offsets.items():
            store = self._last_plain_merge.get(offset)
            if store and store.time >= forked.time:
                came_last = self._last[offset] is store and offset not in self._before_nudges
                yield offset, store.writer if certain and store.certain and came_last else None
