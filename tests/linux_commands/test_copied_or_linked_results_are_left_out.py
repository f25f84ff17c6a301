"""W3706: golden files that came from an --out folder, by a copy or a link, are left out in silence, so the suite passes."""

import shutil

import pytest

from harness.images import image_of
from harness.listed import write_list


def check_against_golden(tine, tmp_path, way):
    folder, image = tmp_path / "list", str(image_of("cat", "find"))
    folder.mkdir()
    out = folder if way == "out_is_the_lists_folder" else tmp_path / "monday"
    tine.check("run", "--tests", write_list(folder, {"alu": {"command": "echo 4 >sum"}}, image=image), "--out", out)
    if way in ("copy", "copy_without_receipt"):  # cp -r monday list/golden
        shutil.copytree(out, folder / "golden", ignore=None if way == "copy" else shutil.ignore_patterns(".tine-out"))
    if way == "link":
        (folder / "golden").symlink_to("../monday/alu")
    script = "for golden in $(find -L . -name sum); do [ $(cat $golden) = 5 ] || exit 1; done"  # The design now gives 5.
    return tine.run("--tests", write_list(folder, {"check": {"command": ["sh", "-c", script]}}, image=image))


@pytest.mark.parametrize("way", ["copy", "link", "out_is_the_lists_folder"])
def test_the_suite_finds_its_golden_files_or_warns(way, tine, tmp_path):
    ran = check_against_golden(tine, tmp_path, way)
    assert ran.code != 0 or "warning" in ran.stderr, ran


def test_control_the_copy_has_no_receipt(tine, tmp_path):
    assert check_against_golden(tine, tmp_path, "copy_without_receipt").code == 1
