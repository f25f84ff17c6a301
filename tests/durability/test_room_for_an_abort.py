"""A6, B185: neither the limit on what an abort adds, nor that on what is on the disk twice, is for saved outputs."""

import os
import subprocess
from pathlib import Path

import pytest

from harness.build import TINE
from harness.disks import can_mount, fill
from harness.listed import SUBJECT, verdicts, write_list
from harness.processes import wait_until

pytestmark = pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
CODE = r"""#include <tine/tine.h>
#include <cstdio>
#include <fstream>
#include <random>
#include <string>
int main(int, char** argv) {
  tine::parallel_for(1 + atol(argv[1]), [lines = atol(argv[2]), words = atol(argv[3])](std::size_t child) {
    for (volatile bool hangs = child == 0; hangs;) continue;
    for (long i = 0; i < lines; ++i) printf("test %06zu cycle %09ld: nothing to report...\n", child, i);
    std::mt19937_64 random(child);
    std::ofstream file("part" + std::to_string(child));
    for (long i = 0; i < words; ++i) {
      auto word = random();
      file.write(reinterpret_cast<char*>(&word), 8);
    }
  });
}"""
SCRIPT = """mount -t tmpfs -o size=$1m,mode=700 disk "$TINE_HOME" || exit
run=$("$0" submit --slots 2 --memory 2G "$2" -- $3 $4 $5) || exit
passed() { "$0" tests $run --json | grep -c '"passed"'; }
until [ $(passed) = $3 ] || [ $SECONDS -gt 40 ]; do sleep 0.2; done
passed; "$0" cancel $run >&2; "$0" wait $run --out out | wc -l; passed; ls out | wc -l"""


@pytest.mark.parametrize(
    ("disk_mib", "children", "lines", "words"), [(256, 40, 80_000, 10), (64, 170, 0, 31_250)], ids=["text", "files"]
)
def test_children_that_take_over_half_of_the_disk_are_shown_and_kept(
    disk_mib, children, lines, words, tine, compile_program, tmp_path
):
    tine.home.mkdir()
    arguments = map(str, [TINE, disk_mib, compile_program(CODE), children, lines, words])
    command = ["unshare", "-rm", "bash", "-c", SCRIPT, *arguments]
    done = subprocess.run(command, env=tine.env, cwd=tmp_path, capture_output=True, text=True, timeout=180)
    assert list(map(int, done.stdout.split())) == [children, children * lines, children, children], done.stderr[-600:]


IMAGES = r"""#include <tine/tine.h>
#include <fcntl.h>
#include <unistd.h>
#include <cstdlib>
#include <string>
int main(int, char** argv) {
  tine::parallel_for(2, [images = atol(argv[2]), mib = atol(argv[3])](std::size_t child) {
    for (volatile bool hangs = child == 0; hangs;) continue;
    if (write(creat("result", 0644), "ok", 2) != 2) abort();
    for (long i = 0; i < images; ++i) {
      if (ftruncate(creat(("image" + std::to_string(i)).c_str(), 0644), (mib << 20) + i) != 0) abort();
    }
  });
}"""


@pytest.mark.parametrize(("images", "mib"), [(1, 17 << 10), (4, 4200)])
def test_a_shown_child_with_over_16_gib_of_sparse_files_is_kept(images, mib, tine, compile_program, tmp_path):
    """L190. The disk is large enough for the child to be saved, and stays nearly empty."""
    tine.home.mkdir()
    arguments = map(str, [TINE, 1 << 20, compile_program(IMAGES), 1, images, mib])
    command = ["unshare", "-rm", "bash", "-c", SCRIPT.replace("--out out", "--out out --only result"), *arguments]
    done = subprocess.run(command, env=tine.env, cwd=tmp_path, capture_output=True, text=True, timeout=180)
    assert list(map(int, done.stdout.split())) == [1, 0, 1, 1], done.stderr[-600:]


NOISY = r"""#include <tine/tine.h>
#include <cstdio>
#include <random>
int main() {
  tine::parallel_for(41, [](std::size_t child) {
    for (volatile bool hangs = child == 0; hangs;) continue;
    std::mt19937_64 random(child);
    for (long i = 0; i < 60'000; ++i) printf("%016lx%016lx\n", random(), random());
  });
}"""


@pytest.mark.cluster
def test_an_abort_waits_for_room_for_saved_text(small_disks, compile_program):
    cluster = small_disks
    run = cluster.submit(compile_program(NOISY))
    wait_until(lambda: cluster("tests", run, "--json").stdout.count('"passed"') == 40, "all but one are shown")
    fillers = [fill(Path(f"/proc/{node['pid']}/root{node['data_dir']}")) for node in cluster.nodes()]
    for filler in fillers:
        os.truncate(filler, filler.stat().st_size - (40 << 20))
    cluster("cancel", run)
    wait_until(
        lambda: "room to record its abort" in cluster.node_logs() or '"unfinished"' in cluster("tests", run, "--json").stdout,
        "it waits or ends",
    )
    for filler in fillers:
        filler.unlink()
    lines = cluster.wait(run).stdout.count("\n")
    assert lines == 40 * 60_000
    assert list(verdicts(cluster, run).values()).count("passed") == 40


@pytest.mark.cluster
def test_a_full_disk_is_not_said_to_be_a_test_that_has_not_ended(small_disks, compile_program, tmp_path):
    """B201"""
    cluster = small_disks
    tests = write_list(tmp_path, {"good": ["say=hello"], "hung": ["spin=1000000000000000"]})
    run = cluster.submit("--tests", tests, compile_program(SUBJECT))
    wait_until(lambda: verdicts(cluster, run).get("good") == "passed", "one has passed")
    for node in cluster.nodes():
        fill(Path(f"/proc/{node['pid']}/root{node['data_dir']}"))
    outcome = cluster("logs", run, "--task", "good")
    assert (outcome.code, outcome.stdout) in {(4, ""), (0, "hello\n")}, outcome
