"""What a vault loses while its node is down."""

import os

import pytest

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
