"""With `retain --files-days`, passing tests' files leave the disks, and whoever asks for one still gets the same bytes."""

import itertools
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness.build import TINE
from harness.disks import can_mount, fill
from harness.etcd import SiteEtcd
from harness.processes import wait_until
from promises.vault_reader import VaultReader

SMALL = "--slots", 1, "--memory", "256M"
A_SECOND = 0.00001
TESTS = 80
NOTICE = "runs those that are needed again"
# Each log depends on a logged value, and does not compress.
SOURCE = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <random>
#include <string>
int main(int, char** argv) {
  tine::parallel_for(std::atoi(argv[1]), [](std::size_t test) {
    std::mt19937_64 random(tine::io::now().time_since_epoch().count() + test);
    std::ofstream log("test" + std::to_string(test) + "/sim.log");
    for (int i = 0; i < (test % 2 == 0 ? 150000 : 9000); ++i) log.put(random());
    log.close();
    std::printf("test%zu has ended\n", test);
    if (test == std::size_t(79)) std::exit(1);
  }, {.keep = tine::only()});
}
"""


@pytest.fixture
def program(compile_program):
    return compile_program(SOURCE)


def pinned_bytes(cluster, run):
    total = 0
    for node in cluster.nodes():
        with VaultReader(Path(node["data_dir"])) as vault:
            total += sum(file.size for file in vault.pinned(run))
    return total


def expire_files(cluster, run, files):
    """Until three copies of nine tenths of `files` are gone."""
    goal = pinned_bytes(cluster, run) - 2.7 * sum(map(len, files.values()))
    assert json.loads(cluster.check("cluster", "retain", "--files-days", A_SECOND, "--json"))["files_days"] > 0
    wait_until(lambda: pinned_bytes(cluster, run) < goal, "the files are let go")


def test_files_go_only_when_that_is_asked_for_and_are_made_again_by_whoever_reads_them(start_cluster, tine, program, tmp_path):
    cluster = start_cluster(3, *SMALL)
    first = cluster.run(program, "--", TESTS)
    run = first.result["run"]
    assert first.result["status"] == "failed" and len(first.files) == TESTS
    assert json.loads(cluster.check("cluster", "retain", "--bin-days", A_SECOND, "--json"))["files_days"] == 0
    time.sleep(3)  # With so short a time in the bin, runs are swept in every round.
    assert NOTICE not in cluster.wait(run).stderr

    expire_files(cluster, run, first.files)
    failing = cluster.wait(run, "--only", "test79")
    assert failing.files == {"test79/sim.log": first.files["test79/sim.log"]} and NOTICE not in failing.stderr
    assert failing.result["acknowledged"] and failing.stdout == first.stdout
    one = cluster.wait(run, "--only", "test40")
    assert one.files == {"test40/sim.log": first.files["test40/sim.log"]} and NOTICE in one.stderr
    assert cluster.wait(run).files == first.files
    cluster.check("replay", run)
    cluster.check("replay", run, "--task", "0.40")

    cluster.check("export", run, tmp_path / "run.tine")
    for place in (tine, cluster):
        imported = place.wait(place.check("import", tmp_path / "run.tine").split()[0])
        assert imported.answer == first.answer and imported.files == first.files


def test_importing_a_backup_brings_expired_files_back_once(start_cluster, program, tmp_path):
    cluster = start_cluster(3, *SMALL)
    first = cluster.run(program, "--", TESTS)
    cluster.check("export", "--all", tmp_path / "backup")
    expire_files(cluster, first.result["run"], first.files)
    cluster.check("cluster", "retain", "--files-days", 0)
    (copy,) = {cluster.check("import", tmp_path / "backup").strip() for _ in range(2)}
    fetched = cluster.wait(copy)
    assert fetched.files == first.files and NOTICE not in fetched.stderr


def test_repeating_the_import_of_a_late_backup_adds_nothing(start_cluster, program, tmp_path):
    cluster = start_cluster(3, *SMALL)
    first = cluster.run(program, "--", TESTS)
    expire_files(cluster, first.result["run"], first.files)
    cluster.check("cluster", "retain", "--files-days", 0)
    cluster.check("export", "--all", tmp_path / "backup")
    assert len({cluster.check("import", tmp_path / "backup") for _ in range(3)}) == 1


WAVES = r"""
#include <tine/tine.h>
#include <random>
#include <string>
int main() {
  tine::parallel_for(2, [](std::size_t test) {
    std::vector<std::uint64_t> words(3 << 20);
    std::generate(words.begin(), words.end(), std::mt19937_64(test));
    tine::output("test" + std::to_string(test) + "/wave", std::as_bytes(std::span(words)));
  }, {.keep = tine::only()});
}
"""


def packs_mib(cluster):
    folders = [f"{node['data_dir']}/vault/packs" for node in cluster.nodes()]
    return int(subprocess.run(["du", "-csm", *folders], capture_output=True, text=True).stdout.split()[-2])


def test_a_file_that_expires_while_it_is_half_fetched_is_made_again(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(3, *SMALL)
    first = cluster.run(compile_program(WAVES))
    run, wave = first.result["run"], tmp_path / "out/test0/wave"
    wave.parent.mkdir(parents=True)
    os.mkfifo(wave)  # The fetch stands still until this is read.
    fetch = cluster.start("wait", run, "--only", "test0", "--out", tmp_path / "out")
    with open(wave, "rb") as pipe:
        begun = pipe.read(1)
        expire_files(cluster, run, first.files)
        wait_until(lambda: packs_mib(cluster) < 30, "the holders have freed them")
        assert begun + pipe.read() == first.files["test0/wave"], fetch.wait()
    assert fetch.wait().code == 0, fetch.wait()


def test_expired_files_need_a_holder_of_the_program(start_cluster, program):
    """A4, a limit."""
    cluster = start_cluster(6, *SMALL)
    runs = (cluster.run(program, "--", TESTS) for _ in itertools.count())
    first, survivor = next((run, node) for run in runs for node in run.result["replicas"] if node not in run.result["input_replicas"])
    expire_files(cluster, first.result["run"], first.files)
    for node in {node["id"] for node in cluster.nodes()} - {survivor}:
        cluster.kill(node)
    lacking = cluster.wait(first.result["run"])
    assert lacking.code == 4 and not lacking.files and "expired" in lacking.stderr, lacking


def test_a_run_whose_files_have_expired_is_still_repaired(start_cluster, program):
    cluster = start_cluster(5, *SMALL)
    first = cluster.run(program, "--", TESTS)
    run = first.result["run"]
    expire_files(cluster, run, first.files)
    for node in first.result["replicas"]:
        cluster.destroy(node)
        cluster.restart(node)
        wait_until(lambda: json.loads(cluster.check("cluster", "status", "--json"))["runs_short_of_copies"] == 0, "it is repaired")
    later = cluster.wait(run)
    assert later.result["acknowledged"] and later.files == first.files


@pytest.mark.skipif(not can_mount(), reason="it needs a small disk")
def test_letting_files_go_frees_a_disk_that_is_already_full(start_cluster, program, tmp_path):
    """Workers put no packs on so small a disk, so the run is imported."""
    maker = start_cluster(3, *SMALL)
    first = maker.run(program, "--", TESTS)
    maker.check("export", first.result["run"], tmp_path / "run.tine")
    maker.down()
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, *SMALL, *site.flags)
        data_dir = cluster.kill("n0")
        script = 'mount -t tmpfs -o size=96m disk "$1" && exec "$0" cluster restart --node n0'
        subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, data_dir], env=cluster.env, check=True)
        disk = Path(f"/proc/{cluster.node('n0')['pid']}/root{data_dir}")
        cluster.check("import", tmp_path / "run.tine")
        fill(disk)
        cluster.check("cluster", "retain", "--files-days", A_SECOND)
        wait_until(lambda: shutil.disk_usage(disk).free > 4 << 20, "the packs are freed")


DULL_WAVE = r"""
#include <cstdio>
#include <string>
int main(int, char** argv) {
  FILE* wave = std::fopen("wave.vcd", "w");
  for (int i = 0; i < 1024; ++i) std::fprintf(wave, "#%d %s %s\n", i, argv[1], std::string(4000, 'x').c_str());
}
"""
SMALL_HOST = f"""mount -t tmpfs small /sys/fs/cgroup && echo {512 << 20} > /sys/fs/cgroup/memory.max &&
mount -t tmpfs -o size=300m small "$TMPDIR" && exec "$@" """


@pytest.mark.skipif(not can_mount(), reason="it needs a small disk")
@pytest.mark.parametrize("runs, tests", [(8, 32), (1, 200)])
def test_a_host_backs_up_more_expired_files_than_it_could_hold(start_cluster, tine, compile_program, tmp_path, runs, tests):
    cluster = start_cluster(3, *SMALL)
    (tmp_path / "list.toml").write_text(f'args = ["{{seed}}"]\n[[test]]\nname = "alu"\nseeds = {tests}\n')
    ids = [cluster.submit("--tests", tmp_path / "list.toml", compile_program(DULL_WAVE)) for _ in range(runs)]
    some = {run: cluster.wait(run, "--only", "alu-30").files for run in ids}
    cluster.check("cluster", "retain", "--files-days", A_SECOND)
    for run in ids:
        wait_until(lambda: NOTICE in cluster.wait(run, "--only", "alu-?").stderr, "its files have expired")
    (tmp_path / "tmp").mkdir()
    command = "unshare", "-rm", "sh", "-c", SMALL_HOST, "sh", TINE, "export", "--all", tmp_path / "backup"
    done = subprocess.run(command, env=cluster.env | {"TMPDIR": str(tmp_path / "tmp")}, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    tine.check("import", tmp_path / "backup")
    assert all(tine.wait(run, "--only", "alu-30").files == files != {} for run, files in some.items())


PLAIN_BENCH = r"""
#include <chrono>
#include <fstream>
#include <iostream>
#include <random>
int main(int, char** argv) {
  std::mt19937_64 random(std::chrono::system_clock::now().time_since_epoch().count() + std::stoi(argv[1]));
  std::ofstream log("sim.log");
  for (int i = 0; i < 90000; ++i) log.put(random());
  std::cout << "signature " << random() << std::endl;
}
"""


def test_one_test_of_a_list_is_run_again_for_its_log(start_cluster, compile_program, tmp_path):
    (tmp_path / "list.toml").write_text('args = ["{seed}"]\n[[test]]\nname = "alu"\nseeds = 40\n')
    cluster = start_cluster(3, *SMALL)
    first = cluster.run("--tests", tmp_path / "list.toml", compile_program(PLAIN_BENCH))
    run = first.result["run"]
    verdicts = cluster.check("tests", run, "--json")
    expire_files(cluster, run, first.files)
    assert cluster.check("tests", run, "--json") == verdicts
    assert cluster.check("logs", run, "--task", "alu-31").encode() == first.files["alu-31/stdout.log"]
    one = cluster.wait(run, "--only", "alu-7")
    assert NOTICE in one.stderr and one.files == {name: data for name, data in first.files.items() if name.startswith("alu-7/")}
    assert cluster.wait(run).files == first.files
