"""tine-slurm, where Slurm limits a job's address space or requeues it."""

import json
import re

import pytest

from harness import slurm as harness
from harness.build import REPO
from harness.examples import EXAMPLES
from harness.listed import write_list
from harness.processes import wait_until

pytestmark = pytest.mark.skipif(not harness.can_run(), reason="it needs scripts/test-packages.txt, and namespaces")

# The test that is named "long" ends only if it is given a file.
BENCH = """
#include <cstdio>
int main(int argc, char**) {
  if (argc > 1 && std::fopen("go", "r") == nullptr) for (volatile int i;;) i = 0;
  std::puts("fine");
}
"""


def test_vsizefactor_is_named_before_anything_starts(tine, tmp_path):
    with harness.Slurm(tmp_path, tine.env, "VSizeFactor=110\n") as slurm:
        refused = slurm("salloc", "--nodes", 2, "--mem", 900, "tine-slurm", "night", "true")
        assert refused.returncode == 2 and "VSizeFactor=0" in refused.stderr and not (tmp_path / "night").exists(), refused
        findings = json.loads(slurm("srun", "--mem", 900, "tine", "doctor", "--json").stdout)
        assert "VSizeFactor=0" in next(finding["fix"] for finding in findings if finding["check"] == "sizes")


def test_a_soft_limit_of_the_submitters_does_not_reach_the_nodes(tine, tmp_path):
    with harness.Slurm(tmp_path, tine.env) as slurm:
        done = slurm("bash", "-c", f"ulimit -Sv 8000000; salloc --nodes 1 tine-slurm night tine run {EXAMPLES}/hello")
        assert done.returncode == 0, done


def test_with_the_manuals_script_a_requeued_night_repeats_no_test_that_passed(tine, compile_program, tmp_path):
    (tmp_path / "night.sh").write_text(re.search(r"^# night.sh\n(.*?)```", (REPO / "docs/operations.md").read_text(), re.M | re.S)[1])
    (tmp_path / "bench").symlink_to(compile_program(BENCH))
    write_list(tmp_path, {"short": [], "long": ["wait"]})
    log = tmp_path / "log"
    with harness.Slurm(tmp_path, tine.env) as slurm:
        job = slurm("sbatch", "--parsable", "--nodes", 1, "--exclusive", "--output", log, "--wrap", "exec tine-slurm night sh night.sh")
        wait_until(lambda: "1 passed" in slurm("tine", "ls", "--cluster", "night/cluster").stdout, "a test has passed")
        write_list(tmp_path, {"short": [], "long": {"args": ["wait"], "files": {"go": "night.sh"}}})
        assert slurm("scontrol", "requeue", job.stdout.strip()).returncode == 0

        def has_ended():
            slurm("scontrol", "update", f"job={job.stdout.strip()}", "StartTime=now")  # Slurm would wait two minutes.
            return not slurm("squeue", "--noheader").stdout

        wait_until(has_ended, "the job has run again")
        assert "has requeued this job" in log.read_text()
        listed = slurm("salloc", "--nodes", 1, "tine-slurm", "night", "tine", "ls").stdout
    assert re.findall(r"^\w{15}  (\w+) .*\((\d) test", listed, re.M) == [("aborted", "2"), ("ok", "1")], listed
    assert [(tmp_path / "results" / name / "stdout.log").read_text() for name in ("short", "long")] == ["fine\n"] * 2
