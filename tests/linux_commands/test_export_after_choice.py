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


@pytest.mark.xfail(strict=True, reason="S3720: a saved list has only the tests that were chosen")
@pytest.mark.parametrize("choice", [["--only", "b"], ["--tag", "smoke"]], ids=["only", "tag"])
def test_a_run_of_some_tests_exports_only_that_tests_files(tine, tmp_path, choice):
    assert exported_programs(tine, tmp_path / "list", *choice) == ["b"]


def test_control_with_a_run_of_all(tine, tmp_path):
    assert exported_programs(tine, tmp_path / "list") == ["b"]
