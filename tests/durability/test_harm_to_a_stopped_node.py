"""What a vault loses while its node is down."""

import json
import os
from pathlib import Path

import pytest

from harness.processes import wait_until
from promises.vault_reader import File, VaultReader

pytestmark = pytest.mark.cluster
SMALL = "--slots", 1, "--memory", "256M"
NOISE = """#include <fstream>
#include <random>
int main(int, char** argv) {
  std::mt19937 random(std::stoul(argv[1]));
  std::ofstream wave("wave");
  for (int i = 0; i < 1 << 20; ++i) wave.put(random());
}"""


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_small_cluster_loses_no_run_with_the_ends_of_its_logs(start_cluster, compile_program, nodes):
    cluster = start_cluster(nodes, *SMALL)
    first = cluster.run(compile_program(NOISE), "--", 1)
    sizes = {log: log.stat().st_size for log in cluster.dir.glob("nodes/*/data/vault/index.db-wal")}
    second = cluster.run(compile_program(NOISE), "--", 2)
    for node in cluster.nodes():
        cluster.kill(node["id"])
    for log, size in sizes.items():
        os.truncate(log, min(size, log.stat().st_size))
    cluster.up(nodes)
    for before in first, second:
        after = cluster.wait(before.result["run"])
        assert after.code == 0 and after.files == before.files, after


@pytest.mark.parametrize("shows_in_its_time", [True, False])
def test_a_copy_that_was_spoilt_while_its_node_was_down_does_not_count(start_cluster, compile_program, shows_in_its_time):
    """But for A3, a limit: only the scrubber finds rot beneath the file system."""
    cluster = start_cluster(3, *SMALL)
    first = cluster.run(compile_program(NOISE), "--", 1)
    run, wave = first.result["run"], first.files["wave"]
    data_dir = Path(cluster.kill("n2"))
    [(pack, offset)] = [(pack, at) for pack in data_dir.glob("vault/packs/*") if (at := pack.read_bytes().find(wave[:64])) >= 0]
    before = pack.stat()
    with open(pack, "r+b") as file:
        os.pwrite(file.fileno(), bytes(64), offset)
    if not shows_in_its_time:
        os.utime(pack, ns=(before.st_atime_ns, before.st_mtime_ns))
    with open(cluster.dir / "nodes/n2/node.toml", "a") as config:
        config.write("scrub_mib_per_second = 1\n")
    cluster.restart("n2")
    wait_until(lambda: json.loads(cluster.check("cluster", "status", "--json"))["runs_short_of_copies"] == 0, "all copies count")
    with VaultReader(data_dir) as vault:
        is_whole = vault.is_whole(File.of(wave))
    assert is_whole == shows_in_its_time or is_whole and cluster.metric("n2", "tine_scrubbed_bytes_total") > 0
    assert cluster.wait(run).files["wave"] == wave
