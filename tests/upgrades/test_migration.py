"""A vault of an earlier format is migrated whole or not at all, and never under a process of the release that wrote it."""

import fcntl
import itertools
import os
import re

import pytest

from harness.build import REPO, compile_tool
from releases.frozen import listing
from releases.test_frozen_data import EXPECTED, thaw

RELEASE = "4659980"
LISTED = [run["listed"] for run in EXPECTED[RELEASE]["home"].values()]
INDEX_FILES = ["index.db", "index.db-wal"]
SECTOR_BYTES = 512


@pytest.fixture
def vault(tine):
    thaw(RELEASE, "home", tine.folder)
    return tine.home / "vault"


def format_of(vault):
    """SQLite's user_version, by which a release decides whether to refuse the vault."""
    return int.from_bytes((vault / "index.db").read_bytes()[60:64], "big")


def present_format(tine):
    return int(re.search(r"vault (\d+)", tine.check("--version"))[1])


def contents(folder):
    return [(folder / name).read_bytes() if (folder / name).exists() else b"" for name in INDEX_FILES]


def torn(old, new):
    """As a write leaves a file, if only the first sector that it changes reaches the disk."""
    start = next((at for at in range(0, len(new), SECTOR_BYTES) if old[at:at + SECTOR_BYTES] != new[at:at + SECTOR_BYTES]), len(new))
    return new[:start + SECTOR_BYTES] + old[start + SECTOR_BYTES:]


def disks_after_power_cuts(first, copies):
    """At each moment, either file may be in any state that it has had since it was last synced."""
    possible = [[file] for file in first]
    disks = set()
    for copy in sorted(copies.iterdir(), key=lambda copy: int(copy.name.split()[0])):
        _, call, name = copy.name.split()
        which = INDEX_FILES.index(name)
        now = contents(copy)[which]
        possible[which] = [now] if call == "sync" else [*possible[which], torn(possible[which][-1], now), now]
        disks.update(itertools.product(*possible))
    return sorted(disks)


def test_a_power_cut_at_any_point_loses_nothing(tine, vault, tmp_path):
    first = contents(vault)
    preload = compile_tool(REPO / "tests/faults/copy_each_write.cc", "-shared", "-fPIC")
    tine.check("ls", env={"LD_PRELOAD": str(preload), "COPIES": str(tmp_path / "copies")})
    run, expected = next(iter(EXPECTED[RELEASE]["home"].items()))

    formats_found = set()
    for disk in disks_after_power_cuts(first, tmp_path / "copies"):
        (vault / "index.db-shm").unlink(missing_ok=True)
        for name, file in zip(INDEX_FILES, disk):
            (vault / name).write_bytes(file)
        formats_found.add(format_of(vault))
        fetched = tine.wait(run)
        assert fetched.result["output_hash"] == expected["seen"]["output_hash"], fetched
        assert listing(tine) == LISTED
        assert format_of(vault) == present_format(tine)
    assert formats_found == {4, present_format(tine)}
    assert not list(tine.home.glob("vault.damaged-*"))


@pytest.mark.parametrize("locked", ["scratch", "."])
def test_a_home_that_an_earlier_release_is_using_is_left_as_it_is(tine, vault, locked):
    before = contents(vault)
    (tine.home / locked).mkdir(exist_ok=True)
    in_use = os.open(tine.home / locked, os.O_RDONLY)
    fcntl.flock(in_use, fcntl.LOCK_SH)
    refused = tine("ls")
    os.close(in_use)
    assert refused.code == 4 and "migrated once no other command or run is using it" in refused.stderr, refused
    assert contents(vault) == before
    assert listing(tine) == LISTED


def test_commands_that_come_together_all_find_it_migrated(tine, vault):
    outcomes = [command.wait() for command in [tine.start("ls") for _ in range(8)]]
    assert [outcome.code for outcome in outcomes] == [0] * 8, outcomes
    assert format_of(vault) == present_format(tine)


def test_an_old_run_is_exported_as_its_own_release_can_import_it(tine, vault, tmp_path):
    thaw(RELEASE, "export", tmp_path)
    tine.check("export", EXPECTED[RELEASE]["export"], tmp_path / "again")
    assert (tmp_path / "again").read_bytes() == (tmp_path / "export").read_bytes()
