"""A stand-in for NFS before 4.2. Like that, bindfs has no O_TMPFILE, no RENAME_EXCHANGE, and cannot punch holes."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.build import TINE
from harness.cluster import Cluster
from harness.tools import write_script


@contextlib.contextmanager
def serve(folder: Path) -> Iterator[Path]:
    """Yields a `tine` to which `folder` is on a file server. All other processes see the same files as they are."""
    folder.mkdir()
    script = 'bindfs --multithreaded "$0" "$0" && echo && cat && umount --lazy "$0"'
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script, folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not (holder.stdout and holder.stdout.readline()):
            pytest.skip("it needs root, FUSE and bindfs")
        yield write_script(folder.with_name(f"tine-of-{folder.name}"), f'exec nsenter --mount --target {holder.pid} {TINE} "$@"')


@contextlib.contextmanager
def served_cluster(folder: Path) -> Iterator[Cluster]:
    """One that is not yet up, with all its nodes' data on a file server."""
    with serve(folder) as executable, Cluster(folder) as cluster:
        cluster._executable = executable
        yield cluster
