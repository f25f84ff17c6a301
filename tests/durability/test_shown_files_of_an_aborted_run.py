"""A6: a test is shown only once the files that its own children wrote are saved too."""

import os
import shutil
import signal

import pytest

from harness.listed import verdicts, write_list
from harness.processes import wait_until

pytestmark = pytest.mark.cluster
CODE = r"""#include <tine/tine.h>
#include <fstream>
#include <string>
void Spin(long turns) { for (volatile long i = 0; i < turns;) i = i + 1; }
void Write(std::size_t i) { std::ofstream("part" + std::to_string(i)) << std::string(50000, 'a' + i); }
int main(int, char** argv) {
  const std::string word = argv[1];
  Spin(word == "hang" ? 1L << 62 : 1'500'000'000);
  if (word == "children") tine::parallel_for(4, Write);
  for (int i = 0; word == "itself" && i < 4; ++i) Write(i);
  return 1;
}"""


def test_a_shown_test_keeps_its_files_through_a_power_cut(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    pids = [node["pid"] for node in cluster.nodes()]
    run = cluster.submit("--tests", write_list(tmp_path, {"hung": ["hang"], "bad": ["children"]}), compile_program(CODE))
    wait_until(lambda: '"failed"' in cluster("tests", run, "--json").stdout, "its verdict is shown")
    for pid in pids:
        os.killpg(pid, signal.SIGKILL)
    cluster.down()
    for folder in cluster.dir.glob("nodes/*/data/etcd"):  # So that no task runs again.
        shutil.rmtree(folder)
    outcome = cluster.up(3).wait(run)
    assert verdicts(cluster, run) == {"hung": "unfinished", "bad": "failed"}, outcome
    assert all(f"bad/part{i}" in outcome.files for i in range(4)), outcome
