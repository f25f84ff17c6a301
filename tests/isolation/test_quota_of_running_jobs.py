"""A30: what open runs store counts against their user's quota, and a run that passes it is aborted."""

import json

import pytest

from harness.listed import verdicts, write_list
from harness.processes import wait_until
from harness.users import add_user

pytestmark = pytest.mark.cluster
MIB = 1 << 20
BENCH = r"""#include <cstdio>
#include <cstdlib>
#include <random>
int main(int, char** argv) {
  for (volatile bool hangs = argv[1][0] == 'h'; hangs;) continue;
  std::mt19937_64 random(atoi(argv[1]));
  FILE* wave = fopen("wave", "w");
  for (int words = 0; words < 1 << 20; ++words) {
    const unsigned long word = random();
    fwrite(&word, sizeof word, 1, wave);
  }
}"""


def test_a_run_that_passes_the_quota_with_anothers_packs_is_aborted_and_keeps_its_tests(start_cluster, compile_program, tmp_path):
    cluster, bench = start_cluster(3, "--slots", 2, "--memory", "256M"), compile_program(BENCH)
    alice = add_user(cluster, "alice")
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", bench.stat().st_size + 52 * MIB)

    def submit(first_seed):
        """It stores 32 MiB, and then hangs."""
        tests = {f"t{i}": [str(first_seed + i)] for i in range(4)} | {"hung": ["hang"]}
        return alice.submit("--tests", write_list(tmp_path, tests), bench)

    def used_bytes():
        usage = alice("cluster", "usage", "--json")
        return json.loads(usage.stdout)[0]["bytes"] if usage.code == 0 else 0

    first = submit(10)
    wait_until(lambda: used_bytes() > bench.stat().st_size + 32 * MIB, "its packs are charged")
    second = submit(20)
    outcome = alice.wait(second)
    assert outcome.code == 4 and "past the quota" in outcome.result["reason"], outcome.result
    passed = [name for name, verdict in verdicts(alice, second).items() if verdict == "passed"]
    assert len(passed) >= 3 and all(len(outcome.files[f"{name}/wave"]) == 8 * MIB for name in passed)
    assert verdicts(alice, first)["hung"] == "running"
    alice.check("cancel", first)
