"""An account with no credential can neither read what Tine keeps on a disk, nor hold its locks."""

import fcntl
import os
import stat

import pytest

ECHOES = """
#include <fstream>
int main(int, char** argv) { std::ofstream("/out/echo") << argv[1]; }
"""
SECRET = "not-for-other-accounts"


@pytest.fixture(autouse=True)
def usual_umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def open_to_others(path):
    """It and all below it that another account can reach."""
    if not path.lstat().st_mode & (stat.S_IRWXG | stat.S_IRWXO):
        return []
    return [path, *(found for entry in (path.iterdir() if path.is_dir() else []) for found in open_to_others(entry))]


def assert_private(folder):
    assert any(SECRET.encode() in path.read_bytes() for path in folder.rglob("index.db*"))
    assert [path for path in open_to_others(folder) if path.is_file() and SECRET.encode() in path.read_bytes()] == []


def test_tine_home_is_closed_even_if_it_was_open(tine, compile_program):
    assert tine.run(compile_program(ECHOES), "--", SECRET).code == 0
    assert_private(tine.home)
    (tine.home / "vault").chmod(0o755)
    tine.check("ls")
    assert_private(tine.home)


def test_a_node_closes_its_data_folder_and_locks_nothing_that_is_open(start_cluster, compile_program):
    cluster = start_cluster(1, "--slots", 1)
    assert cluster.run(compile_program(ECHOES), "--", SECRET).code == 0
    assert_private(cluster.dir)
    data = cluster.kill("n0")
    data.chmod(0o755)
    cluster.restart("n0")
    assert open_to_others(data) == []

    # The commands that start and stop nodes do not wait for a lock on the cluster's own folder.
    squatted = os.open(cluster.dir, os.O_RDONLY)
    fcntl.flock(squatted, fcntl.LOCK_EX)
    try:
        cluster.check("cluster", "restart", "--node", "n0", timeout_s=60)
    finally:
        os.close(squatted)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can use a folder that its owner has closed")
def test_root_keeps_nothing_in_a_folder_that_another_account_has_planted(tine, compile_program, tmp_path):
    common = tmp_path / "common"
    (common / "home/vault").mkdir(parents=True)
    common.chmod(0o1777)
    for planted in common / "home", common / "home/vault":
        os.chown(planted, 65534, 65534)
    outcome = tine.run(compile_program(ECHOES), "--", SECRET, env={"TINE_HOME": str(common / "home")})
    assert outcome.code != 0 and "belongs to another account" in outcome.stderr, outcome
    assert list((common / "home/vault").iterdir()) == []
