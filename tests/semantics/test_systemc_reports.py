"""What SystemC's report handler prints, as a test's verdict takes it."""

from harness.listed import SUBJECT, verdicts, write_list


def test_a_fatal_report_fails_its_test_as_an_error_does(tine, compile_program, tmp_path):
    tests = {severity: ["say=", f"say={severity}: scoreboard: mismatch", "say=In file: tb.cpp:10"] for severity in ("Error", "Fatal")}
    run = tine.run("--tests", write_list(tmp_path, tests), compile_program(SUBJECT)).result["run"]
    assert verdicts(tine, run) == {"Error": "failed", "Fatal": "failed"}
