"""A large program costs a node only what it needs to run it, once; and many of them take turns."""

import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.build import TINE
from harness.processes import wait_until

MIB = 1 << 20
SOURCE = r"""
#include <tine/tine.h>
#include <cstdio>
asm(R"(.pushsection .rodata; table: .incbin "NOISE", 0, TABLE_BYTES; .popsection
       .pushsection .debug_padding; .incbin "NOISE", TABLE_BYTES; .popsection)");
extern const unsigned char table[];
int main(int argc, char**) {
  tine::parallel_for(16, [=](std::size_t i) {
    for (volatile int spin = 0; spin < 30'000'000;) spin = spin + 1;
    std::printf("%d\n", table[i]);
    if (argc > 1) *(volatile int*)8 = 1;
  }, {.keep = tine::only()});
}
"""


@pytest.fixture
def large_program(tmp_path):
    """Of 24 MiB: so many bytes of constants, and the rest debug information. It prints `text`."""
    noise = random.Random(1).randbytes(24 * MIB)
    (tmp_path / "noise").write_bytes(noise)

    def build(table_bytes):
        source, program = tmp_path / "large.cc", tmp_path / f"large{table_bytes}"
        source.write_text(SOURCE.replace("NOISE", str(tmp_path / "noise")).replace("TABLE_BYTES", str(table_bytes)))
        subprocess.run([TINE, "c++", "-O2", source, "-o", program], check=True)
        assert program.stat().st_size > 24 * MIB
        return program
    build.text = "".join(f"{byte}\n" for byte in noise[:16])
    return build


def test_a_worker_fetches_no_debug_information_and_nothing_again_after_a_restart(start_cluster, large_program):
    cluster, program = start_cluster(4, "--slots", 1, "--memory", "256M"), large_program(6 * MIB)

    def received_once_it_has_loaded_it(node):
        def is_loaded():
            outcome = cluster.run(program, "--", "crash")
            assert "large.cc:11" in json.dumps(outcome.result)
            return "tine-program" in Path(f"/proc/{cluster.node(node)['pid']}/maps").read_text()
        wait_until(is_loaded, "it has run a task")
        return cluster.node(node)["bytes_received"]

    assert cluster.run(program).stdout == large_program.text
    worker = min(cluster.nodes(), key=lambda node: len(list(Path(node["data_dir"]).glob("vault/packs/*"))))["id"]
    assert 6 * MIB < received_once_it_has_loaded_it(worker) < 20 * MIB
    cluster.kill(worker)
    cluster.restart(worker)
    assert received_once_it_has_loaded_it(worker) < 3 * MIB


def test_a_burst_of_different_large_programs_waits_and_none_is_aborted(start_cluster, large_program):
    """Each takes over a third of a node."""
    programs = [large_program(23 * MIB + number) for number in range(9)]
    cluster = start_cluster(3, "--slots", 4, "--memory", "128M")
    with ThreadPoolExecutor(len(programs)) as pool:
        outcomes = list(pool.map(cluster.run, programs))
    assert [(outcome.result["status"], outcome.stdout) for outcome in outcomes] == [("ok", large_program.text)] * len(programs)
