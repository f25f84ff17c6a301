"""--out never removes a file that is an input of the run, or that the user has moved away."""

import os
import shutil
import subprocess

import pytest

from harness.build import TINE
from harness.listed import write_list

SOURCE = r"""
#include <fstream>
int main() {
  std::string name, text;
  if (std::ifstream("/in/plan") >> name >> text) std::ofstream(name) << (text == "-" ? "" : text);
}"""


@pytest.mark.parametrize("how,text", [("control", "new"), ("unchanged", "same"), ("empty", "-"), ("moved", "new")])
def test_the_file_stays(tine, compile_program, tmp_path, how, text):
    out, plan, first = tmp_path / "results", tmp_path / "plan", tmp_path / "first"
    kept = out / "saved/next"

    def run(state):
        tine.check("run", "--out", out, "--input", plan, "--input", f"state={state}", compile_program(SOURCE))

    first.write_text("same")
    plan.write_text(f"saved/next {text}")
    run(first)
    plan.write_text("report done")
    if how == "moved":
        kept = kept.parent.rename(tmp_path / "archive") / "next"
        (out / "saved").symlink_to(kept.parent)
        run(first)
    else:
        run(kept)
    assert kept.exists()


def bench(compile_program, path, name):
    """It writes NAME.vcd."""
    path.parent.mkdir(exist_ok=True)
    path.unlink(missing_ok=True)
    return shutil.copy(compile_program(f'#include <fstream>\nint main() {{ std::ofstream("{name}.vcd") << "{name}"; }}'), path)


@pytest.mark.parametrize("command", ["run", "wait"])
@pytest.mark.parametrize("how", ["no list", "two lists", "lists that share a test", "one program", "one path"])
def test_another_job_of_the_same_default_name_keeps_its_files(tine, compile_program, tmp_path, command, how):
    out = tmp_path / "results"
    for name in "alu", "cache":
        (tmp_path / name).mkdir()
        folder = tmp_path / ("obj_dir" if how.startswith("one") else name)
        job = [bench(compile_program, folder / "Vtb", "alu" if how == "one program" else name)]
        if how != "no list":
            tests = {name: [], "smoke": []} if how in ("lists that share a test", "one program") else {name: []}
            job += ["--tests", write_list(folder if how == "one path" else tmp_path / name, tests)]
        tine.check(command, "--out", out, *(job if command == "run" else [tine.run(*job).result["run"]]))
    assert (out / ("alu.vcd" if how == "no list" else "alu/alu.vcd")).read_text() == "alu"


@pytest.mark.parametrize("flags", [[], ["--name", "nightly"]])
def test_a_program_that_was_built_again_is_the_same_job(tine, compile_program, tmp_path, flags):
    for name in "alu", "cache":
        tine.check("run", "--out", tmp_path / "results", *flags, bench(compile_program, tmp_path / "Vtb", name))
    assert set(os.listdir(tmp_path / "results")) == {"cache.vcd", ".tine-out"}


def test_what_a_build_in_another_folder_left_is_pointed_out(tine, compile_program, tmp_path):
    for name in "alu", "cache":
        outcome = tine("run", "--out", tmp_path / "results", bench(compile_program, tmp_path / name / "Vtb", name))
    assert outcome.code == 0 and "alu.vcd" in outcome.stderr, outcome


@pytest.mark.parametrize("use", ["input", "live", "list", "input of a refused flag"])
def test_a_report_that_the_job_is_made_from_stays(tine, compile_program, tmp_path, use):
    program, result, junit = compile_program(SOURCE), tmp_path / "r.json", tmp_path / "r.xml"
    tine.check("run", "--result", result, "--junit", junit, program)
    before = result.read_bytes()
    flags = {"live": ["--live", f"last={result}"], "list": ["--tests", write_list(tmp_path, {"a": {"files": {"last": "r.json"}}})]}
    slip = ["--no-such-flag"] if "refused" in use else []
    assert tine("run", *slip, *flags.get(use, ["--input", f"last={result}"]), "--result", result, "--junit", junit, program).code == 2
    assert result.read_bytes() == before and not junit.exists()


@pytest.mark.parametrize("words", [["run", "+cycles=5"], ["wait", "abc"], ["run", "{bench}"]])
def test_a_program_that_slipped_into_a_reports_place_stays(tine, compile_program, tmp_path, words):
    program = bench(compile_program, tmp_path / "bench", "alu")
    assert tine(words[0], "--junit", program, words[1].format(bench=program)).code == 2
    assert program.read_bytes().startswith(b"\x7fELF")


def test_a_report_may_lie_in_a_folder_of_inputs(tine, compile_program, tmp_path):
    (folder := tmp_path / "work").mkdir()
    (folder / "data").write_text("1")
    (folder / "r.json").touch()
    for _ in range(2):
        tine.check("run", "--input", folder, "--result", folder / "r.json", compile_program(SOURCE))
        assert "output_hash" in (folder / "r.json").read_text()


def test_a_folder_that_cannot_be_read_does_not_fail_the_run(compile_program, tmp_path):
    (private := tmp_path / "results/alu/private").mkdir(parents=True)
    private.chmod(0)
    as_user = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    job = ["--out", tmp_path / "results", "--tests", write_list(tmp_path, {"alu": []}), compile_program(SOURCE)]
    ended = subprocess.run([*as_user, TINE, "run", *job], env=os.environ | {"TINE_HOME": str(tmp_path / "home")}, stdin=subprocess.DEVNULL)
    private.chmod(0o700)
    assert ended.returncode == 0
