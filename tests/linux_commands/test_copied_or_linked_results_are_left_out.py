"""W3706: golden files that came from an --out folder, by a copy or a link, are left out in silence, so the suite passes."""

import shutil

import pytest

from harness.images import image_of
from harness.listed import write_list


def check_against_golden(tine, tmp_path, way):
    folder, image = tmp_path / "list", str(image_of("cat", "find"))
    folder.mkdir()
    out = folder if way == "out_is_the_lists_folder" else (folder if way == "link_within_the_list" else tmp_path) / "monday"
    tine.check("run", "--tests", write_list(folder, {"alu": {"command": "echo 4 >sum"}}, image=image), "--out", out)
    if way in ("copy", "copy_without_receipt"):  # cp -r monday list/golden
        shutil.copytree(out, folder / "golden", ignore=None if way == "copy" else shutil.ignore_patterns(".tine-out"))
    if way.startswith("link"):
        (folder / "golden").symlink_to({"link_to_top": out, "link_to_file": out / "alu/sum"}.get(way, out / "alu"))
    if way == "link_to_file":
        (folder / "golden").rename(folder / "sum")
    script = "for golden in $(find -L . -name sum); do [ $(cat $golden) = 5 ] || exit 1; done"  # The design now gives 5.
    return tine.run("--tests", write_list(folder, {"check": {"command": ["sh", "-c", script]}}, image=image))


@pytest.mark.parametrize("way", ["copy", "link", "link_to_top", "link_to_file", "out_is_the_lists_folder"])
def test_the_suite_finds_its_golden_files(way, tine, tmp_path):
    ran = check_against_golden(tine, tmp_path, way)
    assert ran.code == 1, ran


@pytest.mark.xfail(strict=True, reason="W3706: a link to results that lie in a packed folder is broken for the test")
def test_a_link_leads_to_results_within_the_lists_folder(tine, tmp_path):
    assert check_against_golden(tine, tmp_path, "link_within_the_list").code == 1


def test_the_jobs_own_results_behind_a_link_are_no_input_and_go_stale(tine, tmp_path):
    folder, out = tmp_path / "list", tmp_path / "out"
    folder.mkdir()
    (folder / "results").symlink_to(out)
    for command in ("echo 4 >sum", "[ ! -e results/t/sum ]"):
        tine.check("run", "--tests", write_list(folder, {"t": {"command": command}}, image=str(image_of())), "--out", out)
    assert not (out / "t/sum").exists()


def test_control_the_copy_has_no_receipt(tine, tmp_path):
    assert check_against_golden(tine, tmp_path, "copy_without_receipt").code == 1
