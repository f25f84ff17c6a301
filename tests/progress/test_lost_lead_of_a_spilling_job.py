"""A job whose state is larger than a node's memory loses its lead."""

import time

from harness.processes import wait_until

DEALS_WORDS = r"""
#include <tine/tine.h>
#include <cstdio>
#include <vector>
int main() {
  constexpr std::size_t kChildren = 64;
  std::vector<std::uint64_t> words(16 << 20);
  for (int round = 0; round < 3; ++round) {
    tine::parallel_for(kChildren, [&](std::size_t child) {
      for (std::size_t i = child; i < words.size(); i += kChildren) {
        for (int turn = 0; turn < 30; ++turn) words[i] = ((words[i] ^ words[i] >> 31) + i) * 0xbf58476d1ce4e5b9;
      }
    });
    std::printf("round %d\n", round), std::fflush(stdout);
  }
  std::uint64_t sum = 0;
  for (const std::uint64_t word : words) sum = sum * 3 + word;
  std::printf("%lx\n", sum);
}
"""


def test_a_lost_lead_costs_little_more_than_starting_again(start_cluster, compile_program):
    cluster = start_cluster(5, "--slots", 1, "--memory", "96M")
    calm = cluster.run(compile_program(DEALS_WORDS))
    assert calm.code == 0, calm

    running = cluster.start_run(compile_program(DEALS_WORDS))
    start = time.monotonic()
    wait_until(lambda: "round 1" in running.text_so_far(), "two rounds of three have ended")
    two_rounds_s = time.monotonic() - start
    lead = cluster.lead_of(running.run_id())
    cluster.kill(lead)
    time.sleep(6)  # How long it is down.
    cluster.restart(lead)
    outcome = running.wait(timeout_s=2 * two_rounds_s + 10)
    assert outcome.answer == calm.answer, outcome
