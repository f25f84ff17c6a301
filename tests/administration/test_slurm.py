"""tine-slurm, under Debian's slurmctld, slurmd and munge."""

import json
import re
import shutil

import pytest

from harness import slurm as harness
from harness.build import REPO
from harness.examples import EXAMPLES
from harness.listed import SUBJECT, write_list
from harness.processes import wait_until

pytestmark = pytest.mark.skipif(not harness.can_run(), reason="it needs scripts/test-packages.txt, and namespaces")


@pytest.fixture
def slurm(tine, tmp_path):
    with harness.Slurm(tmp_path, tine.env) as running:
        yield running


def test_runs_are_acknowledged_and_outlast_the_allocation(slurm, tmp_path):
    job = f"tine-slurm night tine run --result first.json {EXAMPLES}/race"
    first = slurm("sbatch", "--wait", "--nodelist", "h[1-3]", "--nodes", 3, "--output", "log", "--wrap", job)
    assert first.returncode == 3, (tmp_path / "log").read_text()
    result = json.loads((tmp_path / "first.json").read_text())
    assert result["acknowledged"] and result["status"] == "conflict"
    assert "only as safe as that file system" in (tmp_path / "log").read_text()
    slurm.check_nodes_have_ended()
    assert all("stopping" in (tmp_path / f"night/logs/n{i}").read_text() for i in range(3))

    replay = slurm("salloc", "--nodelist", "h[2-4]", "--nodes", 3, "tine-slurm", "night", "tine", "replay", result["run"][:6])
    assert replay.returncode == 0, replay.stderr
    too_few = slurm("salloc", "--nodes", 2, "tine-slurm", "night", "true")
    assert too_few.returncode == 2 and "spread over 3 nodes" in too_few.stderr


def test_a_held_cluster_serves_others_survives_a_node_and_ends_with_its_job(slurm, tmp_path):
    log = tmp_path / "log"
    job = slurm("sbatch", "--parsable", "--nodes", 4, "--exclusive", "--mem", 600, "--output", log, "--wrap", "tine-slurm held")
    wait_until(lambda: log.exists() and "tine-slurm:" in log.read_text(), "it has started")
    assert "4 nodes are up" in log.read_text()
    assert "slots = 2\nmemory_mib = 300\n" in (tmp_path / "held/cluster/nodes/n3/node.toml").read_text()

    assert slurm("sh", "-ec", "kill -KILL $(grep -l 'n3/node.tom[l]' /proc/[0-9]*/cmdline | cut -d/ -f3)").returncode == 0
    run = slurm("tine", "run", "--cluster", "held/cluster", "--result", "result.json", EXAMPLES / "hello")
    assert run.returncode == 0, run.stderr
    assert sorted(json.loads((tmp_path / "result.json").read_text())["replicas"]) == ["n0", "n1", "n2"]

    slurm("scancel", job.stdout.strip())
    wait_until(lambda: not slurm.programs() & {"tine", "etcd", "srun"}, "the nodes have ended")


def test_a_data_folder_that_was_planted_is_not_used(slurm, tmp_path):
    assert slurm("salloc", "--nodes", 1, "tine-slurm", "--data-dir", "scratch", "night", "true").returncode == 0
    (planted,) = (tmp_path / "scratch").iterdir()
    (tmp_path / "theirs/n0").mkdir(parents=True)
    (tmp_path / "precious").write_text("mine")
    (tmp_path / "theirs/n0/era.new").symlink_to(tmp_path / "precious")
    shutil.rmtree(planted)
    planted.symlink_to(tmp_path / "theirs")
    refused = slurm("salloc", "--nodes", 1, "tine-slurm", "--data-dir", "scratch", "night", "true")
    assert refused.returncode == 4 and "is not a folder of this user's" in refused.stderr, refused.stderr
    assert (tmp_path / "precious").read_text() == "mine" and len(list((tmp_path / "theirs/n0").iterdir())) == 1


def test_runs_on_the_hosts_own_disks_are_not_denied_by_other_hosts(slurm):
    def allocate(hosts, *arguments):
        return slurm("salloc", "--nodelist", hosts, "tine-slurm", *arguments)

    local = "--data-dir", "scratch", "night"
    assert allocate("h1", *local, "tine", "run", EXAMPLES / "hello").returncode == 0
    for refused in allocate("h2", *local, "tine", "ls"), allocate("h1", "night", "tine", "ls"):
        assert refused.returncode == 2 and "scratch on 127.0.0.1," in refused.stderr, refused.stderr
    assert "hello" in allocate("h[1-2]", *local, "tine", "ls").stdout


@pytest.mark.parametrize("is_of_0_5", [False, True])
def test_a_renamed_folder_keeps_its_runs_and_its_old_name_is_free(is_of_0_5, slurm, tmp_path):
    def allocate(folder, *command):
        outcome = slurm("salloc", "--nodelist", "h1", "tine-slurm", "--data-dir", "scratch", folder, "tine", *command)
        assert outcome.returncode == 0, outcome.stderr
        return outcome.stdout

    allocate("night", "run", EXAMPLES / "hello")
    if is_of_0_5:
        (tmp_path / "night/data-name").unlink(missing_ok=True)
    (tmp_path / "night").rename(tmp_path / "january")
    assert "hello" in allocate("january", "ls")
    assert "hello" not in allocate("night", "ls")
    assert "hello" in allocate("january", "ls")


def test_the_command_has_our_input_and_our_sigterm_and_the_nodes_outlast_it(slurm):
    command = "read code; trap 'tine ls && exit $code' TERM; kill $PPID; for i in $(seq 300); do sleep 0.1; done"
    outcome = slurm("salloc", "--nodes", 1, "sh", "-c", 'echo 7 | tine-slurm night sh -c "$0"', command)
    assert outcome.returncode == 7, outcome.stderr


def test_the_end_of_the_allocation_keeps_the_finished_tests(slurm, compile_program, tmp_path):
    listed, log = write_list(tmp_path, {"soak": ["spin=999999999999999"], "good": ["say=fine"]}), tmp_path / "log"
    # As with a large run, the command is slower to act than the nodes.
    (tmp_path / "job").write_text(f"""
        etcd=$(pgrep -d, -x etcd)
        trap 'while ps -p $etcd >/dev/null; do sleep 0.1; done; tine cancel $run; tine wait $run --out out; exit' TERM
        run=$(tine submit --tests {listed} {compile_program(SUBJECT)})
        while :; do sleep 0.1; done""")
    job = slurm("sbatch", "--parsable", "--nodes", 3, "--exclusive", "--output", log, "--wrap", "exec tine-slurm night sh job").stdout
    wait_until(lambda: "1 passed" in slurm("tine", "ls", "--cluster", "night/cluster").stdout, "a test has passed")
    slurm("scancel", job.strip())
    wait_until(lambda: not slurm("squeue", "--noheader").stdout, "the job has ended")
    assert [file.read_text() for file in tmp_path.glob("out/good/stdout.log")] == ["fine\n"], log.read_text()
    assert "left 1 unfinished: soak" in slurm("salloc", "--nodes", 3, "tine-slurm", "night", "tine", "ls").stdout


def test_a_later_allocation_keeps_runs_for_as_long_as_an_earlier_one_was_told_to(slurm):
    def retain(*flags):
        outcome = slurm("salloc", "--nodes", 3, "tine-slurm", "night", "tine", "cluster", "retain", *flags)
        assert outcome.returncode == 0, outcome.stderr
        return outcome.stdout

    told = retain("--days", 365, "--bin-days", 0)
    assert "365" in told and retain() == told and retain() == told


def test_with_the_manuals_options_a_cluster_outlives_a_host(slurm, tmp_path):
    options = re.search(r"^sbatch --nodes 8 (.*)--wrap 'exec tine-slurm", (REPO / "docs/operations.md").read_text(), re.MULTILINE)[1].split()
    log = tmp_path / "log"
    slurm("sbatch", "--nodes", 4, *options, "--output", log, "--wrap", "tine-slurm held")
    wait_until(lambda: log.exists() and "nodes are up" in log.read_text(), "it has started")
    assert slurm("scontrol", "update", "nodename=h4", "state=down", "reason=test").returncode == 0
    run = slurm("tine", "run", "--cluster", "held/cluster", EXAMPLES / "hello")
    assert run.returncode == 0 and slurm("squeue", "-ho", "%T").stdout == "RUNNING\n", (run, log.read_text())


def test_a_warning_signal_ends_no_node_and_no_task_in_a_folder_of_any_name(slurm, compile_program, tmp_path):
    endless = compile_program("int main() { for (volatile int i;;) i = 0; }")
    folder, log = tmp_path / r"feature%2F%j\fifo", tmp_path / "log"
    job = slurm("sbatch", "--parsable", "--nodes", 1, "--output", log, "--wrap", f"tine-slurm '{folder}'").stdout.strip()
    wait_until(lambda: log.exists() and "tine-slurm:" in log.read_text(), "it has started")
    assert "nodes are up" in log.read_text() and "listening" in (folder / "logs/n0").read_text(), log.read_text()
    assert slurm("tine", "submit", "--cluster", folder / "cluster", endless).returncode == 0

    def busy_sandboxes():
        stats = [line.split() for line in slurm("sh", "-c", "cat /proc/[0-9]*/stat").stdout.splitlines()]
        return {stat[0]: int(stat[13]) for stat in stats if stat[1] == "(tine-sandbox)" and int(stat[13]) > 10}

    ((sandbox, _),) = wait_until(busy_sandboxes, "the task runs").items()
    for warning in "USR1", "USR2":
        assert slurm("scancel", "--signal", warning, job).returncode == 0
    ticks = busy_sandboxes()[sandbox]
    wait_until(lambda: busy_sandboxes()[sandbox] > ticks + 50, "the task has gone on")
    assert slurm("tine", "cluster", "status", "--cluster", folder / "cluster").returncode == 0


def test_a_warning_to_the_batch_shell_reaches_only_a_command_that_catches_it(slurm, tmp_path):
    """H3307"""
    (tmp_path / "night.sh").write_text("trap 'touch warned' HUP; touch began; until [ -e warned ]; do sleep 0.1; done; tine ls && touch ended")
    job = slurm("sbatch", "--parsable", "--nodes", 1, "--output", "log", "--wrap", "exec tine-slurm night sh night.sh").stdout.strip()
    wait_until((tmp_path / "began").exists, "the command has begun")
    for warning in "USR1", "HUP":
        assert slurm("scancel", "--batch", "--signal", warning, job).returncode == 0
    wait_until(lambda: not slurm("squeue", "--noheader").stdout, "the job has ended")
    assert (tmp_path / "ended").exists(), (tmp_path / "log").read_text()


@pytest.mark.parametrize("trap", ["", pytest.param("trap 'touch warned' USR1", marks=pytest.mark.xfail(
    strict=True, reason="H3760: its own handler cannot be told from the one that bash sets for its trap on EXIT"))])
def test_a_bash_script_with_a_trap_on_exit_outlasts_a_warning(trap, slurm, tmp_path):
    """H3760"""
    (tmp_path / "night.sh").write_text(f"trap 'true' EXIT\n{trap}\ntouch began; until [ -e go ]; do sleep 0.1; done; tine ls && touch ended")
    job = slurm("sbatch", "--parsable", "--nodes", 1, "--output", "log", "--wrap", "exec tine-slurm night bash night.sh").stdout.strip()
    wait_until((tmp_path / "began").exists, "the command has begun")
    assert slurm("scancel", "--batch", "--signal", "USR1", job).returncode == 0
    wait_until(lambda: "SIGUSR1" in (tmp_path / "log").read_text() or (tmp_path / "warned").exists(), "the warning has come")
    (tmp_path / "go").touch()
    wait_until(lambda: not slurm("squeue", "--noheader").stdout, "the job has ended")
    assert (tmp_path / "ended").exists() and (tmp_path / "warned").exists() == bool(trap), (tmp_path / "log").read_text()


def test_each_job_of_an_array_has_only_its_own_hosts(slurm, tmp_path):
    """H3307"""
    wait = "touch began$SLURM_ARRAY_TASK_ID; until [ -e began1 ] && [ -e began2 ]; do sleep 0.1; done"
    wrap = f"exec tine-slurm night$SLURM_ARRAY_TASK_ID sh -c '{wait}'"
    slurm("sbatch", "--array", "1-2", "--nodes", 1, "--nodelist", "h1", "--oversubscribe", "--mem", 300, "--output", "log%a", "--wrap", wrap)
    wait_until(lambda: not slurm("squeue", "--noheader").stdout, "the jobs have ended", timeout_s=200)
    assert [re.findall(r"(\d+) nodes are up", (tmp_path / f"log{i}").read_text()) for i in (1, 2)] == [["1"], ["1"]]


def test_an_allocation_joins_a_standing_cluster_and_leaves_it_at_its_end(slurm, tmp_path):
    def transients():
        return json.loads(slurm("tine", "cluster", "status", "--cluster", "farm", "--json").stdout)["transient_nodes"]

    assert slurm("tine", "cluster", "up", "--cluster", "farm", "--nodes", 3, "--slots", 1, "--memory", "256M").returncode == 0
    assert slurm("tine", "cluster", "add-pool", "--cluster", "farm", "--pool", "spot", "--size", 4).returncode == 0
    wrap = "exec tine-slurm --join farm/users/spot --data-dir scratch"
    job = slurm("sbatch", "--parsable", "--nodes", 3, "--exclusive", "--mem", 600, "--output", "log", "--wrap", wrap)
    wait_until(lambda: [node["slots"] for node in transients() or []] == [2, 2, 2], "the hosts have joined")
    assert slurm("tine", "run", "--cluster", "farm", EXAMPLES / "hello").returncode == 0
    slurm("scancel", job.stdout.strip())
    wait_until(lambda: not slurm("squeue", "--noheader").stdout, "the job has ended")
    assert "".join(log.read_text() for log in tmp_path.glob("farm/nodes/*/log")).count("of the pool spot leaves") == 3
    assert not list((tmp_path / "scratch").iterdir())
