"""Changes files and folders at random, by its seed, and prints whose times each change has moved."""

import contextlib
import mmap
import os
import random
import sys
from collections.abc import Callable

PATHS = [f"{folder}{name}" for folder in ("", "p/", "q/") for name in "abc"] + ["p", "q"]


def write(path: str, flags: int, text: bytes) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_NONBLOCK | flags, 0o644), "wb", buffering=0) as file:
        file.write(text)


def grow(path: str, how: Callable[[int, int], object]) -> None:
    with open(os.open(path, os.O_RDWR), "r+b", buffering=0) as file:
        how(file.fileno(), os.fstat(file.fileno()).st_size + 5)


def through_mapping(path: str, writes: bool, access: int, ending: str) -> None:
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0, access=access) as memory:
        if ending != "unmap" and os.fork() != 0:
            os.wait()
            return
        if writes:
            memory[0] ^= 1
        if ending == "exec":
            os.execv("/bin/sh", ["sh", "-c", ":"])
        if ending == "exit":
            os._exit(0)


def read(path: str) -> None:
    os.stat(path)
    with open(os.open(path, os.O_RDWR), "r+b", buffering=0), open(path, "rb", buffering=0) as file:
        os.fstat(file.fileno())


def changes(rng: random.Random, a: str, b: str) -> dict[str, Callable[[], object]]:
    ending = rng.choice(("unmap", "exit", "exec"))
    return {
        "create": lambda: write(a, os.O_CREAT, b"x"), "open": lambda: write(a, os.O_CREAT, b""),
        "replace": lambda: write(a, os.O_CREAT | os.O_TRUNC, b"yy"), "empty": lambda: write(a, os.O_TRUNC, b""),
        "append": lambda: write(a, os.O_APPEND, b"z"), "read": lambda: read(a),
        "pwrite": lambda: grow(a, lambda file, size: os.pwrite(file, b"w", size - 5)),
        "ftruncate": lambda: grow(a, os.ftruncate), "truncate": lambda: os.truncate(a, os.stat(a).st_size + 1),
        "fallocate": lambda: grow(a, lambda file, size: os.posix_fallocate(file, 0, size)),
        f"map, write and {ending}": lambda: through_mapping(a, True, mmap.ACCESS_WRITE, ending),
        f"map and {ending}": lambda: through_mapping(a, False, mmap.ACCESS_WRITE, ending),
        "write a private mapping": lambda: through_mapping(a, True, mmap.ACCESS_COPY, ending),
        "touch": lambda: os.utime(a), "date": lambda: os.utime(a, (1, rng.randrange(10**9))),
        "chmod": lambda: os.chmod(a, 0o755), "chown": lambda: os.chown(a, os.getuid(), -1),
        "mkdir": lambda: os.mkdir(a), "rmdir": lambda: os.rmdir(a), "unlink": lambda: os.unlink(a), "mkfifo": lambda: os.mkfifo(a),
        "rename": lambda: os.rename(a, b), "link": lambda: os.link(a, b, follow_symlinks=False),
        "symlink": lambda: os.symlink(os.path.basename(b), a),
    }


def times(files: dict[str, int]) -> dict[str, tuple[int, int]]:
    """An inode that has lost its last name is left out, since file systems differ on it."""
    statuses = {label: os.fstat(file) for label, file in files.items()}
    return {label: (status.st_mtime_ns, status.st_ctime_ns) for label, status in statuses.items() if status.st_nlink > 0}


def await_later_date(clock: str, than: int) -> int:
    while os.stat(clock).st_mtime_ns <= than:
        os.utime(clock)
    return os.stat(clock).st_mtime_ns


def main() -> None:
    rng = random.Random(int(sys.argv[1]))
    for folder in "top", "top/p", "top/q":
        os.mkdir(folder)
    write("clock", os.O_CREAT, b"")
    os.chdir("top")
    files: dict[str, int] = {}
    for step in range(int(sys.argv[2])):
        for path in filter(os.path.lexists, [".", *PATHS]):
            if all(os.fstat(file).st_ino != os.lstat(path).st_ino for file in files.values()):
                files[f"{path}@{step}"] = os.open(path, os.O_PATH | os.O_NOFOLLOW)
        before = times(files)
        start = await_later_date("../clock", max(changed for _, changed in before.values()))
        a, b = rng.sample(PATHS, 2)
        name, change = rng.choice(list(changes(rng, a, b).items()))
        with contextlib.suppress(OSError, ValueError):
            change()
        moved = [f"{label} {kind} {'now' if new >= start else new}" for label, pair in times(files).items()
                 for kind, old, new in zip(("modified", "changed"), before[label], pair) if old != new]
        print(step, name, a, b, moved, flush=True)


main()
