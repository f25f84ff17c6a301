"""What `export`, `import`, --out and --result leave behind is whole, on the disk, and of the run that was asked for."""

import fcntl
import os
import re
import resource
import time

import pytest

from harness.build import TINE
from harness.command import Tine
from harness.processes import cpu_seconds_below, wait_until

SAVER = r"""
#include <fstream>
#include <random>
int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) {
    std::ofstream file(std::string("/out/") + argv[i]);
    std::mt19937 bits(i);
    for (int word = 0; word < 100000; ++word) file << bits();
  }
}
"""


@pytest.fixture
def saver(compile_program):
    return compile_program(SAVER)


def lose_packs(tine):
    for pack in (tine.home / "vault/packs").iterdir():
        pack.write_bytes(bytes(pack.stat().st_size))


def synced_by(tine, *arguments):
    """The paths that the command syncs, in order, by the names that they have in the end."""
    log = tine.new_folder() / "calls"
    Tine(tine.folder, "strace").check("-y", "-o", log, "-e", "trace=fsync,fdatasync,rename", TINE, *arguments)
    renamed = dict(re.findall(r'rename\("(.*)", "(.*)"\)', log.read_text()))
    return [renamed.get(path, path) for path in re.findall(r"sync\(\d+<(.*)>\)", log.read_text())]


def test_what_is_handed_over_is_synced_with_its_folders(tine, saver):
    run, folder = tine.run(saver, "--", "deep/wave").result["run"], tine.new_folder()
    assert synced_by(tine, "export", run, folder / "run.tine")[-2:] == [f"{folder}/run.tine", str(folder)]
    synced = synced_by(tine, "wait", run, "--out", folder / "out", "--result", folder / "result")
    assert {f"{folder}/out{name}" for name in ("", "/deep", "/deep/wave")} <= set(synced[: synced.index(f"{folder}/result")])


def test_an_export_that_fails_leaves_the_last_one(tine, saver):
    run, folder = tine.run(saver, "--", "wave").result["run"], tine.new_folder()
    tine.check("export", run, folder / "backup")
    sound = (folder / "backup").read_bytes()
    lose_packs(tine)
    assert tine("export", run, folder / "backup").code != 0
    assert {file.name: file.read_bytes() for file in folder.iterdir()} == {"backup": sound}


def test_an_export_keeps_a_files_link_and_mode(tine, saver):
    run, folder = tine.run(saver).result["run"], tine.new_folder()
    (folder / "real").touch(0o600)
    (folder / "link").symlink_to("real")
    tine.check("export", run, folder / "link")
    assert (folder / "link").is_symlink() and (folder / "real").stat().st_mode & 0o777 == 0o600
    assert tine.check("export", run, "/dev/stdout").encode(errors="surrogateescape") == (folder / "real").read_bytes()


@pytest.mark.parametrize("how", ["import", "run", "run --nodes"])
def test_a_new_run_does_not_rest_on_what_the_home_has_lost(tine, saver, tmp_path, how):
    elsewhere = Tine(tmp_path / "elsewhere")
    original = elsewhere.run(saver, "--", "wave")
    elsewhere.check("export", original.result["run"], tmp_path / "exported")
    tine.run(saver, "--", "wave")
    lose_packs(tine)
    if how == "import":
        run = tine.check("import", tmp_path / "exported").strip()
    else:
        run = tine("run", *(["--nodes", 1] if "nodes" in how else []), saver, "--", "wave").stderr.split()[2]
    assert tine.wait(run).answer == original.answer
    tine.check("replay", run)


def test_importing_a_run_again_starts_its_retention_again(start_cluster, saver, tmp_path):
    cluster = start_cluster(3, "--slots", 1, "--memory", "128M")
    imported, other = (cluster.run(saver).result["run"] for _ in range(2))
    cluster.check("export", imported, tmp_path / "exported")
    ended = time.monotonic()
    time.sleep(20)  # Their age is the subject.
    assert cluster.check("import", tmp_path / "exported").strip() == imported
    cluster.check("cluster", "retain", "--days", (time.monotonic() - ended) / 86400)
    wait_until(lambda: cluster("logs", other).code == 2, "the younger run has expired")
    cluster.check("logs", imported)


@pytest.mark.parametrize("fault", ["full disk", "no cluster", "no program"])
def test_a_run_that_fails_leaves_no_earlier_report(tine, saver, fault):
    folder = tine.new_folder()
    reports = "--result", folder / "result", "--junit", folder / "junit", "--out", folder / "out"
    run = tine("run", *reports, saver, "--", "wave").stderr.split()[2]
    wave = (folder / "out/wave").read_bytes()
    if fault == "full disk":
        outcome = tine("wait", run, *reports, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 19, 1 << 19)))
    else:
        outcome = tine("run", *reports, *(["--cluster", folder / "none", saver] if fault == "no cluster" else [folder / "none"]))
        assert not (folder / "junit").exists()
    assert outcome.code != 0 and not (folder / "result").exists(), outcome
    assert (folder / "out/wave").read_bytes() == wave


def test_names_that_are_too_long_for_linux_are_shortened(tine, saver):
    long = "a" * 200 + "%d" + "a" * 100 + ".log"
    outcome = tine.run(saver, "--", long % 1, long % 2, f"{long % 3}/wave", "summary")
    assert outcome.code == 0 and outcome.result["status"] == "ok" and outcome.stderr.count("too long for Linux") == 3, outcome
    assert sorted(outcome.files.values()) == sorted(tine.run(saver, "--", 1, 2, 3, 4).files.values())


def test_an_output_that_cannot_be_written_does_not_keep_back_the_others(tine, saver):
    folder = tine.new_folder()
    (folder / "report").mkdir()
    assert tine("run", "--out", folder, saver, "--", "report", "summary").code == 4
    assert (folder / "summary").exists()


def test_a_folder_that_cannot_be_made_for_an_output_is_not_called_bad_usage(tine, saver, tmp_path):
    (tmp_path / "logs").touch()
    outcome = tine("run", "--out", tmp_path, saver, "--", "logs/a")
    assert outcome.code == 4 and "cannot make the folder" in outcome.stderr, outcome


def test_no_release_collects_under_another(tine, saver, compile_program):
    """The previous one locks TINE_HOME itself, as this test does."""
    assert tine.run(saver).code == 0
    theirs = os.open(tine.home, os.O_RDONLY)
    fcntl.flock(theirs, fcntl.LOCK_SH)
    tine.check("rm", tine.run(saver, "--", "a").result["run"])
    assert (tine.home / "has-garbage").exists()
    fcntl.flock(theirs, fcntl.LOCK_UN)
    tine.check("ls")
    assert not (tine.home / "has-garbage").exists()

    running = tine.start_run(compile_program("int main() { for (;;) {} }"))
    wait_until(lambda: cpu_seconds_below(running.pid) > 0.1, "the job runs")
    with pytest.raises(BlockingIOError):
        fcntl.flock(theirs, fcntl.LOCK_EX | fcntl.LOCK_NB)
    running.process.terminate()
    running.wait()
    os.close(theirs)


def test_sigterm_just_after_a_run_has_ended_still_leaves_its_result(tine, compile_program, tmp_path):
    source = '#include <fstream>\nint main() { for (int i = 0; i < 3000; ++i) std::ofstream("/out/" + std::to_string(i)) << i; }'
    running = tine.start("run", "--out", tmp_path / "out", "--result", tmp_path / "result", compile_program(source))
    wait_until(lambda: any((tmp_path / "out").glob("*")), "the first output is written")
    running.process.terminate()
    running.wait()
    assert (tmp_path / "result").exists()
