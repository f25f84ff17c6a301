"""S3701: files that only their owner can reach, since their folder has mode 700, are saved with a run that her group reads."""

import random

import pytest

from harness.images import image_of
from harness.listed import write_list
from harness.users import add_user

SECRET = "TOKEN=hunter2"


def bob_reads(start_cluster, tmp_path, way):
    cluster = start_cluster(1)
    alice, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "cpu")
    folder = tmp_path / "list"
    keys = folder / "keys" if way == "subfolder" else tmp_path / "keys"
    folder.mkdir()
    keys.mkdir(mode=0o700)
    (keys / "token").write_text(SECRET)
    (keys / "token").chmod(0o644)
    top, flags = {"image": [str(image_of("cat"))]}, []
    if way == "link_to_folder":
        (folder / "keys").symlink_to("../keys")
    if way == "link_to_file":
        (folder / "token").symlink_to("../keys/token")
    if way == "image":
        top["image"].append("../keys")
    if way == "files":
        top["files"] = {"keys": "../keys"}
    if way == "input":
        flags = ["--input", keys]
    show = "eval $SHOW"
    ran = alice.run("--tests", write_list(folder, {"t": {"command": ["sh", "-c", show]}}, **top), *flags)
    assert ran.code == 0, ran
    rerun = bob("rerun", ran.result["run"], "--task", "t", "--env", f"SHOW=cat keys/token token {keys}/token")
    print(rerun)
    return SECRET in rerun.stdout


@pytest.mark.parametrize("way", ["link_to_folder", "link_to_file", "image", "files", "input"])
def test_the_group_cannot_read_a_file_of_a_closed_folder(way, start_cluster, tmp_path):
    assert not bob_reads(start_cluster, tmp_path, way)


def test_control_the_closed_folder_is_a_subfolder_of_the_lists(start_cluster, tmp_path):
    assert not bob_reads(start_cluster, tmp_path, "subfolder")


def test_a_run_is_private_just_if_a_folder_between_the_list_and_a_file_is_closed(start_cluster, tmp_path):
    alice, rng, seen = add_user(start_cluster(1), "alice", "cpu"), random.Random(3701), set()
    for case in range(16):
        top = tmp_path / str(case)
        way, file = [top / "a", top / "a/b", top / "a/b/c"], top / "a/b/c/token"
        for folder in (way[-1], top / "list"):
            folder.mkdir(parents=True)
        file.write_text(SECRET)
        file.chmod(0o644)
        modes = [rng.choice([0o755, 0o755, 0o750, 0o711, 0o700]) for _ in range(5)]
        for folder, mode in zip([*way, top, top / "list"], modes, strict=True):
            folder.chmod(mode)
        named = rng.choice([*way, file])
        if case % 4 == 0:
            (top / "list/link").symlink_to(named)
        images = [str(image_of()), *([str(rng.choice(way))] if case % 4 == 1 else [])]
        files = {"files": {"given": str(named)}} if case % 4 == 2 else {}
        listed = write_list(top / "list", {"t": {"command": "true"}}, image=images, **files)
        ran = alice.run("--tests", listed, *(["--input", named] if case % 4 == 3 else []))
        assert ran.code == 0 and ("only you may read" in ran.stderr) == (0o700 in modes[:3]), (case, ran)
        seen.add(0o700 in modes[:3])
    assert seen == {False, True}
