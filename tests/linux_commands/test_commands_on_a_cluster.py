"""Commands have one answer on any nodes and under faults, and a lost node costs only the time since a checkpoint."""

import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from harness.disks import can_mount
from harness.images import image_of, shell_image
from harness.kernel import tools_image
from harness.listed import by_name, verdicts, write_list
from harness.processes import cpu_seconds_below, wait_until
from releases.frozen import cluster_in_own_network
from releases.test_frozen_data import thaw

SAVED = r"is saved after (\S+) s of work, since another has its slot"
RESUMED = r"goes on from its checkpoint on \w+, after (\S+) s of work"
FLOWS = Path(__file__).parent / "flows"
# Each line depends on all its memory, on another process, and on a file whose start is no longer in memory.
ENDLESS = """
import os, random, subprocess, zlib
cat = subprocess.Popen("cat", stdin=subprocess.PIPE, bufsize=0)
wave = open("wave", "w+b", buffering=0)
block, state, check = random.randbytes(1 << 20), bytearray(1 << 20), 0
for number in range(70):
    wave.write(block[number:] + block[:number])
while True:
    for _ in range(100_000):
        state[random.randrange(len(state))] ^= check & 255
    check = zlib.crc32(state + os.pread(wave.fileno(), 100, random.randrange(70 << 20)), check)
    cat.stdin.write(b"%x\\n" % check)
"""


# It has so little memory that its checkpoints come every 3 s.
SMALL_AND_ENDLESS = "x=$(od -N3 -An -tu4 /dev/urandom); while :; do x=$(((x * 75 + 74) % 1000003)); [ $x -gt 1000 ] || echo $x; done | cat"


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "bench").mkdir()
    return tmp_path / "bench"


def python_image():
    modules = map(str, Path("/usr/lib/python3.11/lib-dynload").iterdir())
    return image_of("cat", "python3", *sorted(modules), paths=("/usr/lib/python3.11",))


def moments(cluster, event):
    """Pairs of a task and the work that it had done."""
    return set(re.findall(rf"task (\S+) {event}", cluster.node_logs()))


def check_timed_out_as_if_undisturbed(cluster, run, tine, folder, timeout):
    """By a replay from the start, on a host that has only the export."""
    assert cluster.wait(run).code == 1
    for test in by_name(cluster, run).values():
        assert test["verdict"] == "timeout" and test["cpu_seconds"] >= timeout, test
    assert "does without its checkpoint" not in cluster.node_logs()
    cluster.check("export", run, folder.parent / "export")
    shutil.rmtree(folder)
    tine.check("replay", tine.check("import", folder.parent / "export").strip())


def test_flows_have_one_answer_while_nodes_are_killed_paused_and_restarted(start_cluster, tine, tmp_path):
    folder = shutil.copytree(FLOWS, tmp_path / "flows")
    tests = {"vvp": {"command": "cd vvp && ./run.sh +wave +cycles=20000 +seed={seed}", "seeds": 12, "timeout": 600},
             "ghdl": {"command": "cd ghdl && ./run.sh"}, "script": {"command": "cd script && ./run.sh"},
             "varies": {"command": "cd varies && python3 varies.py", "seeds": 3, "env": {"SEED": "{seed}"}},
             "fails": {"command": "exit 3"}}
    job = "--tests", write_list(folder, tests, image=str(tools_image())), "--seed", 1
    alone = tine.run(*job, "--slots", 1)
    assert [name for name, verdict in verdicts(tine, alone.result["run"]).items() if verdict != "passed"] == ["fails"]

    cluster = start_cluster(5, "--slots", 1, "--memory", "1G")
    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    run = cluster.submit(*job)
    lead = cluster.lead_of(run)
    paused = min(pids.keys() - {lead})
    wait_until(lambda: "passed" in verdicts(cluster, run).values(), "a test has ended")
    os.killpg(pids[paused], signal.SIGSTOP)
    os.killpg(pids[lead], signal.SIGKILL)
    try:
        assert cluster.wait(run).answer == alone.answer
    finally:
        os.killpg(pids[paused], signal.SIGCONT)
    cluster.restart(lead)
    assert cluster.run(*job).answer == alone.answer


def test_a_command_whose_node_is_killed_goes_on_from_its_checkpoint(start_cluster, tine, folder):
    def copied_by():
        holders = [file.parents[2].name for file in cluster.dir.glob(f"nodes/*/data/checkpoints/{run}.0.0")]
        return len(holders) > 1 and [node for node in holders if cluster.metric(node, "tine_sent_checkpoint_bytes_total") > 0]

    cluster = start_cluster(3, "--slots", 1, "--memory", "512M")
    shutil.copy(shell_image(), folder / "tools.img")
    run = cluster.submit("--tests", write_list(folder, {"t": {}}, image="tools.img", command=SMALL_AND_ENDLESS, timeout=9))
    worker = wait_until(copied_by, "it is saved twice")[0]
    cluster.kill(worker)
    cluster.restart(worker)
    check_timed_out_as_if_undisturbed(cluster, run, tine, folder, timeout=9)
    assert moments(cluster, RESUMED), cluster.node_logs()


def test_a_command_with_a_long_file_gives_up_its_slot_and_goes_on_later_where_it_was(start_cluster, tine, folder, tmp_path):
    cluster = start_cluster(1, "--slots", 1, "--memory", "1G")
    (folder / "endless.py").write_text(ENDLESS)
    (tmp_path / "urgent").mkdir()
    urgent = write_list(tmp_path / "urgent", {"spin": {}}, image=str(shell_image()), command="while :; do :; done")
    endless = write_list(folder, {"t": {}}, image=str(python_image()), command=["python3", "-S", "endless.py"], timeout=8)
    run = cluster.submit("--tests", endless)
    pid = cluster.node("n0")["pid"]
    wait_until(lambda: verdicts(cluster, run) == {"t": "running"}, "the test has started")
    begun_s = cpu_seconds_below(pid)
    # The test of a user who has had under 2 s would go on beside the slot.
    wait_until(lambda: cpu_seconds_below(pid) > begun_s + 3.5, "it has written its file, and worked for a while")
    other = cluster.submit("--tests", urgent, "--priority", 1)
    wait_until(lambda: moments(cluster, SAVED), "a test has given up its slot")
    wait_until(lambda: verdicts(cluster, run) == {"t": "waiting"}, "it has left")
    cluster.check("cancel", other)
    check_timed_out_as_if_undisturbed(cluster, run, tine, folder, timeout=8)
    assert moments(cluster, SAVED) & moments(cluster, RESUMED), cluster.node_logs()


@pytest.mark.cluster
@pytest.mark.skipif(not can_mount(), reason="it needs mount namespaces")
def test_long_files_that_are_not_delivered_leave_the_disk(cluster_on_disks, folder):
    cluster = cluster_on_disks(["512m"])
    command = "head -c 1000000 /dev/urandom >part; for i in $(seq 170); do cat part; done >wave"
    ran = cluster.run("--tests", write_list(folder, {"t": {"seeds": 6}}, image=str(image_of("cat", "cksum", "head", "seq")),
                                            command=command, outputs=["none"]))
    assert ran.code == 0, ran


@pytest.mark.cluster
@pytest.mark.parametrize(("release", "level"), [("d6533750", 9), ("f1de0823", 10)])
def test_a_cluster_takes_commands_only_once_its_upgrade_is_finished(folder, tmp_path, compile_program, release, level):
    """At level 10 that holds only for steps around a bench of the new rules."""
    keys, programs = ({"command": "true"}, []) if level == 9 else ({"after": "true"}, [compile_program("int main() {}")])
    job = "--tests", write_list(folder, {"t": {}}, image=str(shell_image()), **keys), *programs
    thaw(release, "cluster", tmp_path / "c")
    with cluster_in_own_network(tmp_path / "c") as cluster:
        refused = cluster.up(3).run(*job)
        advice = f"needs level {level + 1}, and the cluster is at level {level}; use the earlier"
        assert refused.code == 2 and advice in refused.stderr, refused
        cluster.check("cluster", "finish-upgrade")
        cluster.check("run", *job)


@pytest.mark.cluster
def test_an_upgraded_client_can_run_commands_before_the_upgrade_is_finished(folder, tmp_path):
    thaw("f1de0823", "cluster", tmp_path / "c")
    with cluster_in_own_network(tmp_path / "c") as cluster:
        tests = {"good": {"command": "echo said; echo logged > sim.log"}, "bad": {"command": "exit 3"}}
        ran = cluster.up(3).run("--tests", write_list(folder, tests, image=str(shell_image())))
        assert "1 passed, 1 failed" in ran.stderr, ran
        assert (ran.files["good/stdout.log"], ran.files["good/sim.log"]) == (b"said\n", b"logged\n"), ran
        cluster.check("cluster", "finish-upgrade")
        cluster.check("replay", ran.result["run"])
