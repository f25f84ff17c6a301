"""Only a run's owner, its groups and the administrator can read it."""

import contextlib
import random

import pytest

from harness.open_bugs import BrokenPromise, promise
from harness.processes import wait_until
from harness.users import add_user
from progress.test_transient_nodes import FLAGS, Pool

WORKS_ON_A_DESIGN = """#include <tine/tine.h>
#include <vector>
int main() {
  tine::parallel_for(5, [](std::size_t) {
    const auto design = tine::input("design");
    std::vector copy(design.begin(), design.end());
    for (volatile long turn = 0; turn < 12'000'000'000;) turn = turn + 1;
    asm volatile("" : : "r"(copy.data()) : "memory");
  });
}
"""


def has_bytes(folder, wanted):
    for file in folder.rglob("*"):
        with contextlib.suppress(OSError):  # A folder, or a file that has just gone.
            if wanted in file.read_bytes():
                return file
    return None


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="S3203: a pool's nodes are given every user's tasks")
def test_a_pool_that_a_user_never_chose_gets_none_of_their_data(start_cluster, compile_program, tmp_path):
    design = random.Random(1).randbytes(1 << 20)
    (tmp_path / "design").write_bytes(design)
    cluster = start_cluster(3, *FLAGS)
    pool = Pool(cluster)
    pool.start(slots=2)
    pool.await_count(1)
    job = add_user(cluster, "alice").start_run("--input", tmp_path / "design", compile_program(WORKS_ON_A_DESIGN))

    def has_ended():
        found = has_bytes(pool.scratch, design[5000:5032])
        promise(not found, f"{found}, on the pool's own host, has alice's input")
        return job.process.poll() is not None

    wait_until(has_ended, "the job has ended")
    assert job.wait().code == 0
