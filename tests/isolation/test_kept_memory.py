"""A node hands a run's arena on to a later run, which finds nothing in it. See journal/kept-memory.md."""

import contextlib
import json
import os
from pathlib import Path

from harness.processes import memory_bytes, sampling, wait_until

BUDGET_MIB = 256

# fills NAME MIB [hold]. Every block differs, and has the name all over it.
FILLS = """
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>
int main(int argc, char** argv) {
  std::vector<char> data(size_t(atoi(argv[2])) << 20);
  tine::parallel_for(data.size() >> 20, [&](size_t mib) {
    for (size_t at = mib << 20; at < (mib + 1) << 20; at += 1024)
      sprintf(&data[at], "secret of %s %zu", argv[1], at), memset(&data[at + 64], 1, 960);
  });
  tine::fork([] { puts("filled"); }).join();
  for (volatile bool hold = argc > 3; hold;) continue;
}"""


def data_of(path):
    """Without its holes, which reading would fill."""
    with open(path, "rb", buffering=0) as file, contextlib.suppress(OSError):
        end = 0
        while True:
            begin = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), begin, os.SEEK_HOLE)
            yield os.pread(file.fileno(), end - begin, begin)


def arenas_with(pid, text):
    """Their inodes."""
    found = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            inode = path.stat().st_ino
            if "tine-arena" in os.readlink(path) and any(text in data for data in data_of(path)) and path.stat().st_ino == inode:
                found.add(inode)
    return found


@contextlib.contextmanager
def holding(cluster, program, name, mib):
    running = cluster.start_run(program, "--", name, mib, "hold")
    wait_until(running.text_so_far, f"{name} has filled its memory")
    yield
    cluster.check("cancel", running.run_id())
    running.wait()


def test_a_run_that_gets_the_arena_of_an_earlier_one_finds_none_of_its_bytes(start_cluster, compile_program):
    cluster, program = start_cluster(1, "--slots", 1, "--memory", f"{BUDGET_MIB}M"), compile_program(FILLS)
    pid = cluster.node("n0")["pid"]

    def is_handed_on():
        """A run that comes before the clearing is done gets a new arena."""
        with holding(cluster, program, "alice", 100):
            alices = arenas_with(pid, b"secret of alice")
        assert alices
        wait_until(lambda: not arenas_with(pid, b"secret of"), "the node has cleared its memory, or given it back")
        with holding(cluster, program, "bob", 1):
            assert not arenas_with(pid, b"secret of alice")
            return arenas_with(pid, b"secret of bob") & alices

    wait_until(is_handed_on, "a run gets the arena of the one before")


def test_kept_memory_serves_later_runs_and_stays_within_the_budget(start_cluster, compile_program):
    cluster, program = start_cluster(1, "--slots", 2, "--memory", f"{BUDGET_MIB}M"), compile_program(FILLS)
    pid = cluster.node("n0")["pid"]

    def fresh_mib(mib):
        run = cluster.run(program, "--", "alice", mib).result
        assert run["status"] == "ok"
        return json.loads(cluster.check("profile", run["run"], "--json"))["counts"]["fresh_bytes"] >> 20

    with sampling(lambda: memory_bytes(pid)) as samples:
        assert fresh_mib(40) >= 40
        wait_until(lambda: fresh_mib(40) < 10, "a run needs next to no fresh memory")
        with holding(cluster, program, "bob", 1):  # It has what was kept, and must give that up.
            fresh_mib(2 * BUDGET_MIB)
        fresh_mib(2 * BUDGET_MIB)
    assert max(samples) <= BUDGET_MIB << 20
    assert cluster.node("n0")["peak_memory_bytes"] <= BUDGET_MIB << 20
    wait_until(lambda: memory_bytes(pid) < BUDGET_MIB << 19, "the node keeps only a part of its budget")
