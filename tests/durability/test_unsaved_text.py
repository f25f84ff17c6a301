"""L175, W216: text is shown only once it is saved, and `logs` says so if an abort could not keep a task's."""

import subprocess
import time
from pathlib import Path

import pytest

from harness.build import TINE
from harness.disks import can_mount, fill
from harness.listed import write_list
from harness.processes import wait_until

pytestmark = pytest.mark.skipif(not can_mount(), reason="needs user namespaces")
PRINTS = r"""#include <tine/tine.h>
#include <cstdio>
#include <random>
void Spin(long turns) { for (volatile long i = 0; i < turns;) i = i + 1; }
int main(int, char** argv) {
  puts("ready"), fflush(stdout);
  Spin(3'000'000'000);
  std::mt19937_64 random;
  for (int i = 0; i < atoi(argv[1]); ++i) printf("%lx\n", random());
  puts("printed"), fflush(stdout);
  tine::fork([] { Spin(1L << 62); }).join();
}"""
BENCH = r"""#include <cstdio>
#include <fstream>
#include <string>
int main(int argc, char**) {
  for (volatile bool hangs = argc > 1; hangs;) continue;
  puts("its text");
  std::ofstream("wave") << std::string(48 << 20, 'w');
}"""


@pytest.mark.cluster
@pytest.mark.parametrize("small_disks", [5], indirect=True)
@pytest.mark.parametrize("lines, command", [(10_000, "run"), (300_000, "logs")])
def test_text_that_is_shown_while_the_leads_disk_is_full_outlasts_a_cancel(lines, command, small_disks, compile_program):
    cluster = small_disks
    nodes = {node["id"]: node for node in cluster.nodes()}
    running = cluster.start_run(compile_program(PRINTS), "--", lines)
    wait_until(lambda: "ready" in running.text_so_far("stdout"), "it has begun")
    run = running.run_id()
    lead = nodes[cluster.lead_of(run)]
    disk = Path(f"/proc/{lead['pid']}/root{lead['data_dir']}")

    def whole_text():
        fill(disk)  # The node keeps freeing a little.
        text = running.text_so_far("stdout") if command == "run" else cluster("logs", run).stdout
        return text.endswith("printed\n") and text

    shown = wait_until(whole_text, "all of its text is shown")
    cluster.check("cancel", run)
    kept = cluster.wait(run).stdout
    assert len(kept) == len(shown)
    assert kept == shown


STEADY = r"""#include <tine/tine.h>
#include <cstdio>
#include <fstream>
#include <random>
#include <string>
int main() {
  for (int child = 0;; ++child) {
    tine::fork([child] {
      for (volatile long i = 0; i < 200'000'000;) i = i + 1;
      std::ofstream("r" + std::to_string(child)) << child;
      std::mt19937_64 random(child);
      for (int i = 0; i < 1500; ++i) printf("%016lx\n", random());
    }).join();
  }
}"""


def fill_for_a_moment(cluster, nodes, run):
    nodes.sort(key=lambda node: node["id"] != cluster.lead_of(run))
    disks = [Path(f"/proc/{node['pid']}/root{node['data_dir']}") for node in nodes]
    fillers = set()
    end = time.monotonic() + 4  # The fault's shape.
    while time.monotonic() < end:
        fillers |= {fill(disk) for disk in reversed(disks)}  # The nodes keep freeing a little.
        time.sleep(0.1)
    for filler in sorted(fillers, key=lambda filler: disks[0] not in filler.parents):
        filler.unlink()


@pytest.mark.cluster
@pytest.mark.parametrize("goes_on", [False, True], ids=["cancelled at once", "goes on"])
def test_disks_that_were_full_for_a_moment_cost_no_shown_text(goes_on, small_disks, compile_program):
    """L194"""
    cluster = small_disks
    nodes = cluster.nodes()
    run = cluster.submit(compile_program(STEADY))
    wait_until(lambda: '"passed"' in cluster("tests", run, "--json").stdout, "a verdict is shown")
    shown = wait_until(lambda: cluster("logs", run).stdout, "some text is shown")
    fill_for_a_moment(cluster, nodes, run)
    if goes_on:
        more = len(shown) + (512 << 10)
        shown = wait_until(lambda: len(text := cluster("logs", run).stdout) > more and text, "more text is shown")
    wait_until(lambda: cluster("cancel", run).code == 0, "the run is cancelled")
    outcome = cluster.wait(run)
    is_kept = outcome.stdout.startswith(shown) and "r0" in outcome.files
    assert is_kept, outcome.result["reason"]


@pytest.mark.cluster
@pytest.mark.parametrize("small_disks, losses", [(1, 1), (3, 7)], indirect=["small_disks"], ids=["alone", "seven times"])
def test_a_run_goes_on_showing_text_after_each_moment_of_full_disks(losses, small_disks, compile_program):
    """L194"""
    cluster = small_disks
    nodes = cluster.nodes()
    run = cluster.submit(compile_program(STEADY))
    wait_until(lambda: '"passed"' in cluster("tests", run, "--json").stdout, "a verdict is shown")
    shown = wait_until(lambda: cluster("logs", run).stdout, "some text is shown")
    for _ in range(2 * losses):  # Not every moment costs the lead some text.
        if cluster.node_logs().count("vault has dropped") >= losses:
            break
        fill_for_a_moment(cluster, nodes, run)
        more = len(shown) + (128 << 10)
        shown = wait_until(lambda more=more: len(text := cluster("logs", run).stdout) > more and text, "more text is shown")
    wait_until(lambda: cluster("cancel", run).code == 0, "the run is cancelled")
    outcome = cluster.wait(run)
    is_kept = outcome.stdout.startswith(shown) and "r0" in outcome.files
    assert is_kept, outcome.result["reason"]


def test_logs_fails_for_a_test_that_an_abort_could_not_keep(tine, compile_program, tmp_path):
    tine.home.mkdir()
    script = """mount -t tmpfs -o size=64m,mode=700 disk "$TINE_HOME" &&
run=$("$0" submit --slots 2 --memory 1G --tests "$2" "$1") || exit 9
until "$0" steps $run | grep -q .; do sleep 0.1; done
"$0" cancel $run; "$0" wait $run >/dev/null 2>&1; "$0" logs $run --task large"""
    listed = write_list(tmp_path, {"large": [], "hung": ["hang"]})
    command = ["unshare", "-rm", "sh", "-c", script, TINE, compile_program(BENCH), listed]
    logs = subprocess.run(command, env=tine.env, capture_output=True, text=True, check=False, timeout=120)
    assert (logs.returncode, logs.stdout) == (2, ""), logs
    assert "text of task 0.0 may be missing" in logs.stderr
