"""A node that half works, for good, stops no job: the cluster finds it out, says so, and does without it."""

import concurrent.futures
import contextlib
import os
import subprocess
import sys
import time

import pytest

from harness.build import REPO
from harness.cluster import latest_lead
from harness.half_working import FOR_EVER_MS, HalfWorkingCluster, can_cut
from harness.processes import wait_until

STUCK_S = 40  # A job of a second or two that takes this long is waiting for the bad node.
SMALL, WIDE = ("--", 1, 2, 1), ("--", 20, 8, 200)
needs_firewall = pytest.mark.skipif(not can_cut(), reason="needs root, and nftables")


def names(count):
    return [f"n{index}" for index in range(count)]


@pytest.fixture
def program(compile_program):
    return compile_program(REPO / "tests/faults/neighbours.cc")


@pytest.fixture
def with_bad_disks(tmp_path):
    """with_bad_disks(nodes) -> a cluster in which any node's disk can be made bad."""
    with HalfWorkingCluster(tmp_path / "c") as cluster:
        yield lambda nodes, memory="256M": cluster.up(nodes, "--slots", 1, "--memory", memory, bad_disks=names(nodes))


@pytest.fixture
def seven_behind_firewalls(tmp_path):
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        yield cluster.up(7, "--slots", 1, "--memory", "256M")


def run_many(cluster, count, like, *job):
    """Runs the job `count` times, a few at once. Each must give the answer of `like`."""
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        outcomes = list(pool.map(lambda _: cluster.run(*job, timeout_s=STUCK_S), range(count)))
    for outcome in outcomes:
        assert outcome.code == 0 and outcome.result["acknowledged"] and outcome.stdout == like.stdout, outcome
    return outcomes


def await_health(cluster, **expected):
    """Until the nodes that are named are like that, and the rest are ok."""
    wanted = dict.fromkeys(cluster.health(), "ok") | expected
    wait_until(lambda: cluster.health() == wanted, f"the nodes' health is {wanted}", STUCK_S)


def replicas_of(cluster, outcome):
    return cluster.wait(outcome.result["run"], timeout_s=STUCK_S).result["replicas"]


@pytest.mark.parametrize("transfer_ms", [0, FOR_EVER_MS], ids=["syncs", "reads and writes too"])
def test_jobs_go_on_when_the_disk_of_a_holder_of_their_program_hangs(with_bad_disks, program, transfer_ms):
    cluster = with_bad_disks(7)
    first = cluster.run(program, *SMALL)
    hung = cluster.holders_of(program)[0]
    cluster.set_disk(hung, FOR_EVER_MS, transfer_ms)
    for outcome in run_many(cluster, 24, first, program, *SMALL):
        assert hung not in outcome.result["replicas"]


@pytest.mark.parametrize("part", ["vault/packs", "input-logs"])
def test_jobs_go_on_when_only_some_files_of_a_node_hang(with_bad_disks, program, part):
    cluster, job = with_bad_disks(5), (program, *SMALL, "clock")
    first = cluster.run(*job)
    hung = cluster.holders_of(program)[0]
    cluster.hang_file(hung, cluster.dir / "nodes" / hung / "data" / part)
    run_many(cluster, 24, first, *job)
    await_health(cluster, **{hung: "failed"})


def test_a_node_whose_disk_hangs_says_so_is_repaired_around_and_comes_back(with_bad_disks, program):
    cluster = with_bad_disks(5)
    before = cluster.run(program, *SMALL)
    hung = before.result["replicas"][0]
    cluster.hang_disk(hung)  # With no job to notice it.
    wait_until(lambda: hung not in replicas_of(cluster, before), "the run is repaired", STUCK_S)
    await_health(cluster, **{hung: "failed"})
    assert "failed: its disk hangs" in cluster.check("cluster", "status", "--cluster", cluster.dir)
    assert f"{hung} has failed: its disk hangs" in cluster.node_logs()
    assert cluster.metric(hung, "tine_healthy") == 0 and cluster.metric(hung, "tine_disk_wait_seconds") >= 5
    assert cluster.metric(before.result["replicas"][1], "tine_failed_nodes") == 1

    cluster.set_disk(hung)
    await_health(cluster)
    wait_until(lambda: hung in cluster.run(program, *SMALL).result["replicas"], "it is given copies again")


def test_a_node_that_cannot_read_one_pack_says_so_and_is_repaired_around(with_bad_disks, program):
    cluster = with_bad_disks(4)
    before = cluster.run(program, *SMALL)
    hung = next(node_id for node_id in cluster.holders_of(program) if node_id in before.result["replicas"])
    cluster.hang_file(hung, next((cluster.dir / "nodes" / hung / "data/vault/packs").iterdir()))  # Only scrubbed.
    wait_until(lambda: hung not in replicas_of(cluster, before), "the run is repaired", 2 * STUCK_S)
    assert f"{hung} has failed: its disk hangs" in cluster.node_logs()
    cluster.set_disk(hung)
    await_health(cluster)


def test_repair_does_not_wait_for_a_node_whose_syncs_take_a_minute(with_bad_disks, program):
    cluster, slow, lost = with_bad_disks(9), "n8", {"n6", "n7"}
    outcomes = run_many(cluster, 32, cluster.run(program, *SMALL), program, *SMALL)
    cluster.set_disk(slow, sync_ms=55_000)
    for node_id in lost:
        cluster.destroy(node_id)
    short = list(outcomes)

    def is_repaired():
        while short and not lost & set(replicas_of(cluster, short[-1])):
            short.pop()
        return not short

    wait_until(is_repaired, "every run is repaired", STUCK_S)
    for node_id in ("n4", "n5"):
        cluster.destroy(node_id)
    for outcome in outcomes:
        assert cluster.wait(outcome.result["run"], timeout_s=STUCK_S).answer == outcome.answer


@pytest.mark.parametrize("role", ["lead", "log replica"])
def test_a_job_outlasts_a_hung_disk_on_its(with_bad_disks, tine, program, role):
    cluster, job = with_bad_disks(5), (program, "--", 150, 4, 16, "clock")
    running = cluster.start_run(*job)
    wait_until(lambda: "round 0" in running.text_so_far(), "the job has begun")
    lead = cluster.lead_of(running.run_id())
    replicas = [log.parents[2].name for log in cluster.dir.glob("nodes/*/data/input-logs/*")]
    cluster.hang_disk(lead if role == "lead" else next(node_id for node_id in replicas if node_id != lead))
    outcome = running.wait(STUCK_S)
    assert outcome.code == 0 and outcome.stdout == tine.run(*job).stdout, outcome
    assert (latest_lead(cluster.node_logs(), running.run_id()) != lead) == (role == "lead")


def test_a_job_outlasts_a_worker_whose_spill_file_hangs(with_bad_disks, tine, program):
    cluster, job = with_bad_disks(5, "128M"), (program, "--", 6, 40, 4096)
    running = cluster.start_run(*job)
    wait_until(lambda: "round 1" in running.text_so_far(), "the job has filled the nodes' memory")
    lead = cluster.lead_of(running.run_id())
    cluster.hang_disk(next(node_id for node_id in reversed(names(5)) if node_id != lead))
    outcome = running.wait(2 * STUCK_S)
    assert outcome.code == 0 and outcome.stdout == tine.run(*job).stdout, outcome


def test_the_last_copy_is_still_read_from_a_node_that_has_failed(with_bad_disks, program):
    cluster = with_bad_disks(7)
    # One of its holders is to have no member, so that etcd keeps its quorum.
    while cluster.node((before := cluster.run(program, *SMALL)).result["replicas"][-1])["etcd"]:
        pass
    hung, *lost = before.result["replicas"]
    cluster.set_disk(hung, sync_ms=FOR_EVER_MS)
    for node_id in lost:
        cluster.destroy(node_id)
    wait_until(lambda: cluster.health()[hung] == "failed", "the last holder has failed", STUCK_S)
    assert cluster.wait(before.result["run"], timeout_s=STUCK_S).answer == before.answer
    wait_until(lambda: not {hung, *lost} & set(replicas_of(cluster, before)), "the run is repaired", STUCK_S)


def test_a_slow_disk_gets_no_new_copies_and_does_not_lead_etcd(with_bad_disks, program):
    cluster = with_bad_disks(5)
    first, slow = cluster.run(program, *SMALL), cluster.etcd_leader()
    cluster.set_disk(slow, sync_ms=400)
    wait_until(lambda: cluster.etcd_leader() not in (slow, None), "another member leads etcd", STUCK_S)
    await_health(cluster, **{slow: "slow"})
    for outcome in run_many(cluster, 12, first, program, *SMALL):
        assert slow not in outcome.result["replicas"] and cluster.lead_of(outcome.result["run"]) != slow


def test_the_copies_of_a_disk_that_stays_slow_are_made_elsewhere(with_bad_disks, program):
    cluster = with_bad_disks(5)
    before = cluster.run(program, *SMALL)
    slow = before.result["replicas"][0]
    cluster.set_disk(slow, sync_ms=400)
    wait_until(lambda: slow not in replicas_of(cluster, before), "the run has left it")
    assert f"{slow} has failed" not in cluster.node_logs()


def test_nobody_is_blamed_when_every_disk_is_slow(with_bad_disks, program):
    cluster = with_bad_disks(5)
    first = cluster.run(program, *SMALL)
    for node_id in names(5):
        cluster.set_disk(node_id, sync_ms=250)
    run_many(cluster, 4, first, program, *SMALL)
    assert "has failed" not in cluster.node_logs() and set(cluster.health().values()) == {"ok"}


def test_a_node_whose_log_cannot_be_written_goes_on_working(start_cluster, program):
    cluster = start_cluster(3, "--slots", 1)
    first, log = cluster.run(program, *SMALL), cluster.dir / "nodes/n2/log"
    cluster.kill("n2")
    log.unlink()
    os.mkfifo(log)
    with contextlib.ExitStack() as stack:
        stack.callback(log.unlink)
        stack.callback(os.close, pipe := os.open(log, os.O_RDWR | os.O_NONBLOCK))
        cluster.restart("n2")
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b"\n")
        run_many(cluster, 16, first, program, *SMALL)


@needs_firewall
def test_jobs_go_on_when_a_node_cannot_be_dialled(seven_behind_firewalls, program):
    cluster = seven_behind_firewalls
    first = cluster.run(program, *WIDE)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        jobs = pool.submit(run_many, cluster, 16, first, program, *WIDE)
        wait_until(lambda: cluster.node_logs().count("leading it") > 3, "jobs are running")
        cluster.close_port("n6")
        jobs.result()
    wait_until(lambda: "n6 has failed: its links" in cluster.node_logs(), "the node says what is wrong", STUCK_S)
    await_health(cluster, n6=None)
    cluster.mend_network()
    await_health(cluster)


@needs_firewall
def test_jobs_go_on_when_a_holder_of_their_program_drops_large_packets(seven_behind_firewalls, program):
    cluster = seven_behind_firewalls
    first = cluster.run(program, *SMALL)
    cluster.drop_large_packets(cluster.holders_of(program)[0])
    run_many(cluster, 24, first, program, *SMALL)


@needs_firewall
def test_jobs_go_on_when_the_leader_of_etcd_drops_large_packets(seven_behind_firewalls, program):
    cluster, job = seven_behind_firewalls, (program, *SMALL, "x" * 1000)  # Its entry fits in no packet.
    first = cluster.run(*job)
    leader = wait_until(cluster.etcd_leader, "etcd has a leader")
    cluster.drop_large_packets(leader)
    run_many(cluster, 24, first, *job)
    assert cluster.etcd_leader() != leader


@needs_firewall
def test_a_lead_whose_writes_do_not_reach_etcd_passes_its_runs_on(seven_behind_firewalls, program):
    cluster, job = seven_behind_firewalls, (program, *SMALL, "x" * 3000)
    first = cluster.run(*job)
    cluster.drop_large_packets_to_etcd("n6")
    run_many(cluster, 40, first, *job)


@needs_firewall
def test_a_link_that_passes_jumbo_frames_and_drops_larger_ones_is_found_out(seven_behind_firewalls, program):
    cluster, job = seven_behind_firewalls, (program, "--", 4, 8, 512)
    first = cluster.run(*job)
    cluster.drop_large_packets("n6", over_bytes=12000)
    run_many(cluster, 16, first, *job)


ACROSS_A_CUT = """
import os, select, socket
listener = socket.create_server(("127.0.0.1", 0))
os.setgid(6006)  # As n6.
dialler = socket.create_connection(listener.getsockname())
accepted, _ = listener.accept()
input("connected\\n")
accepted.send(b"news")
print("heard" if select.select([dialler], [], [], 2)[0] else "cut")
"""


@needs_firewall
def test_an_isolated_node_hears_nothing_on_a_connection_that_it_dialled(seven_behind_firewalls):
    cluster = seven_behind_firewalls
    command = [*cluster._enter, sys.executable, "-uc", ACROSS_A_CUT]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as ends:
        assert ends.stdout.readline() == "connected\n"
        cluster.isolate("n6")
        assert ends.communicate("\n")[0] == "cut\n"


@needs_firewall
def test_a_waiting_client_leaves_a_lead_that_is_cut_off(seven_behind_firewalls, program):
    cluster = seven_behind_firewalls
    run = cluster.submit(program, "--", 1000, 4, 16)
    lead = cluster.lead_of(run)
    with cluster.clients_reaching_only(lead):
        waiting = cluster.start("wait", run, collect=True)
        wait_until(lambda: cluster.has_connection(waiting), "the client has reached the lead")
    cluster.isolate(lead)
    outcome = cluster.wait(run, timeout_s=2 * STUCK_S)
    assert outcome.code == 0 and latest_lead(cluster.node_logs(), run) != lead, outcome
    assert waiting.wait(STUCK_S).answer == outcome.answer


@needs_firewall
def test_a_node_that_cannot_dial_is_blamed_and_not_those_it_accuses(seven_behind_firewalls, program):
    cluster = seven_behind_firewalls
    first = cluster.run(program, *WIDE)
    cluster.cut(["n1"], names(7))
    run_many(cluster, 12, first, program, *WIDE)
    await_health(cluster, n1="failed")


@needs_firewall
@pytest.mark.parametrize("both_ways", [True, False], ids=["both ways", "one way"])
def test_every_run_finds_a_lead_across_a_partial_cut(seven_behind_firewalls, program, both_ways):
    cluster, sides = seven_behind_firewalls, (["n0", "n1", "n5"], ["n3", "n4", "n6"])
    job = program, "--", 10, 8, 1
    first = cluster.run(*job)
    cluster.cut(*sides)
    if both_ways:
        cluster.cut(*reversed(sides))
    run_many(cluster, 60, first, *job)
    failed = lambda: sorted(node_id for node_id, health in cluster.health().items() if health == "failed")
    wait_until(lambda: failed() in sides, "the cluster does without one side", STUCK_S)


@needs_firewall
def test_leads_on_two_sides_of_a_cut_do_not_both_give_a_run_up(seven_behind_firewalls, compile_program):
    """It takes a job that the cut slows, so that it lasts until each side has taken it from the other."""
    cluster, sides = seven_behind_firewalls, (["n0", "n1", "n5"], ["n3", "n4", "n6"])
    nested = compile_program(REPO / "tests/faults/nested_rounds.cc")
    first = cluster.run(nested)
    cluster.cut(*sides)
    cluster.cut(*reversed(sides))
    run_many(cluster, 100, first, nested)


def test_a_disk_that_is_slow_only_for_real_work_is_found_out(tmp_path, compile_program):
    program = compile_program(REPO / "tests/faults/neighbours.cc")
    with HalfWorkingCluster(tmp_path / "c") as cluster:
        cluster.up(3, "--slots", 1, "--memory", "256M", bad_disks=["n2"])
        node = cluster.dir / "nodes/n2"
        (node / "bad-file").symlink_to(node / "data/input-logs")
        cluster.set_disk("n2", sync_ms=1000, transfer_ms=1000)
        deadline = time.monotonic() + 20
        while cluster.health()["n2"] == "ok":
            began = time.monotonic()
            assert cluster.run(program, "--", 1, 2, 1, "clock", timeout_s=60).code == 0
            now = time.monotonic()
            assert now < deadline, f"n2 counts as healthy, though the last job took {now - began:.1f} s"



