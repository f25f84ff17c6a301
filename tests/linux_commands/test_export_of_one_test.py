"""An export of one test has none of the other tests' files, although its images have the list's folder."""

import random

import pytest

from harness.command import Tine
from harness.images import image_of
from harness.listed import SUBJECT, write_list


@pytest.mark.parametrize("seed", range(3))
def test_it_has_its_own_files_and_no_others(tine, compile_program, tmp_path, seed):
    dice, folder = random.Random(seed), tmp_path / "list"
    (folder / "programs").mkdir(parents=True)
    programs = {name: dice.randbytes(dice.choice([40, 5000, 200_000])) for name in "abcd"}
    for name, program in programs.items():
        (folder / f"programs/{name}.hex").write_bytes(program)
    part = ["command", "before", "after"][seed]
    listed = write_list(folder, dict.fromkeys(programs, {}), image=str(image_of("cmp")), files={"own.hex": "programs/{name}.hex"},
                        **{part: ["cmp", "own.hex", "programs/{name}.hex"]})
    ran = tine.run("--tests", listed, *[compile_program(SUBJECT)] * (part != "command"))
    assert ran.code == 0, ran
    tine.check("export", ran.result["run"], "--task", "b", tmp_path / "export")
    exported = (tmp_path / "export").read_bytes()
    assert [name for name, program in programs.items() if program[:40] in exported or program[-40:] in exported] == ["b"]
    with Tine(tmp_path / "elsewhere") as other:
        other.check("replay", other.check("import", tmp_path / "export").strip())


@pytest.mark.parametrize("use", ["cmp -s vectors /dev/null", "./vectors 2>&-"])
def test_a_test_that_quietly_uses_anothers_file_is_not_exported_without_it(tine, tmp_path, use):
    (folder := tmp_path / "list").mkdir()
    (folder / "vectors").write_text("#!/bin/sh\nexit 1\n")
    (folder / "vectors").chmod(0o755)
    tests = {"a": {"command": "true", "files": {"own": "vectors"}}, "b": {"command": f"{use} || exit 1"}}
    run = tine.run("--tests", write_list(folder, tests, image=str(image_of("cmp", "sh")))).result["run"]
    refused = tine("export", run, "--task", "b", tmp_path / "export")
    assert refused.code == 4 and "vectors is another test's file" in refused.stderr, refused
