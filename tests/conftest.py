"""The fixtures of the system tests. See harness/ for what they return."""

import contextlib
import itertools
import os
import shutil
import subprocess

import pytest

pytest.register_assert_rewrite("harness", "model")

from harness import build
from harness.cluster import Cluster
from harness.command import Tine
from harness.last_words import last_words

pytest_plugins = ["harness.scheduling", "harness.spare_workers", "harness.times"]
os.environ.setdefault("OBJCACHE", str(build.REPO / "tests/harness/objcache"))

FAILED = pytest.StashKey[bool]()


@pytest.fixture(scope="session")
def compile_program():
    """compile_program(path_or_code, *flags) -> the program's path."""
    return build.compile_program


@pytest.fixture
def tine(tmp_path):
    """The `tine` command, standalone, with a private TINE_HOME."""
    with Tine(tmp_path / "tine") as command:
        yield command


@pytest.fixture
def start_cluster(tmp_path):
    """start_cluster(nodes, *flags of `cluster up`) -> a Cluster that takes jobs, and is stopped after the test."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:
        yield lambda nodes, *flags: stack.enter_context(Cluster(tmp_path / f"c{next(numbers)}")).up(nodes, *flags)


@pytest.fixture
def cluster_on_disks(tmp_path):
    """Starts a node of 128 MiB for each size, with such a disk that only it sees."""

    def start(sizes):
        cluster.up(len(sizes), "--slots", 1, "--memory", "128M")
        disks = [f"{size}:{node['data_dir']}" for size, node in zip(sizes, cluster.nodes(), strict=True)]
        cluster.down()
        script = 'for disk; do mount -t tmpfs -o "size=${disk%%:*}" disk "${disk#*:}"; done && exec "$0" cluster up'
        subprocess.run(["unshare", "-rm" if os.geteuid() else "-m", "sh", "-c", script, build.TINE, *disks], env=cluster.env, check=True)
        return cluster

    with Cluster(tmp_path / "c") as cluster:
        yield start


@pytest.fixture
def small_disks(request, cluster_on_disks):
    """Three nodes, or as many as the parameter says, each with a disk of 512 MiB."""
    return cluster_on_disks(["512m"] * getattr(request, "param", 3))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Only a test that failed keeps its folder: clusters and saved runs take gigabytes."""
    report = (yield).get_result()
    item.stash[FAILED] = item.stash.get(FAILED, False) or report.failed
    if report.failed and "tmp_path" in (getattr(item, "funcargs", None) or {}):
        report.sections += last_words(item.funcargs["tmp_path"])
    if call.when == "teardown" and not item.stash[FAILED] and "tmp_path" in (item.funcargs or {}):
        shutil.rmtree(item.funcargs["tmp_path"], ignore_errors=True)
