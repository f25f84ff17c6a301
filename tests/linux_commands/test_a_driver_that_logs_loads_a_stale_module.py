"""W3708: seconds of straight-line work count as milliseconds, so a driver that reads the time imports a stale module."""

import glob
import subprocess

import pytest

from harness.images import image_of
from harness.listed import write_list

# Like a Verilated model: one long body for each cycle. It takes about two seconds.
MODEL = """#define R4(x) x x x x
int main(void) { volatile unsigned long s = 1; for (int i = 0; i < 1000000; ++i) { R4(R4(R4(R4(R4(s = s * s + 3;))))) } }
"""
DRIVER = """import subprocess, sys, time
for width in (16, 32):
    LOG
    open("config.py", "w").write(f"WIDTH = {width}\\n")
    sys.modules.pop("config", None)
    import config
    subprocess.run("./model")
    assert config.WIDTH != 32, "the design is wrong at 32 bits"
"""


def code_in_tine(tine, tmp_path, log):
    folder = tmp_path / "list"
    folder.mkdir()
    (folder / "driver.py").write_text(DRIVER.replace("LOG", log))
    subprocess.run(["gcc", "-O1", "-xc", "-", "-o", folder / "model"], input=MODEL, text=True, check=True)
    image = image_of("python3", paths=tuple(glob.glob("/usr/lib/python3.*")))
    ran = tine.run("--tests", write_list(folder, {"t": {"command": "python3 driver.py"}}, image=str(image), timeout=60))
    assert b"wrong at 32" in subprocess.run(["/usr/bin/python3", "driver.py"], cwd=folder, env={}, capture_output=True).stderr
    assert ran.code == 0 or "wrong at 32" in ran.stderr, ran
    return ran.code


@pytest.mark.xfail(strict=True, reason="W3708: a driver that reads the time loads a stale module after seconds of work")
def test_a_driver_that_dates_its_log_loads_each_version(tine, tmp_path):
    assert code_in_tine(tine, tmp_path, "print(time.time(), width)") == 1


def test_control_it_does_not_read_the_time(tine, tmp_path):
    assert code_in_tine(tine, tmp_path, "print(width)") == 1
