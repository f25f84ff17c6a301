"""A waiver names a cocotb test's assertion, and covers its summary and its wrapper's exit, but no other assertion."""

import shutil
from pathlib import Path

import pytest

from harness.kernel import CONDA, conda_image, tools_image
from harness.listed import by_name, write_list

BENCH = """import os
import cocotb

@cocotb.test()
async def sums(dut):
    assert "sum" not in os.environ["BUGS"], "the sum is wrong"
    assert "carry" not in os.environ["BUGS"], "the carry was lost"

@cocotb.test()
async def clears(dut):
    assert "zero" not in os.environ["BUGS"], "the zero flag is low"
"""
RUNNER = """from cocotb_tools.runner import get_runner
runner = get_runner("icarus")
runner.build(sources=["acc.v"], hdl_toplevel="acc")
runner.test(hdl_toplevel="acc", test_module="acc_bench")
"""


@pytest.mark.skipif(not (CONDA / "bin/cocotb-config").exists(), reason="`make test-packages` needs micromamba to install cocotb")
@pytest.mark.parametrize("command", ["make SIM=icarus", "python3 run.py"])
def test_only_the_known_assertion_is_waived(command, tine, tmp_path):
    folder = shutil.copytree(Path(__file__).parent / "flows/cocotb", tmp_path / "bench")
    (folder / "acc_bench.py").write_text(BENCH)
    (folder / "run.py").write_text(RUNNER)
    tests = {bugs: {"env": {"BUGS": bugs}} for bugs in ("none", "carry", "sum", "carry-zero")}
    waiver = {"test": "*", "error": "the carry was lost", "reason": "BUG-1"}
    images = [str(tools_image()), str(conda_image())]
    ran = tine.run("--tests", write_list(folder, tests, [waiver], image=images, command=command, env={"PATH": f"{CONDA}/bin:/usr/bin"}))
    found = by_name(tine, ran.result["run"])
    assert [found[name]["verdict"] for name in tests] == ["passed", "waived", "failed", "failed"], found
    assert found["carry-zero"]["reason"].startswith("acc_bench.clears failed: AssertionError: the zero flag is low, at acc_bench.py:11")
