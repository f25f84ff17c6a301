"""Doubt about TINE_HOME's files never costs a run whose bytes are sound."""

import contextlib
import json
import os
import shutil
import signal
import sqlite3
import subprocess

import pytest

from harness.build import REPO, compile_tool
from harness.processes import wait_until

LOG_HEADER_BYTES, FRAME_HEADER_BYTES = 32, 24
OUTPUT = """
#include <tine/tine.h>
#include <random>
int main(int, char** argv) {
  std::vector<std::uint64_t> words(40'000);
  std::generate(words.begin(), words.end(), std::mt19937_64(std::stoi(argv[1])));
  tine::output("words", std::as_bytes(std::span(words)));
}
"""


@pytest.fixture
def run(tine, compile_program):
    program = compile_program(OUTPUT)
    return lambda seed: tine.run(program, "--", seed)


def unreadable(part_of_path, **more):
    preload = compile_tool(REPO / "tests/faults/unreadable.cc", "-shared", "-fPIC")
    return {"LD_PRELOAD": str(preload), "UNREADABLE": part_of_path, **more}


def assert_kept(tine, run, outcomes):
    tine.check("rm", run(99).result["run"])  # Which collects the garbage.
    for before in outcomes:
        after = tine.wait(before.result["run"])
        assert after.code == 0 and after.files == before.files, after


def save_with_one_pack(tine, run):
    """A run, and the name of a pack that it needs."""
    run(0)
    earlier = set((tine.home / "vault/packs").iterdir())
    saved = run(1)
    pack = next(pack for pack in set((tine.home / "vault/packs").iterdir()) - earlier
                if saved.files["words"][:64] in pack.read_bytes())
    return saved, pack.name


@pytest.mark.parametrize("part", ["pack", "index"])
def test_a_read_error_that_passes_loses_nothing(tine, run, part):
    saved, pack = save_with_one_pack(tine, run)
    fault = unreadable(pack if part == "pack" else "/index.db")
    for _ in range(2):
        assert tine.wait(saved.result["run"], env=fault).code != 0
    assert_kept(tine, run, [saved])
    assert tine("ls").stderr == ""


@pytest.mark.xfail(reason="A56: a pack that could not be read is kept, though no run is left", strict=True, raises=AssertionError)
def test_a_pack_with_a_bad_sector_goes_with_its_run(tine, run):
    saved, pack = save_with_one_pack(tine, run)
    tine.wait(saved.result["run"], env=unreadable(pack))
    for listed in json.loads(tine("ls", "--json", env=unreadable(pack)).stdout):
        tine("rm", listed["run"], env=unreadable(pack))
    assert not (tine.home / "vault/packs" / pack).exists()


def test_a_pack_that_is_missing_for_a_while_loses_nothing(tine, run):
    saved, pack = save_with_one_pack(tine, run)
    (tine.home / "vault/packs" / pack).rename(tine.home / "elsewhere")
    assert tine.wait(saved.result["run"]).code != 0
    (tine.home / "elsewhere").rename(tine.home / "vault/packs" / pack)
    assert_kept(tine, run, [saved])


def test_a_salvage_that_is_killed_in_its_last_step_is_finished_by_the_next_command(tine, run):
    saved, pack = save_with_one_pack(tine, run)
    assert tine("export", saved.result["run"], tine.home / "exported", env=unreadable(pack, FATAL_RENAME="index.salvaged")).code == -signal.SIGKILL
    assert_kept(tine, run, [saved])


def test_a_ruined_first_page_of_the_index_loses_nothing(tine, run):
    saved = run(1)
    with open(tine.home / "vault/index.db", "r+b") as index:
        index.write(b"\x55" * 4096)
    assert "was damaged" in tine("ls").stderr
    assert_kept(tine, run, [saved])


def test_a_log_that_is_cut_short_after_a_crash_loses_no_run(tine, run, compile_program):
    running = tine.start_run(compile_program("int main() { for (volatile bool spins = true; spins;) continue; }"))
    wait_until(running.run_id, "it is submitted")  # So no other command is the last to close the index.
    log = tine.home / "vault/index.db-wal"
    size = log.stat().st_size
    saved = run(1)
    running.process.kill()
    running.wait()
    os.truncate(log, size)
    after = tine.wait(saved.result["run"])
    assert after.code == 0 and after.files == saved.files, after


def test_one_wrong_bit_in_the_log_after_a_crash_loses_no_run(tine, run, compile_program):
    """Saves leave the log at once, so a running job's progress gives it frames to damage."""
    running = tine.start_run(compile_program(GOES_ON_WHEN_TOLD), stdin=subprocess.PIPE)
    wait_until(running.text_so_far, "it has begun")
    saved = [run(seed) for seed in range(3)]
    log = tine.home / "vault/index.db-wal"
    os.write(running.process.stdin.fileno(), b".")
    wait_until(lambda: log.stat().st_size > LOG_HEADER_BYTES + FRAME_HEADER_BYTES, "the log has a frame")
    running.kill()
    crashed = shutil.copytree(tine.home / "vault", tine.folder / "crashed")
    for offset in range(0, LOG_HEADER_BYTES + FRAME_HEADER_BYTES + 1, 4):
        shutil.rmtree(tine.home / "vault")
        shutil.copytree(crashed, tine.home / "vault")
        stored = bytearray(log.read_bytes())
        stored[offset] ^= 1
        log.write_bytes(stored)
        for before in saved:
            after = tine.wait(before.result["run"])
            assert after.code == 0 and after.files == before.files, (offset, after)


def test_a_live_run_whose_host_file_cannot_be_opened_is_not_called_aborted(tine, compile_program):
    running = tine.start_run(compile_program("int main() { for (volatile bool spins = true; spins;) continue; }"))
    run = wait_until(running.run_id, "it is submitted")
    host_file = tine.home / f"scratch/{run}.host"
    host_file.unlink()
    host_file.symlink_to(host_file)  # Modes would not bind root.
    outcome = tine.wait(run)
    assert outcome.code != 0 and outcome.result is None and ".host" in outcome.stderr, outcome
    assert "aborted" not in tine("ls").stdout


GOES_ON_WHEN_TOLD = """
#include <tine/tine.h>
#include <cstdio>
int main() {
  do tine::fork([] { puts("step"); }).join();
  while (getchar() != EOF);
}
"""


def test_a_command_that_stops_in_the_middle_of_a_read_costs_no_run(tine, compile_program):
    """It takes a minute, which is how long a run's last save waits for such a command."""
    program = compile_program(GOES_ON_WHEN_TOLD)
    ending, going_on = runs = [tine.start_run(program, stdin=subprocess.PIPE) for _ in range(2)]
    wait_until(lambda: all(running.text_so_far() for running in runs), "both have begun")
    with contextlib.closing(sqlite3.connect(f"file:{tine.home}/vault/index.db?mode=ro", uri=True)) as reader:
        reader.execute("BEGIN")
        reader.execute("SELECT count(*) FROM manifests").fetchall()
        os.write(going_on.process.stdin.fileno(), b".")
        wait_until(lambda: going_on.text_so_far() == "step\n" * 2, "one has saved more text")
        ending.process.stdin.close()
        ended = ending.wait()
        assert ended.code != 0 and "resume it or kill it" in ended.stderr, ended
    going_on.process.stdin.close()
    assert going_on.wait().code == 0, going_on.wait()
    assert tine.wait(ending.run_id()).code == 0
