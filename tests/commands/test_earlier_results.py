"""W120: nothing that an earlier run left at --junit, --result or --out passes for this run's."""

import pytest

from harness.command import RECEIPT
from harness.listed import SUBJECT, write_list

COVERAGE = "write=coverage.dat,# SystemC::Coverage-3\nC 'point' 5"


@pytest.fixture
def subject(compile_program):
    return compile_program(SUBJECT)


def files_in(folder):
    return {str(file.relative_to(folder)) for file in folder.rglob("*") if file.is_file()} - {RECEIPT}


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


def test_out_keeps_no_earlier_waveform(tine, subject, tmp_path):
    for arguments in (["write=waves.vcd,last night"], []):
        tine.check("run", "--out", tmp_path / "results", "--tests", write_list(tmp_path, {"alu": arguments}), subject)
    assert "alu/waves.vcd" not in files_in(tmp_path / "results")


@pytest.fixture
def fetch(tine, subject, tmp_path):
    """Runs a list into results/, and returns what is there besides the tests' text."""

    def run(tests, *flags, **options):
        tine.check("run", "--out", tmp_path / "results", "--tests", write_list(tmp_path, tests), *flags, subject, **options)
        return {name for name in files_in(tmp_path / "results") if not name.endswith(("stdout.log", "stderr.log"))}

    return run


def test_a_test_that_has_left_the_list_leaves_the_folder(fetch, tmp_path):
    fetch({"alu": [], "old": ["write=sim.log,TEST PASSED"]})
    assert fetch({"alu": []}) == set() and not (tmp_path / "results/old").exists()


def test_another_job_or_some_of_the_tests_replace_only_their_own(fetch):
    fetch({"alu": ["write=a,1"], "dma": ["write=a,1"]})
    assert fetch({"uart": ["write=a,1"]}, "--name", "another") == {"alu/a", "dma/a", "uart/a"}
    assert fetch({"alu": [], "dma": []}, "--only", "alu") == {"dma/a", "uart/a"}


def test_what_the_user_made_changed_or_gave_as_an_input_is_never_removed(fetch, tmp_path):
    alu = tmp_path / "results/alu"
    alu.mkdir(parents=True)
    for name in "../coverage.dat", "overwritten":
        (alu / name).write_text("mine")
    kept = ["edited", "replaced", "linked", "input"]
    fetch({"alu": [f"write={name},{name}" for name in (*kept, "overwritten", "moved", "stale")]})
    (alu / "edited").write_text("edited by the user")
    (alu / "copy").write_bytes((alu / "replaced").read_bytes().upper())
    (alu / "copy").rename(alu / "replaced")
    (alu / "linked").rename(tmp_path / "golden")
    (alu / "linked").symlink_to(tmp_path / "golden")
    (alu / "moved").rename(alu / "golden")
    assert fetch({"alu": []}, "--input", f"golden={alu}/input") == {"coverage.dat", "alu/golden", *(f"alu/{name}" for name in kept)}


@pytest.mark.parametrize("was_used", [False, True])
def test_nothing_is_removed_behind_a_link(was_used, fetch, tmp_path):
    (tmp_path / "results").mkdir()
    if was_used:
        fetch({"alu": []}, env={"TINE_HOME": str(tmp_path / "elsewhere")})
    (tmp_path / "merged.dat").write_text("a month's coverage")
    (tmp_path / "results/coverage.dat").symlink_to("../merged.dat")
    fetch({"alu": []})
    assert (tmp_path / "merged.dat").read_text() == "a month's coverage"


def test_a_result_that_matched_its_golden_file_is_not_taken_for_that(fetch, tmp_path):
    (tmp_path / "golden").write_text("42")
    fetch({"alu": ["write=result,42"]}, "--input", tmp_path / "golden")
    assert (tmp_path / "results/alu/result").read_text() == "42"
    assert fetch({"alu": []}, "--input", tmp_path / "golden") == set()


def test_with_no_list_a_run_replaces_only_a_run_of_the_same_command(tine, compile_program, tmp_path):
    program = compile_program("""#include <tine/tine.h>
    #include <fstream>
    int main() { std::ofstream(std::to_string(tine::io::random()) + ".log") << "TEST PASSED"; }""")
    for count, words in enumerate([[program], [program, "--", "other"], ["--seed", 1, program], ["--seed", 2, program]], 1):
        for _ in range(2):
            tine.check("run", "--out", tmp_path / "results", *words)
            assert len(files_in(tmp_path / "results")) == count


def test_coverage_that_another_home_fetched_is_removed(fetch, tmp_path):
    fetch({"alu": [COVERAGE]}, env={"TINE_HOME": str(tmp_path / "elsewhere")})
    assert fetch({"alu": []}) == set()


def test_out_keeps_no_waveform_that_another_home_fetched(fetch, tmp_path):
    fetch({"alu": ["write=waves.vcd,last night"]}, env={"TINE_HOME": str(tmp_path / "elsewhere")})
    assert "alu/waves.vcd" not in fetch({"alu": []})


@pytest.mark.parametrize("command", ["run", "wait"])
def test_a_result_that_became_its_golden_file_does_not_outlast_a_crash(command, tine, subject, tmp_path):
    out = tmp_path / "results"

    def night(test):
        job = "--tests", write_list(tmp_path, {"alu": test}), subject
        return tine(command, "--out", out, *(job if command == "run" else [tine.run(*job).result["run"]])).code

    assert night(["write=signature,42"]) == 0
    (tmp_path / "golden").write_text("42")
    assert night({"args": ["write=signature,42"], "expect": {"signature": "golden"}}) == 0
    assert night({"args": ["crash"], "expect": {"signature": "golden"}}) == 1
    assert not (out / "alu/signature").exists()


def test_a_pattern_that_matches_nothing_tonight_leaves_no_earlier_match(tine, subject, tmp_path):
    for arguments, code in (["write=sim.log,TEST PASSED"], 0), (["crash"], 2):
        run = tine.run("--tests", write_list(tmp_path, {"alu": arguments}), subject).result["run"]
        assert tine("wait", run, "--out", tmp_path / "results", "--only", "*/sim.log").code == code
    assert not files_in(tmp_path / "results")


@pytest.mark.parametrize("use", ["matched", "empty", "live", "list"])
def test_no_file_that_the_job_is_made_from_is_removed(use, fetch, tine, subject, tmp_path):
    text = {"empty": "", "list": '[[test]]\nname = "dut"\n'}.get(use, "42")
    (tmp_path / "golden").write_text(text)
    named = "--name", "nightly"  # Or lists that share no test are taken for two jobs, and nothing is removed.
    expect = {"expect": {"made.toml": "golden"}} if use == "matched" else {}
    fetch({"ref": {"args": [f"write=made.toml,{text}", "write=stale,1"], **expect}}, *named)
    made = tmp_path / "results/ref/made.toml"
    if use == "list":
        tine.check("run", "--out", tmp_path / "results", "--tests", made, *named, subject)
    elif use == "live":
        fetch({"dut": []}, "--live", f"stimulus={made}", *named)
    else:
        fetch({"dut": {"files": {"stimulus": "results/ref/made.toml"}}}, *named)
    assert made.exists() and not made.with_name("stale").exists()


def test_a_tests_folder_that_was_moved_and_linked_keeps_its_files(fetch, tmp_path):
    fetch({"alu": [COVERAGE]})
    kept = (tmp_path / "results/alu").rename(tmp_path / "kept")
    (tmp_path / "results/alu").symlink_to(kept)
    fetch({"alu": []})
    assert (kept / "coverage.dat").exists()
