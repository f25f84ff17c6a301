"""H160: a job is not aborted for its leads' full disks while another node has room."""

import re
from pathlib import Path

import pytest

from harness.disks import can_mount, fill
from harness.processes import wait_until

SPILLS = r"""#include <tine/tine.h>
#include <vector>
int main() {
  for (volatile long i = 0; i < 8'000'000'000;) i = i + 1;
  return tine::fork([] {
    std::vector<unsigned long> memory(20 << 20);
    for (unsigned long x = 1; unsigned long& word : memory) word = x = x * 6364136223846793005 + 1;
    return memory[memory.back() % memory.size()] == 0;
  }, {.keep = tine::only()}).join();
}"""


@pytest.mark.cluster
@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
@pytest.mark.parametrize("small_disks", [5], indirect=True)
def test_two_full_leads_in_a_row_do_not_abort_a_job(small_disks, compile_program):
    cluster = small_disks
    run = cluster.submit(compile_program(SPILLS))
    for epoch in 1, 2:
        news = re.compile(rf"\[(n\d)\] \[info\] run {run}: (leading it in epoch {epoch}|ok)")
        lead, what = wait_until(lambda news=news: news.search(cluster.node_logs()), "it has a new lead").groups()
        if what != "ok":
            node = cluster.node(lead)
            fill(Path(f"/proc/{node['pid']}/root{node['data_dir']}"))
    outcome = cluster.wait(run)
    assert outcome.code == 0, outcome.stderr
