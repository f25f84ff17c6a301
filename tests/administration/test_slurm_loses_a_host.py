"""tine-slurm, when one host of an allocation is dead or hung."""

import json
import shutil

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


def test_runs_on_the_hosts_own_disks_outlast_one_host(slurm):
    def allocate(hosts, *command):
        return slurm("salloc", "--no-kill", "--nodelist", hosts, "tine-slurm", "--data-dir", "scratch", "night", "tine", *command)

    first = allocate("h[1-5]", "run", EXAMPLES / "hello")
    assert "acknowledged on" in first.stderr, first.stderr
    slurm(*GIVE_UP_H5.split())
    tries = [allocate(hosts, "ls") for hosts in ("h[1-4]", "h[1-4,6]")]
    assert any("hello" in listing.stdout for listing in tries), [listing.stderr for listing in tries]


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


def test_a_job_runs_on_four_of_its_five_hosts(slurm, tmp_path):
    log = tmp_path / "log"
    submit(slurm, "h[1-5]", log, f"{GIVE_UP_H5} && tine-slurm night tine run {EXAMPLES}/hello")
    wait_until(lambda: "acknowledged on" in log.read_text(), "a run is acknowledged", timeout_s=40)


FILLED = "until ! grep -q n night/unfilled; do sleep 0.1; done"


def on_own_disks(slurm, hosts, script):
    return slurm("salloc", "--no-kill", "--nodelist", hosts, "tine-slurm", "--data-dir", "scratch", "night", "sh", "-ec", script)


def test_runs_move_off_two_absent_hosts_at_a_time_and_three_are_refused(slurm, tmp_path):
    def lose_disks(*nodes):
        """The make-believe hosts share one."""
        for node in nodes:
            shutil.rmtree(next(tmp_path.glob(f"scratch/*/{node}")))

    assert on_own_disks(slurm, "h[1-3]", f"tine run --result first.json {EXAMPLES}/hello").returncode == 0
    replay = "tine replay " + json.loads((tmp_path / "first.json").read_text())["run"]
    refused = on_own_disks(slurm, "h[4-6]", "tine ls")
    assert refused.returncode == 2 and "and nowhere else" in refused.stderr, refused
    lose_disks("n0", "n1")
    moved = on_own_disks(slurm, "h[3-5]", f"{replay}; {FILLED}")
    assert moved.returncode == 0 and "fill n0 n1 again" in moved.stderr, moved
    lose_disks("n2")
    (tmp_path / "night/unfilled").write_text("n0 n1\n")  # As if that allocation had ended sooner.
    refused = on_own_disks(slurm, "h[4-6]", "tine ls")
    assert refused.returncode == 4 and "lacks the data of n0 n1 n2" in refused.stderr, refused
    (tmp_path / "night/unfilled").write_text("\n")
    moved = on_own_disks(slurm, "h[4-6]", replay)
    assert moved.returncode == 0, moved


def test_a_host_that_runs_two_nodes_gets_one_copy_of_a_run(slurm, tmp_path):
    assert on_own_disks(slurm, "h[1-5]", "true").returncode == 0
    fewer = on_own_disks(slurm, "h[1-3]", f"for i in 1 2 3 4; do tine run --result $i.json {EXAMPLES}/hello; done")
    assert fewer.returncode == 0, fewer
    for number in range(1, 5):
        replicas = json.loads((tmp_path / f"{number}.json").read_text())["replicas"]
        assert sorted(int(node[1:]) % 3 for node in replicas) == [0, 1, 2], replicas
    slurm.check_nodes_have_ended()
    assert on_own_disks(slurm, "h[1-5]", "tine ls").stdout.count("hello") == 4


def test_earlier_runs_are_found_without_a_host_whose_death_slurm_has_not_noticed(slurm, tmp_path):
    assert slurm("salloc", "--nodelist", "h[1-5]", "tine-slurm", "night", "tine", "run", EXAMPLES / "hello").returncode == 0
    log = tmp_path / "log"
    submit(slurm, "h[1-5]", log, "echo granted; until [ -e go ]; do sleep 0.1; done; tine-slurm night tine ls; echo ended")
    wait_until(lambda: "granted" in log.read_text(), "the hosts are granted")
    slurm("kill", "-KILL", *processes_of_h5(slurm))
    (tmp_path / "go").touch()
    wait_until(lambda: "ended" in log.read_text(), "the command has ended")
    assert "hello" in log.read_text() and "h5 does not answer" in log.read_text(), log.read_text()
