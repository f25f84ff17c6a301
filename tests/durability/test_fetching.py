"""An acknowledged run can be fetched at the very moment that two of its holders fail."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.half_working import HalfWorkingCluster, can_cut


@pytest.mark.skipif(not can_cut(), reason="it takes root and nftables")
def test_a_fetch_outlasts_the_loss_of_two_holders(compile_program, tmp_path):
    with HalfWorkingCluster(tmp_path, own_network=True) as cluster, ThreadPoolExecutor(4) as pool:
        cluster.up(5, "--slots", 1, "--memory", "128M")
        first = cluster.run(compile_program('#include <cstdio>\nint main() { puts("x"); }'))
        cut_off, killed, _ = first.result["replicas"]
        pid = cluster.node(killed)["pid"]
        fetches = pool.map(lambda _: cluster.wait(first.result["run"]), range(24))
        cluster.isolate(cut_off)
        os.killpg(pid, signal.SIGKILL)
        for fetch in fetches:
            assert fetch.code == 0 and fetch.answer == first.answer, fetch
        cluster.mend_network()


BULKY_SNAPSHOT = """
#include <tine/tine.h>
#include <cstdint>
uint64_t words[12 << 20];
int main() {
  for (uint64_t x = 0; uint64_t& word : words) word = x = x * 6364136223846793005 + 1;
  for (volatile long i = 0; i < 1'000'000'000; i = i + 1) continue;
  tine::fork([] { return words[5]; }).join();
}"""


def test_an_export_outlasts_the_loss_of_the_node_that_has_the_trail(start_cluster, compile_program, tine, tmp_path):
    cluster = start_cluster(4, "--slots", 1, "--memory", "512M")
    result = cluster.run("--trail", "1G", compile_program(BULKY_SNAPSHOT)).result
    assert result["stats"]["trail_bytes"] > 64 << 20
    lead = cluster.node(cluster.lead_of(result["run"]))["pid"]
    folder = cluster.new_folder()
    export = cluster.start("export", result["run"], folder / "exported")
    with contextlib.suppress(FileNotFoundError):  # The draft has its name already, and the test is only easier.
        while export.process.poll() is None and not any(map(os.path.getsize, folder.glob(".tine-*"))):
            continue
    os.killpg(lead, signal.SIGKILL)
    assert export.wait().code == 0, export.wait()
    assert tine.check("import", folder / "exported")


def test_an_export_into_a_pipe_outlasts_the_loss_of_the_trail(start_cluster, compile_program, tine, tmp_path):
    cluster = start_cluster(4, "--slots", 1, "--memory", "512M")
    result = cluster.run("--trail", "1G", compile_program(BULKY_SNAPSHOT)).result
    lead = cluster.node(cluster.lead_of(result["run"]))["pid"]
    os.mkfifo(tmp_path / "pipe")
    export = cluster.start("export", result["run"], tmp_path / "pipe")
    with open(tmp_path / "pipe", "rb") as pipe:
        first = pipe.read(1)
        os.killpg(lead, signal.SIGKILL)
        (tmp_path / "exported").write_bytes(first + pipe.read())
    assert export.wait().code == 0, export.wait()
    assert (tmp_path / "exported").stat().st_size > result["stats"]["trail_bytes"] > 64 << 20
    assert tine.check("import", tmp_path / "exported")
