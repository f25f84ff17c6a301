"""--input-log and --failed-in repeat all of a run's job that the command does not give again."""

import pytest

from harness.listed import SUBJECT, by_name, write_list

DEEP = """
#include <cstring>
int main(int argc, char**) {
  char deep[20 << 20];
  std::memset(deep, 1, sizeof deep);
  asm volatile("" : : "r"(deep) : "memory");
  return argc == 2;
}
"""


def test_a_rerun_of_a_large_job_keeps_its_stack(start_cluster, compile_program):
    cluster = start_cluster(3)
    job = (compile_program(DEEP), "--", *["an argument that fills the entry"] * 200)
    first = cluster.run("--stack", "64M", *job)
    assert first.code == 0 and cluster.run("--input-log", first.result["run"], *job).answer == first.answer


def test_failed_in_keeps_the_stack_unless_it_is_given_another(tine, tmp_path, compile_program):
    run = tine.run("--stack", "64M", "--tests", write_list(tmp_path, {"t": ["fail"]}), compile_program(DEEP)).result["run"]
    again = ("--tests", write_list(tmp_path, {"t": []}), "--failed-in", run, compile_program(DEEP))
    assert tine.run(*again).code == 0
    assert "stack overflow (2 MiB)" in tine.run("--stack", "2M", *again).stderr


@pytest.mark.parametrize("flag", ["--failed-in", "--input-log"])
@pytest.mark.parametrize("then, now", [([1, 2], 3), (2, [1, 2, 3])], ids=str)
def test_a_test_keeps_its_seed_though_the_list_has_changed(flag, then, now, tine, tmp_path, compile_program):
    def run(seeds, *flags):
        tests = write_list(tmp_path, {"t": {"args": ["say={seed}", "exit=1"], "seeds": seeds}})
        return tine.run("--tests", tests, *flags, compile_program(SUBJECT))

    first = run(then)
    again = run(now, flag, first.result["run"])
    for name, test in by_name(tine, first.result["run"]).items():
        assert by_name(tine, again.result["run"])[name]["seed"] == int(again.files[f"{name}/stdout.log"]) == test["seed"]
