"""For the test of an open bug, whose mark has `raises=BrokenPromise`. Any other failure, as of its set-up, is then reported."""


class BrokenPromise(Exception):
    pass


def promise(holds: object, seen: object) -> None:
    if not holds:
        raise BrokenPromise(str(seen))
