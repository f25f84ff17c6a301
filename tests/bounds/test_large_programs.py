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
    cluster, program = start_cluster(3, "--slots", 1, "--memory", "256M"), large_program(6 * MIB)

    def kept_once_it_has_loaded_it():
        """A node writes each chunk that it fetches to its cache. Its traffic would also count a copy for its vault."""
        def is_loaded():
            assert "large.cc:11" in json.dumps(cluster.run(program, "--", "crash").result)
            return "tine-program" in Path(f"/proc/{cluster.node('n0')['pid']}/maps").read_text()
        wait_until(is_loaded, "it has run a task")
        return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in Path(cluster.node("n0")["data_dir"]).glob("programs/*/*")}

    assert cluster.run(program).stdout == large_program.text
    kept = kept_once_it_has_loaded_it()
    assert 6 * MIB < sum(size for size, _ in kept.values()) < 12 * MIB
    cluster.kill("n0")
    cluster.restart("n0")
    assert kept_once_it_has_loaded_it() == kept


def test_a_burst_of_different_large_programs_waits_and_none_is_aborted(start_cluster, large_program):
    """Each takes over a third of a node."""
    programs = [large_program(23 * MIB + number) for number in range(9)]
    cluster = start_cluster(3, "--slots", 4, "--memory", "128M")
    with ThreadPoolExecutor(len(programs)) as pool:
        outcomes = list(pool.map(cluster.run, programs))
    assert [(outcome.result["status"], outcome.stdout) for outcome in outcomes] == [("ok", large_program.text)] * len(programs)


def test_a_program_takes_no_more_of_a_node_than_twice_its_constants(start_cluster, large_program):
    """That is 46 of the 77 MiB at which a run is stopped. Room kept for a third copy would pass them."""
    outcome = start_cluster(1, "--slots", 1, "--memory", "88M").run(large_program(23 * MIB))
    assert (outcome.result["status"], outcome.stdout) == ("ok", large_program.text)
