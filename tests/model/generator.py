"""Makes random scripts."""

import itertools
import struct

from model.script import (
    CELL_BYTES,
    CELLS,
    ELEMENTS,
    FAILURES,
    REDUCTIONS,
    SLOTS,
    WINDOWS,
    Fail,
    Fork,
    Free,
    Join,
    Nudge,
    Reducer,
    Resize,
    Say,
    Script,
    Store,
    StoreSame,
)

BLOCK = 65536
LARGE_WINDOW = 2 * BLOCK + 128  # Two whole blocks, and the edges of two more.
LANES = 8


def choose_window(random):
    return random.choices([64, 256, 1024, LARGE_WINDOW], [42, 42, 13, 3])[0]


class Generator:
    """Each task mostly keeps to a lane, a set of stripes. So neighbouring writes are common, and overlaps happen."""

    def __init__(self, random, window, is_plain=False):
        """If it `is_plain`, no task fails or has reducers, so that whole trees can run inline."""
        self._is_plain = is_plain
        self._random = random
        self._window = window
        self._stripe = random.choice([1, 1, 2, 3, 4, 8])
        self._straying = random.choice([0.02, 0.1, 0.4])
        self._using_cells = random.choice([0, 0.5, 1])
        self._tasks_left = random.randint(4, 20)
        self._lanes = itertools.cycle(range(LANES))
        self._reducers = [self._reducer(window) for window in range(WINDOWS)]
        self._count = self._anywhere().start  # Like a shared_ptr's: children raise it, and their parents lower it.

    def script(self):
        filled = [window for window in range(WINDOWS) if self._chance(0.5)]
        start = [Store(window * self._window, self._window, 1, 0, self._value()) for window in filled]
        return Script(self._window, start + self._body(0, []))

    def _chance(self, probability):
        return self._random.random() < probability

    def _value(self):
        return self._random.choice([0, 1, self._random.randrange(256), self._random.randrange(256)])

    def _anywhere(self):
        """Some bytes of one window: mostly a few near a block boundary, sometimes whole blocks or a long run."""
        random, middle = self._random, self._window // 2
        if self._window == LARGE_WINDOW and self._chance(0.15):
            begin = random.choice([middle - BLOCK, middle]) + random.choice([0, 0, -1, 1, -64])
            size = random.choice([BLOCK, BLOCK, BLOCK - 1, BLOCK + 1, 2 * BLOCK, 5000])
        else:
            begin = middle + random.randrange(-32, 32) if self._chance(0.6) else random.randrange(self._window)
            size = random.choice([1, 1, 2, 4, 8, 16, random.randint(1, 70)])
        first = random.randrange(WINDOWS) * self._window
        return range(first + begin, first + min(begin + size, self._window))

    def _reducer(self, window):
        element = self._random.randrange(len(ELEMENTS))
        size = struct.calcsize(ELEMENTS[element])
        count = self._random.choice([1, 2, 3, 600 if self._window == LARGE_WINDOW else 1])
        offset = window * self._window + self._window // 2 + size * self._random.randint(-count - 1, 1)
        reduction = 0 if ELEMENTS[element] in "fd" else self._random.randrange(len(REDUCTIONS))
        return Reducer(offset, count, element, reduction)

    def _write(self, lane):
        random, place = self._random, self._anywhere()
        stride, count = self._stripe * LANES, 1
        if not self._chance(self._straying) and len(place) < BLOCK - 1:
            first, end = place.start - place.start % self._window, place.start % self._window
            begin = min(end // stride, self._window // stride - 1) * stride + lane * self._stripe
            count = min(random.choice([1, 1, 3, 100]), (self._window - begin - self._stripe) // stride + 1)
            place = range(first + begin, first + begin + self._stripe)
        kind = random.choices([Store, StoreSame, Nudge], [6, 1, 3])[0]
        if kind is Store:
            return Store(place.start, len(place), count, stride, self._value())
        if kind is StoreSame:
            return StoreSame(place.start, len(place))
        return Nudge(place.start, min(len(place), 5000), random.choice([1, 255, random.randrange(256)]))

    def _resize(self, lane):
        slot = self._random.randrange(SLOTS) if self._chance(self._straying) else lane
        size = self._random.choice([0, 0, 1, 24, 100, 3000, self._random.choice([20, 40000, 70000])])
        return Resize(slot, size, self._value(), self._chance(0.5))

    def _use_of_a_cell(self, cell):
        offset = WINDOWS * self._window + cell * CELL_BYTES + self._random.randrange(CELL_BYTES)
        uses = [Store(offset, 1, 1, 0, self._value()), StoreSame(offset, 1), Nudge(offset, 1, 1), Free(cell)]
        return self._random.choices(uses, [2, 1, 1, 4])[0]

    def _fork(self, depth):
        single = self._chance(0.5)
        count = 1 if single else min(self._random.choice([0, 1, 2, 2, 3, 5]), self._tasks_left)
        self._tasks_left -= count
        only = [self._anywhere() if self._chance(0.7) else range(0) for _ in range(2)] if self._chance(0.2) else None
        reducers = self._random.sample(self._reducers, 0 if self._is_plain else self._random.choice([0, 0, 0, 1, 1, 3]))
        return Fork(single, only, reducers, [self._body(depth + 1, reducers) for _ in range(count)])

    def _body(self, depth, reducers):
        random, lane = self._random, next(self._lanes)
        body, unjoined = [], []  # For each of this task's forks, how many children are yet to be joined.
        for _ in range(random.randint(8, 18) if depth == 0 else random.randint(0, 6)):
            outstanding = [fork for fork, count in enumerate(unjoined) if count]
            action = random.choices(["write", "undo", "resize", "say", "fork", "join"], [8, 3, 1, 1, 5 - depth, 3])[0]
            nudges = [operation for operation in body if isinstance(operation, Nudge)]
            if action == "undo" and self._chance(0.2):
                raises = Fork(True, None, [], [[Nudge(self._count, 1, 1)]])
                body += [raises, Join(len(unjoined), False), Nudge(self._count, 1, 255)]
                unjoined.append(0)
            elif action == "fork" and self._tasks_left > 0:
                body.append(self._fork(depth))
                unjoined.append(len(body[-1].bodies))
            elif action == "join" and outstanding:
                body.append(Join(random.choice(outstanding), self._chance(0.3)))
                unjoined[body[-1].fork] -= unjoined[body[-1].fork] if body[-1].rest else 1
            elif action == "undo" and nudges:
                body.append(Nudge(nudges[-1].offset, nudges[-1].size, -nudges[-1].amount % 256))
            elif action == "resize" and lane < SLOTS:
                body.append(self._resize(lane))
            else:
                body.append(Say(random.randrange(1000)) if action == "say" else self._write(lane))
        if self._chance(self._using_cells):
            cell = random.randrange(CELLS) if self._chance(0.4) else lane
            body.insert(random.randint(0, len(body)), self._use_of_a_cell(cell))
        for reducer in reducers:
            if self._chance(0.8):
                body.append(Store(reducer.offset, len(reducer.place), 1, 0, self._value()))
        last_joins = [Join(fork, True) for fork, count in enumerate(unjoined) if count and self._chance(0.9)]
        body += random.sample(last_joins, len(last_joins))
        if depth > 0 and not self._is_plain and self._chance(0.1):
            body.insert(random.randint(0, len(body)), Fail(random.randrange(len(FAILURES))))
        return body
