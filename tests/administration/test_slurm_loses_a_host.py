"""tine-slurm, when one host of an allocation is dead or hung."""

import pytest

from harness import slurm as harness
from harness.examples import EXAMPLES
from harness.processes import wait_until

pytestmark = pytest.mark.skipif(not harness.can_run(), reason="it needs scripts/test-packages.txt, and namespaces")

GIVE_UP_H5 = "scontrol update nodename=h5 state=down reason=test"


@pytest.fixture
def slurm(tine, tmp_path, monkeypatch):
    """With five hosts for the night, and a spare."""
    monkeypatch.setattr(harness, "HOSTS", 6)
    with harness.Slurm(tmp_path, tine.env) as running:
        yield running


def submit(slurm, hosts, log, script):
    log.touch()
    submitted = slurm("sbatch", "--no-kill", "--nodelist", hosts, "--output", log, "--wrap", script)
    assert submitted.returncode == 0, submitted.stderr


def processes_of_h5(slurm):
    rows = [line.split(None, 2) for line in slurm("ps", "-eww", "-o", "pid=,ppid=,args=").stdout.splitlines()]
    found = {pid for pid, _, command in rows if command.endswith("slurmd -N h5")}
    found |= {parent for _, parent, command in rows if command.endswith("n4/node.toml")}
    while below := {pid for pid, parent, _ in rows if parent in found} - found:
        found |= below
    return found


@pytest.mark.xfail(reason="H116: a later allocation must have every earlier host", strict=True, raises=AssertionError)
def test_runs_on_the_hosts_own_disks_outlast_one_host(slurm):
    def allocate(hosts, *command):
        return slurm("salloc", "--no-kill", "--nodelist", hosts, "tine-slurm", "--data-dir", "scratch", "night", "tine", *command)

    first = allocate("h[1-5]", "run", EXAMPLES / "hello")
    assert "acknowledged on" in first.stderr, first.stderr
    slurm(*GIVE_UP_H5.split())
    tries = [allocate(hosts, "ls") for hosts in ("h[1-4]", "h[1-4,6]")]
    assert any("hello" in listing.stdout for listing in tries), [listing.stderr for listing in tries]


@pytest.mark.xfail(reason="H117: every node must start, and the hung one still locks its folder", strict=True, raises=AssertionError)
def test_runs_are_found_again_beside_a_hung_host(slurm, tmp_path):
    night, morning = tmp_path / "night.log", tmp_path / "morning.log"
    submit(slurm, "h[1-5]", night, f"tine-slurm night sh -c 'tine run {EXAMPLES}/hello; until [ -e go ]; do sleep 0.1; done'; echo ended")
    wait_until(lambda: "acknowledged on" in night.read_text(), "a run is acknowledged")
    slurm("kill", "-STOP", *processes_of_h5(slurm))
    slurm(*GIVE_UP_H5.split())
    (tmp_path / "go").touch()
    wait_until(lambda: "ended" in night.read_text(), "the night has ended")
    submit(slurm, "h[1-4,6]", morning, "tine-slurm night tine ls")
    wait_until(lambda: "hello" in morning.read_text(), "the run is listed on sound hosts", timeout_s=30)


@pytest.mark.xfail(reason="H118: `srun` is asked for as many hosts as were granted", strict=True, raises=AssertionError)
def test_a_job_runs_on_four_of_its_five_hosts(slurm, tmp_path):
    log = tmp_path / "log"
    submit(slurm, "h[1-5]", log, f"{GIVE_UP_H5} && tine-slurm night tine run {EXAMPLES}/hello")
    wait_until(lambda: "acknowledged on" in log.read_text(), "a run is acknowledged", timeout_s=40)
