"""B3703: a user other than root cannot get an output over a read-only one that --out delivered, and last night's stays."""

import ctypes
import os

import pytest

from harness.images import image_of
from harness.listed import write_list

PRCTL, PR_CAPBSET_DROP, CAP_DAC_OVERRIDE = ctypes.CDLL(None).prctl, 24, 1


def obey_permissions():
    assert os.geteuid() != 0 or PRCTL(PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, 0, 0, 0) == 0


def second_night(tine, tmp_path, mode, way):
    folder, out, image = tmp_path / "list", tmp_path / "out", str(image_of("chmod"))
    folder.mkdir()
    for night, flags in {"first": [], "second": ["--input", f"last={out}/t/rom"] if way == "input" else []}.items():
        listed = write_list(folder, {"t": {"command": ["sh", "-c", f"echo {night} >rom; chmod {mode} rom"]}}, image=image)
        ran = tine("run", "--tests", listed, "--out", out, *flags, preexec_fn=obey_permissions)
        if way == "no_receipt":  # As after `cp -r out/* elsewhere`.
            (out / ".tine-out").unlink()
    assert ran.code == 0 and (out / "t/rom").read_text() == "second\n", ran


@pytest.mark.parametrize("way", ["input", "no_receipt"])
def test_an_output_overwrites_a_read_only_one(way, tine, tmp_path):
    second_night(tine, tmp_path, 444, way)


@pytest.mark.parametrize("way", ["input", "no_receipt"])
def test_control_it_is_writable(way, tine, tmp_path):
    second_night(tine, tmp_path, 644, way)
