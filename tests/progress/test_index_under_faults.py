"""A snapshot's index reaches its readers in bundles, through other nodes, whichever of those is lost or paused."""

import signal

import pytest

from harness.processes import signalling, wait_until

# Each writer's piece has a node of the tree to itself, a stretch, and a recipe at either end. The second round changes a few.
PIECES = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <cstring>
constexpr std::size_t kPieces = 600, kStride = 9 << 20, kBytes = 200'000;
int main() {
  auto* data = static_cast<unsigned char*>(std::malloc(kPieces * kStride));
  for (std::size_t round = 0; round < 2; ++round) {
    tine::parallel_for(kPieces, [&](std::size_t i) {
      if (round == 0 || i % 7 == 0) std::memset(data + i * kStride, 1 + (i + round) % 200, kBytes);
    });
    std::printf("written %zu\n", round), std::fflush(stdout);
    std::uint64_t sum = 0;
    const auto read = [&](std::size_t i) {
      for (volatile int spin = 0; spin < 500'000; spin = spin + 1) continue;
      for (std::size_t at = 0; at < kBytes; at += 997) sum += (i + 1) * data[i * 371 % kPieces * kStride + at];
    };
    tine::parallel_for(kPieces, read, {.reduce = {tine::sum(sum)}});
    std::printf("%lu\n", sum);
  }
}
"""


def expected_sum(turn):
    value_of = [1 + (i + (turn if i % 7 == 0 else 0)) % 200 for i in range(600)]
    return sum((i + 1) * value_of[i * 371 % 600] for i in range(600)) * len(range(0, 200_000, 997))


@pytest.mark.parametrize("victim", ["lead", "another"])
def test_one_node_is_killed_and_one_is_paused_as_the_reading_begins(victim, start_cluster, compile_program):
    cluster = start_cluster(5, "--slots", 1, "--memory", "256M")
    calm = cluster.run(compile_program(PIECES))
    assert calm.stdout == "".join(f"written {turn}\n{expected_sum(turn)}\n" for turn in range(2)), calm

    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    running = cluster.start_run(compile_program(PIECES))
    wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: "written 0" in running.text_so_far(), "the first round is written")
    lead = cluster.lead_of(running.run_id())
    paused, another, *_ = (node for node in pids if node != lead)
    with signalling(pids[paused]) as send:
        send(signal.SIGSTOP)
        cluster.kill(lead if victim == "lead" else another)
        try:
            outcome = running.wait()
        finally:
            send(signal.SIGCONT)
    assert outcome.answer == calm.answer, outcome
