"""A byte that goes wrong in a node, before TLS can vouch for it, changes no answer."""

import json

from harness.build import REPO, compile_tool
from harness.cluster import Cluster

ECHO = """
#include <tine/tine.h>
#include <cstdio>
int main(int, char** argv) {
  tine::parallel_for(12, [&](std::size_t) {
    for (volatile int spin = 0; spin < 20'000'000; spin = spin + 1) continue;
    std::puts(argv[1]);
  });
}
"""


def test_a_message_that_is_wrong_as_it_is_sent_is_not_believed(compile_program, tmp_path):
    with Cluster(tmp_path / "c") as cluster:
        garble = compile_tool(REPO / "tests/faults/garble.cc", "-shared", "-fPIC")
        cluster.check("cluster", "up", "--nodes", 4, "--slots", 1, env={"LD_PRELOAD": str(garble)})
        for _ in range(2):
            outcome = cluster.run(compile_program(ECHO), "--", "hello")
            assert outcome.stdout == "hello\n" * 12 and outcome.result["acknowledged"], outcome
            assert cluster.wait(outcome.result["run"]).answer == outcome.answer
            cluster.check("replay", outcome.result["run"])
        assert [run["status"] for run in json.loads(cluster.check("ls", "--json"))] == ["ok"] * 2
        assert "garbled" in cluster.node_logs()
