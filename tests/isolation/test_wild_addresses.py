"""Rule 13: a wild access has the same outcome on every run, whatever the node has mapped, and never aborts the job."""

import os
import re
from pathlib import Path

import pytest

from harness.build import REPO

MEMORIES = ["64M", "2G"]


@pytest.fixture
def hostile(compile_program):
    return lambda name: compile_program(Path(__file__).parents[1] / "hostile" / f"{name}.cc", f"-I{REPO}/src")


@pytest.mark.parametrize("how", ["store", "memset"])
@pytest.mark.parametrize("target", ["unmapped", "mapped", "monitor"])
def test_a_wild_store_is_a_bad_access_whatever_is_mapped(target, how, tine, hostile):
    outcome = tine.run(hostile("store_in_the_runtime"), "--", target, how)
    assert outcome.code == 1 and outcome.result["failure"]["reason"].startswith(f"bad access to address {outcome.stdout} "), outcome


@pytest.mark.parametrize("how", ["store", "memset"])
@pytest.mark.parametrize("target", ["unmapped", "mapped"])
def test_a_wild_store_that_needs_no_mark_lasts_whatever_is_mapped(target, how, tine, hostile):
    program = hostile("store_in_the_runtime")
    runs = [tine.run("--memory", memory, "--seed", 1, program, "--", target, how, "unmarked") for memory in MEMORIES]
    for run in runs:
        assert run.code == 0 and run.stdout.endswith(" has 7"), run
    assert runs[0].answer == runs[1].answer


@pytest.mark.parametrize("pattern", ["none", "sparse", "strided", "uneven", "zeros"])
def test_a_wild_load_from_marks_finds_the_tasks_own_whatever_was_evicted(pattern, tine, hostile):
    runs = [tine.run("--slots", 1, "--memory", memory, "--seed", 1, hostile("read_the_marks"), "--", pattern) for memory in MEMORIES]
    for run in runs:
        assert run.code == 0 and run.stdout.split() == ["0", "0", "0"], run
    assert runs[0].answer == runs[1].answer


def test_all_of_the_monitor_but_one_word_reads_the_same_on_any_node_and_core(tine, hostile):
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 6):
        pytest.skip("the doorbell holds the number of a core")
    cores = os.sched_getaffinity(0)
    dumps = []
    try:
        for core, memory, slots in zip([min(cores), max(cores)], MEMORIES, [1, 3]):
            os.sched_setaffinity(0, {core})
            dump = tine.check("run", "--slots", slots, "--memory", memory, "--seed", 1, hostile("read_the_monitor"))
            dumps.append(set(dump.splitlines()))
    finally:
        os.sched_setaffinity(0, cores)
    assert len(dumps[0]) > 1000  # Its code, at least.
    assert len({line.split()[0] for line in dumps[0] ^ dumps[1]}) <= 1, sorted(dumps[0] ^ dumps[1])[:50]
