"""S3701: files that only their owner can reach, since their folder has mode 700, are saved with a run that her group reads."""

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
