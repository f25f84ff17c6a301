"""TINE_HOME keeps each run whole, or refuses to take it."""

import fcntl
import subprocess

import pytest

from harness import build

WAITS = '#include <cstdio>\nint main() { std::puts("ready"); std::fflush(stdout); std::getchar(); }'


def test_a_run_on_private_nodes_is_kept_with_its_program_and_many_inputs(tine, compile_program, tmp_path):
    """L106."""
    (vectors := tmp_path / "vectors").mkdir()
    for number in range(150):
        (vectors / f"{number}.hex").write_text(f"{number}\n")
    run = tine.run("--nodes", 1, "--slots", 1, "--input", vectors, compile_program("int main() {}")).result["run"]
    tine.check("replay", run)
    tine.check("export", run, tmp_path / "run.tine")
    tine.env["TINE_HOME"] = str(tmp_path / "other")
    tine.check("import", tmp_path / "run.tine")
    tine.check("replay", run)


@pytest.mark.parametrize("name", ["index.db", "index.db-shm"])
@pytest.mark.parametrize("flag", ["--input", "--live"])
def test_a_job_that_reads_the_vaults_index_keeps_its_locks(tine, compile_program, flag, name):
    """L107: without them, another command takes itself for the only user, and resets the index's log."""
    path = f"{tine.env['TINE_HOME']}/vault/{name}"
    words = [build.TINE, "run", flag, f"index={path}", compile_program(WAITS)]
    with subprocess.Popen(words, env=tine.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() == b"ready\n"
        with open(path, "r+b") as file, pytest.raises(BlockingIOError):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        job.communicate(b"\n", timeout=120)
    assert job.returncode == 0


def test_a_home_that_another_host_has_claimed_is_refused_until_it_is_handed_over(tine, compile_program, tmp_path):
    """L107."""
    tine.env["TINE_HOME"] = str(home := tmp_path / "shared")
    home.mkdir()
    (home / "host-claim").write_text(f"farm7:{home}\n{'0' * 64}\n")
    refused = tine("run", compile_program("int main() {}"))
    assert refused.code == 2 and "farm7" in refused.stderr and "set TINE_HOME" in refused.stderr
    assert not (home / "vault").exists() and "farm7" in tine("doctor").stdout

    (home / "host-claim").unlink()
    run = tine.run(compile_program("int main() {}")).result["run"]
    assert (home / "host-claim").is_dir()
    tine.env["TINE_HOME"] = str(home.rename(tmp_path / "moved"))
    tine.check("replay", run)
