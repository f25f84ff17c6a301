"""A run's many files are stored, repaired and fetched as a few packs, and are the same files as ever."""

import http.client
import json
import re
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest

from harness.processes import wait_until
from harness.wire import identity_in
from promises.vault_reader import VaultReader

SMALL = "--slots", 1, "--memory", "256M"
TESTS = 600


def files_of(tests, size=8000):
    """What packed_logs.cc writes."""
    def log(number):
        return "".join(f"test{number} line {line}\n" for line in range(size // 10))[:size].encode()
    return {name: data for n in tests for name, data in ((f"test{n}/sim.log", log(n)), (f"test{n}/seed", str(n).encode()))}


@pytest.fixture
def program(compile_program):
    return compile_program(Path(__file__).with_name("packed_logs.cc"))


def pins_of(cluster, run):
    """By node."""
    pins = {}
    for node in cluster.nodes():
        with VaultReader(Path(node["data_dir"])) as vault:
            pins[node["id"]] = vault.pinned(run)
    return pins


def test_a_home_keeps_many_logs_in_a_few_compressed_files(tine, program):
    first = tine.run(program, "--", f"tests={TESTS}")
    assert first.files == files_of(range(TESTS))
    with VaultReader(tine.home) as vault:
        pinned = vault.pinned(first.result["run"])
    assert len(pinned) < 15
    assert sum(file.size for file in pinned) - program.stat().st_size < TESTS * 8000 / 2
    tine.check("replay", first.result["run"])


def test_only_the_files_that_are_asked_for_are_fetched(tine, program):
    run = tine.run(program, "--", "tests=30").result["run"]
    assert tine.wait(run, "--only", "test2").files == files_of([2])
    assert tine.wait(run, "--only", "test2?").files == files_of(range(20, 30))
    assert set(tine.wait(run, "--only", "*/seed").files) == {f"test{number}/seed" for number in range(30)}
    missed = tine.wait(run, "--only", "test30")
    assert missed.code != 0 and "none of the run's 60 files matches" in missed.stderr


def test_the_same_holds_of_a_record_that_has_an_index(start_cluster, program, tmp_path):
    cluster = start_cluster(3, *SMALL)
    run = cluster.submit(program, "--", "tests=1500", "bytes=100")
    assert cluster.wait(run, "--only", "test1499").files == files_of([1499], 100)
    assert cluster.wait(run, "--only", "test1*").files == files_of((n for n in range(1500) if str(n)[0] == "1"), 100)
    assert set(cluster.wait(run, "--only", "*/seed").files) == {f"test{number}/seed" for number in range(1500)}
    missed = cluster.wait(run, "--only", "test1500")
    assert missed.code != 0 and "none of the run's 3000 files matches" in missed.stderr, missed
    cluster.check("export", run, tmp_path / "run.tine")
    assert cluster.check("import", tmp_path / "run.tine").strip() == run
    assert cluster.wait(run).files == files_of(range(1500), 100)


def test_files_that_take_several_readers_are_all_fetched_while_two_holders_are_down(start_cluster, program):
    cluster = start_cluster(5, *SMALL)
    run = cluster.submit(program, "--", "tests=2000", "bytes=80000")
    result = cluster.wait(run, "--only", "test0").result
    for node in result["replicas"][:2]:
        cluster.kill(node)
    assert cluster.wait(run).files == files_of(range(2000), 80000)


def test_packed_files_outlive_the_loss_of_all_their_first_copies(start_cluster, program):
    cluster = start_cluster(6, *SMALL)
    first = cluster.run(program, "--", f"tests={TESTS}", "work=20")
    run = first.result["run"]
    assert first.result["acknowledged"] and first.files == files_of(range(TESTS))
    assert all(len(pins) < TESTS / 4 for pins in pins_of(cluster, run).values())
    for node in first.result["replicas"]:
        cluster.destroy(node)
        cluster.restart(node)
        wait_until(lambda: json.loads(cluster.check("cluster", "status", "--json"))["runs_short_of_copies"] == 0, "it is repaired")
    assert cluster.wait(run).answer == first.answer


def test_packed_files_go_from_a_cluster_to_a_home_and_to_another_cluster(start_cluster, tine, program, tmp_path):
    cluster = start_cluster(3, *SMALL)
    first = cluster.run(program, "--", "tests=200", "work=30", "fail=199")
    run, exported = first.result["run"], tmp_path / "run.tine"
    assert first.files == files_of(range(200))
    cluster.check("export", run, exported)
    for place in (tine, start_cluster(3, *SMALL)):
        imported = place.check("import", exported).split()[0]
        assert place.wait(imported, "--no-backtrace").answer == first.answer
        place.check("replay", imported)


def test_an_import_gives_a_run_its_lost_packs_back(start_cluster, program, tmp_path):
    cluster = start_cluster(7, *SMALL)
    first = cluster.run(program, "--", "tests=200", "work=30", "fail=199")
    run, exported = first.result["run"], tmp_path / "run.tine"
    cluster.check("export", run, exported)
    for node in first.result["replicas"]:
        cluster.kill(node)
    for node in first.result["replicas"]:
        shutil.rmtree(Path(cluster.node(node)["data_dir"]) / "vault")
        cluster.restart(node)
    assert "is lost on all its holders" in cluster.wait(run).stderr
    assert cluster.check("import", exported).split()[0] == run
    assert cluster.wait(run, "--no-backtrace").answer == first.answer


def test_a_private_cluster_leaves_its_packed_files_in_the_home(tine, program):
    first = tine.run("--nodes", 3, *SMALL, program, "--", "tests=200", "work=30")
    assert first.files == files_of(range(200))
    assert tine.wait(first.result["run"]).answer == first.answer


def await_saved(cluster, run, tests):
    """Until the progress that etcd names has the packs of that many tests."""
    def saved():
        counts = re.findall(rf"run {run}: its progress is saved, with (\d+) tasks in packs", cluster.node_logs())
        return max(map(int, counts), default=0)
    wait_until(lambda: saved() >= tests, "the tests have been saved")


def attempts_on(cluster, node):
    """That have ended there since it started."""
    context = ssl.create_default_context(cafile=cluster.dir / "credentials/node-authority.pem")
    context.load_cert_chain(identity_in(cluster.dir))
    connection = http.client.HTTPSConnection(cluster.node(node)["address"], context=context)
    connection.request("GET", "/metrics")
    metrics = connection.getresponse().read().decode()
    return int(re.findall(r"^tine_attempts_total\S* (\d+)", metrics, re.MULTILINE)[0])


def test_the_files_of_a_regression_do_not_pass_through_its_lead(start_cluster, program):
    cluster = start_cluster(4, *SMALL)
    done = cluster.run(program, "--", "tests=300", "bytes=100000")
    assert done.files == files_of(range(300), 100000)
    assert "0 of its 600 files, of 0 bytes, are left to its lead" in cluster.node_logs()


@pytest.mark.parametrize("lost", ["workers", "all"])
def test_no_saved_test_runs_again_when_nodes_restart(start_cluster, program, lost):
    """Each prints too much for its result to carry. The root is held at its end, by its client."""
    cluster = start_cluster(4, *SMALL)
    running = cluster.start_run(program, "--", "tests=16", "work=200", "lines=400", "stay=1", stdin=subprocess.PIPE)
    run = wait_until(running.run_id, "it is accepted")
    await_saved(cluster, run, tests=16)
    lead = cluster.lead_of(run)
    nodes = [node["id"] for node in cluster.nodes() if lost == "all" or node["id"] != lead]
    before = 0 if lost == "all" else attempts_on(cluster, lead)
    for node in nodes:
        cluster.kill(node)
    for node in nodes:
        cluster.restart(node)
    running.process.stdin.close()
    done = running.wait()
    assert done.result["acknowledged"] and done.files == files_of(range(16))
    assert done.stdout == "booted\n" + "".join(f"test{test} says {line}\n" for test in range(16) for line in range(400))
    assert sum(attempts_on(cluster, node["id"]) for node in cluster.nodes()) - before <= 3, "only the root may run again"


def test_a_run_that_is_cancelled_as_it_loses_its_lead_keeps_the_tests_that_had_ended(start_cluster, program):
    """Those before the one that hangs have been joined, and the others have not. The next lead never gets past booting."""
    cluster = start_cluster(5, *SMALL)
    run = cluster.submit(program, "--", "tests=12", "boot=3000", "work=200", "lines=400", "hang=4")
    await_saved(cluster, run, tests=11)
    lead = cluster.lead_of(run)
    worker = next(node["id"] for node in cluster.nodes() if node["id"] != lead)
    cluster.destroy(lead)
    cluster.destroy(worker)
    cluster.check("cancel", run)
    aborted = cluster.wait(run)
    ended = [test for test in range(12) if test != 4]
    assert aborted.result["status"] == "aborted" and aborted.files == files_of(ended)
    assert aborted.stdout == "booted\n" + "".join(f"test{test} says {line}\n" for test in ended for line in range(400))
    assert "task 0.4 did not finish" in aborted.stderr


def test_a_cancelled_run_whose_packs_turn_out_to_be_lost_gets_its_files_from_the_workers(start_cluster, program):
    """The first try at recording it finds the loss, so the workers must still have the run for the second."""
    cluster = start_cluster(3, *SMALL)
    cluster.run(program, "--", "tests=0")
    with_the_program = set(cluster.dir.glob("nodes/*/data/vault/packs/*"))
    run = cluster.submit(program, "--", "tests=7", "bytes=4000000", "hang=6")
    await_saved(cluster, run, tests=6)
    with_the_logs = set(cluster.dir.glob("nodes/*/data/vault/packs/*")) - with_the_program
    assert with_the_logs
    for chunks in with_the_logs:
        chunks.unlink(missing_ok=True)
    cluster.check("cancel", run)
    assert cluster.wait(run).files == files_of(range(6), 4000000)
    assert "of its packs are lost" in cluster.node_logs()
