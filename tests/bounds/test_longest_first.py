"""The longest child starts first, going by its cost or by the job's last run."""

from pathlib import Path

import pytest

from harness import listed


@pytest.fixture
def program(compile_program):
    return compile_program(Path(__file__).with_name("ordered.cc"))


def start_order(tine, *job):
    starts = dict(line.split() for line in tine.check("run", *job).splitlines())
    return "".join(sorted(starts, key=lambda name: int(starts[name])))


def test_costs_order_the_first_run(tine, program):
    assert start_order(tine, "--slots", "1", program, "--", "guess", "a=1", "b=3", "c=2") == "bca"


def test_the_last_run_of_that_name_orders_the_next_by_the_childrens_names(tine, program):
    assert start_order(tine, "--slots", "1", "--name", "soc", program, "--", "plain", "a=0", "b=300", "c=0") == "abc"
    assert start_order(tine, "--slots", "1", "--name", "other", program, "--", "plain", "c=0", "a=0", "b=0") == "cab"
    assert start_order(tine, "--slots", "1", "--name", "soc", program, "--", "plain", "c=0", "a=0", "b=0")[0] == "b"


def test_a_run_that_fails_only_raises_what_is_expected(tine, program):
    job = "--slots", "1", "--name", "soc", program, "--"
    start_order(tine, *job, "plain", "a=0", "b=300", "c=0", "d=0")
    assert tine("run", "--no-backtrace", *job, "fail", "a=0", "b=0", "c=300", "d=0").code == 1
    assert set(start_order(tine, *job, "plain", "a=0", "d=0", "b=0", "c=0")[:2]) == {"b", "c"}


def test_a_cluster_remembers_across_a_restart(start_cluster, program):
    cluster = start_cluster(1, "--slots", "1")
    assert start_order(cluster, "--name", "soc", program, "--", "plain", "a=0", "b=0", "c=300") == "abc"
    cluster.down()
    cluster.up(1, "--slots", "1")
    order = start_order(cluster, "--name", "soc", program, "--", "plain", "a=100", "b=0", "c=0")
    assert order.index("c") < order.index("b")


def test_a_lists_hints_change_no_hash(tine, compile_program):
    def run(**hints):
        tests = listed.write_list(tine.new_folder(), {"a": {}, "b": hints})
        return tine.run("--seed", "1", "--tests", tests, compile_program(listed.SUBJECT))

    plain, hinted = run(), run(cost=100, memory="900G")
    assert hinted.result["status"] == "ok"
    assert hinted.answer == plain.answer


PRINTS_ITS_START = """
#include <tine/tine.h>
#include <cstdio>
int main() { std::printf("%ld\\n", tine::io::now().time_since_epoch().count()); }
"""


def test_a_first_run_begins_with_one_seed_of_each_test(tine, compile_program):
    folder = tine.new_folder()
    tests = listed.write_list(folder, {name: {"seeds": 3} for name in "abc"})
    tine.check("run", "--slots", "1", "--tests", tests, "--out", folder / "out", compile_program(PRINTS_ITS_START))
    starts = {log.parent.name: int(log.read_text()) for log in folder.glob("out/*/stdout.log")}
    assert len(starts) == 9
    assert sorted(starts, key=starts.get)[:3] == ["a-1", "b-1", "c-1"]
