"""What a run's trail lacks is made again by the cluster, not by the host that asks."""

import json
import re
import resource
import signal
import struct

from harness.build import REPO, compile_program
from harness.processes import wait_until

CHILDREN, ROUNDS, ROW_BYTES = 64, 4, 32000
RERUN = "the cluster is running it again"


def record(cluster, trail):
    outcome = cluster.run("--trail", trail, "--seed", 1, compile_program(REPO / "tests/replay/busy_rounds.cc"))
    assert outcome.code == 0, outcome
    return outcome


def measure(tine, *arguments, code=0):
    """The command's Outcome, and the processor time of all its processes."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    outcome = tine(*arguments)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    assert outcome.code == code, outcome
    return outcome, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def peek(tine, recorded, round_number):
    """Checks the state after that round."""
    step = round_number * CHILDREN
    outcome, cpu_s = measure(tine, "peek", recorded.result["run"], "--step", step, "state", "--raw")
    assert outcome.stdout.encode(errors="surrogateescape") == recorded.files[f"round{round_number}"]
    return outcome, cpu_s


def cluster_cpu_s(outcome):
    return float(re.search(r"that took ([0-9.]+) core-seconds", outcome.stderr)[1])


def listed(cluster):
    return {entry["run"] for entry in json.loads(cluster.check("ls", "--json"))}


def reruns(cluster):
    """The runs that have been led but are not listed."""
    return set(re.findall(r"run ([0-9a-f]+): leading it", cluster.node_logs())) - listed(cluster)


def exists(cluster, run):
    return "there is no run" not in cluster("steps", run).stderr


def test_the_cluster_makes_up_for_a_trail_whose_node_is_destroyed(start_cluster, tine):
    cluster = start_cluster(5, "--slots", 1)
    recorded = record(cluster, "64M")
    run = recorded.result["run"]
    assert RERUN not in peek(cluster, recorded, 3)[0].stderr
    cluster.destroy(cluster.lead_of(run))

    outcome, client_s = peek(cluster, recorded, 3)
    cluster.check("export", run, tine.folder / "run.tine", "--no-trail")
    tine.check("import", tine.folder / "run.tine")
    _, alone_s = peek(tine, recorded, 3)
    print(f"client {client_s:.1f} s, cluster {cluster_cpu_s(outcome)} s; with no cluster {alone_s:.1f} s")
    assert client_s < alone_s / 2 < cluster_cpu_s(outcome), outcome
    (first,) = reruns(cluster)
    assert 3 * CHILDREN <= len(cluster.steps(first)) < ROUNDS * CHILDREN

    for round_number in (3, 2):
        assert RERUN not in peek(cluster, recorded, round_number)[0].stderr
    blamed, _ = measure(cluster, "blame", run, "state[5]")
    assert RERUN in blamed.stderr
    assert [int(line.split()[0]) for line in blamed.stdout.splitlines()] == [6 + r * CHILDREN for r in range(ROUNDS)]

    (second,) = reruns(cluster) - {first}
    assert listed(cluster) == {run} and exists(cluster, second) and not exists(cluster, first)
    cluster.check("rm", run)
    assert not exists(cluster, second)


def test_the_cluster_makes_a_snapshot_that_was_over_the_budget(start_cluster):
    cluster = start_cluster(4, "--slots", 1)
    recorded = record(cluster, "1M")
    run = recorded.result["run"]
    assert 0 < recorded.result["stats"]["trail_bytes"] < CHILDREN * ROW_BYTES
    assert RERUN not in measure(cluster, "blame", run, "state[5]")[0].stderr

    def debug(task):
        return ("debug", run, "--task", f"0.{task}", "--", "-batch", "-ex", "print state[9][0]", "-ex", "continue")

    assert RERUN not in measure(cluster, *debug(3))[0].stderr

    interrupted = cluster.start(*debug(3 * CHILDREN))
    (rerun,) = wait_until(lambda: reruns(cluster), "the rerun has begun")
    interrupted.process.send_signal(signal.SIGINT)
    assert "interrupted" in interrupted.wait().stderr
    assert not exists(cluster, rerun)

    outcome, client_s = measure(cluster, *debug(3 * CHILDREN))
    print(f"client {client_s:.1f} s, cluster {cluster_cpu_s(outcome)} s")
    assert f"= {struct.unpack_from('Q', recorded.files['round3'], 9 * ROW_BYTES)[0]}" in outcome.stdout, outcome
    assert client_s < cluster_cpu_s(outcome) / 2, outcome
    (excerpt,) = reruns(cluster) - {rerun}
    assert len(cluster.steps(excerpt)) < ROUNDS * CHILDREN
    assert RERUN not in measure(cluster, *debug(3 * CHILDREN + 40))[0].stderr

    other = record(cluster, 0).result["run"]
    outcome, _ = measure(cluster, "diff", run, other, code=1)
    assert outcome.stderr.count(RERUN) == 1 and f"state+{5 * ROW_BYTES}" in outcome.stdout, outcome
    assert listed(cluster) == {run, other}


def test_peek_and_blame_see_contributions_that_were_folded_elsewhere(start_cluster):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.run("--trail", "64M", compile_program(REPO / "tests/replay/bulky_counts.cc")).result["run"]
    for step in (300, 3, 250):
        peeked = cluster("peek", run, "--step", step, "counts", "--raw").stdout.encode(errors="surrogateescape")
        assert struct.unpack("40000I", peeked) == tuple(min(step, at + 1) for at in range(40000))
    assert [int(line.split()[0]) for line in cluster.check("blame", run, "counts[9]").splitlines()] == [*range(1, 11)]
    cluster.check("replay", run)
