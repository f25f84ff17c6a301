"""A30: what open runs store counts against their user's quota, and a run that passes it is aborted."""

import json
import re
import subprocess

import pytest

from harness.listed import verdicts, write_list
from harness.open_bugs import BrokenPromise, promise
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


JOINS_AND_WAITS = r"""#include <tine/tine.h>
#include <cstdio>
#include <random>
#include <string>
int main(int, char** argv) {
  for (int child = 0; child < 6; ++child) {
    tine::fork([&] {
      std::mt19937_64 random(child);
      FILE* out = argv[1] == std::string("text") ? stdout : fopen(std::to_string(child).c_str(), "w");
      for (int words = 0; words < 1 << 20; ++words) {
        const unsigned long word = random();
        fwrite(&word, sizeof word, 1, out);
      }
      fflush(out);
    }).join();
  }
  getchar();
}"""


@pytest.mark.parametrize("output", ["text", "files"])
def test_a_run_that_fits_is_not_aborted_by_a_new_lead_or_in_a_replay(output, start_cluster, compile_program):
    """B450: it stores 48 MiB."""
    cluster = start_cluster(3, "--slots", 1, "--memory", "512M")
    alice = add_user(cluster, "alice")
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", "70M")
    running = alice.start_run(compile_program(JOINS_AND_WAITS), "--", output, stdin=subprocess.PIPE, keep_stdout=False)
    run = wait_until(running.run_id, "it is accepted")

    def await_saved(tasks):
        saved = re.compile(rf"{run}: (its progress is saved, with (\d+) tasks|aborted)")
        wait_until(lambda: any(not count or int(count) >= tasks for _, count in saved.findall(cluster.node_logs())), "they are saved")

    await_saved(6)
    cluster.restart(cluster.lead_of(run))
    running.process.stdin.close()
    outcome = running.wait()
    assert outcome.code == 0, outcome.stderr
    alice.check("replay", run, "--batch", keep_stdout=False)


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="A30: each job may pass the quota by 16 MiB")
def test_a_job_of_eight_times_the_quota_is_aborted(start_cluster, compile_program):
    cluster, bench = start_cluster(3, "--slots", 1, "--memory", "256M"), compile_program(BENCH)
    alice = add_user(cluster, "alice")
    cluster.check("cluster", "quota", "--user", "alice", "--bytes", bench.stat().st_size + MIB)
    outcome = alice.run(bench, "--", 1)
    promise(outcome.code != 0, f"it stored {len(outcome.files.get('wave', ''))} bytes")
    assert "past the quota" in outcome.stderr, outcome
