"""/out/coverage.dat is what `verilator_coverage --write` makes of the files of the tests that passed."""

import subprocess

from harness.listed import by_name, write_list
from harness.processes import wait_until
from harness.verilated import driven_bench

# Its points are out of order and repeat. There are five sets of them, one of which makes a small file.
WRITER = r"""
#include <cstdio>
#include <cstdlib>
int main(int argc, char** argv) {
  while (argc == 1) {}
  const int seed = atoi(argv[1]);
  srand(1 + seed % 5);
  FILE* file = fopen("points", "w");
  fputs("# SystemC::Coverage-3\n# A comment.\n", file);
  for (int i = 0; i < 20; ++i) fprintf(file, "C '\1f\2it's \xc3\xa9%d' %d\n", rand() % 50, seed ^ i);
  fprintf(file, "C '%0*d' 1", seed % 5 == 0 ? 1 : atoi(argv[2]), 7);
}
"""

LONG = r"""
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  FILE* file = fopen("coverage.dat", "w");
  fputs("# SystemC::Coverage-3\n", file);
  for (int i = 0; i < atoi(argv[1]) / 100; ++i) fprintf(file, "C '%0100d' 1\n", i);
}
"""


def summed_by_verilator(folder, files):
    paths = [folder / f"{number}.dat" for number in range(len(files))]
    for path, data in zip(paths, files):
        path.write_bytes(data)
    subprocess.run(["verilator_coverage", "--write", folder / "sum", *paths], check=True, timeout=300)
    return (folder / "sum").read_bytes()


def test_only_the_tests_that_passed_are_summed_wherever_they_wrote(tine, tmp_path):
    tests = {"a": ["+coverage=coverage.dat"], "b": ["+coverage=logs/other.cov"], "none": []}
    tests["fails"] = ["+coverage=coverage.dat", "+status=1"]
    tests = write_list(tmp_path, tests, args=["+cycles=50", "+noisy", "+verilator+seed+{seed}"])
    outcome = tine.run("--slots", 2, "--tests", tests, driven_bench())
    passed = [outcome.files["a/coverage.dat"], outcome.files["b/logs/other.cov"]]
    assert passed[0] != passed[1] and "fails/coverage.dat" in outcome.files
    assert outcome.files["coverage.dat"] == summed_by_verilator(tmp_path, passed)
    assert "coverage.dat" not in tine.run("--tests", tests, "--only", "fails", driven_bench()).files


def test_many_are_summed_by_tasks_that_no_report_shows(start_cluster, tmp_path, compile_program):
    cluster = start_cluster(3, "--slots", 1)
    tests = write_list(tmp_path, {"t": {"args": ["{seed}", "70000"], "seeds": 300}})
    outcome = cluster.run("--tests", tests, "--junit", tmp_path / "junit.xml", compile_program(WRITER))
    run = outcome.result["run"]
    each = [data for name, data in outcome.files.items() if name.endswith("/points")]
    assert outcome.code == 0 and len(each) == 300, outcome
    assert outcome.files["coverage.dat"] == summed_by_verilator(tmp_path, each)
    assert [name for name in outcome.files if not name.startswith("t-")] == ["coverage.dat"]
    assert len(cluster.steps(run)) == 303 and len(by_name(cluster, run)) == 300
    assert (tmp_path / "junit.xml").read_text().count("<testcase") == 300
    cluster.check("replay", run)


def test_even_a_few_are_kept_compactly(tine, tmp_path, compile_program):
    def bytes_stored_after(size):
        outcome = tine.run("--tests", write_list(tmp_path, {"t": [str(size)]}), compile_program(LONG))
        assert len(outcome.files["coverage.dat"]) >= size
        tine.check("export", outcome.result["run"], tmp_path / f"{size}.tine")
        return (tmp_path / f"{size}.tine").stat().st_size

    assert bytes_stored_after(8_000_000) - bytes_stored_after(100) < 800_000


def test_a_cancelled_run_has_each_tests_own_file_and_no_others(start_cluster, tmp_path, compile_program):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.submit("--tests", write_list(tmp_path, {"ends": ["1", "70000"], "hangs": []}), compile_program(WRITER))
    wait_until(lambda: by_name(cluster, run).get("ends", {}).get("verdict") == "passed", "the first test has passed")
    cluster.check("cancel", run)
    files = cluster.wait(run).files
    assert {files.pop(f"hangs/{log}", b"") for log in ("stderr.log", "stdout.log")} == {b""}  # If it had begun, it keeps those.
    assert sorted(files) == ["ends/points", "ends/stderr.log", "ends/stdout.log"]
