"""Rule 18: this build lists, fetches, replays, peeks at and debugs every run that an earlier release saved."""

import json
import subprocess

import pytest

from releases.frozen import FOLDER, cluster_in_own_network, listing, observe

EXPECTED = {file.parent.name: json.loads(file.read_text()) for file in sorted(FOLDER.glob("*/expected.json"))}
SHARDS = 6


def thaw(release, part, folder):
    folder.mkdir(exist_ok=True)
    subprocess.run(["tar", "-I", "zstd --long=30", "--no-same-owner", "-xf", FOLDER / release / "data.tar.zst", "-C", folder, f"./{part}"],
                   check=True)


def assert_as_recorded(tine, runs):
    assert runs
    for run, expected in runs:
        assert observe(tine, run, expected["place"]) == expected["seen"], expected["listed"]["name"]


def test_the_first_release_is_among_them():
    assert "4659980" in EXPECTED


@pytest.mark.parametrize("shard", range(SHARDS))
@pytest.mark.parametrize("release", EXPECTED)
def test_a_home_opens_whole(release, shard, tine):
    thaw(release, "home", tine.folder)
    runs = EXPECTED[release]["home"]
    assert listing(tine) == [run["listed"] for run in runs.values()]
    assert_as_recorded(tine, list(runs.items())[shard::SHARDS])


@pytest.mark.parametrize("release", EXPECTED)
def test_an_export_is_imported_whole(release, tine, tmp_path):
    thaw(release, "export", tmp_path)
    run = tine.check("import", tmp_path / "export").strip()
    assert run == EXPECTED[release]["export"]
    assert_as_recorded(tine, [(run, EXPECTED[release]["home"][run])])


@pytest.mark.cluster
@pytest.mark.parametrize("release", EXPECTED)
def test_a_cluster_opens_whole_and_goes_on(release, tmp_path):
    expected = EXPECTED[release]
    thaw(release, "cluster", tmp_path / "c")
    with cluster_in_own_network(tmp_path / "c") as cluster:
        cluster.up(3)
        unfinished = cluster.wait(expected["unfinished"]["run"])
        assert unfinished.result["acknowledged"] and unfinished.code == 0, unfinished
        assert unfinished.stdout == expected["unfinished"]["stdout"]

        assert [cluster("logs", expected[gone]).code for gone in ("binned", "purged")] == [2, 2]
        cluster.check("bin", "restore", expected["binned"])
        assert listing(cluster)[:-1] == [run["listed"] for run in expected["cluster"].values()]
        assert_as_recorded(cluster, list(expected["cluster"].items()))
