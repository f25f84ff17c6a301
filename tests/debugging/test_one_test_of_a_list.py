"""One test of a list can be read, replayed and debugged, on a host that has only the run's export."""

import pytest

from harness.command import Tine
from harness.debugger import assert_in_order, gdb
from harness.listed import SUBJECT, by_name, write_list
from harness.processes import wait_until


@pytest.fixture
def run(tine, tmp_path, compile_program):
    """It was made elsewhere, from files that are gone."""
    (tmp_path / "image").write_text("loaded\n")
    tests = {
        "first": ["say=one"],
        "crashes": {"args": ["show=program", "clock", "fork=1,say=child", "crash"], "files": {"program": "image"}},
        "hangs": {"args": ["hang"], "timeout": 0.1},
    }
    with Tine(tmp_path / "elsewhere") as other:
        made = other.run("--slots", 2, "--tests", write_list(tmp_path, tests), compile_program(SUBJECT, "-g"))
        other.check("export", made.result["run"], tmp_path / "export")
    (tmp_path / "image").unlink()
    tine.check("import", tmp_path / "export")
    assert tine.wait(made.result["run"]).files == made.files
    return made.result["run"]


def test_logs_has_each_tests_text(tine, run):
    files = tine.wait(run).files
    one = tine("logs", run, "--task", "crashes")
    assert (one.stdout.encode(), one.stderr) == (files["crashes/stdout.log"], "constructed\n") and one.stdout.startswith("loaded\n")
    assert tine.check("logs", run).encode() == b"".join(files[f"{name}/stdout.log"] for name in by_name(tine, run))
    assert "give --task 0.1" in tine("logs", run, "--task", "0.1.0").stderr


def test_each_test_replays(tine, run):
    for task in ["0", "first", "crashes", "hangs", "0.1.0"]:
        tine.check("replay", run, "--task", task, "--slots", 2)


def test_gdb_starts_a_test_at_main_and_stops_where_it_ended(tine, run):
    text = gdb(tine, run, "crashes", "print argv[1]", "continue", "backtrace")
    assert_in_order(text, "main (", '"show=program"', "loaded", "SIGSEGV", "Obey")
    last_line = tine.check("logs", run, "--task", "hangs").splitlines()[-1]
    text = gdb(tine, run, "hangs", "continue", "backtrace", "continue")
    assert_in_order(text, "SIGXCPU", "CountForEver")
    assert last_line in text
    assert "ObeyInChildren" in gdb(tine, run, "0.1.0", "backtrace")


@pytest.mark.xfail(reason="NQA1: the record of an open run names no files", strict=True)
def test_an_ended_tests_text_can_be_read_while_others_run(tine, tmp_path, compile_program):
    tests = write_list(tmp_path, {"first": ["say=one"], "holds": ["hang"]})
    run = wait_until(tine.start_run("--slots", 2, "--tests", tests, compile_program(SUBJECT)).run_id, "the run is accepted")
    wait_until(lambda: by_name(tine, run).get("first", {}).get("verdict") == "passed", "the first test has passed")
    assert tine.check("logs", run, "--task", "first") == "one\n"
