"""H160: a job is not aborted for its leads' full disks while another node has room."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.build import TINE
from harness.disks import can_mount, fill
from harness.etcd import SiteEtcd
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


ANSWERS = r"""#include <tine/tine.h>
#include <algorithm>
#include <random>
int main() {
  for (volatile long i = 0; i < 2'000'000'000;) i = i + 1;
  std::vector<std::uint64_t> words(2 << 20);
  std::generate(words.begin(), words.end(), std::mt19937_64());
  tine::output("words", std::as_bytes(std::span(words)));
}"""


@pytest.mark.cluster
@pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
def test_a_fourth_full_lead_does_not_wait_while_three_disks_have_room(start_cluster, compile_program, tmp_path):
    """H192."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(7, "--slots", 1, "--memory", "512M", *site.flags)
        folders = [node["data_dir"] for node in cluster.nodes()]
        cluster.down()
        script = 'for folder; do mount -t tmpfs -o size=96m disk "$folder"; done && exec "$0" cluster up'
        subprocess.run(["unshare", "-rm", "sh", "-c", script, TINE, *folders], env=cluster.env, check=True)
        disks = {node["id"]: Path(f"/proc/{node['pid']}/root{node['data_dir']}") for node in cluster.nodes()}
        run = cluster.submit(compile_program(ANSWERS))
        for epoch in 1, 2, 3, 4:
            news = re.compile(rf"\[(n\d)\] \[info\] run {run}: (leading it in epoch {epoch}|ok)")
            lead, what = wait_until(lambda news=news: news.search(cluster.node_logs()), "it has a new lead").groups()
            if what != "ok":
                fill(disks[lead])
        wait_until(lambda: f"run {run}: ok" in cluster.node_logs(), "it has ended", 90)
