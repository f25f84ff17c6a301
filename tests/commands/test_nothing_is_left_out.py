"""A test never passes since a file, an argument or an input of its was left out."""

import pytest

from harness.listed import SUBJECT, write_list


@pytest.mark.parametrize("covered", ["top", "input", None])
@pytest.mark.parametrize("default", ["common/program.hex", "common/program.hex/low"])
def test_a_broken_link_uncovers_no_other_file(tine, compile_program, tmp_path, covered, default):
    for name in default, "alu/config":
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).touch()
    (tmp_path / "alu/program.hex").symlink_to("../unbuilt.hex")
    listed = write_list(tmp_path, {"alu": {"files": {"data": "alu"}}}, **({"files": {"data": "common"}} if covered == "top" else {}))
    inputs = ["--input", f"data={tmp_path / 'common'}"] if covered == "input" else []
    done = tine("run", "--tests", listed, *inputs, compile_program(SUBJECT))
    assert (done.code, "leads nowhere" in done.stderr) == ((2, True) if covered else (0, False)), done


def test_a_rerun_of_the_failures_has_the_runs_arguments(tine, compile_program, tmp_path):
    job = ["--tests", write_list(tmp_path, {"alu": []}), compile_program(SUBJECT)]
    night = tine.run(*job, "--", "exit=1").result["run"]
    assert tine("run", "--failed-in", night, *job).code == 1
    assert tine("run", "--failed-in", night, *job, "--", "say=more").code == 1


def test_a_rerun_of_the_failures_is_refused_without_the_runs_inputs(tine, compile_program, tmp_path):
    job = ["--tests", listed := write_list(tmp_path, {"alu": ["exit=1"]}), "--input", f"rom={listed}", compile_program(SUBJECT)]
    rerun = tine("run", "--failed-in", tine.run("--input", f"vectors={listed}", *job).result["run"], *job)
    assert rerun.code == 2 and "had inputs" in rerun.stderr, rerun


def test_one_input_of_a_folder_does_not_stand_for_the_rest(tine, compile_program, tmp_path):
    job = ["--tests", listed := write_list(tmp_path, {"alu": ["exit=1"]}), compile_program(SUBJECT)]
    night = tine.run("--input", f"roms/low={listed}", "--input", f"roms/high={listed}", *job).result["run"]
    rerun = tine("run", "--failed-in", night, "--input", f"roms/high={listed}", *job)
    assert rerun.code == 2 and "roms/low" in rerun.stderr, rerun
    (tmp_path / "roms").mkdir()
    (tmp_path / "roms/whole").touch()
    assert tine("run", "--failed-in", night, "--input", tmp_path / "roms", *job).code == 1
