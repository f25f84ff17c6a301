"""A transient node that half works costs about as much time as a dead one."""

import time

import pytest

from harness.half_working import STRANGERS, HalfWorkingCluster, can_cut
from harness.open_bugs import BrokenPromise, promise
from harness.processes import wait_until
from progress.test_transient_nodes import FIRST_PORT, FLAGS, Pool

ROUNDS = r"""#include <tine/tine.h>
#include <cstdio>
#include <vector>
int main() {
  constexpr std::size_t kChildren = 10, kSlice = 128001;
  std::vector<unsigned long> now(kChildren * kSlice, 1), next(now);
  for (int round = 0; round < 30; ++round) {
    tine::fork_each(kChildren, [&](std::size_t i) {
      for (volatile long turn = 0; turn < 20'000'000 * (1 + (i + round) % 3);) turn = turn + 1;
      unsigned long x = i;
      for (std::size_t k = 0; k < kSlice; ++k) next[i * kSlice + k] = x = x * 6364136223846793005 + now[(i + 1) % kChildren * kSlice + k];
    }).join_all();
    now.swap(next);
    unsigned long sum = 0;
    for (const unsigned long word : now) sum = sum * 31 + word;
    std::printf("%lx\n", sum), std::fflush(stdout);
  }
}
"""
STALL_S = 12  # A round takes under a second, and a dead node costs two or three.


@pytest.mark.cluster
@pytest.mark.skipif(not can_cut(), reason="needs root, and nft in a network namespace")
@pytest.mark.xfail(raises=BrokenPromise, reason="H3304: such a node keeps whatever task it happens to have")
def test_those_that_drop_large_packets_do_not_stall_a_job(compile_program, tmp_path):
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        pool = Pool(cluster.up(3, *FLAGS))
        pool.start(group=STRANGERS), pool.start(group=STRANGERS)
        pool.await_count(2)
        job = cluster.start_run(compile_program(ROUNDS))
        text, since = wait_until(job.text_so_far, "the first round has ended"), time.monotonic()
        cluster.drop_large_packets_of_strangers([FIRST_PORT, FIRST_PORT + 1])
        while job.process.poll() is None:
            if (now := job.text_so_far()) != text:
                text, since = now, time.monotonic()
            promise(time.monotonic() - since < STALL_S, f"the job stands still after {len(text.split())} rounds")
            time.sleep(0.1)
        assert job.wait().code == 0
