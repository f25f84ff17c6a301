"""W3704: a rerun that mixes two runs gives one's bytes the other's holes and permissions, so `cp` copies zeros."""

import os

import pytest

from harness.images import image_of
from harness.listed import write_list


def two_nights(tine, tmp_path, is_sparse, script):
    folder, memory = tmp_path / "list", tmp_path / "memory.bin"
    folder.mkdir()
    listed = write_list(folder, {"t": {"command": ["sh", "-c", script]}}, image=str(image_of("cp", "cmp")), files={"m": "../memory.bin"})
    memory.write_bytes(b"boot" + (b"" if is_sparse else bytes((1 << 20) - 4)))
    os.truncate(memory, 1 << 20)
    first = tine.run("--tests", listed, "--seed", 1)
    memory.write_bytes(b"boot" * (1 << 18))
    second = tine.run("--tests", listed, "--seed", 1)
    return first, second


def mixed(tine, tmp_path, is_sparse, flag):
    first, second = two_nights(tine, tmp_path, is_sparse, "cp m work && cmp m work")
    assert first.code == second.code == 0
    one, other = (first, second) if flag == "--inputs-of" else (second, first)
    return tine("rerun", one.result["run"], "--task", "t", flag, other.result["run"])


@pytest.mark.parametrize("flag", ["--inputs-of", "--program-of"])
def test_a_copy_equals_its_original_in_a_mixed_rerun(flag, tine, tmp_path):
    ran = mixed(tine, tmp_path, True, flag)
    assert ran.code == 0, ran


@pytest.mark.parametrize("flag", ["--inputs-of", "--program-of"])
def test_control_the_first_file_has_no_holes(flag, tine, tmp_path):
    ran = mixed(tine, tmp_path, False, flag)
    assert ran.code == 0, ran


def test_why_blames_a_script_of_files_that_lost_its_x_bit(tine, tmp_path):
    (tmp_path / "list").mkdir()
    listed = write_list(tmp_path / "list", {"t": {"command": "./run"}}, image=str(image_of()), files={"run": "../run"})
    for mode in (0o755, 0o644):
        (tmp_path / "run").write_text(f"echo {mode}\n")
        (tmp_path / "run").chmod(mode)
        ran = tine.run("--name", "job", "--tests", listed)
    told = tine("why", ran.result["run"], "--task", "t")
    assert ran.code == 1 and "came with the images" not in told.stdout, told
