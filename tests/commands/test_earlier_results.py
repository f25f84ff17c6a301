"""W120: nothing that an earlier run left at --junit, --result or --out passes for this run's."""

import pytest

from harness.listed import SUBJECT, write_list

COVERAGE = "write=coverage.dat,# SystemC::Coverage-3\nC 'point' 5"


@pytest.fixture
def subject(compile_program):
    return compile_program(SUBJECT)


def files_in(folder):
    return {str(file.relative_to(folder)) for file in folder.rglob("*") if file.is_file()}


@pytest.mark.parametrize("slip", [["run", "--seed", "3fa9c1e"], ["run", "--seed"], ["run", "--no-such-flag"], ["wait", "--only", "a"]])
def test_a_refused_command_leaves_no_earlier_report(slip, tine, subject, tmp_path):
    junit, result = tmp_path / "results.xml", tmp_path / "result.json"
    rest = ["--junit", junit, f"--result={result}", "--tests", write_list(tmp_path, {"smoke": []}), subject]
    tine.check("run", *rest)
    assert junit.exists() and result.exists()
    assert tine(*slip, *rest).code == 2
    assert not junit.exists() and not result.exists()


def test_a_refused_command_spares_a_file_that_slipped_into_a_reports_place(tine, tmp_path):
    (tmp_path / "bench").write_text("the only copy")
    assert tine("run", "--junit", tmp_path / "bench").code == 2
    assert (tmp_path / "bench").read_text() == "the only copy"


def test_out_keeps_no_earlier_log_or_coverage_and_spares_the_users_files(tine, subject, tmp_path):
    out = tmp_path / "results"
    passing = {"args": [COVERAGE, "write=sim.log,TEST PASSED"], "logs": ["sim.log"]}
    tine.check("run", "--out", out, "--tests", write_list(tmp_path, {"alu": passing, "dma": passing}), subject)
    assert {"coverage.dat", "dma/sim.log", "dma/stdout.log"} <= files_in(out)
    own = {"notes.txt", "dma/notes.txt"}
    for name in own:
        (out / name).write_text("mine")

    tonight = write_list(tmp_path, {"alu": ["crash"], "dma": ["hang"]}, logs=["sim.log"])
    fresh = tine.run("--timeout", 2, "--tests", tonight, subject)
    again = tine("wait", fresh.result["run"], "--out", out)
    assert files_in(out) == set(fresh.files) | own
    assert "dma/notes.txt" in again.stderr


def test_a_pattern_of_logs_removes_no_file_of_the_users(tine, subject, tmp_path):
    (tmp_path / "alu").mkdir()
    (tmp_path / "alu/golden.log").write_text("mine")
    tine.check("run", "--out", tmp_path, "--tests", write_list(tmp_path, {"alu": ["write=sim.log,fine"]}, logs=["*.log"]), subject)
    assert (tmp_path / "alu/golden.log").read_text() == "mine"


def test_fetching_some_files_spares_those_that_were_fetched_before(tine, subject, tmp_path):
    whole = tine.run("--tests", write_list(tmp_path, {"alu": [COVERAGE], "dma": [COVERAGE]}), subject)
    for only in ("coverage.dat", "alu", "dma"):
        tine.check("wait", whole.result["run"], "--out", tmp_path / "results", "--only", only)
    assert files_in(tmp_path / "results") == set(whole.files)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W120: Tine cannot tell its earlier files from the user's")
def test_out_keeps_no_earlier_waveform(tine, subject, tmp_path):
    for arguments in (["write=waves.vcd,last night"], []):
        tine.check("run", "--out", tmp_path / "results", "--tests", write_list(tmp_path, {"alu": arguments}), subject)
    assert "alu/waves.vcd" not in files_in(tmp_path / "results")
