"""A real ext4 for one node, on a thin volume in memory. Its power can be cut, and its pool can run dry. Needs root.

While the pool is dry a write succeeds and its sync fails, by the kernel's own doing, and the pages are then taken for clean.
"""

import contextlib
import errno
import fcntl
import os
import struct
import subprocess
import tempfile
import threading
import time

SIZE_MIB = 1536
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def _do(*command, check=True):
    return subprocess.run([str(word) for word in command], check=check, capture_output=True).returncode


class RealDisk:
    def __init__(self, pool, path):
        self._pool, self._image, self._path = pool, pool / "image", path
        pool.mkdir()
        path.mkdir(exist_ok=True)
        _do("mount", "-t", "tmpfs", "-o", f"size={SIZE_MIB + 4}m,huge=never", "pool", pool)
        _do("truncate", "-s", f"{SIZE_MIB}M", self._image)
        _do("mkfs.ext4", "-q", "-b", 4096, "-N", 8192, "-E", "lazy_itable_init=0,lazy_journal_init=0", self._image)
        _do("fallocate", "-l", f"{SIZE_MIB}M", self._image)  # So that the journal and the tables never lack room.
        self._mount()
        _do("fstrim", path)

    def _mount(self):
        """It writes as little by itself as ext4 can be told to."""
        _do("mount", "-o", "loop,commit=300,noauto_da_alloc", self._image, self._path)

    def flush(self):
        _do("sync", "--file-system", self._path, check=False)

    def cut_power(self):
        assert os.path.ismount(self._path)
        top = os.open(self._path, os.O_RDONLY)
        fcntl.ioctl(top, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(top)

    def restore_power(self):
        """As a host boots. The page cache is gone."""
        for _ in range(200):
            if _do("umount", self._path, check=False) == 0:
                break
            time.sleep(0.1)
        assert not os.path.ismount(self._path)
        _do("e2fsck", "-y", self._image, check=False)
        self._mount()

    def is_writable(self):
        try:
            (self._path / "lost+found").mkdir(exist_ok=True)
            os.utime(self._path / "lost+found")
        except OSError:
            return False
        return True

    @contextlib.contextmanager
    def full(self):
        """The file system itself, so that a write fails at once. What is freed meanwhile is taken again."""
        is_over = threading.Event()

        def fill():
            step = 1 << 28
            while step >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                except OSError:
                    step //= 4

        def keep_full():
            while not is_over.wait(0.2):
                fill()

        with tempfile.TemporaryFile(dir=self._path) as file:
            fill()
            (keeper := threading.Thread(target=keep_full)).start()
            try:
                yield
            finally:
                is_over.set()
                keeper.join()

    @contextlib.contextmanager
    def nearly_full(self, room_mib):
        with tempfile.TemporaryFile(dir=self._path) as file:
            space = os.statvfs(self._path)
            os.posix_fallocate(file.fileno(), 0, space.f_bfree * space.f_frsize - ((room_mib + 16) << 20))  # ext4 keeps 16.
            yield

    @contextlib.contextmanager
    def dry(self):
        _do("fstrim", self._path, check=False)
        with open(filler := self._pool / "filler", "wb", buffering=0) as file:
            size, step = 0, 1 << 28
            while step >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), size, step)
                    size += step
                except OSError as error:
                    assert error.errno == errno.ENOSPC
                    step //= 4
        try:
            yield
        finally:
            filler.unlink()
