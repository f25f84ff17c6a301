"""An exit is told by an error only if the test has said nothing else since, on either stream."""

import pytest

from harness.kernel import CONDA, conda_image, tools_image
from harness.listed import write_list

pytestmark = pytest.mark.skipif(not (CONDA / "bin/cocotb-config").exists(),
                                reason="`make test-packages` needs micromamba to install cocotb")

RUNNER = """import os
from cocotb_tools.runner import get_runner
runner = get_runner("icarus")
runner.build(sources=["top.v"], hdl_toplevel="top")
runner.test(hdl_toplevel="top", test_module="checks")
assert not os.getenv("NEW_BUG"), "the memory dump is wrong"
"""
CHECKS = 'import cocotb\n@cocotb.test()\nasync def parity(dut):\n    assert False, "parity differs"\n'
CHECKER = """import logging, os, sys
logging.error("parity differs")
if os.getenv("NEW_BUG"):
    print("FAILED: the memory dump is wrong")
    sys.exit(1)
"""
WAIVE = [{"test": "t", "error": "parity differs", "reason": "BUG-1"}]


def run(tine, tmp_path, command, *flags, waive=()):
    folder = tmp_path / "bench"
    folder.mkdir(exist_ok=True)
    for name, text in {"top.v": "module top(input a); endmodule", "checks.py": CHECKS, "run.py": RUNNER, "check.py": CHECKER}.items():
        (folder / name).write_text(text)
    images = [str(tools_image()), str(conda_image())]
    keys = {"image": images, "env": {"PATH": f"{CONDA}/bin:/usr/bin"}, "timeout": 100, "fail": "^ERROR:root"}
    return tine.run("--name", "job", "--tests", write_list(folder, {"t": {"command": command}}, waive, **keys), *flags).code


@pytest.mark.parametrize("script", ["run.py", "check.py"])
def test_a_waiver_hides_no_later_failure(tine, tmp_path, script):
    assert run(tine, tmp_path, f"NEW_BUG=1 python3 {script}", waive=WAIVE) == 1


@pytest.mark.parametrize("script", ["run.py", "check.py"])
def test_the_gate_sees_a_later_failure(tine, tmp_path, script):
    assert run(tine, tmp_path, f"python3 {script}") == 1
    assert run(tine, tmp_path, f"NEW_BUG=1 python3 {script}", "--fail-on", "new") == 1


@pytest.mark.parametrize("script", ["run.py", "check.py"])
def test_control_with_both_on_one_stream(tine, tmp_path, script):
    assert run(tine, tmp_path, f"python3 {script} 2>&1", waive=WAIVE) == 0
    assert run(tine, tmp_path, f"NEW_BUG=1 python3 {script} 2>&1", waive=WAIVE) == 1


SUMMARY = "echo 'UVM_ERROR tb.sv(1) @ 0: env [CMP] parity differs'; echo 'UVM_ERROR :    1'; exit 1"
ON_STDERR = [("tb.v:3: warning: Port 1 expects 8 bits\\ntb.v:3:        : Padding 4 high bits", 0),
             ("%%Warning-WIDTH: tb.sv:3: narrow\\n    3 | a = b;", 0), ("the dump has 3, not 4", 1)]


@pytest.mark.parametrize(("words", "code"), ON_STDERR)
def test_only_a_warning_may_end_stderr_beside_a_summary(tine, tmp_path, words, code):
    assert run(tine, tmp_path, f"printf '{words}\\n' >&2; {SUMMARY}", waive=WAIVE) == code


def test_a_known_error_on_stderr_hides_no_later_complaint_in_plain_words(tine, tmp_path):
    assert run(tine, tmp_path, "echo 'ERROR:root:parity differs' >&2; echo 'the dump has 3, not 4'; exit 1", waive=WAIVE) == 1
