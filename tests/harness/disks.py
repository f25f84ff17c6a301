"""Small disks that a test can fill: tmpfs, in a mount namespace."""

import errno
import functools
import subprocess


@functools.cache
def can_mount():
    return subprocess.run("unshare -rm mount -t tmpfs disk /tmp", shell=True, capture_output=True).returncode == 0


def fill(folder):
    """Uses up the disk that holds `folder`, and returns the file that does so."""
    filler = folder / "filler"
    with open(filler, "ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
    return filler
