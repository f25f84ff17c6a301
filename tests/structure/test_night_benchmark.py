"""The night's benchmarks are too long to run here. But they must start, and their check must be able to fail."""

import os
import subprocess
import sys

import pytest

from harness.build import REPO

CHECKS_ONE_TEST = """
import sys
from pathlib import Path
import real_jobs, real_peer, real_tine, whole_night

plant, folder = sys.argv[1], Path(sys.argv[2])
test_list = real_jobs.TestList("chip", "ann", 10, 1, [real_jobs.Test("t", 1, 1)])
(folder / "stdout.log").write_text("9 cycles, sum 02ab\\nTEST PASSED\\n")
(folder / "sim.log").write_text("right")
peer = real_peer.Morning(1, {"t": real_peer.Native(real_peer.native_answer(folder, test_list), 1)}, 0)
if plant in ("sim.log", "other.log"):
    (folder / plant).write_text("wrong")
answers = {} if plant == "no test" else {"t": real_peer.answer(folder, "passed" if plant == "verdict" else "failed")}
whole_night.check(real_jobs.Night([test_list], []), [real_tine.Finished(1, {}, "", answers)], peer, [])
"""


def python(*arguments):
    env = os.environ | {"PYTHONPATH": f"{REPO}/tests:{REPO}/bench/night:{REPO}/bench/growth"}
    return subprocess.run([sys.executable, *arguments], cwd=REPO, env=env, capture_output=True, text=True)


@pytest.mark.parametrize("script", ["night/whole_night.py", "night/night.py", "farm/farm_night.py", "growth/night_growth.py",
                                    "interfaces/interfaces.py", "farm/watch.py", "farm/timeline.py", "farm/bystanders.py"])
def test_it_starts(script):
    done = python(f"bench/{script}", "--help")
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("plant", ["nothing", "verdict", "sim.log", "other.log", "no test"])
def test_each_wrong_answer_is_found(plant, tmp_path):
    done = python("-c", CHECKS_ONE_TEST, plant, tmp_path)
    assert (done.returncode, done.stderr) == ((0, "") if plant == "nothing" else (1, "wrong answer from t\n"))
