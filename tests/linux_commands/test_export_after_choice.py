"""An export of one test has none of the other tests' `files` or `expect`, whichever tests the run had chosen."""

import random

import pytest

from harness.images import image_of
from harness.listed import write_list


def exported_programs(tine, folder, *choice):
    (folder / "programs").mkdir(parents=True)
    programs = {name: random.Random(name).randbytes(5000) for name in ("a", "b", "secret")}
    for name, program in programs.items():
        (folder / f"programs/{name}.hex").write_bytes(program)
    tests = {"a": {"tags": ["smoke"]}, "b": {"tags": ["smoke"]}, "secret": {}}
    listed = write_list(folder, tests, image=str(image_of("cmp")), files={"own.hex": "programs/{name}.hex"},
                        command=["cmp", "own.hex", "own.hex"])
    ran = tine.run("--tests", listed, *choice)
    assert ran.code == 0, ran
    tine.check("export", ran.result["run"], "--task", "b", folder.parent / "export")
    return [name for name, program in programs.items() if program in (folder.parent / "export").read_bytes()]


@pytest.mark.parametrize("choice", [["--only", "b"], ["--tag", "smoke"]], ids=["only", "tag"])
def test_a_run_of_some_tests_exports_only_that_tests_files(tine, tmp_path, choice):
    assert exported_programs(tine, tmp_path / "list", *choice) == ["b"]


def test_nor_those_of_other_seeds_or_behind_a_left_out_tests_links(tine, tmp_path):
    (folder := tmp_path / "list").mkdir()
    (folder / "vectors").mkdir()
    files = {name: random.Random(name).randbytes(5000) for name in ("1.hex", "2.hex", "vectors/plain", "linked", "golden", "unlisted")}
    for name, contents in files.items():
        (folder / name).write_bytes(contents)
    (folder / "vectors/link").symlink_to("../linked")
    tests = {"a": {"seeds": [1, 2], "files": {"own": "{seed}.hex"}}, "b": {"files": {"own": "vectors"}, "expect": {"out": "golden"}}}
    ran = tine.run("--tests", write_list(folder, tests, image=str(image_of("cmp")), command=["cmp", "own", "{seed}.hex"]), "--only", "a-1")
    assert ran.code == 0, ran
    assert "warning" not in tine("export", ran.result["run"], "--task", "a-1", tmp_path / "export").stderr
    assert [name for name, contents in files.items() if contents in (tmp_path / "export").read_bytes()] == ["1.hex", "unlisted"]


def test_control_with_a_run_of_all(tine, tmp_path):
    assert exported_programs(tine, tmp_path / "list") == ["b"]
