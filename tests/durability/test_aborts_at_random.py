"""Rule 17 for any fault at any moment: what an aborted run keeps is the whole run's, and includes all that was shown.

TINE_ABORT_SEEDS=FIRST:END tries other seeds.
"""

import os
import random
import shutil
import signal

import pytest

from harness.forgetting import data_of
from harness.listed import SUBJECT, verdicts, write_list
from harness.processes import send_signal, wait_until

SMALL = "--slots", 2, "--memory", "256M"
NODES = [f"n{number}" for number in range(5)]
HANG = f"spin={10**18}"


def draw_tests(rng):
    """One of them hangs."""
    tests = {}
    for number in range(rng.randint(8, 40)):
        orders = [f"say=out{number}", f"warn=err{number}", f"write=a,{number}", "write=same,bytes", "write=empty", "child"]
        orders += [f"append=b,{'x' * rng.randrange(3000)}", f"spin={rng.randrange(10**8)}"]
        tests[f"t{number}"] = rng.sample(orders, rng.randrange(len(orders))) + rng.choice([[], [], ["exit=1"], ["crash"]])
    tests[rng.choice(list(tests))] = [HANG]
    return tests


def ended(tine, run):
    try:
        return {name: verdict for name, verdict in verdicts(tine, run).items() if verdict in ("passed", "failed")}
    except AssertionError:  # It cannot be shown just now.
        return {}


def cancel(tine, run):
    wait_until(lambda: tine("cancel", run).code == 0, "the run is cancelled")


def lose_lead_and_worker(cluster, run, rng):
    lead = cluster.lead_of(run)
    for node in lead, rng.choice([node for node in NODES if node != lead]):
        cluster.kill(node)


def lose_two_workers(cluster, run, rng):
    lead = cluster.lead_of(run)
    for node in rng.sample([node for node in NODES if node != lead], 2):
        cluster.kill(node)


def cut_power(cluster, _run, _rng):
    for node in cluster.nodes():
        os.killpg(node["pid"], signal.SIGKILL)
    cluster.down()
    cluster.up(len(NODES))


def lose_etcd(cluster, _run, _rng):
    cluster.down()
    for node in NODES:
        shutil.rmtree(data_of(cluster, node) / "etcd")
    cluster.up(len(NODES))


FAULTS = ["kill", "kill with nodes", lose_lead_and_worker, lose_two_workers, cut_power, lose_etcd]
SEEDS = range(*map(int, os.environ.get("TINE_ABORT_SEEDS", f"0:{len(FAULTS)}").split(":")))


@pytest.mark.cluster
@pytest.mark.parametrize("seed", SEEDS)
def test_what_is_kept_is_true_and_includes_what_was_shown(seed, tine, start_cluster, compile_program, tmp_path):
    rng, fault, program = random.Random(seed), FAULTS[seed % len(FAULTS)], compile_program(SUBJECT)
    tests = draw_tests(rng)
    whole = tine.run(*SMALL, "--tests", write_list(tmp_path, {name: [] if HANG in args else args for name, args in tests.items()}), program)
    truth = verdicts(tine, whole.result["run"])

    place = start_cluster(len(NODES), *SMALL) if callable(fault) else tine
    flags = ["--nodes", rng.randint(1, 4)] if fault == "kill with nodes" else []
    running = place.start_run(*SMALL, *flags, "--tests", write_list(tmp_path, tests), program)
    run, moment, shown = wait_until(running.run_id, "the run is accepted"), rng.randrange(1, len(tests)), {}
    wait_until(lambda: shown.update(ended(place, run)) or len(shown) >= moment, f"{moment} tests have ended")
    send_signal(running.pid, signal.SIGKILL)
    if callable(fault):
        fault(place, run, rng)
    running.wait()
    cancel(place, run)

    outcome, kept = place.wait(run), ended(place, run)
    assert outcome.result["status"] == "aborted", outcome
    assert shown.items() <= kept.items() <= truth.items(), outcome
    of_stopped = {name: outcome.files.pop(name) for name in list(outcome.files) if name.split("/")[0] in tests.keys() - kept.keys()}
    assert outcome.files == {name: data for name, data in whole.files.items() if name.split("/")[0] in kept}
    assert all(name in whole.files and whole.files[name].startswith(data) for name, data in of_stopped.items()), of_stopped
